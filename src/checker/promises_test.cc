#include "checker/promises.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace waybill::checker {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

// Builds a history in which each operation starts after the previous one has ended.
class PromiseCheckers : public testing::Test {
 protected:
  Operation& add_operation(Action action, std::optional<bool> existed, Event event = 0) {
    time_ += 10ms;
    return history_.emplace_back(Operation{.session = std::ssize(history_),
                                           .collection = "shipments",
                                           .action = action,
                                           .event = event,
                                           .start_time = time_,
                                           .end_time = time_ + 1ms,
                                           .existed = existed});
  }

  Operation& add_failure(Action action, Outcome outcome, Event event = 0) {
    Operation& operation = add_operation(action, std::nullopt, event);
    operation.outcome = outcome;
    return operation;
  }

  Operation& add_read(const std::vector<Event>& events) {
    Operation& operation = add_operation(Action::read, !events.empty());
    if (!events.empty()) operation.document = {events, std::ssize(events)};
    return operation;
  }

  void add_follower_read(const std::vector<Event>& events, std::int64_t session) {
    Operation& operation = add_read(events);
    operation.is_follower_read = true;
    operation.session = session;
  }

  void add_saved_events(Event count) {
    for (Event event = 1; event <= count; ++event) add_operation(Action::upsert, event > 1, event);
  }

  std::vector<std::string> get_failed_checkers() const {
    std::vector<std::string> names;
    for (const Violation& violation : check_history(history_, 100ms)) {
      names.push_back(violation.checker);
    }
    return names;
  }

  History history_;
  Duration time_{};
};

TEST_F(PromiseCheckers, AcceptDocumentLifecycle) {
  add_operation(Action::append, false, 1);
  add_operation(Action::insert, false, 2);
  add_operation(Action::insert, true, 3);
  add_operation(Action::append, true, 4).document = {{2, 4}, 2};
  add_operation(Action::miss, std::nullopt, 3);
  add_operation(Action::remove, true).document = {{2, 4}, 2};
  add_operation(Action::upsert, false, 5);
  add_operation(Action::drop, std::nullopt);
  add_read({});
  EXPECT_THAT(get_failed_checkers(), IsEmpty());
}

TEST_F(PromiseCheckers, AcceptConcurrentWritesInEitherOrder) {
  add_operation(Action::upsert, true, 1).end_time += 20ms;
  add_operation(Action::upsert, false, 2);
  add_read({2, 1});
  EXPECT_THAT(get_failed_checkers(), IsEmpty());
}

TEST_F(PromiseCheckers, AcceptUnknownWritesThatApplyLateOrNever) {
  add_saved_events(1);
  for (Event event = 2; event < 200; ++event) add_failure(Action::upsert, Outcome::unknown, event);
  add_failure(Action::remove, Outcome::unknown);
  add_read({1});
  add_read({1, 7});
  add_read({});
  add_operation(Action::insert, true, 200);
  EXPECT_THAT(get_failed_checkers(), IsEmpty());
}

TEST_F(PromiseCheckers, DetectLostWriteAmongManyUnknownWrites) {
  for (Event event = 10; event < 60; ++event) add_failure(Action::upsert, Outcome::unknown, event);
  for (int index = 0; index < 50; ++index) add_failure(Action::remove, Outcome::unknown);
  add_saved_events(2);
  add_read({1});
  EXPECT_THAT(get_failed_checkers(), ElementsAre("saved_means_majority"));
}

TEST_F(PromiseCheckers, DetectRollbackOfObservedWrite) {
  add_saved_events(1);
  add_failure(Action::append, Outcome::unknown, 2);
  add_read({1, 2});
  add_read({1});
  EXPECT_THAT(get_failed_checkers(), ElementsAre("saved_means_majority"));
}

TEST_F(PromiseCheckers, DetectFalseNoMatch) {
  add_saved_events(1);
  add_operation(Action::append, false, 2);
  EXPECT_THAT(get_failed_checkers(), ElementsAre("saved_means_majority"));
}

TEST_F(PromiseCheckers, DetectMissingIndexEntry) {
  add_saved_events(1);
  add_operation(Action::miss, std::nullopt, 1);
  add_read({1});
  EXPECT_THAT(get_failed_checkers(), ElementsAre("saved_means_majority"));
}

