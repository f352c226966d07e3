#include "router/changes/change_stream.h"

#include <deque>
#include <set>

#include "messages/collection_metadata.h"
#include "router/catalog/views.h"
#include "router/changes/change_event.h"
#include "router/changes/change_feed.h"
#include "router/changes/change_stream_options.h"
#include "router/read/query_plan.h"

namespace waybill::router {
namespace {

using messages::Change;

// Events that are built together. Their look-ups overlap.
constexpr std::size_t chunk_event_count = 64;
constexpr std::size_t max_chunk_bytes = work_sizes::slice_bytes;
// An event, what the stages make of it, and its copy in the reply.
constexpr std::size_t event_copy_count = 3;
// The least that a stream reads of each log while the router lacks memory.
constexpr std::size_t min_fetch_bytes = 16 * kibibyte;
// The size of a looked-up document is unknown beforehand, so only this many look-ups at a time
// accept one above max_small_document_bytes.
constexpr std::size_t large_lookup_count = 2;
constexpr std::size_t max_small_document_bytes = 256 * kibibyte;

// It reads with its own ChangeMerger until it has caught up with the router's ChangeFeed, and again
// whenever the feed cannot continue from its position.
class ChangeStream final : public DocumentSource {
 public:
  ChangeStream(ChangeStreamOptions options, QueryPlan plan, bool has_stages)
      : options_(std::move(options)),
        plan_(std::move(plan)),
        has_stages_(has_stages),
        merger_(options_.scope) {}

  Task<Status> open(Context& context) {
    // A start that a log no longer holds, or an invalid pipeline, fails the aggregate command.
    std::vector<std::string> output;
    CO_RETURN_IF_ERROR(co_await run_pipeline(context, {}, output));
    const MonotonicTime deadline = context.get_deadline();
    while (true) {
      Status status = co_await merger_.open(context, options_.start, options_.is_resumed);
      position_ = options_.start.value_or(ResumeToken::make_after(merger_.get_complete_time()));
      if (status.ok()) status = co_await fetch_changes(context, false);
      // A log may be trimmed past a start that the stream chose, while another shard is slow.
      if (status.ok() || options_.start ||
          status.error().code != ErrorCode::change_stream_history_lost ||
          context.services.runtime.get_monotonic_time() >= deadline) {
        co_return status;
      }
      merger_ = ChangeMerger(options_.scope);
    }
  }

  Task<Status> fetch_documents(Context& context, std::size_t requested_count,
                               std::vector<std::string>& output) override {
    Runtime& runtime = context.services.runtime;
    const MonotonicTime await_deadline = context.start_time + context.await_time;
    // Many streams never get a getMore.
    const bool may_subscribe = std::exchange(has_returned_batch_, true);
    // A driver exposes a new stream's resume token at once only after an empty first batch.
    if (!options_.is_resumed && context.request.name != "getMore") co_return Status();
    for (bool is_first_fetch = true, is_awaiting = true;;) {
      CO_RETURN_IF_ERROR(co_await release_events(context, requested_count, output));
      if (!output.empty() || is_exhausted()) co_return Status();
      context.query_memory.release_charge();
      context.query_memory.record_bytes(get_buffered_bytes());
      if (!pending_events_.empty()) {
        // The stages dropped a whole batch, or the router lacks the memory for the events.
        if (runtime.get_monotonic_time() > await_deadline) co_return Status();
        continue;
      }
      if (may_subscribe && !uses_feed_ && !is_behind()) join_feed(context.services);
      if (uses_feed_ && !subscription_->is_valid())
        CO_RETURN_IF_ERROR(co_await leave_feed(context));
      if (uses_feed_) {
        if (!is_awaiting) co_return Status();
        CO_ASSIGN_OR_RETURN(is_awaiting, co_await subscription_->wait_for_change(context.start_time,
                                                                                 await_deadline));
        continue;
      }
      const MonotonicTime next_fetch_time = last_fetch_time_ + merger_.get_poll_interval();
      if (!is_behind()) {
        if (!is_first_fetch && next_fetch_time > await_deadline) break;
        co_await sleep_until(runtime, next_fetch_time);
      } else if (!is_first_fetch && runtime.get_monotonic_time() > await_deadline) {
        break;
      }
      const MonotonicTime fetch_time = runtime.get_monotonic_time();
      // The token of a quiet stream must advance, to reach the feed and to stay within busy logs.
      const bool advances_idle_logs =
          std::exchange(is_first_fetch, false) ||
          (subscription_ && subscription_->find_start_time() > position_.time);
      CO_RETURN_IF_ERROR(co_await fetch_changes(context, advances_idle_logs));
      last_fetch_time_ = fetch_time;
    }
    co_await sleep_until(runtime, await_deadline);
    co_return Status();
  }

