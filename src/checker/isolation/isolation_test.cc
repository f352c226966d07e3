#include "checker/isolation/isolation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <utility>
#include <vector>

namespace waybill::checker {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr ListKey x = 1;
constexpr ListKey y = 2;
constexpr ListKey z = 3;

Step make_append(ListKey key, Event event) { return {key, event, {}}; }
Step make_read(ListKey key, std::vector<Event> events) { return {key, {}, std::move(events)}; }

// By default all transactions overlap, so that no real-time order applies.
Transaction make_transaction(std::vector<Step> steps, Outcome outcome = Outcome::completed) {
  return {0us, 100us, outcome, false, std::move(steps)};
}

Transaction make_timed(Duration start_time, Duration end_time, std::vector<Step> steps,
                       Outcome outcome = Outcome::completed) {
  return {start_time, end_time, outcome, false, std::move(steps)};
}

Transaction make_single(Duration start_time, Duration end_time, Step step) {
  return {start_time, end_time, Outcome::completed, true, {std::move(step)}};
}

std::vector<std::string> find_anomalies(const TransactionHistory& history) {
  const Violations violations = *check_isolation(history);
  std::vector<std::string> names;
  for (const Violation& violation : violations) names.push_back(violation.checker);
  return names;
}

TEST(Isolation, AcceptsAnEmptyHistory) { EXPECT_THAT(find_anomalies({}), IsEmpty()); }

TEST(Isolation, AcceptsWriteSkew) {
  EXPECT_THAT(
      find_anomalies({make_transaction({make_read(x, {}), make_read(y, {}), make_append(x, 1)}),
                      make_transaction({make_read(x, {}), make_read(y, {}), make_append(y, 2)}),
                      make_transaction({make_read(x, {1}), make_read(y, {2})})}),
      IsEmpty());
}

TEST(Isolation, AcceptsTheReadOnlyAnomaly) {
  EXPECT_THAT(find_anomalies({make_transaction({make_read(y, {}), make_append(x, 1)}),
                              make_transaction({make_append(y, 2)}),
                              make_transaction({make_read(x, {}), make_read(y, {2})})}),
              IsEmpty());
}

TEST(Isolation, AcceptsASnapshotWithOnlyTheLaterOfTwoConcurrentCommits) {
  EXPECT_THAT(find_anomalies({make_single(10us, 20us, make_append(x, 1)),
                              make_single(30us, 40us, make_append(y, 2)),
                              make_transaction({make_read(x, {}), make_read(y, {2})})}),
              IsEmpty());
}

TEST(Isolation, AcceptsAnUnknownCommitThatIsLateOrAbsent) {
  TransactionHistory history = {make_timed(0us, 10us, {make_append(x, 1)}, Outcome::unknown),
                                make_timed(20us, 30us, {make_read(x, {})})};
  EXPECT_THAT(find_anomalies(history), IsEmpty());
  history.push_back(make_timed(40us, 50us, {make_read(x, {1})}));
  EXPECT_THAT(find_anomalies(history), IsEmpty());
}

TEST(Isolation, FindsG0) {
  EXPECT_THAT(find_anomalies({make_transaction({make_append(x, 1), make_append(y, 1)}),
                              make_transaction({make_append(x, 2), make_append(y, 2)}),
                              make_transaction({make_read(x, {1, 2}), make_read(y, {2, 1})})}),
              ElementsAre("G0"));
}

TEST(Isolation, FindsG1a) {
  EXPECT_THAT(find_anomalies({make_transaction({make_append(x, 1)}, Outcome::refused),
                              make_transaction({make_read(x, {1})})}),
              ElementsAre("G1a"));
}

TEST(Isolation, FindsG1b) {
  EXPECT_THAT(find_anomalies({make_transaction({make_append(x, 1), make_append(x, 2)}),
                              make_transaction({make_read(x, {1})})}),
              ElementsAre("G1b", "G-single"));
}

TEST(Isolation, FindsG1c) {
  EXPECT_THAT(find_anomalies({make_transaction({make_append(x, 1), make_read(y, {2})}),
                              make_transaction({make_append(y, 2), make_read(x, {1})})}),
              ElementsAre("G1c"));
}

TEST(Isolation, FindsGSingleWithAnyOutcomeOfTheReader) {
  for (const Outcome outcome : {Outcome::completed, Outcome::refused, Outcome::unknown}) {
    EXPECT_THAT(find_anomalies({make_transaction({make_append(x, 1), make_append(y, 1)}),
                                make_transaction({make_read(x, {}), make_read(y, {1})}, outcome)}),
                ElementsAre("G-single"));
  }
}

TEST(Isolation, TreatsAnUnknownTransactionAsCommittedOnceItIsRead) {
  EXPECT_THAT(
      find_anomalies({make_transaction({make_append(x, 1), make_append(y, 1)}, Outcome::unknown),
                      make_transaction({make_read(x, {}), make_read(y, {1})})}),
      ElementsAre("G-single"));
}

TEST(Isolation, FindsALongForkAsGNonadjacent) {
  EXPECT_THAT(
      find_anomalies({make_transaction({make_append(x, 1)}), make_transaction({make_append(y, 2)}),
                      make_transaction({make_read(x, {1}), make_read(y, {})}),
                      make_transaction({make_read(x, {}), make_read(y, {2})})}),
      ElementsAre("G-nonadjacent"));
}

TEST(Isolation, FindsALostUpdateWhetherOrNotItIsRead) {
  TransactionHistory history = {make_transaction({make_read(x, {}), make_append(x, 1)}),
                                make_transaction({make_read(x, {}), make_append(x, 2)})};
  EXPECT_THAT(find_anomalies(history), ElementsAre("lost_update"));
  history.push_back(make_transaction({make_read(x, {1, 2})}));
  EXPECT_THAT(find_anomalies(history), ElementsAre("G-single", "lost_update"));
}

TEST(Isolation, AcceptsAConflictWhoseSecondWriterMayHaveAborted) {
  for (const Outcome outcome : {Outcome::refused, Outcome::unknown}) {
    EXPECT_THAT(find_anomalies({make_transaction({make_read(x, {}), make_append(x, 1)}),
                                make_transaction({make_read(x, {}), make_append(x, 2)}, outcome)}),
                IsEmpty());
  }
}

TEST(Isolation, FindsDuplicateAndUnknownEvents) {
  const Transaction writer = make_transaction({make_append(x, 1)});
  EXPECT_THAT(find_anomalies({writer, make_transaction({make_read(x, {1, 1})})}),
              ElementsAre("duplicate_event"));
  EXPECT_THAT(find_anomalies({writer, make_transaction({make_read(y, {1})})}),
              ElementsAre("unknown_event"));
}

TEST(Isolation, FindsIncompatibleOrders) {
  EXPECT_THAT(
      find_anomalies({make_transaction({make_append(x, 1)}), make_transaction({make_append(x, 2)}),
                      make_transaction({make_read(x, {1, 2})}),
                      make_transaction({make_read(x, {2})})}),
      ElementsAre("incompatible_order"));
}

TEST(Isolation, FindsInternalInconsistencies) {
  const auto is_internal = ElementsAre("internal_inconsistency");
  EXPECT_THAT(find_anomalies({make_transaction({make_append(x, 1), make_read(x, {})})}),
              is_internal);
  EXPECT_THAT(find_anomalies({make_transaction({make_read(x, {1}), make_append(x, 1)})}),
              is_internal);
  EXPECT_THAT(find_anomalies({make_transaction({make_append(x, 1)}),
                              make_transaction({make_read(x, {}), make_read(x, {1})})}),
              is_internal);
  EXPECT_THAT(find_anomalies({make_transaction({make_append(x, 1), make_append(x, 2)}),
                              make_transaction({make_read(x, {2, 1})})}),
              is_internal);
}

TEST(Isolation, FindsASnapshotWithoutAnAcknowledgedWrite) {
  const Transaction writer = make_single(0us, 10us, make_append(x, 1));
  EXPECT_THAT(find_anomalies({writer, make_timed(11us, 20us, {make_read(x, {})})}),
              ElementsAre("stale_snapshot"));
  // Equal times give no order.
  EXPECT_THAT(find_anomalies({writer, make_timed(10us, 20us, {make_read(x, {})})}), IsEmpty());
}

TEST(Isolation, FindsALostWrite) {
  TransactionHistory history = {make_single(0us, 10us, make_append(x, 1)),
                                make_single(11us, 20us, make_append(x, 2)),
                                make_transaction({make_read(x, {2})})};
  EXPECT_THAT(find_anomalies(history), ElementsAre("lost_write", "real_time_order"));
  history[1].start_time = 10us;
  EXPECT_THAT(find_anomalies(history), IsEmpty());
}

TEST(Isolation, FindsAPartialCommit) {
  const Transaction writer = make_transaction({make_append(x, 1), make_append(y, 1)});
  const Transaction first_read = make_single(10us, 20us, make_read(x, {1}));
  EXPECT_THAT(find_anomalies({writer, first_read, make_single(21us, 30us, make_read(y, {}))}),
              ElementsAre("partial_commit"));
  EXPECT_THAT(find_anomalies({writer, first_read, make_single(19us, 30us, make_read(y, {}))}),
              IsEmpty());
}

TEST(Isolation, FindsOtherViolationsOfRealTimeOrder) {
  const Transaction writer = make_single(20us, 30us, make_append(x, 1));
  const auto is_real_time = ElementsAre("real_time_order");
  EXPECT_THAT(find_anomalies({writer, make_single(40us, 50us, make_read(x, {}))}), is_real_time);
  EXPECT_THAT(find_anomalies({writer, make_single(0us, 10us, make_read(x, {1}))}), is_real_time);
  EXPECT_THAT(find_anomalies({writer, make_single(40us, 50us, make_append(x, 2)),
                              make_transaction({make_read(x, {2, 1})})}),
              is_real_time);
}

TEST(Isolation, DescribesTheShortestCycleOfAComponent) {
  // T0, T1 and T2 form a longer cycle.
  const Violations violations =
      *check_isolation({make_transaction({make_append(x, 1), make_append(y, 1)}),
                        make_transaction({make_read(x, {1}), make_append(z, 2)}),
                        make_transaction({make_read(z, {2}), make_read(y, {})}),
                        make_transaction({make_read(x, {1}), make_read(y, {})})});
  ASSERT_EQ(violations.size(), 1);
  EXPECT_EQ(violations[0].description, R"(a cycle of 2 dependencies:
  T0 appended to key 1, and T3 read that
  T3 read key 2 without the append of T0
  T0 (completed transaction, 0..100 us): append(1, 1) append(2, 1)
  T3 (completed transaction, 0..100 us): read(1) = [1] read(2) = [])");
}

// A recursive or quadratic search would not finish.
TEST(Isolation, FindsACycleAsLongAsTheHistory) {
  constexpr ListKey length = 30'000;
  TransactionHistory history;
  for (ListKey key = 0; key < length; ++key) {
    history.push_back(make_transaction({make_read(key, {1}), make_append((key + 1) % length, 1)}));
  }
  EXPECT_THAT(find_anomalies(history), Contains("G1c"));
}

TEST(Isolation, RefusesAMalformedHistory) {
  const Transaction writer = make_transaction({make_append(x, 1)});
  EXPECT_THAT(check_isolation({writer, writer}).error().message, HasSubstr("both append event 1"));
  EXPECT_THAT(check_isolation({make_timed(2us, 1us, {})}).error().message, HasSubstr("end_time"));
  Transaction single = make_single(0us, 1us, make_read(x, {}));
  single.steps.push_back(make_read(y, {}));
  EXPECT_THAT(check_isolation({single}).error().message, HasSubstr("several keys"));
}

TEST(TransactionHistory, ParsesJsonLines) {
  const std::string prefix =
      R"({"start_us":1,"end_us":9,"outcome":"unknown","single_document":true,)";
  const TransactionHistory history = *parse_transaction_history(
      prefix + R"("steps":[{"key":1,"append":7},{"key":1,"read":[3,7]}]})");
  EXPECT_EQ(format_transaction(history, 0),
            "T0 (unknown single-document operation, 1..9 us): append(1, 7) read(1) = [3, 7]");
  for (const char* step :
       {"1", R"({"key":1})", R"({"read":[]})", R"({"key":1,"append":7,"read":[]})"}) {
    EXPECT_EQ(parse_transaction_history(prefix + R"("steps":[)" + step + "]}").error().message,
              "line 1: field steps is unknown or has an invalid value");
  }
}

}  // namespace
}  // namespace waybill::checker
