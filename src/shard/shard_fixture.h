#pragma once

#include <gtest/gtest.h>

#include <array>
#include <memory>
#include <string>

#include "document/json.h"
#include "document/key_encoding.h"
#include "messages/shard_methods.h"
#include "shard/conversions.h"
#include "shard/shard_server.h"
#include "simulated_runtime/simulated_runtime.h"
#include "storage/memory_engine.h"

namespace waybill::shard {

// A member of a shard in a simulated world. The only member of its set starts as the primary.
class TestShard {
 public:
  TestShard(simulated_runtime::World& world, const std::string& name, Options options,
            const storage::Options& store_options, int member_index = 0, int member_count = 1)
      : runtime_(world, get_host_name(name, member_index)),
        server_(runtime_, {"cluster", fmt::format("{}-{}", name, member_index), name}),
        client_(runtime_, server_.get_identity()) {
    options.replication.initial_set.set_name(name);
    for (int index = 0; index < member_count; ++index) {
      replication::Member& member = *options.replication.initial_set.add_members();
      member.set_name(fmt::format("{}-{}", name, index));
      member.set_address(get_host_name(name, index) + ":7000");
    }
    address_ = options.replication.initial_set.members(member_index).address();
    options.replication.directory = "/data/replication";
    options.replication.marker_path = "/dev/shm/marker";
    // No config service runs: the test delivers each decision.
    options.config_set.set_name("config");
    options.config_set.add_members()->set_address("config:7000");

    CHECK(server_.listen(address_).ok());
    store_ = storage::Store::open(runtime_, "/data/store",
                                  storage::make_memory_engine_factory(runtime_.get_file_system()),
                                  store_options)
                 .value();
    shard_ = std::make_unique<ShardServer>(runtime_, std::move(options), server_, client_, *store_);
    CHECK(runtime_.run_task(shard_->start()).ok());
    CHECK(member_count > 1 || world.run_until([this] { return is_primary(); }));
  }
  ~TestShard() {
    runtime_.crash();
    server_.stop();
  }

  simulated_runtime::SimulatedRuntime& get_runtime() { return runtime_; }
  const std::string& get_address() const { return address_; }
  bool is_primary() const { return shard_->get_replica().is_primary(); }
  storage::IoBudget& get_io_budget() { return store_->get_io_budget(); }
  std::uint64_t get_applied_index() const { return store_->get_applied_index(); }
  std::uint64_t get_counter(std::string_view name) {
    return runtime_.get_metrics().get_counter(name, "").get_value();
  }

  // Returns the number of stored keys that start with `prefix`.
  std::size_t count_keys(std::string_view prefix) const {
    std::size_t key_count = 0;
    const storage::Visitor count = [&](auto /*key*/, auto /*value*/) { return ++key_count > 0; };
    CHECK(store_->get_snapshot()
              .visit_range(storage::make_prefix_range(prefix), storage::Direction::ascending, count)
              .ok());
    return key_count;
  }

 private:
  static std::string get_host_name(const std::string& name, int member_index) {
    return member_index == 0 ? name : fmt::format("{}-{}", name, member_index);
  }

  std::string address_;
  simulated_runtime::SimulatedRuntime runtime_;
  rpc::Server server_;
  rpc::Client client_;
  std::unique_ptr<storage::Store> store_;
  std::unique_ptr<ShardServer> shard_;
};

// Two shards, with the test in the roles of the router and the config service. Shard 0 starts as
// the owner of a collection whose shard key is {_id: 1}.
class ShardFixture : public testing::Test {
 protected:
  ShardFixture() {
    options_.replication.initial_set.set_cluster_version(to_underlying(newest_cluster_version));
  }

  void SetUp() override {
    options_.slice_documents = options_.max_loaded_documents = 4;
    options_.migration_chunk_bytes = 100;
    options_.migration_window_bytes = 400;
    options_.min_segment_bytes = 100;
    for (int shard = 0; shard < 2; ++shard) restart_shard(shard);
    metadata_.set_name("ravelo.shipments");
    metadata_.set_shard_key(document::make_document("{'_id': 1}"));
    metadata_.set_key_version(1);
    create_incarnation(1);
  }

  static std::string get_name(int shard) { return fmt::format("shard{}", shard); }

  static std::string make_id_key(std::int32_t id) {
    return document::encode_key(
        document::DocumentView(document::make_document(fmt::format("{{'_id': {}}}", id)))
            .get("_id"));
  }

  void restart_shard(int shard) {
    shards_.at(shard).reset();
    shards_.at(shard) =
        std::make_unique<TestShard>(world_, get_name(shard), options_, store_options_);
  }

  template <typename Request, typename Reply>
  Result<Reply> call_shard(int shard, rpc::Method<Request, Reply> method, const Request& request) {
    const rpc::Peer peer{get_name(shard), get_name(shard) + ":7000"};
    return runtime_.run_task(client_.call(method, peer, request, runtime_.get_deadline_after(30s)));
  }

