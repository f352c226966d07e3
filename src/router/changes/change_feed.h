#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "router/changes/change_watcher.h"

namespace waybill::router {

using ChangePointer = std::shared_ptr<const ChangeMerger::Item>;

// Reads the cluster's current changes once for all of a router's streams that have caught up. While
// their scopes have no changes, it waits at each source instead of polling.
//
// It keeps only the latest changes, and never waits for a stream. A stream that it cannot serve
// reads with a ChangeMerger of its own, from its resume token.
class ChangeFeed {
 public:
  class Subscription;

  explicit ChangeFeed(Services& services);

  // `scope` is ChangesRequest.scope.
  Subscription subscribe(const std::string& scope);

 private:
  // The changes of one scope.
  struct Topic {
    explicit Topic(Runtime& runtime) : changed(runtime) {}

    // `changes` has every published change after this position. Unset until the scope is selected.
    std::optional<ResumeToken> start;
    std::deque<ChangePointer> changes;
    // It gets no further change. `failure` says why, unless no stream has used it.
    bool is_closed = false;
    Status failure;
    MonotonicTime use_time{};
    std::size_t waiter_count = 0;
    Condition changed;
  };

  struct BufferedChange {
    ChangePointer change;
    MonotonicTime publication_time;
  };

  Task<> run_feed();
  // Returns once no topic is left.
  Task<Status> follow_changes();
  // Closes the unused topics, and makes the merger select the others.
  void update_scopes();
  void visit_topics(const messages::Change& change, absl::FunctionRef<void(Topic&)> visitor);
  void evict_changes();
  // Returns false if there were none.
  Task<bool> publish_changes();
  Task<> wait_for_next_fetch(bool has_changes);
  bool is_fetch_requested() const { return requested_fetch_time_ > finished_fetch_time_; }

  Services& services_;
  // By scope.
  std::map<std::string, std::shared_ptr<Topic>, std::less<>> topics_;
  bool has_new_scopes_ = false;
  ChangeMerger merger_{""};
  // Every change up to this time has been published.
  HybridTime complete_time_{};
  // Oldest first.
  std::deque<BufferedChange> buffer_;
  std::size_t buffered_bytes_ = 0;
  // When the last published fetch began, and the time from which a stream needs one to begin.
  MonotonicTime finished_fetch_time_ = MonotonicTime::min();
  MonotonicTime requested_fetch_time_ = MonotonicTime::min();
  Condition work_added_;
  Condition fetch_finished_;
  ChangeWatcher watcher_;
  Gauge& topic_gauge_;
  Counter& fetch_count_;
  TaskGroup tasks_;
};

// One stream's position in the feed. It holds no changes back, and may outlive the feed unused.
class ChangeFeed::Subscription {
 public:
  // Returns nullopt until the feed has selected the scope.
  std::optional<HybridTime> find_start_time() const;
  bool is_closed() const { return topic_->is_closed; }
  // Continues after `position`, which has its history. Returns false if the feed starts later.
  bool seek(const ResumeToken& position);

  // The other methods require a successful seek.

  // False once the feed cannot continue from the position.
  bool is_valid() const;
  // Returns null if the feed has no further change, or unless is_valid().
  ChangePointer pop_change();
  // With its history. Every change up to it has been popped.
  const ResumeToken& get_position() const { return position_; }
  // Returns true if it is worth calling pop_change and is_valid again. From `deadline` on, returns
  // false once a fetch that began after `start_time` has finished. Fails if a source does not
  // answer.
  Task<Result<bool>> wait_for_change(MonotonicTime start_time, MonotonicTime deadline);

 private:
  friend class ChangeFeed;

  Subscription(ChangeFeed& feed, std::shared_ptr<Topic> topic)
      : feed_(&feed), topic_(std::move(topic)) {}

  ChangePointer find_next_change() const;
  void record_use() {
    topic_->use_time = feed_->services_.runtime.get_scheduler().get_recent_time();
  }

  ChangeFeed* feed_;
  std::shared_ptr<Topic> topic_;
  ResumeToken position_;
};

}  // namespace waybill::router
