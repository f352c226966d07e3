// Counts the allocations of a set of three members per point request. The counts include those of
// the simulated network and disks, which a batch of requests shares.

#include <cstdlib>
#include <new>

#include "rpc/frame.h"
#include "rpc/handshake.h"
#include "shard/shard_fixture.h"

namespace {

thread_local std::uint64_t allocation_count = 0;

}  // namespace

// These replace the allocation functions of the whole test program.
void* operator new(std::size_t byte_count) {
  ++allocation_count;
  void* memory = std::malloc(std::max<std::size_t>(byte_count, 1));
  if (memory == nullptr) std::abort();
  return memory;
}
void* operator new(std::size_t byte_count, const std::nothrow_t& /*tag*/) noexcept {
  return operator new(byte_count);
}
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t /*byte_count*/) noexcept { std::free(memory); }

namespace waybill::shard {
namespace {

namespace methods = messages::shard_methods;

constexpr int member_count = 3;
constexpr int batch_size = 100;
constexpr int batch_count = 10;

// A router's connection that allocates nothing: it only counts the replies.
class CountingConnection final : StreamHandler {
 public:
  CountingConnection(Runtime& runtime, const rpc::Peer& peer)
      : stream_(runtime.get_network().connect(peer.address, Channel::internal)) {
    stream_->set_handler(*this);
    const rpc::Hello hello = rpc::make_hello({"cluster", "router", ""}, peer);
    CHECK(write_frame(*stream_, {rpc::FrameKind::hello}, &hello).ok());
  }

  void send_request(const rpc::MethodDescriptor& method,
                    const google::protobuf::MessageLite& request) {
    const rpc::FrameHeader header{.kind = rpc::FrameKind::request,
                                  .method_id = method.id,
                                  .call_id = ++request_count_,
                                  .version = rpc::supported_versions.newest};
    CHECK(write_frame(*stream_, header, &request).ok());
  }
  bool has_all_replies() const { return reply_count_ == request_count_; }

 private:
  std::size_t handle_data(std::string_view data) override {
    std::size_t offset = 0;
    while (const auto frame = rpc::parse_frame(data.substr(offset), rpc::max_body_bytes).value()) {
      CHECK(frame->header.kind != rpc::FrameKind::error, "{}",
            rpc::parse_error_body(frame->body).to_string());
      if (frame->header.kind == rpc::FrameKind::reply) ++reply_count_;
      offset += frame->get_size();
    }
    return offset;
  }
  void handle_close(const Error& error) override { ADD_FAILURE() << error.to_string(); }

  std::unique_ptr<Stream> stream_;
  std::uint64_t request_count_ = 0;
  std::uint64_t reply_count_ = 0;
};

class AllocationTest : public ShardFixture {
 protected:
  void SetUp() override {
    for (int index = 0; index < member_count; ++index) {
      members_.push_back(std::make_unique<TestShard>(world_, "shard", options_, store_options_,
                                                     index, member_count));
    }
    const auto find_primary = [&] {
      return std::ranges::find_if(members_, [](auto& member) { return member->is_primary(); });
    };
    ASSERT_TRUE(world_.run_until([&] { return find_primary() != members_.end(); }));
    primary_ = {"shard", (*find_primary())->get_address()};
    metadata_.set_name("ravelo.shipments");
    metadata_.set_shard_key(document::make_document("{'_id': 1}"));
    metadata_.set_key_version(1);
    metadata_.set_incarnation(version_ = 1);
    messages::CreateIncarnationRequest request;
    *request.mutable_metadata() = metadata_;
    request.set_shard_version(version_);
    *request.add_owned_intervals() = encode_interval({});
    call_primary(methods::create_incarnation, request);
    connection_.emplace(runtime_, primary_);
  }

  template <typename Request, typename Reply>
  Reply call_primary(rpc::Method<Request, Reply> method, const Request& request) {
    return runtime_.run_task(client_.call(method, primary_, request, no_deadline)).value();
  }

