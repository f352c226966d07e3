#pragma once

// The stages that take the results of a shard's finished groups past the router's merge of the
// other groups; see query/key_groups.h.

#include <span>

#include "query/aggregation/stage.h"

namespace waybill::query {

// Emits {finished: <document>}. The state of a group starts with `_id` instead.
inline constexpr std::string_view mark_finished_stage = "$_markFinished";
// Passes each marked document to the next accept_finished_stage, and emits the others.
inline constexpr std::string_view divert_finished_stage = "$_divertFinished";
inline constexpr std::string_view accept_finished_stage = "$_acceptFinished";

// Returns null for any other `name`.
StagePointer make_finished_group_stage(std::string_view name);

// Connects a first stage that diverts to the one that accepts. `stages` is parallel to `fields`.
Status connect_finished_group_stages(std::span<const Field> fields,
                                     std::span<const StagePointer> stages);

}  // namespace waybill::query