  bool is_exhausted() const override { return is_invalidated_ && pending_events_.empty(); }
  std::size_t get_buffered_bytes() const override {
    std::size_t byte_count = merger_.get_buffered_bytes();
    for (const PendingEvent& event : pending_events_) {
      // The feed and other streams may share the change.
      byte_count += get_size(event.item->change) / event.item.use_count();
      byte_count += event.current_document.size();
    }
    return byte_count;
  }
  bool is_tailable() const override { return true; }
  std::string get_resume_token() const override {
    return (pending_events_.empty() ? get_position() : last_built_token_).to_document();
  }

 private:
  struct PendingEvent {
    ChangePointer item;
    bool needs_lookup = false;
    // Of a completed look-up; no bytes if the document is gone.
    std::string current_document;
  };

  ResumeToken get_position() const {
    return uses_feed_ || discarded_bytes_ > 0 ? position_ : merger_.add_history(position_);
  }

  bool is_behind() const { return discarded_bytes_ > 0 || merger_.is_behind(); }

  // A reply has a whole write, however large. If the router cannot hold it, the stream discards its
  // changes, and reads them again once it has their memory. A wait that times out fetches nothing,
  // so the batch is empty.
  Task<Status> fetch_changes(Context& context, bool advances_idle_logs) {
    QueryMemory& memory = context.query_memory;
    const bool is_repeated = discarded_bytes_ > 0;
    if (is_repeated) {
      if (!(co_await memory.wait_for_charge(discarded_bytes_, context.get_deadline())).ok())
        co_return Status();
      ChangeMerger merger(options_.scope);
      const bool is_at_start = position_ == options_.start;
      CO_RETURN_IF_ERROR(co_await merger.open(context, is_at_start ? options_.start : position_,
                                              !is_at_start || options_.is_resumed));
      merger_ = std::move(merger);
      discarded_bytes_ = 0;
    }
    const std::size_t source_count = merger_.get_source_count();
    Result<MemoryCharge> fetch_charge = co_await memory.wait_for_fetch(
        {source_count * min_fetch_bytes, source_count * ChangeMerger::max_fetch_bytes},
        context.get_deadline());
    if (!fetch_charge.ok()) co_return Status();
    const std::size_t max_bytes = (fetch_charge->get_byte_count() - 1) / source_count + 1;
    CO_RETURN_IF_ERROR(co_await merger_.fetch_changes(context, advances_idle_logs, max_bytes));
    fetch_charge->resize(0);
    const std::size_t byte_count = merger_.get_buffered_bytes();
    if (is_repeated || memory.raise_charge(byte_count).ok()) {
      memory.record_bytes(byte_count);
      co_return Status();
    }
    position_ = get_position();
    merger_ = ChangeMerger(options_.scope);
    discarded_bytes_ = byte_count;
    co_return Status();
  }

  // Sets uses_feed_ if the feed can continue from the position, and otherwise prepares that.
  // Requires that every released change has been popped.
  void join_feed(Services& services) {
    // No source need have reached the client's start yet.
    if (position_ == options_.start || position_.source_id != ResumeToken::no_source_id) return;
    if (!subscription_ || subscription_->is_closed())
      subscription_ = services.change_feed->subscribe(options_.scope);
    if (const auto start_time = subscription_->find_start_time()) merger_.observe_time(*start_time);
    if (!subscription_->seek(get_position())) return;
    WAYBILL_PROBE(services.runtime, "stream_joined_feed");
    position_ = get_position();
    merger_ = ChangeMerger(options_.scope);
    uses_feed_ = true;
  }

  Task<Status> leave_feed(Context& context) {
    WAYBILL_PROBE(context.services.runtime, "stream_left_feed");
    ChangeMerger merger(options_.scope);
    CO_RETURN_IF_ERROR(co_await merger.open(context, position_, /*is_resumed=*/true));
    merger_ = std::move(merger);
    subscription_.reset();
    uses_feed_ = false;
    co_return Status();
  }

  // Returns null, and advances the position, if every released change has been popped.
  ChangePointer pop_change() {
    if (uses_feed_) {
      ChangePointer item = subscription_->pop_change();
      if (!item) position_ = std::max(position_, subscription_->get_position());
      return item;
    }
    if (discarded_bytes_ > 0) return nullptr;
    if (std::optional<ChangeMerger::Item> item = merger_.pop_change())
      return std::make_shared<const ChangeMerger::Item>(*std::move(item));
    position_ = std::max(position_, ResumeToken::make_after(merger_.get_complete_time()));
    return nullptr;
  }

