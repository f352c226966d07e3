#pragma once

#include <string_view>

namespace waybill::node {

std::string_view get_product_version();

// The release of a node that does not report one.
inline constexpr std::string_view unreported_release = "0.2.0";

}  // namespace waybill::node