  void create_incarnation(std::uint64_t incarnation) {
    metadata_.set_incarnation(incarnation);
    version_ = 1;
    messages::CreateIncarnationRequest request;
    *request.mutable_metadata() = metadata_;
    request.set_shard_version(version_);
    *request.add_owned_intervals() = encode_interval({});
    ASSERT_TRUE(call_shard(0, messages::shard_methods::create_incarnation, request).ok());
  }

  messages::RequestHeader make_header() const {
    messages::RequestHeader header;
    header.set_incarnation(metadata_.incarnation());
    header.set_routing_version(version_);
    header.set_shard_version(version_);
    header.set_timeout_ms(100);
    return header;
  }

  // Each request has the session's next transaction number.
  messages::WriteRequest make_write(const messages::Statement& statement) {
    messages::WriteRequest request;
    request.mutable_identity()->set_session("session");
    request.mutable_identity()->set_transaction_number(++transaction_number_);
    *request.add_statements() = statement;
    return request;
  }

  // Sends `request` under the current version.
  Result<messages::StatementResult> send_write(int shard, messages::WriteRequest request) {
    *request.mutable_header() = make_header();
    ASSIGN_OR_RETURN(const auto reply,
                     call_shard(shard, messages::shard_methods::write_documents, request));
    return reply.results(0);
  }

  static messages::Statement make_insert(std::int32_t id, std::string_view fields = "'n': 0") {
    messages::Statement statement;
    statement.set_key(make_id_key(id));
    statement.set_document(document::make_document(fmt::format("{{'_id': {}, {}}}", id, fields)));
    return statement;
  }

  static messages::Statement make_increment(std::int32_t id) {
    messages::Statement statement;
    statement.set_kind(messages::STATEMENT_KIND_UPDATE);
    statement.set_key(make_id_key(id));
    statement.set_document(document::make_document("{'$inc': {'n': 1}}"));
    return statement;
  }

  void insert_documents(std::int32_t document_count) {
    for (std::int32_t id = 0; id < document_count; ++id) {
      ASSERT_EQ(send_write(0, make_write(make_insert(id)))->count(), 1);
    }
  }

  // Returns the field `n`, or -1 if the document does not exist.
  Result<std::int64_t> read_counter(int shard, std::int32_t id) {
    messages::GetRequest request;
    *request.mutable_header() = make_header();
    request.add_keys(make_id_key(id));
    ASSIGN_OR_RETURN(const auto reply,
                     call_shard(shard, messages::shard_methods::get_documents, request));
    if (reply.documents(0).empty()) return -1;
    return document::DocumentView(reply.documents(0)).get("n").to_int64();
  }

  // Runs the next migration until the recipient has prepared or failed.
  messages::OperationProgress::State prepare_move(int donor, const KeyInterval& interval) {
    messages::ReceiveRangeRequest request;
    request.set_wait_ms(10'000);
    messages::MigrationDescription& migration = *request.mutable_migration();
    migration.set_id(++migration_id_);
    *migration.mutable_collection() = metadata_;
    migration.set_min(interval.min);
    migration.set_max(interval.max);
    migration.mutable_donor()->set_name(get_name(donor));
    messages::ShardMember& member = *migration.mutable_donor()->add_members();
    member.set_name(get_name(donor) + "-0");
    member.set_address(get_name(donor) + ":7000");
    return call_shard(1 - donor, messages::shard_methods::receive_range, request)->state();
  }

  void finish_move(bool is_committed) {
    messages::FinishMigrationRequest request;
    request.mutable_decision()->set_id(migration_id_);
    request.mutable_decision()->set_is_committed(is_committed);
    if (is_committed) request.mutable_decision()->set_routing_version(++version_);
    for (int shard = 0; shard < 2; ++shard) {
      ASSERT_TRUE(call_shard(shard, messages::shard_methods::finish_migration, request).ok());
    }
  }

  void move_range(int donor, const KeyInterval& interval) {
    ASSERT_EQ(prepare_move(donor, interval), messages::OperationProgress::STATE_SUCCEEDED);
    finish_move(true);
  }

  simulated_runtime::World world_;
  simulated_runtime::SimulatedRuntime runtime_{world_, "test"};
  rpc::Client client_{runtime_, {"cluster", "test", ""}};
  Options options_;
  storage::Options store_options_;
  std::array<std::unique_ptr<TestShard>, 2> shards_;
  routing::CollectionMetadata metadata_;
  // The routing version and the version of both shards.
  std::uint64_t version_ = 0;
  std::uint64_t migration_id_ = 0;
  std::int64_t transaction_number_ = 0;
};

}  // namespace waybill::shard
