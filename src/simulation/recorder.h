#pragma once

#include <string>

#include "checker/promises.h"
#include "simulated_runtime/world.h"

namespace waybill::simulation {

// Collects what the clients and monitors of one run observe.
class Recorder {
 public:
  explicit Recorder(const simulated_runtime::World& world) : world_(world) {}

  checker::Event allocate_event() { return ++last_event_; }
  std::int64_t allocate_session_id() { return ++last_session_id_; }

  // Records `operation` as starting now with an unknown outcome, which stands if the client is
  // cancelled. Returns its index in the history.
  std::size_t begin_operation(checker::Operation operation) {
    operation.start_time = operation.end_time = world_.get_time();
    operation.outcome = checker::Outcome::unknown;
    history_.push_back(std::move(operation));
    return history_.size() - 1;
  }
  // The reference is valid until the next begin_operation.
  checker::Operation& end_operation(std::size_t index, checker::Outcome outcome) {
    history_[index].end_time = world_.get_time();
    history_[index].outcome = outcome;
    return history_[index];
  }

  void add_digest(checker::ReplicaDigest digest) { digests_.push_back(std::move(digest)); }
  // For a failure that needs no history to be detected.
  void add_violation(std::string checker, std::string_view description) {
    violations_.push_back(
        {std::move(checker),
         fmt::format("at {:.6f} s: {}", to_seconds(world_.get_time()), description)});
  }

  const checker::History& get_history() const { return history_; }

  // Runs every checker.
  checker::Violations find_violations(Duration max_follower_lag) const {
    checker::Violations violations = checker::check_history(history_, max_follower_lag);
    std::ranges::move(checker::check_idempotent_replay(digests_), std::back_inserter(violations));
    std::ranges::copy(violations_, std::back_inserter(violations));
    return violations;
  }

 private:
  const simulated_runtime::World& world_;
  checker::History history_;
  std::vector<checker::ReplicaDigest> digests_;
  checker::Violations violations_;
  checker::Event last_event_ = 0;
  std::int64_t last_session_id_ = 0;
};

}  // namespace waybill::simulation
