#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "replication/replica.h"
#include "replication/replica_set_client.h"
#include "simulated_runtime/simulated_runtime.h"
#include "storage/store/store.h"

// A simulated replica set whose state machine stores each command under its log index.
namespace waybill::replication::testing {

// Commits the request's `name` as a command. The reply's `version` is its log index.
inline constexpr rpc::Method<Member, ReplicaSet> write_method{199};

// A member that does not lead reads the command at `index` from its files to apply this command.
std::string make_dependent_command(LogIndex index);

Member make_member(const std::string& name);

class TestMember final : StateMachine {
 public:
  TestMember(simulated_runtime::World& world, const std::string& name, Options options,
             const storage::Options& store_options);
  ~TestMember();

  simulated_runtime::SimulatedRuntime& get_runtime() { return runtime_; }
  Replica& get_replica() { return *replica_; }
  // `task` ends with the process.
  void spawn_task(Task<> task) { tasks_.spawn(std::move(task)); }
  rpc::Server& get_server() { return server_; }
  bool is_stepped_up() const { return is_stepped_up_; }
  // The applied commands by log index.
  std::map<LogIndex, std::string> read_commands() const;
  storage::Store& get_store() { return *store_; }
  // Until the member restarts, applying this command fails.
  void reject_command(std::string command) { rejected_command_ = std::move(command); }
  std::uint64_t get_counter(std::string_view name);

 private:
  Task<Status> load_state() override;
  Step<Status> apply_entry(const Entry& entry) override { return apply_command(entry); }
  Task<Status> apply_command(const Entry& entry);
  Task<Status> replay_entry(const Entry& entry, RangeReplay& replay) override;
  void handle_step_up(Term term) override;
  void handle_step_down() override;
  Task<> start_replica();
  Task<Result<ReplicaSet>> serve_write(const Member& request);

  simulated_runtime::SimulatedRuntime runtime_;
  rpc::Server server_;
  std::unique_ptr<storage::Store> store_;
  std::unique_ptr<Replica> replica_;
  bool is_stepped_up_ = false;
  std::optional<std::string> rejected_command_;
  TaskGroup tasks_;
};

class TestSet {
 public:
  // Starts the members a, b and c.
  explicit TestSet(Options options = {}, std::uint64_t seed = 1,
                   const storage::Options& store_options = {});

  simulated_runtime::World& get_world() { return world_; }
  simulated_runtime::SimulatedRuntime& get_client_runtime() { return client_runtime_; }
  ReplicaSetClient& get_client() { return client_; }
  bool is_running(const std::string& name) const { return members_.contains(name); }
  TestMember& get_member(const std::string& name) { return *members_.at(name); }
  Replica& get_replica(const std::string& name) { return get_member(name).get_replica(); }
  std::string get_state(const std::string& name) { return get_replica(name).get_status().state(); }
  simulated_runtime::Disk& get_disk(const std::string& name) { return world_.get_host(name).disk; }

  // Both apply to the members that start from now on.
  Options& get_options() { return options_; }
  void set_registry(RegistryReader read_registry) { read_registry_ = std::move(read_registry); }

  void start_member(const std::string& name);
  void kill_member(const std::string& name);
  void cut_power(const std::string& name);
  // Requires a stopped member. Keeps its marker.
  void wipe_disk(const std::string& name) { get_disk(name).restore_image(data_directory, {}); }

  struct HostImage {
    simulated_runtime::DiskImage data;
    simulated_runtime::DiskImage marker;
  };
  // Moves a stopped member to the host `image`, and returns the host that it leaves.
  HostImage exchange_host(const std::string& name, const HostImage& image);

  // Returns the serving primary of the highest term, or an empty string.
  std::string find_primary();
  // These fail the test on timeout.
  std::string wait_for_primary();
  // As wait_for_primary, but accepts the loss if a member asks for that.
  std::string elect_with_consent();
  // Waits until every running member serves and has applied the primary's whole log.
  std::string wait_until_converged();
  // The running members other than `name`.
  std::vector<std::string> list_others(const std::string& name) const;

  template <typename Request, typename Reply>
  Result<Reply> call_member(const std::string& name, rpc::Method<Request, Reply> method,
                            const Request& request) {
    const rpc::Peer peer{name, make_member(name).address()};
    return client_runtime_.run_task(
        rpc_client_.call(method, peer, request, client_runtime_.get_deadline_after(5s)));
  }

  // Writes through the ReplicaSetClient, and records the command if it is acknowledged.
  Task<Status> write_command(std::string command, Duration timeout = 10s);
  // Aborts unless all `count` commands are acknowledged.
  void write_commands(int count, std::size_t size = 10);
  // Accepts the loss of the commands that have been acknowledged so far.
  void forget_commands() { acknowledged_commands_.clear(); }
  // Requires every acknowledged command on every running member, and identical members.
  Status check_commands();

  static constexpr const char* data_directory = "/data";

 private:
  simulated_runtime::World world_;
  Options options_;
  storage::Options store_options_;
  RegistryReader read_registry_;
  std::map<std::string, std::unique_ptr<TestMember>> members_;
  simulated_runtime::SimulatedRuntime client_runtime_;
  rpc::Client rpc_client_;
  ReplicaSetClient client_;
  std::multimap<LogIndex, std::string> acknowledged_commands_;
};

// Options under which a few hundred commands push a stopped member off the log.
Options make_small_log_options();

}  // namespace waybill::replication::testing
