// Runs a query::Join: its evaluation in the background, and its subqueries side by side.

#include <algorithm>
#include <deque>

#include "router/dispatch/dispatcher.h"
#include "router/evaluation.h"
#include "router/read/evaluation_step.h"
#include "router/read/stage_sources.h"

namespace waybill::router {
namespace {

constexpr std::size_t max_batch_input_count = 2048;
constexpr std::size_t max_running_subquery_count = 16;

// One fetch from a subquery.
struct SubqueryResults {
  std::size_t subquery_id = 0;
  // Each may hold several documents.
  std::vector<std::string> documents;
  std::size_t next_index = 0;
  std::size_t next_offset = 0;
};

// The part of a JoinSource that its background steps use.
struct JoinState {
  enum class Phase : std::uint8_t { adding, querying, emitting };

  // Does the work of one document or one subquery. Returns false if the step must end.
  Result<bool> advance() {
    if (phase == Phase::adding) return add_input();
    if (phase == Phase::emitting) return emit_output();
    if (has_random_view && join->get_input_count() > 1) {
      restart_batch(1);
      return false;
    }
    if (join->get_memory_bytes() > memory_limit_bytes / 4) {
      RETURN_IF_ERROR(reduce_memory());
      if (phase != Phase::querying || !output.empty()) return false;
    }
    if (!results.empty()) return add_result();
    if (running_count + planned.size() < (is_nested ? 1 : max_running_subquery_count)) {
      ASSIGN_OR_RETURN(std::optional<query::Subquery> subquery, join->take_subquery());
      if (subquery) {
        is_nested |= may_have_subqueries(DocumentView(subquery->plan.router_stages));
        planned.push_back(*std::move(subquery));
        return true;
      }
    }
    needs_fetch = running_count + planned.size() > 0;
    if (!needs_fetch && !join->begin_next_round()) phase = Phase::emitting;
    return !needs_fetch;
  }

  Result<bool> add_input() {
    if (pending.empty() || join->get_input_count() == (has_random_view ? 1 : batch_input_count) ||
        join->get_memory_bytes() > memory_limit_bytes / 16) {
      phase = Phase::querying;
      return true;
    }
    pending_bytes -= pending.front().size();
    RETURN_IF_ERROR(join->add_input(std::move(pending.front())));
    pending.pop_front();
    return true;
  }

  Result<bool> add_result() {
    auto& [subquery_id, documents, next_index, next_offset] = results.back();
    const std::string_view document =
        get_first_document(std::string_view(documents[next_index]).substr(next_offset));
    RETURN_IF_ERROR(join->add_result(subquery_id, DocumentView(document)));
    next_offset += document.size();
    if (next_offset < documents[next_index].size()) return true;
    next_offset = 0;
    if (++next_index == documents.size()) results.pop_back();
    return true;
  }

  Result<bool> emit_output() {
    // Only the batch's last output frees its results.
    if (join->get_input_count() == 1 && join->get_memory_bytes() < memory_limit_bytes / 16)
      batch_input_count = std::min(2 * batch_input_count, max_batch_input_count);
    const std::size_t first_index = output.size();
    RETURN_IF_ERROR(join->emit_output(output));
    if (output.size() > first_index) output_bytes += output.back().size();
    if (join->get_input_count() == 0) phase = Phase::adding;
    return phase == Phase::emitting && output_bytes < max_output_bytes;
  }

  // Starts again with a smaller batch, or passes on the results of a batch of one.
  Status reduce_memory() {
    if (join->get_input_count() == 1) {
      RETURN_IF_ERROR(join->emit_partial_output(output));
      return join->get_memory_bytes() <= memory_limit_bytes
                 ? Status()
                 : join->make_memory_error(memory_limit_bytes);
    }
    restart_batch(std::max<std::size_t>(join->get_input_count() / 8, 1));
    return {};
  }

  void restart_batch(std::size_t input_count) {
    batch_input_count = input_count;
    std::deque<std::string> inputs = join->take_inputs();
    for (const std::string& input : inputs) pending_bytes += input.size();
    pending.insert(pending.begin(), std::move_iterator(inputs.begin()),
                   std::move_iterator(inputs.end()));
    results.clear();
    planned.clear();
    running_count = 0;
    phase = Phase::adding;
  }

  bool needs_input() const { return join->get_input_count() == 0 && pending.empty(); }

  std::unique_ptr<query::Join> join;
  std::size_t memory_limit_bytes;
  std::size_t max_output_bytes;
  Phase phase = Phase::adding;
  std::size_t batch_input_count = max_batch_input_count;
  // Fetched from the input, and not in the batch.
  std::deque<std::string> pending;
  std::size_t pending_bytes = 0;
  // Subqueries that the source is to open, and the number of those that it has open.
  std::vector<query::Subquery> planned;
  std::size_t running_count = 0;
  // Only the innermost join runs subqueries concurrently, or their number would be exponential.
  bool is_nested = false;
  // See EnclosingJoin.
  bool has_random_view = false;
  bool needs_fetch = false;
  std::vector<SubqueryResults> results;
  std::vector<std::string> output;
  std::size_t output_bytes = 0;
};

class JoinSource final : public DocumentSource {
 public:
  JoinSource(Context& context, QueryScope scope, std::string collection_name, SourcePointer input,
             std::unique_ptr<query::Join> join)
      : runtime_(context.services.runtime),
        scope_(std::move(scope)),
        collection_name_(std::move(collection_name)),
        input_(std::move(input)),
        state_(std::make_shared<JoinState>(std::move(join),
                                           context.services.options.query_memory_bytes,
                                           context.services.options.scan_round_bytes)) {}
  JoinSource(const JoinSource&) = delete;
  JoinSource& operator=(const JoinSource&) = delete;
  ~JoinSource() override {
    if (state_bytes_ > max_inline_bytes) destroy_in_background(runtime_, std::move(state_));
  }

