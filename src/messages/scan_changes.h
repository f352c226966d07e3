#pragma once

// What routers and shards share to read the index entries that changed since a scan's last batch.

#include <string_view>

#include "base/bytes.h"
#include "base/result.h"
#include "messages/changes.pb.h"
#include "messages/shard.pb.h"

namespace waybill::messages {

inline ChangesRequest make_entry_changes_request(const ScanPosition& position) {
  constexpr std::uint32_t log_read_bytes = 256 * kibibyte;
  ChangesRequest request;
  request.set_scope(position.index_prefix());
  request.set_selects_index_entries(true);
  request.set_after_time(position.log_time());
  request.set_max_bytes(log_read_bytes);
  return request;
}

inline Error make_lost_changes_error(std::string_view cause) {
  return make_error(ErrorCode::query_plan_killed,
                    "the index scan has lost its snapshot, and cannot return each document exactly "
                    "once, because {}; repeat the query",
                    cause);
}

// Adds the memory of one changed entry to `byte_count`, and fails above the bound of one scan.
inline Status count_entry_change(std::string_view entry, std::size_t& byte_count) {
  constexpr std::size_t max_bytes = 32 * mebibyte;
  constexpr std::size_t overhead_bytes = 128;
  byte_count += 2 * entry.size() + overhead_bytes;
  if (byte_count <= max_bytes) return {};
  return make_lost_changes_error(
      fmt::format("the index entries that have changed since exceed {} bytes", max_bytes));
}

}  // namespace waybill::messages
