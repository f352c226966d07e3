#pragma once

#include <string>
#include <string_view>

namespace waybill::simulation {

// Renders a Protocol Buffers message without its schema, which the lite runtime does not keep:
// "1:7 2:{1:\"text\"}". BSON fields appear as JSON and other bytes as hexadecimal, shortened.
std::string describe_body(std::string_view body);

}  // namespace waybill::simulation
