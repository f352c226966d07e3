#include "shard/read/plan_selection.h"

#include <algorithm>

#include "document/builder.h"

namespace waybill::shard {
namespace {

// The unit of cost is one step in an index.
constexpr double sequential_document_cost = 4;
constexpr double fetch_cost = 16;
constexpr double seek_cost = 16;
constexpr double sort_cost = 2;

// Each step of a trial doubles its entries.
constexpr std::size_t first_step_entry_count = 16;
constexpr std::size_t max_trial_entry_count = 16'384;
// A sample of this many matches is extrapolated to a larger limit.
constexpr std::size_t max_sampled_match_count = 101;
// A sample with few matches is continued as if it had cost up to this many times as much.
constexpr double max_sample_penalty = 4;
// Of each plan, if none can be counted to its end.
constexpr std::size_t fallback_sample_entry_count = 256;
// An unbounded scan for distinct values must skip this many entries for each that it reads.
constexpr std::size_t min_distinct_run_length = 8;
constexpr std::size_t distinct_trial_entry_count = 256;
// Bounds the trials of slow filters and of slow disks, in units of Options::scan_batch_duration.
constexpr int max_duration_factor = 10;

// Reads the start of one plan. A count reads index entries only, and gives the cost of the whole
// scan. A sample evaluates the filter, and gives the cost of reaching the limit.
class Trial {
 public:
  Trial(const DocumentCursor& cursor, std::size_t plan_index, TrialKind kind)
      : cursor_(cursor.make_trial_cursor(plan_index, kind)), plan_index_(plan_index), kind_(kind) {}

  std::size_t get_plan_index() const { return plan_index_; }
  const TrialProgress& get_progress() const { return progress_; }
  bool is_sample() const { return kind_ == TrialKind::sample; }
  // True if get_estimate is the plan's cost, and not a lower bound.
  bool is_final() const {
    return cursor_.is_complete() ||
           (is_sample() && progress_.match_count >= get_needed_match_count());
  }
  // True if the trial can give no cost.
  bool is_abandoned() const {
    if (has_failed_ || (!is_final() && progress_.entry_count >= max_trial_entry_count)) return true;
    return is_sample() && get_estimate() > max_trial_entry_count * fetch_cost;
  }

  double get_spent_cost() const {
    const ScanPlan& plan = cursor_.get_plan();
    double document_cost = plan.index != nullptr ? fetch_cost : sequential_document_cost;
    if (!plan.branches.empty()) document_cost += seek_cost;
    if (!plan.is_sorted) document_cost += sort_cost;
    return static_cast<double>(progress_.entry_count) +
           static_cast<double>(progress_.document_count) * document_cost +
           static_cast<double>(progress_.seek_count) * seek_cost;
  }

  double get_estimate() const {
    if (!is_sample() || cursor_.is_complete()) return get_spent_cost();
    const auto limit = static_cast<double>(cursor_.get_limit());
    const auto match_count = static_cast<double>(progress_.match_count);
    if (is_final()) return get_spent_cost() * limit / match_count;
    const double document_cost =
        cursor_.get_plan().index != nullptr ? fetch_cost : sequential_document_cost;
    return std::max(get_spent_cost() + (limit - match_count) * document_cost,
                    get_spent_cost() * std::min(max_sample_penalty, limit / (match_count + 1)));
  }

  Status advance(const TrialInput& input) {
    return read_entries(input, std::max(first_step_entry_count, progress_.entry_count),
                        is_sample() ? get_needed_match_count() : SIZE_MAX);
  }

  // Fails only if the reads need another thread.
  Status read_entries(const TrialInput& input, std::size_t entry_count, std::size_t match_count) {
    Status status = cursor_.read_trial(input, entry_count, match_count, progress_);
    if (status.ok()) return status;
    const ErrorCode code = status.error().code;
    if (input.mode == storage::ReadMode::memory_only &&
        (code == ErrorCode::unavailable || code == ErrorCode::cancelled)) {
      return status;
    }
    has_failed_ = true;
    return {};
  }

 private:
  std::size_t get_needed_match_count() const {
    return std::min<std::size_t>(cursor_.get_limit(), max_sampled_match_count);
  }

  DocumentCursor cursor_;
  std::size_t plan_index_;
  TrialKind kind_;
  TrialProgress progress_;
  bool has_failed_ = false;
};

class PlanSelector {
 public:
  PlanSelector(DocumentCursor& cursor, TrialInput input)
      : cursor_(cursor), input_(std::move(input)) {}

  // Fails if input.mode is memory_only and does not suffice.
  Status select_plan() {
    const ScanPlan& first_plan = cursor_.get_plan();
    const bool is_distinct_scan = !first_plan.is_bounded && first_plan.distinct_field_count > 0;
    ASSIGN_OR_RETURN(const std::size_t plan_index,
                     is_distinct_scan ? find_distinct_plan() : find_cheapest_plan());
    cursor_.adopt_plan(plan_index, describe_trials(cursor_.get_candidate(plan_index)));
    return {};
  }

 private:
  bool can_stop_early(std::size_t plan_index) const {
    const ScanPlan& plan = cursor_.get_candidate(plan_index);
    return cursor_.get_limit() > 0 && plan.is_sorted && plan.branches.empty();
  }

  // Returns false if the trials must end.
  Result<bool> check_deadline() const {
    if (input_.runtime.get_monotonic_time() < input_.end_time) return true;
    if (input_.mode == storage::ReadMode::memory_only) return Error{ErrorCode::cancelled};
    return false;
  }