TEST_F(PromiseCheckers, DetectDocumentThatSurvivesDrop) {
  add_saved_events(1);
  add_operation(Action::drop, std::nullopt).key = 9;
  add_read({1});
  EXPECT_THAT(get_failed_checkers(), ElementsAre("saved_means_majority"));
}

TEST_F(PromiseCheckers, DetectDropThatAppliesTwice) {
  add_failure(Action::drop, Outcome::unknown);
  for (const Event event : {1, 2}) {
    add_operation(Action::insert, false, event);
    add_read({});
  }
  EXPECT_THAT(get_failed_checkers(), ElementsAre("saved_means_majority"));
}

TEST_F(PromiseCheckers, DetectRepeatedWrite) {
  add_saved_events(2);
  add_read({1, 2, 2});
  EXPECT_THAT(get_failed_checkers(), Contains("single_owner"));
}

TEST_F(PromiseCheckers, DetectRepeatedIncrement) {
  add_saved_events(1);
  add_read({1}).document->event_count = 2;
  EXPECT_THAT(get_failed_checkers(), ElementsAre("single_owner"));
}

TEST_F(PromiseCheckers, DetectDuplicateInScan) {
  add_saved_events(1);
  add_read({1}).copy_count = 2;
  EXPECT_THAT(get_failed_checkers(), ElementsAre("single_owner"));
}

TEST_F(PromiseCheckers, DetectSingleWriteInTwoDocuments) {
  for (const std::int64_t key : {1, 2}) {
    add_failure(Action::upsert, Outcome::unknown, 1).key = key;
    add_read({1}).key = key;
  }
  EXPECT_THAT(get_failed_checkers(), ElementsAre("single_owner"));
}

TEST_F(PromiseCheckers, DetectRefusedWriteThatApplied) {
  add_saved_events(1);
  add_failure(Action::append, Outcome::refused, 2);
  add_read({1, 2});
  EXPECT_THAT(get_failed_checkers(), Contains("refuse_dont_guess"));
}

TEST_F(PromiseCheckers, DetectErrorThatIsNotRetryable) {
  add_failure(Action::read, Outcome::refused).error_code = 9000001;
  EXPECT_THAT(get_failed_checkers(), ElementsAre("refuse_dont_guess"));
}

TEST_F(PromiseCheckers, AcceptFollowerLagOnlyWithinBound) {
  add_saved_events(2);
  add_follower_read({1}, 100);
  EXPECT_THAT(get_failed_checkers(), IsEmpty());
  time_ += 100ms;
  add_follower_read({1}, 100);
  EXPECT_THAT(get_failed_checkers(), ElementsAre("bounded_follower_reads"));
}

TEST_F(PromiseCheckers, DetectFollowerReadThatGoesBackwardInSession) {
  add_saved_events(2);
  add_follower_read({1, 2}, 100);
  add_follower_read({1}, 101);
  EXPECT_THAT(get_failed_checkers(), IsEmpty());
  add_follower_read({1}, 100);
  EXPECT_THAT(get_failed_checkers(), ElementsAre("bounded_follower_reads"));
}

TEST_F(PromiseCheckers, HistoryRoundTripsThroughJson) {
  add_follower_read({1, 2}, 100);
  history_[0].copy_count = 2;
  add_failure(Action::append, Outcome::unknown, 3).error_code = 262;
  history_[1].is_multi_document = true;
  const std::string text = format_operation(history_[0]) + "\n" + format_operation(history_[1]);
  const History parsed = parse_history(text).value();
  ASSERT_EQ(parsed.size(), 2);
  EXPECT_EQ(format_operation(parsed[0]) + "\n" + format_operation(parsed[1]), text);
  EXPECT_EQ(parse_history(text + "\n{}").error().message, "line 3: field collection is missing");
}

TEST(IdempotentReplayChecker, ComparesDigestsAtEqualIndexes) {
  std::vector<ReplicaDigest> digests = {
      {"shard0", "a", 5, 1}, {"shard0", "b", 5, 1}, {"shard0", "c", 6, 2}, {"shard1", "d", 5, 3}};
  EXPECT_THAT(check_idempotent_replay(digests), IsEmpty());
  digests.push_back({"shard0", "a after replay", 5, 4});
  EXPECT_EQ(check_idempotent_replay(digests).size(), 1);
}

}  // namespace
}  // namespace waybill::checker