  static std::string format_id(int number) { return fmt::format("'RV{:018}'", number); }
  static std::string make_shipment_key(int number) {
    const std::string id = document::make_document(fmt::format("{{'_id': {}}}", format_id(number)));
    return document::encode_key(document::DocumentView(id).get("_id"));
  }
  static std::string format_event(int sequence) {
    return fmt::format(
        "{{'sequence': {}, 'depot': 'Rotterdam {}', 'code': 'sorted', 'scanner': '{:016}'}}",
        sequence, sequence, sequence);
  }

  messages::GetRequest make_read(int number) const {
    messages::GetRequest request;
    *request.mutable_header() = make_header();
    request.add_keys(make_shipment_key(number));
    return request;
  }

  // Each request of a batch has its own session.
  void send_statement(int number, messages::StatementKind kind, const std::string& json) {
    messages::Statement statement;
    statement.set_kind(kind);
    statement.set_key(make_shipment_key(number));
    statement.set_document(document::make_document(json));
    statement.set_is_filter_exact(true);
    messages::WriteRequest request = make_write(statement);
    *request.mutable_header() = make_header();
    request.mutable_identity()->set_session(fmt::format("{:032}", number % batch_size));
    connection_->send_request(methods::write_documents, request);
  }

  void send_insert(int number) {
    std::string fields;
    for (int index = 0; index < 12; ++index)
      fields += fmt::format("'detail_{}': '{:080}', ", index, index);
    std::string events = format_event(0);
    for (int sequence = 1; sequence < 8; ++sequence) events += ", " + format_event(sequence);
    send_statement(number, messages::STATEMENT_KIND_INSERT,
                   fmt::format("{{'_id': {}, {}'scan_count': 0, 'status': 'new', 'events': [{}]}}",
                               format_id(number), fields, events));
  }

  void send_scan(int number) {
    send_statement(number, messages::STATEMENT_KIND_UPDATE,
                   fmt::format("{{'$inc': {{'scan_count': 1}}, '$set': {{'status': 'sorted'}}, "
                               "'$push': {{'events': {{'$each': [{}], '$slice': -8}}}}}}",
                               format_event(++last_sequence_)));
  }

  // Calls send_request(number) for batch_count batches, after one for warming up. Returns the
  // allocations per request until every member has applied them.
  double count_allocations(const std::function<void(int)>& send_request) {
    std::uint64_t total_count = 0;
    for (int batch = 0; batch <= batch_count; ++batch) {
      for (int index = 0; index < batch_size; ++index) send_request(batch * batch_size + index);
      const std::uint64_t initial_count = allocation_count;
      EXPECT_TRUE(world_.run_until([&] {
        return connection_->has_all_replies() && std::ranges::all_of(members_, [&](auto& member) {
                 return member->get_applied_index() == members_[0]->get_applied_index();
               });
      }));
      if (batch > 0) total_count += allocation_count - initial_count;
    }
    const double mean = double(total_count) / (batch_count * batch_size);
    RecordProperty("allocations_per_request", fmt::format("{:.1f}", mean));
    return mean;
  }

  std::vector<std::unique_ptr<TestShard>> members_;
  rpc::Peer primary_;
  std::optional<CountingConnection> connection_;
  int last_sequence_ = 8;
};

TEST_F(AllocationTest, ReadAllocatesNothingOfItsOwn) {
  count_allocations([&](int number) { send_insert(number); });
  EXPECT_LT(count_allocations([&](int number) {
              connection_->send_request(methods::get_documents, make_read(number));
            }),
            1);
  EXPECT_GT(call_primary(methods::get_documents, make_read(7)).documents(0).size(), 1500);
}

TEST_F(AllocationTest, UpdateAllocatesLittleBeyondWhatMembersKeep) {
  count_allocations([&](int number) { send_insert(number); });
  EXPECT_LT(count_allocations([&](int number) { send_scan(number); }), 28);
  const std::string updated = call_primary(methods::get_documents, make_read(7)).documents(0);
  EXPECT_EQ(document::DocumentView(updated).get("scan_count").to_int64(), 1);
}

}  // namespace
}  // namespace waybill::shard
