#include "checker/isolation/transfers.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <utility>
#include <vector>

namespace waybill::checker {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Two accounts start with 10 each, and `amount` moves from the first between 10 and 20 us.
std::vector<std::string> find_violations(Outcome outcome, Duration snapshot_time,
                                         std::vector<AccountBalance> balances,
                                         std::int64_t amount = 3) {
  const TransferHistory history = {{10, 10},
                                   {{10us, 20us, outcome, 0, 1, amount}},
                                   {{snapshot_time, snapshot_time, std::move(balances)}}};
  std::vector<std::string> names;
  for (const Violation& violation : check_transfers(history)) names.push_back(violation.checker);
  return names;
}

const std::vector<AccountBalance> old_balances = {{0, 10}, {1, 10}};
const std::vector<AccountBalance> new_balances = {{0, 7}, {1, 13}};

TEST(Transfers, AcceptEitherStateDuringATransferOrAfterAnUnknownOne) {
  for (const auto& balances : {old_balances, new_balances}) {
    EXPECT_THAT(find_violations(Outcome::completed, 10us, balances), IsEmpty());
    EXPECT_THAT(find_violations(Outcome::completed, 20us, balances), IsEmpty());
    EXPECT_THAT(find_violations(Outcome::unknown, 30us, balances), IsEmpty());
  }
}

TEST(Transfers, FindHalfATransfer) {
  EXPECT_THAT(find_violations(Outcome::completed, 15us, {{0, 7}, {1, 10}}),
              ElementsAre("total_balance"));
}

TEST(Transfers, FindALostPrematureAbortedOrRepeatedTransfer) {
  const auto is_out_of_bounds = ElementsAre("balance_bounds");
  EXPECT_THAT(find_violations(Outcome::completed, 21us, old_balances), is_out_of_bounds);
  EXPECT_THAT(find_violations(Outcome::completed, 9us, new_balances), is_out_of_bounds);
  EXPECT_THAT(find_violations(Outcome::refused, 30us, new_balances), is_out_of_bounds);
  EXPECT_THAT(find_violations(Outcome::unknown, 30us, {{0, 4}, {1, 16}}), is_out_of_bounds);
}

TEST(Transfers, FindAnOverdraft) {
  EXPECT_THAT(find_violations(Outcome::completed, 30us, {{0, -1}, {1, 21}}, 11),
              ElementsAre("negative_balance"));
}

TEST(Transfers, FindAMissingRepeatedOrUnknownAccount) {
  EXPECT_THAT(find_violations(Outcome::completed, 0us, {{0, 10}}),
              ElementsAre("account_set", "total_balance"));
  EXPECT_THAT(find_violations(Outcome::completed, 0us, {{0, 10}, {0, 10}}),
              ElementsAre("account_set"));
  EXPECT_THAT(find_violations(Outcome::completed, 0us, {{0, 10}, {1, 10}, {2, 0}}),
              ElementsAre("account_set"));
}

TEST(Transfers, SumManyTransfersInAnyOrder) {
  TransferHistory history{.initial_balances = {100, 100, 100}};
  std::vector<AccountBalance> balances = {{0, 100}, {1, 100}, {2, 100}};
  for (std::size_t index = 0; index < 50; ++index) {
    const Duration time = index * 10us;
    const Transfer transfer{time,      time + 2us,      Outcome::completed,
                            index % 3, (index + 1) % 3, static_cast<std::int64_t>(1 + index % 7)};
    history.transfers.insert(history.transfers.begin(), transfer);
    balances[transfer.source_account].balance -= transfer.amount;
    balances[transfer.target_account].balance += transfer.amount;
    history.snapshots.push_back({time + 4us, time + 6us, balances});
  }
  EXPECT_TRUE(check_transfers(history).empty());
  history.snapshots[30].balances = history.snapshots[29].balances;
  const Violations violations = check_transfers(history);
  ASSERT_EQ(violations.size(), 1);
  EXPECT_THAT(violations[0].description, testing::StartsWith("the snapshot at 304..306 us has"));
}

}  // namespace
}  // namespace waybill::checker
