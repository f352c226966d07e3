#pragma once

#include <string_view>

namespace waybill::node {

std::string_view get_product_version();

}  // namespace waybill::node
