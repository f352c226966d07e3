#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <string_view>

#include "base/bytes.h"
#include "base/result.h"
#include "router/options.h"

namespace waybill::router {

// Limits the driver sessions that write through this router, because shards keep a mark for each.
// A session counts for one to two logical_session_timeout periods after its last write.
class SessionLimiter {
 public:
  // The sessions that first wrote through one connection, in the period that ends at `period_end`.
  struct ConnectionUsage {
    MonotonicTime period_end;
    std::size_t session_count = 0;
  };

  explicit SessionLimiter(std::size_t max_session_count) : max_session_count_(max_session_count) {}

  // At the limit, fails with too_many_logical_sessions if the session is new and the connection has
  // had its equal share. So a client that leaks sessions locks out no other.
  Status admit_session(std::string_view session_id, MonotonicTime now, ConnectionUsage& usage,
                       std::size_t connection_count) {
    // Each new connection has a new share, which must not let the sets grow without bound.
    if (now >= period_end_ || current_hashes_.size() / 2 > max_session_count_) start_period(now);
    const std::uint64_t hash = compute_checksum(session_id);
    if (current_hashes_.contains(hash)) return {};
    if (previous_hashes_.erase(hash) == 0) {
      if (usage.period_end != period_end_) usage = {period_end_};
      if (current_hashes_.size() + previous_hashes_.size() >= max_session_count_ &&
          usage.session_count * connection_count >= max_session_count_) {
        return make_error(ErrorCode::too_many_logical_sessions,
                          "max_session_count={} sessions have written recently, {} of them through "
                          "this connection; reuse or end sessions",
                          max_session_count_, usage.session_count);
      }
      ++usage.session_count;
    }
    current_hashes_.insert(hash);
    return {};
  }

  void end_session(std::string_view session_id) {
    const std::uint64_t hash = compute_checksum(session_id);
    current_hashes_.erase(hash);
    previous_hashes_.erase(hash);
  }

 private:
  void start_period(MonotonicTime now) {
    previous_hashes_ = std::exchange(current_hashes_, {});
    if (now >= period_end_ + logical_session_timeout) previous_hashes_.clear();
    period_end_ = now + logical_session_timeout;
  }

  std::size_t max_session_count_;
  MonotonicTime period_end_ = MonotonicTime::min();
  absl::flat_hash_set<std::uint64_t> current_hashes_;
  absl::flat_hash_set<std::uint64_t> previous_hashes_;
};

}  // namespace waybill::router
