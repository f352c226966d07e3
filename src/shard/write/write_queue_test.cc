#include "shard/shard_fixture.h"

namespace waybill::shard {
namespace {

constexpr Duration pacing_period = 3ms;
constexpr int document_count = 20;

class WriteQueueTest : public ShardFixture {
 protected:
  void SetUp() override {
    ShardFixture::SetUp();
    for (int id = 0; id < document_count; ++id)
      ASSERT_TRUE(send_write(0, make_write(make_insert(id))).ok());
    world_.get_host("shard0").job_latency = {100us, 200us};
    Pacer& pacer = shards_[0]->get_runtime().get_pacer();
    pacer.set_max_period(pacing_period);
    for (MonotonicTime time{}; !pacer.is_paced(); pacer.evaluate_window(time += 100ms)) {
      for (int request = 0; request < 1000; ++request) pacer.record_request(pacing_period);
    }
    // The first two writes must overlap.
    start_increments(2, {});
    start_increments(100);
  }

  Task<> measure_increment(int number) {
    messages::WriteRequest request = make_write(make_increment(number % document_count));
    *request.mutable_header() = make_header();
    request.mutable_identity()->set_session(std::to_string(number));
    const auto start_time = world_.get_time();
    const rpc::Peer peer{"shard0", "shard0:7000"};
    const Result<messages::WriteReply> reply =
        co_await client_.call(messages::shard_methods::write_documents, peer, request, no_deadline);
    EXPECT_TRUE(reply.ok() && reply->results(0).modified_count() == 1);
    max_latency_ = std::max<Duration>(max_latency_, world_.get_time() - start_time);
  }

  void start_increments(int count, Duration interval = 500us) {
    for (int index = 0; index < count; ++index) {
      writes_.spawn(measure_increment(write_count_++));
      world_.run_for(interval);
    }
  }

  std::uint64_t count_queued_writes() {
    return world_.get_probe_count("shard_write_queued_for_batch");
  }

  void expect_completion_within_one_batch() {
    ASSERT_TRUE(world_.run_until([&] { return writes_.get_task_count() == 0; }));
    EXPECT_LT(max_latency_, 5 * pacing_period);
  }

  int write_count_ = 0;
  Duration max_latency_{};
  TaskGroup writes_{runtime_};
};

TEST_F(WriteQueueTest, QueuedWritesReachTheirBatch) {
  start_increments(1000);
  expect_completion_within_one_batch();
  EXPECT_GT(count_queued_writes(), 1000);
}

TEST_F(WriteQueueTest, FullQueueRunsBeforeItsBatch) {
  start_increments(2000, 50us);
  expect_completion_within_one_batch();
  EXPECT_GT(count_queued_writes(), 1500);
}

TEST_F(WriteQueueTest, UrgentBatchDoesNotDelayQueuedWrites) {
  for (int round = 0; round < 20; ++round) {
    start_increments(15 + round);
    messages::CreateIncarnationRequest request;
    *request.mutable_metadata() = metadata_;
    request.mutable_metadata()->set_name(fmt::format("ravelo.other{}", round));
    request.mutable_metadata()->set_incarnation(100 + round);
    request.set_shard_version(1);
    const auto start_time = world_.get_time();
    ASSERT_TRUE(call_shard(0, messages::shard_methods::create_incarnation, request).ok());
    EXPECT_LT(world_.get_time() - start_time, pacing_period);
  }
  expect_completion_within_one_batch();
}

// Keeps a point task ready for `duration`, as a connection with a backlog does.
Task<> occupy_loop(Runtime& runtime, Duration duration) {
  const MonotonicTime end_time = runtime.get_deadline_after(duration);
  while (runtime.get_monotonic_time() < end_time) co_await yield_if_needed(runtime);
}

TEST_F(WriteQueueTest, QueuedWritesPrecedeABacklog) {
  Runtime& shard_runtime = shards_[0]->get_runtime();
  world_.get_host("shard0").cpu_costs.per_resumption = 5us;
  TaskGroup backlog(shard_runtime, WorkClass::point);
  // A batch has just been released, so the next writes are still queued when the backlog begins.
  expect_completion_within_one_batch();
  const std::uint64_t initial_count = count_queued_writes();
  start_increments(32, 50us);
  world_.run_for(2ms);
  ASSERT_EQ(count_queued_writes(), initial_count + 32);
  ASSERT_EQ(writes_.get_task_count(), 32);
  for (int index = 0; index < 200; ++index) backlog.spawn(occupy_loop(shard_runtime, 200ms));
  ASSERT_TRUE(world_.run_until([&] { return writes_.get_task_count() == 0; }));
  // One rotation through the backlog takes 20 ms, and the queue must not add one per slice.
  EXPECT_LT(max_latency_, 5 * pacing_period + 30ms);
}

TEST_F(WriteQueueTest, StaleWriteIsRefusedWithoutWaiting) {
  --version_;
  const std::uint64_t initial_count = count_queued_writes();
  const auto start_time = world_.get_time();
  EXPECT_EQ(send_write(0, make_write(make_increment(0))).error().code, ErrorCode::stale_routing);
  EXPECT_LT(world_.get_time() - start_time, pacing_period);
  // One earlier write may have been in transit.
  EXPECT_LE(count_queued_writes(), initial_count + 1);
}

}  // namespace
}  // namespace waybill::shard
