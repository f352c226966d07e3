#include "shard/write/conflict_queues.h"

#include <gtest/gtest.h>

#include <vector>

#include "runtime/task_group.h"
#include "simulated_runtime/simulated_runtime.h"

namespace waybill::shard {
namespace {

class ConflictQueuesTest : public testing::Test {
 protected:
  static constexpr std::uint64_t queue_id = 7;

  static messages::QueueTicket make_ticket(std::uint64_t number) {
    messages::QueueTicket ticket;
    ticket.set_queue_id(queue_id);
    ticket.set_number(number);
    return ticket;
  }

  // Waits for up to 1 s, for a lease of 3 s.
  Task<messages::AcquireLeaseReply> acquire_lease(std::uint64_t number) {
    messages::AcquireLeaseRequest request;
    *request.mutable_ticket() = make_ticket(number);
    request.set_timeout_ms(1000);
    request.set_lease_ms(3000);
    co_return co_await queues_.acquire_lease(request);
  }

  void release_lease(std::uint64_t number) {
    messages::ReleaseLeaseRequest request;
    *request.mutable_ticket() = make_ticket(number);
    request.set_has_completed(true);
    queues_.release_lease(request);
  }

  Task<> run_statement(std::uint64_t number) {
    const messages::AcquireLeaseReply reply = co_await acquire_lease(number);
    EXPECT_TRUE(reply.has_lease() && reply.has_advanced());
    holder_numbers_.push_back(number);
    release_lease(number);
  }

  simulated_runtime::World world_;
  simulated_runtime::SimulatedRuntime runtime_{world_, "test"};
  ConflictQueues queues_{runtime_};
  std::vector<std::uint64_t> holder_numbers_;
};

TEST_F(ConflictQueuesTest, GrantsTheLeaseInTheOrderOfTicketsAndSkipsCancelledOnes) {
  ASSERT_TRUE(runtime_.run_task(acquire_lease(9)).has_lease());
  TaskGroup tasks(runtime_);
  TaskGroup cancelled_tasks(runtime_);
  for (const std::uint64_t number : {4, 2, 3}) tasks.spawn(run_statement(number));
  cancelled_tasks.spawn(run_statement(1));
  ASSERT_TRUE(runtime_.run_task(acquire_lease(9)).has_lease());
  release_lease(9);
  cancelled_tasks.cancel_all();
  runtime_.run_task(tasks.wait_until_empty());
  EXPECT_EQ(holder_numbers_, (std::vector<std::uint64_t>{2, 3, 4}));
}

TEST_F(ConflictQueuesTest, IsContendedFromTheHoldersLossUntilItsLeaseExpires) {
  ASSERT_TRUE(runtime_.run_task(acquire_lease(1)).has_lease());
  EXPECT_FALSE(queues_.find_contended_filter(queue_id) != nullptr);
  ASSERT_TRUE(runtime_.run_task(acquire_lease(1)).has_lease());
  for (int second = 0; second < 2; ++second) {
    const messages::AcquireLeaseReply reply = runtime_.run_task(acquire_lease(2));
    EXPECT_FALSE(reply.has_lease() || reply.has_advanced());
    EXPECT_TRUE(queues_.find_contended_filter(queue_id) != nullptr);
  }
  EXPECT_TRUE(runtime_.run_task(acquire_lease(2)).has_lease());
  EXPECT_FALSE(queues_.find_contended_filter(queue_id) != nullptr);
}

}  // namespace
}  // namespace waybill::shard