  // Appends the events of the released changes, up to a batch of them.
  Task<Status> release_events(Context& context, std::size_t requested_count,
                              std::vector<std::string>& output) {
    std::size_t batch_bytes = 0;
    std::size_t output_bytes = 0;
    while (!is_exhausted() && batch_bytes < context.services.options.default_batch_bytes &&
           (requested_count == 0 || output.size() < requested_count)) {
      if (pending_events_.empty()) take_next_changes();
      const std::size_t chunk_bytes = estimate_chunk_bytes();
      // The cursor would have to keep the events that exceed the batch.
      if (chunk_bytes > 0 && !output.empty() &&
          output_bytes + chunk_bytes > context.services.options.default_batch_bytes)
        break;
      const std::size_t byte_count =
          merger_.get_buffered_bytes() + 2 * output_bytes + event_copy_count * chunk_bytes;
      if (chunk_bytes > 0 && !context.query_memory.try_raise_charge(byte_count) &&
          (!output.empty() ||
           !(co_await context.query_memory.wait_for_charge(byte_count, context.get_deadline()))
                .ok())) {
        break;
      }
      CO_ASSIGN_OR_RETURN(std::vector<std::string> events, co_await build_next_events(context));
      if (events.empty() && pending_events_.empty()) break;
      const std::size_t first_index = output.size();
      // A causally consistent read after these events must see their writes.
      context.observe_operation_time(to_underlying(position_.time));
      for (const std::string& event : events) batch_bytes += event.size();
      if (has_stages_) {
        CO_RETURN_IF_ERROR(co_await run_pipeline(context, std::move(events), output));
      } else {
        append_documents(std::move(events), output);
      }
      for (const std::string& event : std::span(output).subspan(first_index))
        output_bytes += event.size();
    }
    co_return Status();
  }

  // Returns the next released change, and advances the position.
  ChangePointer pop_next_change() {
    while (!is_invalidated_) {
      ChangePointer item = pop_change();
      if (!item) break;
      if (item->token < position_) continue;
      const bool is_new = item->token > position_;
      // Only releases before 0.2.0 returned this token, and `invalidate` must follow it.
      if (is_new && item->change.is_rename_target()) continue;
      is_invalidated_ = invalidates_stream(item->change);
      position_ = item->token;
      position_.is_invalidation = is_invalidated_;
      if (is_new && !is_hidden(item->change)) return item;
    }
    return nullptr;
  }

  // Fills the empty pending_events_ with the next released changes.
  void take_next_changes() {
    last_built_token_ = get_position();
    has_looked_up_small_ = false;
    for (std::size_t byte_count = 0;
         pending_events_.size() < chunk_event_count && byte_count < max_chunk_bytes;) {
      ChangePointer item = pop_next_change();
      if (!item) break;
      byte_count += get_size(item->change);
      const bool needs_lookup = options_.looks_up_updates && item->change.kind() == Change::UPDATE;
      pending_events_.push_back({std::move(item), needs_lookup});
    }
  }

  // Of the events that build_next_events returns. A look-up of small documents has its own charge.
  std::size_t estimate_chunk_bytes() const {
    std::size_t byte_count = 0;
    for (const PendingEvent& event : pending_events_)
      byte_count += get_size(event.item->change) + event.current_document.size();
    const bool may_be_large =
        has_looked_up_small_ && !pending_events_.empty() && pending_events_.front().needs_lookup;
    return byte_count + (may_be_large ? work_sizes::batch_bytes / 2 : 0);
  }

  // Looks up the documents of the first `max_count` pending events that need one.
  Task<Status> look_up_documents(Context& context, std::size_t max_count,
                                 std::optional<std::size_t> max_bytes) {
    std::vector<PendingEvent*> events;
    std::vector<Task<Result<std::string>>> lookups;
    for (PendingEvent& event : pending_events_) {
      if (!event.needs_lookup || events.size() == max_count) continue;
      events.push_back(&event);
      lookups.push_back(look_up_document(context, event.item->change, max_bytes));
    }
    std::vector<Result<std::string>> results =
        co_await when_all(context.services.runtime, std::move(lookups));
    for (std::size_t index = 0; index < events.size(); ++index) {
      PendingEvent& event = *events[index];
      CO_ASSIGN_OR_RETURN(event.current_document, std::move(results[index]));
      event.needs_lookup = max_bytes && event.current_document.empty();
    }
    co_return Status();
  }

  std::string build_event(const PendingEvent& event) const {
    if (!options_.looks_up_updates || event.item->change.kind() != Change::UPDATE) {
      return build_change_event(*event.item);
    }
    const std::string& current = event.current_document;
    return build_change_event(
        *event.item, current.empty() ? document::null_value : DocumentView(current).as_value());
  }

