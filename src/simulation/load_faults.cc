#include "simulation/load_faults.h"

#include "checker/stalls.h"

namespace waybill::simulation {
namespace {

constexpr Duration measurement_duration = 500ms;
constexpr double ample_bytes_per_second = 1e10;
constexpr const char* other_collection = "other";
constexpr const char* first_key = "{'_id': {'$minKey': 1}}";
// The spare bandwidth of a slow link needs about 20 s for these.
constexpr int moved_document_count = 600;
constexpr std::size_t moved_document_bytes = 12 * kibibyte;

const std::set<ThreadPool> disk_pools = {ThreadPool::log, ThreadPool::storage, ThreadPool::read,
                                         ThreadPool::bulk};

}  // namespace

LoadFaults::LoadFaults(Cluster& cluster, Recorder& recorder, LoadGenerator& generator,
                       ParameterSource& source)
    : cluster_(cluster),
      generator_(generator),
      runtime_(cluster.get_client_runtime()),
      fabric_(cluster.get_world().get_fabric()),
      random_(cluster.get_world().get_random().fork()),
      faults_(source, {{"slow_follower_links", 4, &LoadFaults::slow_follower_links},
                       {"slow_primary_link", 3, &LoadFaults::slow_primary_link},
                       {"slow_recipient_links", 2, &LoadFaults::slow_follower_links_during_move},
                       {"slow_donor_link", 2, &LoadFaults::slow_primary_link_during_move},
                       {"slow_disks", 2, &LoadFaults::slow_disks},
                       {"slow_processors", 2, &LoadFaults::slow_processors},
                       {"overloaded_shard", 2, &LoadFaults::overload_shard},
                       {"overloaded_machine", 1, &LoadFaults::slow_primary_machine},
                       {"killed_primary", 1, &LoadFaults::kill_primary},
                       {"paused_primary", 1, &LoadFaults::pause_primary},
                       {"isolated_primary", 1, &LoadFaults::isolate_primary},
                       {"lost_follower", 1, &LoadFaults::lose_follower},
                       {"hung_store", 1, &LoadFaults::hang_store},
                       {"unreadable_store", 1, &LoadFaults::fail_store_reads},
                       {"hung_disk", 1, &LoadFaults::hang_disk},
                       {"hung_follower_disk", 1, &LoadFaults::hang_follower_disk},
                       {"read_only_shard", 1, &LoadFaults::hang_every_log},
                       {"blocked_drop", 1, &LoadFaults::block_drop},
                       {"unreachable_primary", 1, &LoadFaults::cut_primary_from_routers},
                       {"blocked_primary_port", 1, &LoadFaults::block_primary_port},
                       {"disconnected_router", 1, &LoadFaults::cut_router_from_shards}}),
      fault_(faults_.choose_entry(random_)),
      client_(cluster, recorder),
      tasks_(runtime_) {
  source.draw_value("fault_duration", fault_duration_, {2s, 3s, 5s});
  source.draw_value("utilization", utilization_, {0.6, 0.8});
  source.draw_value("capacity_fraction", capacity_fraction_, {0.5, 0.64});
  // 4 ms gives 1.5 MB/s on shard 0. A light load can hide a fault from the nodes, but would make
  // the resources that are sized for it unrealistically slow.
  source.draw_value("request_interval", request_interval_, {4ms, 25ms});
  if (get_fault_name().starts_with("slow_")) request_interval_ = 4ms;
  source.draw_value("load_factor", load_factor_, {1.5, 3.0});
  // Admission control ignores a queue of a few requests.
  if (get_fault_name().starts_with("overloaded_")) {
    request_interval_ = 1ms;
    fault_duration_ = get_fault_name() == "overloaded_machine" ? 8s : 5s;
  }
}

Task<StallLimits> LoadFaults::inject_fault() {
  primary_ = cluster_.find_primary("shard0");
  members_ = cluster_.get_members("shard0");
  start_time_ = cluster_.get_world().get_time();
  if (fault_ == nullptr || primary_ == nullptr) {
    co_return StallLimits{.max_stall = 0s, .allows_election = false};
  }
  const StallLimits limits = co_await (this->*fault_->behavior)();
  WAYBILL_LOG(runtime_, warning, "fault_ended", "{}", fault_->name);
  co_return limits;
}

Task<StallLimits> LoadFaults::slow_follower_links() {
  simulated_runtime::LinkShaper& shaper = fabric_.get_link_shaper();
  StallLimits limits = co_await reduce_capacity(
      [&] { return shaper.get_sent_bytes(primary_->get_name(), get_follower().get_name()); },
      [&](double bytes_per_second) {
        for (const Process* source : members_) {
          for (const Process* destination : members_) {
            shaper.set_bandwidth(source->get_name(), destination->get_name(),
                                 std::llround(bytes_per_second));
          }
        }
      },
      ample_bytes_per_second);
  limits.allows_election = false;
  co_return limits;
}

Task<StallLimits> LoadFaults::slow_primary_link() {
  simulated_runtime::LinkShaper& shaper = fabric_.get_link_shaper();
  StallLimits limits = co_await reduce_capacity(
      [&] { return shaper.get_sent_bytes(primary_->get_name(), ""); },
      [&](double bytes_per_second) {
        for (const Process* member : members_) {
          shaper.set_bandwidth(member->get_name(), "", std::llround(bytes_per_second));
        }
      },
      ample_bytes_per_second);
  limits.allows_election = false;
  co_return limits;
}

Task<StallLimits> LoadFaults::slow_follower_links_during_move() {
  co_await prepare_move("shard1", "shard0");
  co_return co_await slow_follower_links();
}

Task<StallLimits> LoadFaults::slow_primary_link_during_move() {
  co_await prepare_move("shard0", "shard1");
  co_return co_await slow_primary_link();
}

Task<> LoadFaults::prepare_move(std::string donor, std::string recipient) {
  co_await client_.administration.shard_collection(other_collection, "{'_id': 1}");
  co_await client_.administration.move_range(other_collection, first_key, donor);
  for (int key = 0; key < moved_document_count; ++key) {
    std::string payload;
    while (payload.size() < moved_document_bytes)
      payload += fmt::format("{:x}", random_.generate());
    co_await client_.administration.run_command(
        database_name,
        fmt::format("{{'insert': '{}', 'documents': [{{'_id': {}, 'payload': '{}'}}]}}",
                    other_collection, key, payload));
  }
  recipient_name_ = std::move(recipient);
}

Task<> LoadFaults::run_move() {
  co_await client_.administration.move_range(other_collection, first_key, recipient_name_);
}

Task<StallLimits> LoadFaults::slow_disks() {
  return reduce_capacity([this] { return primary_->get_host().disk.get_written_bytes(); },
                         [this](double bytes_per_second) {
                           for (Process* member : members_) {
                             member->get_host().disk_bytes_per_second =
                                 std::llround(bytes_per_second);
                           }
                         },
                         ample_bytes_per_second);
}

// The capacity is a speed relative to the default costs, in which the usage is measured.
Task<StallLimits> LoadFaults::slow_processors() {
  return reduce_capacity([this] { return to_seconds(primary_->get_host().total_data_cost); },
                         [this](double speed) {
                           for (Process* member : members_) member->get_host().cpu_speed = speed;
                         },
                         1);
}

Task<StallLimits> LoadFaults::overload_shard() {
  co_await overload_members(members_, load_factor_);
  co_return StallLimits{.normal_latency = 250ms,
                        .max_other_shard_stall = 0s,
                        .drain_time = 600ms,
                        .allows_election = false,
                        .allows_failure = true,
                        .min_served_share = 0.85 / load_factor_};
}

Task<StallLimits> LoadFaults::slow_primary_machine() {
  co_await overload_members({primary_}, load_factor_);
  co_return StallLimits{
      .max_other_shard_stall = 0s, .allows_failure = true, .min_served_share = 0.99};
}

Task<> LoadFaults::overload_members(std::vector<Process*> members, double load_factor) {
  const Duration initial_cost = primary_->get_host().total_data_cost;
  co_await sleep_for(runtime_, measurement_duration);
  const double demand = to_seconds(primary_->get_host().total_data_cost - initial_cost) /
                        to_seconds(measurement_duration);
  for (Process* member : members) member->get_host().cpu_speed = demand / load_factor;
  co_await wait_for_fault_duration();
  for (Process* member : members) member->get_host().cpu_speed = 1;
}

Task<StallLimits> LoadFaults::reduce_capacity(std::function<double()> read_usage,
                                              CapacitySetter set_capacity, double ample_capacity) {
  // A slower resource changes the demand, through batch sizes and yields, so it is measured twice.
  double capacity = ample_capacity;
  for (int round = 0; round < 2; ++round) {
    set_capacity(capacity);
    const double initial_usage = read_usage();
    co_await sleep_for(runtime_, measurement_duration);
    capacity = (read_usage() - initial_usage) / to_seconds(measurement_duration) / utilization_;
  }
  WAYBILL_LOG(runtime_, warning, "capacity_limited", "capacity={}", capacity);
  set_capacity(capacity * capacity_fraction_);
  co_await wait_for_fault_duration();
  set_capacity(capacity);
  co_return StallLimits{
      .normal_latency = 250ms,
      .max_other_shard_stall = std::nullopt,
      .drain_time = checker::compute_drain_time(utilization_, capacity_fraction_, fault_duration_),
      // A backlog of attempt_timeout stalls the shard.
      .allows_failure = true};
}

Task<StallLimits> LoadFaults::kill_primary() {
  primary_->kill();
  co_await wait_for_fault_duration();
  primary_->start();
  co_return StallLimits{.max_stall = 75ms};
}

Task<StallLimits> LoadFaults::pause_primary() {
  primary_->pause();
  co_await wait_for_fault_duration();
  primary_->resume();
  co_return StallLimits{.max_stall = 300ms};
}

Task<StallLimits> LoadFaults::isolate_primary() {
  fabric_.isolate_host(primary_->get_name());
  co_await wait_for_fault_duration();
  fabric_.heal_all();
  co_return StallLimits{.max_stall = 300ms};
}

// Its address is silent, as it is while a name look-up hangs.
Task<StallLimits> LoadFaults::lose_follower() {
  Process& follower = get_follower();
  follower.lose_power();
  co_await wait_for_fault_duration();
  follower.start();
  co_return StallLimits{.max_stall = 75ms, .allows_election = false};
}

Task<StallLimits> LoadFaults::hang_store() {
  co_await hang_jobs({primary_}, {ThreadPool::storage});
  co_return StallLimits{.max_stall = 500ms};
}

Task<StallLimits> LoadFaults::fail_store_reads() {
  std::string& unreadable_directory = primary_->get_host().disk.get_faults().unreadable_directory;
  unreadable_directory = store_directory;
  co_await wait_for_fault_duration();
  unreadable_directory.clear();
  primary_->start();
  co_return StallLimits{.max_stall = 500ms};
}

Task<StallLimits> LoadFaults::hang_disk() {
  co_await hang_jobs({primary_}, disk_pools);
  co_return StallLimits{.max_stall = 500ms};
}

Task<StallLimits> LoadFaults::hang_follower_disk() {
  co_await hang_jobs({&get_follower()}, disk_pools);
  co_return StallLimits{.max_stall = 75ms, .allows_election = false};
}

// The shard answers reads but no writes.
Task<StallLimits> LoadFaults::hang_every_log() {
  co_await hang_jobs(members_, {ThreadPool::log});
  co_return StallLimits{.allows_failure = true};
}

// Shard 0 is paused, and delays the drop of a collection of which it no longer owns any key.
Task<StallLimits> LoadFaults::block_drop() {
  co_await client_.administration.shard_collection(other_collection, "{'_id': 1}");
  for (const char* shard : {"shard0", "shard1"}) {
    co_await client_.administration.move_range(other_collection, first_key, shard);
  }
  generator_.redirect_requests(other_collection);
  co_await sleep_for(runtime_, measurement_duration);
  for (Process* member : members_) member->pause();
  tasks_.spawn(run_drop());
  co_await wait_for_fault_duration();
  for (Process* member : members_) member->resume();
  generator_.redirect_requests({});
  co_return StallLimits{.allows_failure = true};
}

Task<> LoadFaults::run_drop() {
  co_await client_.administration.run_command(database_name,
                                              fmt::format("{{'drop': '{}'}}", other_collection));
}

Task<StallLimits> LoadFaults::cut_primary_from_routers() {
  co_await disconnect_process(*primary_, cluster_.get_members(""));
  co_return StallLimits{.max_stall = 1s};
}

Task<StallLimits> LoadFaults::block_primary_port() {
  for (const Process& process : cluster_.get_processes()) {
    fabric_.block_connections(process.get_name(), primary_->get_name());
  }
  co_await wait_for_fault_duration();
  fabric_.heal_all();
  co_return StallLimits{.max_stall = 1s};
}

Task<StallLimits> LoadFaults::cut_router_from_shards() {
  std::vector<Process*> members;
  for (Process& process : cluster_.get_processes()) {
    if (!process.get_set_name().empty()) members.push_back(&process);
  }
  co_await disconnect_process(*cluster_.get_members("").front(), members);
  co_return StallLimits{.max_stall = 2s,
                        .max_other_shard_stall = 2s,
                        .allows_election = false,
                        .allows_failure = true};
}

Task<> LoadFaults::hang_jobs(std::vector<Process*> members, std::set<ThreadPool> pools) {
  for (Process* member : members) member->get_host().hung_pools = pools;
  co_await wait_for_fault_duration();
  for (Process* member : members) member->get_host().hung_pools.clear();
}

Task<> LoadFaults::disconnect_process(Process& process, std::vector<Process*> peers) {
  for (const Process* peer : peers) {
    fabric_.block_link(process.get_name(), peer->get_name());
    fabric_.block_link(peer->get_name(), process.get_name());
  }
  co_await wait_for_fault_duration();
  fabric_.heal_all();
}

WaitAwaiter LoadFaults::wait_for_fault_duration() {
  start_time_ = cluster_.get_world().get_time();
  WAYBILL_LOG(runtime_, warning, "fault_started", "{} primary={}", fault_->name,
              primary_->get_name());
  if (!recipient_name_.empty()) tasks_.spawn(run_move());
  return sleep_for(runtime_, fault_duration_);
}

Process& LoadFaults::get_follower() { return *members_[members_[0] == primary_ ? 1 : 0]; }

}  // namespace waybill::simulation