  Task<Status> fetch_documents(Context& context, std::size_t requested_count,
                               std::vector<std::string>& output) override {
    JoinState& state = *state_;
    if (state.needs_input()) CO_RETURN_IF_ERROR(co_await fetch_input(context, requested_count));
    while (!state.needs_input() && state.output.empty()) {
      if (std::exchange(state.needs_fetch, false))
        CO_RETURN_IF_ERROR(co_await fetch_subqueries(context));
      CO_RETURN_IF_ERROR(
          co_await run_evaluation_step(context, std::bind_front(&JoinState::advance, state_)));
      if (state.running_count == 0) running_.clear();
      state_bytes_ = state.pending_bytes + state.join->get_memory_bytes() +
                     (state.results.empty() ? 0 : fetched_bytes_);
      CO_RETURN_IF_ERROR(
          context.query_memory.raise_charge(get_buffered_bytes() + state.output_bytes));
    }
    state.output_bytes = 0;
    append_documents(std::exchange(state.output, {}), output);
    is_exhausted_ = state.needs_input() && input_->is_exhausted();
    co_return Status();
  }

  bool is_exhausted() const override { return is_exhausted_; }
  std::size_t get_buffered_bytes() const override {
    std::size_t byte_count = input_->get_buffered_bytes() + state_bytes_;
    for (const RunningSubquery& subquery : running_)
      byte_count += subquery.source->get_buffered_bytes();
    return byte_count;
  }

 private:
  struct RunningSubquery {
    std::size_t id;
    SourcePointer source;
  };

  Task<Status> fetch_input(Context& context, std::size_t requested_count) {
    // A cursor's batches can be far smaller than is efficient, but its first should be prompt.
    const std::size_t count = std::exchange(is_first_fetch_, false) ? requested_count : 0;
    std::vector<std::string> documents;
    CO_RETURN_IF_ERROR(co_await input_->fetch_documents(context, count, documents));
    for (std::string& document : documents) {
      state_->pending_bytes += document.size();
      state_->pending.push_back(std::move(document));
    }
    state_bytes_ = state_->pending_bytes;
    co_return Status();
  }

  Task<Status> fetch_subqueries(Context& context) {
    JoinState& state = *state_;
    std::vector<query::Subquery> planned = std::exchange(state.planned, {});
    for (query::Subquery& subquery : planned) {
      const std::size_t id = subquery.id;
      CO_ASSIGN_OR_RETURN(
          SourcePointer source,
          co_await open_subquery(context, scope_, collection_name_, std::move(subquery)));
      source->allow_packing();
      running_.push_back({id, std::move(source)});
    }
    // The command's charge is a maximum, so it would not add an inner join's memory to this one's.
    MemoryCharge outer_charge;
    if (state.is_nested) {
      CO_ASSIGN_OR_RETURN(outer_charge, context.query_memory.add_charge(
                                            input_->get_buffered_bytes() + state_bytes_));
    }
    std::vector<SubqueryResults> results(running_.size());
    std::vector<Task<Status>> fetches;
    for (std::size_t index = 0; index < running_.size(); ++index) {
      results[index].subquery_id = running_[index].id;
      fetches.push_back(
          running_[index].source->fetch_documents(context, 0, results[index].documents));
    }
    const std::vector<Status> statuses = co_await await_calls(runtime_, std::move(fetches));
    for (Status status : statuses) CO_RETURN_IF_ERROR(std::move(status));
    state.has_random_view = scope_.enclosing_join->has_random_view;
    fetched_bytes_ = 0;
    for (SubqueryResults& result : results) {
      for (const std::string& documents : result.documents) fetched_bytes_ += documents.size();
      if (!result.documents.empty()) state.results.push_back(std::move(result));
    }
    std::erase_if(running_,
                  [](const RunningSubquery& subquery) { return subquery.source->is_exhausted(); });
    state.running_count = running_.size();
    state_bytes_ += fetched_bytes_;
    co_return context.query_memory.raise_charge(get_buffered_bytes());
  }

  Runtime& runtime_;
  const QueryScope scope_;
  const std::string collection_name_;
  SourcePointer input_;
  // Shared with the job of a step, which outlives this object if the command is cancelled.
  std::shared_ptr<JoinState> state_;
  std::vector<RunningSubquery> running_;
  // Of state_ after the last step, and of the last results that it received.
  std::size_t state_bytes_ = 0;
  std::size_t fetched_bytes_ = 0;
  bool is_first_fetch_ = true;
  bool is_exhausted_ = false;
};

}  // namespace

SourcePointer make_join_source(Context& context, QueryScope scope, std::string collection_name,
                               SourcePointer input, std::unique_ptr<query::Join> join) {
  scope.enclosing_join = std::make_shared<EnclosingJoin>(false, std::move(scope.enclosing_join));
  return std::make_unique<JoinSource>(context, std::move(scope), std::move(collection_name),
                                      std::move(input), std::move(join));
}

}  // namespace waybill::router
