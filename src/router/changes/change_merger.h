#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "messages/change_reader.h"
#include "router/changes/resume_token.h"
#include "router/context.h"

namespace waybill::router {

// Merges the changes of all shards and of the config service in the order of their ResumeTokens.
//
// A change is released once every source has reported a later complete time. Hybrid time orders
// the two owners of a migrated range, the writes of a causal session, and a drop after all writes
// to its collection, so this order respects each of them. Sources hold no state for a reader.
class ChangeMerger {
 public:
  struct Item {
    ResumeToken token;
    messages::Change change;
  };

  // Where a source's primary can be asked to report its next change.
  struct WaitPosition {
    rpc::Peer primary;
    replication::LogIndex next_index = 0;
  };

  // Log bytes per call. A source decodes them in one piece, and a stream buffers twice as many.
  static constexpr std::size_t max_fetch_bytes = 512 * kibibyte;

  // `scope` is ChangesRequest.scope.
  explicit ChangeMerger(std::string scope) { selection_.set_scope(std::move(scope)); }

  // Selects the union of the sorted `scopes`, exactly for the changes after get_latest_time().
  // Requires that no fetch is running.
  void set_scopes(const std::vector<std::string>& scopes);
  // A request with only the scopes.
  const messages::ChangesRequest& get_selection() const { return selection_; }

  // Starts with the changes after the complete time of `start`. Without one, starts between the
  // writes that were acknowledged before the call and those that begin after it. `is_resumed`
  // means that `start` is a client's resume token.
  Task<Status> open(Context& context, std::optional<ResumeToken> start, bool is_resumed);

  // Reads from each source whose changes may be needed next. With `advances_idle_logs`, also
  // raises get_complete_time() when no change is waiting for that.
  // It reads `max_bytes` of each log.
  Task<Status> fetch_changes(Context& context, bool advances_idle_logs,
                             std::size_t max_bytes = max_fetch_bytes);
  // Returns the next change if it has been released.
  std::optional<Item> pop_change();

  // Every change up to this time has been fetched.
  HybridTime get_complete_time() const;
  // No source has reported a later complete time.
  HybridTime get_latest_time() const { return latest_time_; }
  // Makes `advances_idle_logs` reach `time`, which some source has completed.
  void observe_time(HybridTime time) { latest_time_ = std::max(latest_time_, time); }
  // By source. Returns nullopt if some source can only be polled.
  std::optional<std::map<std::uint32_t, WaitPosition>> list_wait_positions(
      Services& services) const;
  // Returns `token` with its config_set_id and recovery_time. Requires a position up to
  // get_complete_time().
  ResumeToken add_history(ResumeToken token) const;
  // True if a source had more changes than the last fetch returned.
  bool is_behind() const;
  std::size_t get_source_count() const { return sources_.size(); }
  std::size_t get_buffered_bytes() const { return buffered_bytes_; }
  // From the start of one fetch to the next, unless is_behind(). It is half of the target for the
  // p99 delay. A change that waits for another busy log needs two fetches, which share it.
  Duration get_poll_interval() const { return buffered_bytes_ > 0 ? 25ms : 50ms; }

 private:
  struct Source {
    bool is_finished() const { return removal_time && complete_time >= *removal_time; }

    HybridTime complete_time{};
    messages::ChangeCursor cursor;
    bool is_truncated = false;
    // Of the last reply.
    std::string primary_name;
    // A set that is removed and added again is two shards with one log. Each has only the changes
    // after its start_time, which is zero if it precedes the stream, and up to its removal_time.
    HybridTime start_time{};
    std::optional<HybridTime> removal_time;
    // Of a removed shard, which the router's directory may not know.
    std::shared_ptr<replication::ReplicaSetClient> client;
    std::deque<messages::Change> changes;
  };

  // With `required_time`, skips the sources that have reached it and those with changes.
  Task<Status> fetch_from_all(Context& context, HybridTime through_time, std::size_t max_bytes,
                              std::optional<HybridTime> required_time = {});
  Task<Status> fetch_from_source(Context& context, std::uint32_t source_id, HybridTime through_time,
                                 std::size_t max_bytes);
  Task<Status> fetch_config_changes(Context& context);
  // True once the config service's log can get no more entries that this reader would skip.
  bool has_reached_start() const;
  // Applies the additions and removals of shards up to after_time_, which no fetch returns.
  Task<Status> refresh_sources(Context& context);
  // True if the client may have seen changes of that source which `recovery` has given up.
  bool is_start_lost(std::uint32_t source_id, const messages::Recovery& recovery) const;
  Status accept_reply(Services& services, Source& source, messages::ChangesReply reply);
  void accept_removal(Services& services, const messages::Change& removal);
  void set_removal_time(Source& source, HybridTime time);

  messages::ChangesRequest selection_;
  // The arguments of open.
  std::optional<ResumeToken> start_;
  bool is_resumed_ = false;
  // Earlier changes are never requested.
  HybridTime after_time_{};
  // Of all sources, since after_time_.
  std::vector<messages::Recovery> recoveries_;
  std::uint64_t config_set_id_ = 0;
  // The latest time that any source has reported, and that of any fetched change.
  HybridTime latest_time_{};
  HybridTime latest_change_time_{};
  // By ResumeToken::source_id.
  std::map<std::uint32_t, Source> sources_;
  // The shards were listed after the position from which the config service's changes are read.
  bool has_all_sources_ = false;
  std::size_t buffered_bytes_ = 0;
};

// Estimates the memory of a change that a stream can return.
std::size_t get_size(const messages::Change& change);

}  // namespace waybill::router
