// The quorum exchange of a read that waits for the disk.

#include "shard/shard_fixture.h"

namespace waybill::shard {
namespace {

constexpr int member_count = 3;
constexpr Duration link_delay = 5ms;
constexpr Duration disk_delay = 20ms;

class ReadAuthorityTest : public ShardFixture {
 protected:
  void SetUp() override {
    // Every miss goes to a thread.
    store_options_.max_probe_failure_share = -1;
    for (int index = 0; index < member_count; ++index) {
      members_.push_back(std::make_unique<TestShard>(world_, "shard", options_, store_options_,
                                                     index, member_count));
    }
    const auto find_primary = [&] {
      return std::ranges::find_if(members_, &TestShard::is_primary);
    };
    ASSERT_TRUE(world_.run_until([&] { return find_primary() != members_.end(); }));
    primary_ = find_primary()->get();
    metadata_.set_name("ravelo.shipments");
    metadata_.set_shard_key(document::make_document("{'_id': 1}"));
    metadata_.set_key_version(1);
    metadata_.set_incarnation(version_ = 1);
    messages::CreateIncarnationRequest request;
    *request.mutable_metadata() = metadata_;
    request.set_shard_version(version_);
    *request.add_owned_intervals() = encode_interval({});
    ASSERT_TRUE(call_primary(messages::shard_methods::create_incarnation, request).ok());
    world_.run_for(1s);
    world_.get_fabric().get_conditions().latency = {link_delay, link_delay};
    primary_->get_runtime().get_host().job_latency = {disk_delay, disk_delay};
  }

  template <typename Request, typename Reply>
  Result<Reply> call_primary(rpc::Method<Request, Reply> method, const Request& request) {
    return runtime_.run_task(
        client_.call(method, {"shard", primary_->get_address()}, request, no_deadline));
  }

  Result<messages::GetReply> read_uncached_key() {
    messages::GetRequest request;
    *request.mutable_header() = make_header();
    request.add_keys(make_id_key(++last_id_));
    return call_primary(messages::shard_methods::get_documents, request);
  }

  std::vector<std::unique_ptr<TestShard>> members_;
  TestShard* primary_ = nullptr;
  std::int32_t last_id_ = 0;
};

TEST_F(ReadAuthorityTest, TheExchangeOverlapsTheWaitForTheDisk) {
  const MonotonicTime start_time = runtime_.get_monotonic_time();
  ASSERT_TRUE(read_uncached_key().ok());
  const Duration member_time = runtime_.get_monotonic_time() - start_time - 2 * link_delay;
  EXPECT_GE(member_time, disk_delay);
  EXPECT_LT(member_time, disk_delay + 2 * link_delay);
}

TEST_F(ReadAuthorityTest, AnExchangeFromBeforeTheReadDoesNotConfirmIt) {
  ASSERT_TRUE(read_uncached_key().ok());
  for (const auto& member : members_) {
    if (member.get() != primary_)
      world_.get_fabric().isolate_host(member->get_runtime().get_host().name);
  }
  EXPECT_FALSE(read_uncached_key().ok());
}

}  // namespace
}  // namespace waybill::shard
