#pragma once

// The leaves of an update tree: each operator's argument check and its effect on one value.

#include "query/update/update_node.h"

namespace waybill::query {

// Checks leaf.operand and completes the leaf. Not for $rename.
Status prepare_operator(UpdateNode& leaf);
Status prepare_array_operator(UpdateNode& leaf);

// True if the `operand` of $push sorts any element of `array`, or adds any and has $sort or $slice.
bool has_modifying_clauses(ValueView operand, DocumentView array);

// Append the new value of the field `name`, whose value is `current` or missing, to `output`. Not
// for operators that remove a field, nor for $rename.
Status apply_operator(const UpdateNode& leaf, std::string_view name, ValueView current,
                      const UpdateInput& input, document::Builder& output);
Status apply_array_operator(const UpdateNode& leaf, std::string_view name, ValueView current,
                            document::Builder& output);

}  // namespace waybill::query
