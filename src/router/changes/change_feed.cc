#include "router/changes/change_feed.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "base/scoped_count.h"

namespace waybill::router {
namespace {

using messages::Change;

// Between two fetches without changes. They advance the streams' tokens, and find new primaries.
constexpr Duration idle_fetch_interval = 1s;
// For which a topic and a change are kept for a consumer between two commands.
constexpr Duration max_consumer_pause = 10s;

}  // namespace

ChangeFeed::ChangeFeed(Services& services)
    : services_(services),
      work_added_(services.runtime),
      fetch_finished_(services.runtime),
      watcher_(services, work_added_),
      topic_gauge_(services.runtime.get_metrics().get_gauge(
          "waybill_change_feed_scopes", "Collections and databases that caught-up streams watch.")),
      fetch_count_(services.runtime.get_metrics().get_counter(
          "waybill_change_feed_fetches_total", "Polls of all shards for the caught-up streams.")),
      tasks_(services.runtime, WorkClass::bulk) {}

ChangeFeed::Subscription ChangeFeed::subscribe(const std::string& scope) {
  std::shared_ptr<Topic>& topic = topics_[scope];
  if (!topic) {
    topic = std::make_shared<Topic>(services_.runtime);
    has_new_scopes_ = true;
    work_added_.notify_all();
    if (tasks_.get_task_count() == 0) tasks_.spawn(run_feed());
  }
  Subscription subscription(*this, topic);
  subscription.record_use();
  return subscription;
}

Task<> ChangeFeed::run_feed() {
  while (true) {
    while (topics_.empty()) co_await work_added_.wait();
    const Status status = co_await follow_changes();
    for (const std::shared_ptr<Topic>& topic : topics_ | std::views::values) {
      topic->is_closed = true;
      topic->failure = status;
      topic->changes.clear();
      topic->changed.notify_all();
    }
    topics_.clear();
    topic_gauge_.set_value(0);
    watcher_.cancel_requests();
    merger_ = ChangeMerger("");
    complete_time_ = {};
    buffer_.clear();
    buffered_bytes_ = 0;
    fetch_finished_.notify_all();
  }
}

Task<Status> ChangeFeed::follow_changes() {
  Runtime& runtime = services_.runtime;
  ConnectionState connection(runtime);
  Context context(services_, connection);
  CO_RETURN_IF_ERROR(co_await merger_.open(context, std::nullopt, false));
  MonotonicTime advance_time = runtime.get_deadline_after(idle_fetch_interval);
  for (update_scopes(); !topics_.empty(); update_scopes()) {
    const MonotonicTime fetch_time = runtime.get_monotonic_time();
    // The token of a quiet stream must advance too, or busy logs would be trimmed past it.
    const bool advances_idle_logs = is_fetch_requested() || fetch_time >= advance_time;
    if (advances_idle_logs) advance_time = fetch_time + idle_fetch_interval;
    fetch_count_.increment();
    CO_RETURN_IF_ERROR(co_await merger_.fetch_changes(context, advances_idle_logs));
    evict_changes();
    const bool has_changes = co_await publish_changes();
    finished_fetch_time_ = fetch_time;
    fetch_finished_.notify_all();
    if (!merger_.is_behind()) co_await wait_for_next_fetch(has_changes);
  }
  co_return Status();
}

void ChangeFeed::update_scopes() {
  const MonotonicTime expiry_time = services_.runtime.get_monotonic_time() - max_consumer_pause;
  const std::size_t closed_count = std::erase_if(topics_, [&](const auto& entry) {
    Topic& topic = *entry.second;
    if (topic.waiter_count > 0 || topic.use_time > expiry_time) return false;
    topic.is_closed = true;
    topic.changes.clear();
    return true;
  });
  if (!std::exchange(has_new_scopes_, false) && closed_count == 0) return;
  const auto scopes = topics_ | std::views::keys;
  merger_.set_scopes({scopes.begin(), scopes.end()});
  watcher_.cancel_requests();
  topic_gauge_.set_value(double(topics_.size()));
  for (const std::shared_ptr<Topic>& topic : topics_ | std::views::values) {
    if (!topic->start) topic->start = ResumeToken::make_after(merger_.get_latest_time());
  }
}

// Visits each started topic that selects `change`, once.
void ChangeFeed::visit_topics(const Change& change, absl::FunctionRef<void(Topic&)> visitor) {
  const std::string database_scope =
      change.kind() == Change::DROP_DATABASE ? change.name() + "." : "";
  const std::string_view name = database_scope.empty() ? change.name() : database_scope;
  const std::array<std::string_view, 5> scopes{"", name, messages::get_database_scope(name),
                                               change.new_name(),
                                               messages::get_database_scope(change.new_name())};
  for (const std::string_view& scope : scopes) {
    if (std::find(scopes.data(), &scope, scope) != &scope) continue;
    const auto found = topics_.find(scope);
    if (found != topics_.end() && found->second->start) visitor(*found->second);
  }
}

// Runs before a publication, so the waiting streams get the latest changes however large they are.
void ChangeFeed::evict_changes() {
  const MonotonicTime expiry_time = services_.runtime.get_monotonic_time() - max_consumer_pause;
  while (!buffer_.empty() && (buffered_bytes_ > services_.options.change_feed_bytes ||
                              buffer_.front().publication_time < expiry_time)) {
    const ChangePointer item = std::move(buffer_.front().change);
    buffer_.pop_front();
    buffered_bytes_ -= get_size(item->change);
    visit_topics(item->change, [&](Topic& topic) {
      // The topic may be younger than the change.
      if (topic.changes.empty() || topic.changes.front() != item) return;
      topic.start = std::max(*topic.start, item->token);
      topic.changes.pop_front();
    });
  }
}

Task<bool> ChangeFeed::publish_changes() {
  const MonotonicTime now = services_.runtime.get_monotonic_time();
  std::vector<Topic*> changed_topics;
  while (std::optional<ChangeMerger::Item> popped = merger_.pop_change()) {
    const auto item = std::make_shared<const ChangeMerger::Item>(*std::move(popped));
    bool is_selected = false;
    visit_topics(item->change, [&](Topic& topic) {
      if (topic.changes.empty() || topic.changes.back()->token.time <= complete_time_)
        changed_topics.push_back(&topic);
      topic.changes.push_back(item);
      is_selected = true;
    });
    if (is_selected) {
      buffer_.push_back({item, now});
      buffered_bytes_ += get_size(item->change);
    }
    co_await yield_if_needed(services_.runtime, 1);
  }
  complete_time_ = merger_.get_complete_time();
  for (Topic* topic : changed_topics) topic->changed.notify_all();
  co_return !changed_topics.empty();
}

Task<> ChangeFeed::wait_for_next_fetch(bool has_changes) {
  Runtime& runtime = services_.runtime;
  if (!has_changes && merger_.get_buffered_bytes() == 0 && watcher_.watch_sources(merger_)) {
    WAYBILL_PROBE(runtime, "change_feed_waited");
    const MonotonicTime deadline = finished_fetch_time_ + idle_fetch_interval;
    while (!watcher_.has_fired() && !is_fetch_requested() && !has_new_scopes_ &&
           runtime.get_monotonic_time() < deadline) {
      co_await work_added_.wait(deadline);
    }
  }
  co_await sleep_until(runtime, finished_fetch_time_ + merger_.get_poll_interval());
}

std::optional<HybridTime> ChangeFeed::Subscription::find_start_time() const {
  return topic_->start ? std::optional(topic_->start->time) : std::nullopt;
}

bool ChangeFeed::Subscription::seek(const ResumeToken& position) {
  record_use();
  position_ = position;
  return is_valid();
}

bool ChangeFeed::Subscription::is_valid() const {
  if (is_closed() || !topic_->start || position_ < *topic_->start) return false;
  if (position_.time > feed_->complete_time_) return true;
  // The stream may have reached its position in a history that a recovery has given up.
  const ResumeToken known = feed_->merger_.add_history(ResumeToken::make_after(position_.time));
  return known.config_set_id == position_.config_set_id &&
         known.recovery_time == position_.recovery_time;
}

ChangePointer ChangeFeed::Subscription::find_next_change() const {
  const auto next = std::ranges::upper_bound(topic_->changes, position_, {},
                                             [](const ChangePointer& item) { return item->token; });
  const bool is_published =
      next != topic_->changes.end() && (*next)->token.time <= feed_->complete_time_;
  return is_published ? *next : nullptr;
}

ChangePointer ChangeFeed::Subscription::pop_change() {
  record_use();
  if (!is_valid()) return nullptr;
  if (ChangePointer item = find_next_change()) {
    position_ = item->token;
    return item;
  }
  if (position_.time <= feed_->complete_time_)
    position_ = feed_->merger_.add_history(ResumeToken::make_after(feed_->complete_time_));
  return nullptr;
}

Task<Result<bool>> ChangeFeed::Subscription::wait_for_change(MonotonicTime start_time,
                                                             MonotonicTime deadline) {
  const ScopedCount waiting(topic_->waiter_count);
  Runtime& runtime = feed_->services_.runtime;
  // The position must stay recent during a long wait, in case the stream has to resume from it.
  if (runtime.get_monotonic_time() < deadline && is_valid() && !find_next_change()) {
    co_await topic_->changed.wait(
        std::min(deadline, runtime.get_deadline_after(idle_fetch_interval)));
  }
  const bool is_late = runtime.get_monotonic_time() >= deadline;
  // An empty batch means that every source has answered since the command began.
  while (is_late && !is_closed() && !find_next_change() &&
         feed_->finished_fetch_time_ < start_time) {
    feed_->requested_fetch_time_ = std::max(feed_->requested_fetch_time_, start_time);
    feed_->work_added_.notify_all();
    co_await feed_->fetch_finished_.wait();
  }
  record_use();
  // Any other failure depends on the stream's position, so its own reader must find it.
  if (!topic_->failure.ok() && is_internal_code(topic_->failure.error().code))
    co_return topic_->failure.error();
  co_return !is_late || is_closed();
}

}  // namespace waybill::router