  // The events exceed default_batch_bytes by at most the last. They end before a further look-up of
  // large documents, which needs a larger charge.
  Task<Result<std::vector<std::string>>> build_next_events(Context& context) {
    if (!std::exchange(has_looked_up_small_, true)) {
      CO_RETURN_IF_ERROR(
          co_await look_up_documents(context, chunk_event_count, max_small_document_bytes));
    } else if (!pending_events_.empty() && pending_events_.front().needs_lookup) {
      CO_RETURN_IF_ERROR(co_await look_up_documents(context, large_lookup_count, std::nullopt));
    }
    std::vector<std::string> events;
    std::size_t byte_count = 0;
    while (!pending_events_.empty() && !pending_events_.front().needs_lookup &&
           byte_count < context.services.options.default_batch_bytes) {
      byte_count += events.emplace_back(build_event(pending_events_.front())).size();
      last_built_token_ = pending_events_.front().item->token;
      pending_events_.pop_front();
      co_await yield_if_needed(context.services.runtime, count_work_units(events.back().size()));
    }
    if (is_exhausted()) events.push_back(build_invalidation_event(position_));
    co_return events;
  }

  // As in MongoDB, a cluster's stream omits the system databases.
  bool is_hidden(const Change& change) const {
    const auto is_system_name = [](std::string_view name) {
      const std::string_view database = messages::get_database_part(name);
      return database == "admin" || database == "config" || database == "local";
    };
    return options_.scope.empty() && is_system_name(change.name()) &&
           (change.kind() != Change::RENAME || is_system_name(change.new_name()));
  }

  bool invalidates_stream(const Change& change) const {
    if (change.kind() == Change::DROP_DATABASE) return !options_.scope.empty();
    if (change.kind() == Change::RENAME && change.new_name() == options_.scope) return true;
    return (change.kind() == Change::DROP || change.kind() == Change::RENAME) &&
           change.name() == options_.scope;
  }

  Task<Status> run_pipeline(Context& context, std::vector<std::string> events,
                            std::vector<std::string>& output) {
    std::set<std::string, std::less<>> ids;
    for (const std::string& event : events) ids.emplace(DocumentView(event).get("_id").payload());
    CO_ASSIGN_OR_RETURN(const std::unique_ptr<DocumentSource> source,
                        co_await open_source(context, plan_, std::move(events)));
    const std::size_t first_index = output.size();
    while (!source->is_exhausted()) {
      CO_RETURN_IF_ERROR(co_await source->fetch_documents(context, 0, output));
    }
    for (const std::string& event : std::span(output).subspan(first_index)) {
      if (!ids.contains(DocumentView(event).get("_id").payload())) {
        co_return make_error(ErrorCode::change_stream_fatal_error,
                             "the pipeline changed the _id of an event, which is its resume token");
      }
    }
    co_return Status();
  }

  const ChangeStreamOptions options_;
  // Holds the stages after $changeStream.
  const QueryPlan plan_;
  const bool has_stages_;
  // Unused while uses_feed_, which requires a subscription.
  ChangeMerger merger_;
  std::optional<ChangeFeed::Subscription> subscription_;
  bool uses_feed_ = false;
  bool has_returned_batch_ = false;
  // Every event up to this position has been returned or filtered out, or is pending.
  ResumeToken position_;
  MonotonicTime last_fetch_time_{};
  std::deque<PendingEvent> pending_events_;
  // Precedes the pending events.
  ResumeToken last_built_token_;
  // The small documents of the pending events have been looked up.
  bool has_looked_up_small_ = false;
  // Of the changes after position_ that fetch_changes has discarded with merger_.
  std::size_t discarded_bytes_ = 0;
  bool is_invalidated_ = false;
};

}  // namespace

Task<Result<std::unique_ptr<DocumentSource>>> open_change_stream(Context& context,
                                                                 ValueView options,
                                                                 DocumentView stages,
                                                                 bool has_collection) {
  CO_ASSIGN_OR_RETURN(ChangeStreamOptions stream_options,
                      read_change_stream_options(context, options, has_collection));
  CO_ASSIGN_OR_RETURN(QueryPlan plan, co_await plan_aggregate(context, stages));
  CO_RETURN_IF_ERROR(check_change_stream_stages(stages));
  if (has_collection) CO_RETURN_IF_ERROR(co_await refuse_current_view(context));
  auto stream =
      std::make_unique<ChangeStream>(std::move(stream_options), std::move(plan), !stages.empty());
  CO_RETURN_IF_ERROR(co_await stream->open(context));
  co_return stream;
}

}  // namespace waybill::router
