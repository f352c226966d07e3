#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <string>

#include "base/identifiers.h"
#include "base/time.h"

namespace waybill::router {

// What a command has done so far and where its time went, for the slow log and currentOp.
struct OperationProfile {
  void begin_call(ShardId shard) {
    ++call_count;
    if (std::ranges::count(shards, shard) == 0) shards.push_back(shard);
  }

  // `end_time` must not be earlier than that of any recorded call.
  void record_call(ShardId shard, MonotonicTime start_time, MonotonicTime end_time) {
    shard_time += end_time - std::max(start_time, last_call_end_time);
    last_call_end_time = end_time;
    if (end_time - start_time < slowest_call_time) return;
    slowest_call_time = end_time - start_time;
    slowest_shard = shard;
  }

  template <typename Reply>
  void record_reply(const Reply& reply) {
    if constexpr (requires { reply.examined_documents(); }) {
      examined_key_count += reply.examined_keys();
      examined_document_count += reply.examined_documents();
    } else if constexpr (requires { reply.documents_size(); }) {
      examined_key_count += reply.documents_size();
      examined_document_count += std::ranges::count_if(reply.documents(), &std::string::size);
    }
    if constexpr (requires { reply.index_names(); }) {
      if (!reply.index_names().empty()) index_names = reply.index_names();
    }
  }

  // Returns "IXSCAN(<names>)", "COLLSCAN", "KEYS" for bounds on the shard key, or "NONE".
  std::string format_plan() const {
    if (!index_names.empty()) return "IXSCAN(" + index_names + ")";
    if (shards.empty()) return "NONE";
    return selects_all_keys ? "COLLSCAN" : "KEYS";
  }

  // The time during which at least one call to a shard was open.
  Duration shard_time{};
  // Back-offs and refreshes of the routing table.
  Duration retry_time{};
  Duration config_time{};
  MonotonicTime last_call_end_time{};
  Duration slowest_call_time{};
  ShardId slowest_shard{};
  absl::InlinedVector<ShardId, 4> shards;
  std::uint32_t call_count = 0;
  std::uint64_t examined_key_count = 0;
  std::uint64_t examined_document_count = 0;
  std::string index_names;
  // The filter does not bound the shard key.
  bool selects_all_keys = false;
};

}  // namespace waybill::router
