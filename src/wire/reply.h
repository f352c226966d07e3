#pragma once

// What a client reads from the reply to any command.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "document/bson.h"

namespace waybill::wire {

// Returns nullopt unless the dotted `path` names a number.
std::optional<std::int64_t> find_integer(document::DocumentView reply, std::string_view path);

bool has_error_label(document::DocumentView reply, std::string_view label);

// Returns zero unless `value` is a timestamp.
std::uint64_t get_timestamp(document::ValueView value);

// Replaces `cluster_time`, a $clusterTime document or empty, if `candidate` is a later one.
void advance_cluster_time(std::string& cluster_time, document::ValueView candidate);

}  // namespace waybill::wire