  // The last candidate reads all documents in key order.
  Result<std::size_t> find_distinct_plan() {
    const std::size_t last_index = cursor_.get_candidate_count() - 1;
    for (std::size_t index = 0; index < last_index; ++index) {
      Trial& trial = trials_.emplace_back(cursor_, index, TrialKind::count);
      RETURN_IF_ERROR(trial.read_entries(input_, distinct_trial_entry_count, SIZE_MAX));
      RETURN_IF_ERROR(check_deadline());
      const TrialProgress& progress = trial.get_progress();
      if (trial.is_final() ||
          progress.entry_count >= min_distinct_run_length * progress.document_count)
        return index;
    }
    return last_index;
  }

  // Always continues the trial with the least estimate, so none costs much more than the winner.
  Result<std::size_t> find_cheapest_plan() {
    for (std::size_t index = 0; index < cursor_.get_candidate_count(); ++index) {
      trials_.emplace_back(cursor_, index, TrialKind::count);
      if (can_stop_early(index)) trials_.emplace_back(cursor_, index, TrialKind::sample);
    }
    const auto get_rank = [](const Trial& trial) {
      return std::pair(trial.is_abandoned(), trial.get_estimate());
    };
    while (true) {
      Trial& trial = *std::ranges::min_element(trials_, {}, get_rank);
      if (trial.is_abandoned()) return find_most_productive_plan();
      if (trial.is_final()) return trial.get_plan_index();
      ASSIGN_OR_RETURN(const bool may_continue, check_deadline());
      if (!may_continue) return trial.get_plan_index();
      RETURN_IF_ERROR(trial.advance(input_));
    }
  }

  // All plans find the same matches, so their costs are in the ratio of their costs per match.
  Result<std::size_t> find_most_productive_plan() {
    // The guess without an estimate stands unless another plan is clearly better.
    constexpr double required_cost_ratio = 0.8;
    std::vector<std::pair<std::size_t, double>> match_costs;
    double match_count = 1;
    for (std::size_t index = 0; index < cursor_.get_candidate_count(); ++index) {
      // So many entries make the scan ignore the branches.
      if (!cursor_.get_candidate(index).branches.empty()) continue;
      Trial& sample = trials_.emplace_back(cursor_, index, TrialKind::sample);
      RETURN_IF_ERROR(sample.read_entries(input_, fallback_sample_entry_count, SIZE_MAX));
      RETURN_IF_ERROR(check_deadline());
      const double sampled_count = static_cast<double>(sample.get_progress().match_count) + 0.5;
      match_costs.emplace_back(index, sample.get_spent_cost() / sampled_count);
      match_count = std::max(match_count,
                             sampled_count * max_trial_entry_count / fallback_sample_entry_count);
    }
    std::pair<std::size_t, double> best{0, std::numeric_limits<double>::infinity()};
    for (const auto& [index, match_cost] : match_costs) {
      const auto limit = static_cast<double>(cursor_.get_limit());
      const double cost =
          match_cost * (can_stop_early(index) ? std::min(limit, match_count) : match_count);
      if (cost < required_cost_ratio * best.second) best = {index, cost};
    }
    return best.first;
  }

  std::string describe_trials(const ScanPlan& winner) const {
    if (winner.explanation.empty()) return {};
    std::size_t entry_count = 0;
    std::size_t document_count = 0;
    for (const Trial& trial : trials_) {
      entry_count += trial.get_progress().entry_count;
      if (trial.is_sample()) document_count += trial.get_progress().document_count;
    }
    return document::Builder()
        .append_fields(document::DocumentView(winner.explanation))
        .begin_document("planSelection")
        .append_integer("candidates", static_cast<std::int64_t>(cursor_.get_candidate_count()))
        .append_integer("keysExamined", static_cast<std::int64_t>(entry_count))
        .append_integer("docsExamined", static_cast<std::int64_t>(document_count))
        .end_nested()
        .finish();
  }

  DocumentCursor& cursor_;
  TrialInput input_;
  std::vector<Trial> trials_;
};

TrialInput make_trial_input(StoreContext& context, storage::ReadMode mode) {
  return {context.runtime,
          context.store,
          context.first_entries,
          context.store.get_snapshot(),
          mode,
          context.options.slice_bytes,
          context.runtime.get_deadline_after(2 * Scheduler::get_quantum())};
}

}  // namespace

bool try_select_plan(StoreContext& context, DocumentCursor& cursor) {
  if (cursor.is_sole_document_lookup(context)) {
    cursor.adopt_plan(0, cursor.get_plan().explanation);
    return true;
  }
  return !cursor.has_large_plans() &&
         PlanSelector(cursor, make_trial_input(context, storage::ReadMode::memory_only))
             .select_plan()
             .ok();
}

Task<> select_plan_in_background(StoreContext& context, DocumentCursor& cursor) {
  MemoryCharge charge;
  if (const std::uint64_t byte_count = context.store.expect_scan(cursor.get_document_range()))
    charge =
        co_await get_memory_budget(context.runtime, MemoryUse::large_values).acquire(byte_count);
  const auto owned_cursor = std::make_shared<DocumentCursor>(std::move(cursor));
  auto select = [owned_cursor, input = make_trial_input(context, storage::ReadMode::blocking),
                 duration = max_duration_factor * context.options.scan_batch_duration]() mutable {
    input.end_time = input.runtime.get_deadline_after(duration);
    const Status status = PlanSelector(*owned_cursor, input).select_plan();
    CHECK(status.ok(), "a blocking selection failed: {}", status.error().message);
  };
  co_await run_in_background(context.runtime, ThreadPool::scan, std::move(select));
  cursor = std::move(*owned_cursor);
}

}  // namespace waybill::shard
