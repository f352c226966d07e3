// The implementation of test_set.h. Its name keeps it out of the library.

#include "replication/testing/test_set.h"

#include <absl/strings/numbers.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "replication/membership.h"
#include "replication/range_replay.h"
#include "storage/memory_engine.h"

namespace waybill::replication::testing {
namespace {

constexpr char command_prefix = 'c';
constexpr const char* marker_directory = "/dev/shm/waybill";

Options add_initial_set(Options options) {
  options.initial_set.set_name("set");
  options.initial_set.set_cluster_version(to_underlying(newest_cluster_version));
  for (const char* name : {"a", "b", "c"}) *options.initial_set.add_members() = make_member(name);
  options.directory = std::string(TestSet::data_directory) + "/replication";
  options.marker_path = std::string(marker_directory) + "/marker";
  return options;
}

constexpr std::string_view dependency_prefix = "read ";

std::string make_command_key(LogIndex index) {
  std::string key(1, command_prefix);
  append_big_endian(key, index);
  return key;
}

storage::WriteBatch make_command_batch(const Entry& entry) {
  storage::WriteBatch batch;
  batch.put(make_command_key(entry.position.index), std::string(entry.payload));
  return batch;
}

}  // namespace

std::string make_dependent_command(LogIndex index) {
  return fmt::format("{}{}", dependency_prefix, index);
}

Member make_member(const std::string& name) {
  Member member;
  member.set_name(name);
  member.set_address(name + ":7000");
  return member;
}

Options make_small_log_options() {
  Options options;
  options.log_window_bytes = 128 * kibibyte;
  options.min_segment_bytes = 8 * kibibyte;
  options.log_cache_bytes = 2 * kibibyte;
  options.rebuild_chunk_bytes = 4 * kibibyte;
  return options;
}

TestMember::TestMember(simulated_runtime::World& world, const std::string& name, Options options,
                       const storage::Options& store_options)
    : runtime_(world, name), server_(runtime_, {"cluster", name, "set"}), tasks_(runtime_) {
  store_ = *storage::Store::open(runtime_, std::string(TestSet::data_directory) + "/store",
                                 storage::make_memory_engine_factory(runtime_.get_file_system()),
                                 store_options);
  StateMachine& state_machine = *this;
  replica_ =
      std::make_unique<Replica>(runtime_, std::move(options), server_, *store_, state_machine);
  server_.register_handler(write_method,
                           [this](const Member& request) { return serve_write(request); });
  CHECK(server_.listen(make_member(name).address()).ok());
  tasks_.spawn(start_replica());
}

TestMember::~TestMember() { server_.stop(); }

Task<> TestMember::start_replica() {
  const Status started = co_await replica_->start();
  if (!started.ok()) runtime_.stop_on_fatal_error(started.error().to_string());
}

Task<Result<ReplicaSet>> TestMember::serve_write(const Member& request) {
  CO_ASSIGN_OR_RETURN(const LogPosition position, replica_->append_entry(request.name()));
  CO_RETURN_IF_ERROR(
      co_await replica_->wait_for_commit(position, runtime_.get_deadline_after(10s)));
  ReplicaSet reply;
  reply.set_version(position.index);
  co_return reply;
}

Task<Status> TestMember::load_state() { co_return Status(); }

Task<Status> TestMember::apply_command(const Entry& entry) {
  EXPECT_EQ(entry.position.index, store_->get_applied_index() + 1);
  EXPECT_GT(entry.position.time, store_->get_applied_position().time);
  if (entry.payload == rejected_command_) co_return make_error(ErrorCode::bad_value, "rejected");
  LogIndex read_index = 0;
  if (!is_stepped_up_ && entry.payload.starts_with(dependency_prefix) &&
      absl::SimpleAtoi(std::string(entry.payload.substr(dependency_prefix.size())), &read_index)) {
    const storage::ScanRequest scan{storage::make_prefix_range(make_command_key(read_index))};
    CO_RETURN_IF_ERROR(co_await store_->scan(store_->get_snapshot(), scan));
  }
  store_->apply(make_command_batch(entry), to_applied_position(entry.position));
  co_return Status();
}

Task<Status> TestMember::replay_entry(const Entry& entry, RangeReplay& replay) {
  replay.apply_batch(make_command_batch(entry));
  co_return Status();
}

void TestMember::handle_step_up(Term /*term*/) {
  EXPECT_FALSE(std::exchange(is_stepped_up_, true));
  EXPECT_EQ(replica_->get_applied_index(), replica_->get_last_position().index);
}

void TestMember::handle_step_down() { EXPECT_TRUE(std::exchange(is_stepped_up_, false)); }

std::map<LogIndex, std::string> TestMember::read_commands() const {
  std::map<LogIndex, std::string> commands;
  const Status visited = store_->get_snapshot().visit_range(
      storage::make_prefix_range(std::string(1, command_prefix)), storage::Direction::ascending,
      [&](std::string_view key, std::string_view value) {
        commands.emplace(load_big_endian<LogIndex>(key.data() + 1), value);
        return true;
      });
  EXPECT_TRUE(visited.ok());
  return commands;
}

std::uint64_t TestMember::get_counter(std::string_view name) {
  return runtime_.get_metrics().get_counter(name, "").get_value();
}

TestSet::TestSet(Options options, std::uint64_t seed, const storage::Options& store_options)
    : world_(seed),
      options_(add_initial_set(std::move(options))),
      store_options_(store_options),
      client_runtime_(world_, "client"),
      rpc_client_(client_runtime_, {"cluster", "client", ""}),
      client_(client_runtime_, rpc_client_, options_.initial_set) {
  for (const Member& member : options_.initial_set.members()) start_member(member.name());
}

void TestSet::start_member(const std::string& name) {
  get_disk(name).get_faults().operations_until_crash = 0;
  members_.emplace(name, std::make_unique<TestMember>(world_, name, options_, store_options_));
  get_replica(name).set_registry(read_registry_);
}

void TestSet::kill_member(const std::string& name) {
  get_member(name).get_runtime().crash();
  members_.erase(name);
}

void TestSet::cut_power(const std::string& name) {
  get_member(name).get_runtime().lose_power();
  members_.erase(name);
}

TestSet::HostImage TestSet::exchange_host(const std::string& name, const HostImage& image) {
  simulated_runtime::Disk& disk = get_disk(name);
  HostImage former{disk.capture_image(data_directory), disk.capture_image(marker_directory)};
  disk.restore_image(data_directory, image.data);
  disk.restore_image(marker_directory, image.marker);
  return former;
}

std::string TestSet::find_primary() {
  std::string primary_name;
  Term highest_term{};
  for (const auto& [name, member] : members_) {
    if (!member->get_replica().is_primary() || member->get_runtime().has_crashed()) continue;
    const Term term = *member->get_replica().check_primary();
    EXPECT_NE(term, highest_term) << name << " and " << primary_name
                                  << " are primaries of one term";
    if (term > highest_term) std::tie(primary_name, highest_term) = std::tie(name, term);
  }
  return primary_name;
}

std::string TestSet::wait_for_primary() {
  CHECK(world_.run_until([&] { return !find_primary().empty(); }), "no primary was elected");
  return find_primary();
}

std::string TestSet::elect_with_consent() {
  const auto find_candidate = [this] {
    return std::ranges::find_if(members_, [](const auto& entry) {
      return awaits_consent(entry.second->get_replica().get_status());
    });
  };
  std::ignore = world_.run_until(
      [&] { return !find_primary().empty() || find_candidate() != members_.end(); });
  if (const auto candidate = find_candidate(); candidate != members_.end()) {
    TestMember& member = *candidate->second;
    CHECK(member.get_runtime().run_task(member.get_replica().trust_disk()).ok());
  }
  return wait_for_primary();
}

std::string TestSet::wait_until_converged() {
  const auto is_converged = [&] {
    const std::string primary_name = find_primary();
    return !primary_name.empty() && std::ranges::all_of(members_, [&](const auto& member) {
      const Replica& replica = member.second->get_replica();
      return replica.is_serving() &&
             replica.get_last_position() == get_replica(primary_name).get_last_position() &&
             replica.get_applied_index() == replica.get_last_position().index;
    });
  };
  if (world_.run_until(is_converged)) return find_primary();
  std::string description;
  for (const auto& [name, member] : members_) {
    const MemberStatus status = member->get_replica().get_status();
    description += fmt::format("\n{}: {} term={} log={}..{} applied={} waiting_for='{}' error='{}'",
                               name, status.state(), status.term(), status.first_index(),
                               status.last_index(), status.applied_index(), status.waiting_for(),
                               member->get_runtime().get_fatal_error().value_or(""));
  }
  ADD_FAILURE() << "the members did not converge:" << description;
  return members_.begin()->first;
}

std::vector<std::string> TestSet::list_others(const std::string& name) const {
  std::vector<std::string> names;
  for (const auto& member : members_) {
    if (member.first != name) names.push_back(member.first);
  }
  return names;
}

Task<Status> TestSet::write_command(std::string command, Duration timeout) {
  Member request;
  request.set_name(command);
  const MonotonicTime deadline = client_runtime_.get_deadline_after(timeout);
  CO_ASSIGN_OR_RETURN(const ReplicaSet reply,
                      co_await client_.call_primary_idempotent(write_method, request, deadline));
  acknowledged_commands_.emplace(reply.version(), std::move(command));
  co_return Status();
}

void TestSet::write_commands(int count, std::size_t size) {
  for (int index = 0; index < count; ++index) {
    std::string command = std::to_string(world_.get_random().generate());
    command.resize(size, 'x');
    const Status written = client_runtime_.run_task(write_command(std::move(command)));
    CHECK(written.ok(), "{}", written.error().to_string());
  }
}

Status TestSet::check_commands() {
  const auto expected = get_member(wait_until_converged()).read_commands();
  for (const auto& [index, command] : acknowledged_commands_) {
    if (!expected.contains(index) || expected.at(index) != command) {
      return make_error(ErrorCode::internal_error, "the command at index {} was lost", index);
    }
  }
  for (const auto& [name, member] : members_) {
    if (member->read_commands() != expected) {
      return make_error(ErrorCode::internal_error, "{} differs from the primary", name);
    }
  }
  return {};
}

TEST(TestSetTest, CheckFailsWhenAcknowledgedCommandsAreLost) {
  TestSet set;
  set.write_commands(3);
  for (const std::string& name : set.list_others("")) {
    set.cut_power(name);
    set.wipe_disk(name);
  }
  for (const char* name : {"a", "b", "c"}) set.start_member(name);
  EXPECT_FALSE(set.check_commands().ok());
}

}  // namespace waybill::replication::testing
