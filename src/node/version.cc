#include "node/version.h"

namespace waybill::node {

std::string_view get_product_version() { return WAYBILL_VERSION; }

}  // namespace waybill::node
