#include "runtime/memory_budget.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "base/bytes.h"
#include "runtime/real/real_runtime.h"
#include "runtime/task_group.h"

namespace waybill {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class MemoryBudgetTest : public testing::Test {
 protected:
  MemoryBudgetTest() {
    memory_.set_member_limits(0);
    budget_.set_limit(100);
  }

  Task<> run_request(MemoryBudget& budget, std::uint32_t request_id, std::uint16_t caller_id,
                     std::uint64_t byte_count) {
    runtime_.get_scheduler().set_context({.caller_id = caller_id, .request_id = request_id});
    MemoryCharge charge = co_await budget.acquire(byte_count);
    charges_.emplace(request_id, std::move(charge));
    admitted_ids_.push_back(request_id);
  }

  void start_request(std::uint32_t request_id, std::uint64_t byte_count,
                     std::uint16_t caller_id = 0) {
    tasks_.spawn_inline(run_request(budget_, request_id, caller_id, byte_count));
  }

  std::vector<std::uint32_t> take_admitted_ids() {
    runtime_.run_task(run_turns());
    return std::exchange(admitted_ids_, {});
  }

  Task<> run_turns() {
    co_await yield(runtime_);
    co_await yield(runtime_);
  }

  RealRuntime runtime_;
  NodeMemory& memory_ = runtime_.get_memory();
  MemoryBudget& budget_ = memory_.get_budget(MemoryUse::medium_loads);
  std::multimap<std::uint32_t, MemoryCharge> charges_;
  std::vector<std::uint32_t> admitted_ids_;
  TaskGroup tasks_{runtime_};
};

TEST_F(MemoryBudgetTest, AdmitsInOrderAndAnOversizedRequestAlone) {
  start_request(1, 60);
  start_request(2, 500);
  start_request(3, 10);
  EXPECT_THAT(take_admitted_ids(), ElementsAre(1));
  charges_.erase(1);
  EXPECT_THAT(take_admitted_ids(), ElementsAre(2));
  charges_.find(2)->second.resize(90);
  EXPECT_THAT(take_admitted_ids(), ElementsAre(3));
  charges_.clear();
  EXPECT_EQ(memory_.get_used_bytes(), 0);
}

TEST_F(MemoryBudgetTest, CancelledWaiterAdmitsItsSuccessor) {
  start_request(1, 60);
  TaskGroup cancelled(runtime_);
  cancelled.spawn_inline(run_request(budget_, 2, 0, 60));
  start_request(3, 10);
  EXPECT_THAT(take_admitted_ids(), ElementsAre(1));
  cancelled.cancel_all();
  EXPECT_THAT(take_admitted_ids(), ElementsAre(3));
  EXPECT_EQ(budget_.get_used_bytes(), 70);
}

TEST_F(MemoryBudgetTest, HolderWaitsOnlyForLaterBudgets) {
  start_request(1, 100);
  tasks_.spawn_inline(run_request(memory_.get_budget(MemoryUse::small_loads), 2, 0, 1));
  tasks_.spawn_inline(run_request(memory_.get_budget(MemoryUse::large_values), 3, 0, 1));
  EXPECT_THAT(take_admitted_ids(), ElementsAre(1, 2, 3));
  for (const std::uint32_t request_id : {2, 1, 3}) start_request(request_id, 10);
  EXPECT_THAT(take_admitted_ids(), ElementsAre(1, 3));
}

TEST_F(MemoryBudgetTest, CallerWithUnreadRepliesKeepsItsPositionAndLetsOthersPass) {
  memory_.update_unsent_bytes(7, 0, 100 * mebibyte);
  start_request(1, 60, 7);
  start_request(2, 60, 8);
  start_request(3, 60, 8);
  EXPECT_THAT(take_admitted_ids(), ElementsAre(2));
  memory_.update_unsent_bytes(7, 100 * mebibyte, 0);
  EXPECT_THAT(take_admitted_ids(), IsEmpty());
  charges_.erase(2);
  EXPECT_THAT(take_admitted_ids(), ElementsAre(1));
}

TEST_F(MemoryBudgetTest, ModerateBacklogDelaysOnlyLargeCharges) {
  budget_.set_limit(100 * mebibyte);
  memory_.update_unsent_bytes(7, 0, 32 * mebibyte);
  start_request(1, mebibyte, 7);
  start_request(2, kibibyte, 7);
  EXPECT_THAT(take_admitted_ids(), ElementsAre(2));
  memory_.update_unsent_bytes(7, 32 * mebibyte, 8 * mebibyte);
  EXPECT_THAT(take_admitted_ids(), ElementsAre(1));
}

}  // namespace
}  // namespace waybill
