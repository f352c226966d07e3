#include "base/error_code.h"

namespace waybill {

std::string get_code_name(ErrorCode code) {
  switch (code) {
#define WAYBILL_CASE(enumerator, value, name) \
  case ErrorCode::enumerator:                 \
    return name;
    WAYBILL_ERROR_CODES(WAYBILL_CASE)
#undef WAYBILL_CASE
  }
  return "Location" + std::to_string(static_cast<std::int32_t>(code));
}

}  // namespace waybill
