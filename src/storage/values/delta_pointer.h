#pragma once

#include <optional>
#include <span>
#include <string>

#include "storage/delta.h"
#include "storage/values/value_state.h"

namespace waybill::storage {

// Returns a pointer to the record that `key` has in `state`, with the one delta that makes `value`
// of it. `copies` lead from the key's value in `state` to `value`. Returns nullopt if `value`
// should get its own record, as when the old one is in a file of the sorted `excluded_numbers`.
// Blocks, but reads no value file.
std::optional<std::string> make_delta_pointer(const ValueState& state, std::string_view key,
                                              std::string_view value,
                                              std::span<const CommonSpan> copies,
                                              std::span<const FileNumber> excluded_numbers);

}  // namespace waybill::storage
