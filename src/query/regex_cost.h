#pragma once

#include <cstdint>
#include <string_view>

namespace waybill::query {

// Returns an upper estimate of the time that PCRE2 takes to compile `pattern`, in the unit of
// WorkBudget::max_regex_compilation_steps. `pattern` need not be valid.
std::int64_t estimate_regex_compilation_steps(std::string_view pattern, std::string_view options);

}  // namespace waybill::query
