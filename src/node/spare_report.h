#pragma once

// The spares and the replacements in `waybill cluster status --json`.

#include <string_view>
#include <vector>

#include "document/builder.h"
#include "messages/spares.pb.h"
#include "node/cluster_problems.h"

namespace waybill::node {

// Appends the fields of one element of `nodes`.
void append_spare_fields(document::Builder& builder, const messages::ShardMember& spare,
                         std::string_view state);

// Appends the array `replacements`, and adds a warning for each of them and for each obstacle.
void append_replacements(document::Builder& builder, const messages::ListSparesReply& spares,
                         std::vector<Problem>& problems);

}  // namespace waybill::node
