#include "simulation/loss_simulation.h"

#include <fmt/printf.h>

#include "backup/backup.h"
#include "backup/shard_restore.h"
#include "messages/config_methods.h"
#include "messages/lost_ranges.h"
#include "messages/shard_record.h"
#include "replication/membership.h"
#include "simulation/cluster_parameters.h"
#include "simulation/recovery_check.h"

namespace waybill::simulation {
namespace {

namespace config_methods = messages::config_methods;

const std::string collection = "parcels";
const std::string name_space = database_name + "." + collection;
const std::string lost_shard = "shard0";
const std::string backup_directory = "/backup";
// The lower bound of the range that moves.
constexpr Key upper_min = key_count / 2;
constexpr Duration fault_phase_duration = 6s;

ClusterOptions draw_loss_options(ParameterSource& source) {
  ClusterOptions options = draw_cluster_options(source);
  options.shard_count = 2;
  options.initial_cluster_version = newest_cluster_version;
  options.settings.config.balancer.is_initially_enabled = false;
  return options;
}

std::string draw_loss_kind(ParameterSource& source) {
  std::string kind;
  source.draw_value("loss_kind", kind, {"reset", "lost_arrival", "returned_range"});
  return kind;
}

// Version zero deletes the document.
std::string format_write(Key key, std::int64_t version) {
  if (version == 0) {
    return fmt::sprintf("{'delete': '%s', 'deletes': [{'q': {'_id': %d}, 'limit': 1}]}", collection,
                        key);
  }
  return fmt::sprintf(
      "{'update': '%s', 'updates': [{'q': {'_id': %d}, 'u': {'version': %d}, 'upsert': true}]}",
      collection, key, version);
}

}  // namespace

LossSimulation::LossSimulation(simulated_runtime::World& world, ParameterSource& source)
    : recorder_(world),
      cluster_(world, draw_loss_options(source)),
      fault_injector_(cluster_, recorder_, source, {collection}),
      runtime_(cluster_.get_client_runtime()),
      random_(world.get_random().fork()),
      config_(runtime_, cluster_.get_rpc_client(),
              cluster_.get_set_client(config_set_name).get_replica_set()),
      client_(cluster_, recorder_, {.attempt_timeout = 2s}),
      loss_kind_(draw_loss_kind(source)),
      rolls_back_load_(source.draw_switch("load_rollback", 0.3)) {}

SimulationReport LossSimulation::run() {
  const Status status = runtime_.run_task(run_phases());
  if (!status.ok())
    recorder_.add_violation("lost_range", status.error().to_string() + describe_members(cluster_));
  return {.violations = recorder_.find_violations(0s)};
}

Task<Status> LossSimulation::run_phases() {
  CO_RETURN_IF_ERROR(
      co_await cluster_.register_shards(runtime_.get_deadline_after(recovery_timeout)));
  TaskGroup consents(runtime_);
  consents.spawn(run_consents());
  CO_RETURN_IF_ERROR(co_await create_loss());
  TaskGroup tasks(runtime_);
  tasks.spawn(gap_check_.run_streams(HybridTime{manifest_.time()}));
  if (rolls_back_load_) co_await roll_back_during_load();
  fault_injector_.start();
  tasks.spawn(run_client());
  tasks.spawn(run_moves());
  for (int index = 0; index < 2; ++index) tasks.spawn(run_restores());
  co_await sleep_for(runtime_, fault_phase_duration);
  tasks.cancel_all();
  fault_injector_.stop();
  co_return co_await check_recovery();
}

Task<Status> LossSimulation::create_loss() {
  CO_RETURN_IF_ERROR(co_await require_command(
      "admin",
      fmt::sprintf("{'enableSharding': '%s', 'primaryShard': '%s'}", database_name, lost_shard)));
  CO_RETURN_IF_ERROR(co_await require_command(
      "admin", fmt::sprintf("{'shardCollection': '%s', 'key': {'_id': 1}}", name_space)));
  CO_RETURN_IF_ERROR(co_await require_command(
      database_name,
      fmt::sprintf("{'createIndexes': '%s', 'indexes': [{'key': {'version': 1}, 'name': 'index'}]}",
                   collection)));
  const auto set_version = [this](Key key, Version version) {
    possible_versions_[key] = {version};
    return require_command(database_name, format_write(key, version));
  };
  for (Key key = 0; key < key_count; ++key) CO_RETURN_IF_ERROR(co_await set_version(key, 1));
  if (loss_kind_ == "lost_arrival") CO_RETURN_IF_ERROR(co_await move_upper_range("shard1"));
  CO_RETURN_IF_ERROR(co_await gap_check_.record_position());
  co_await sleep_for(runtime_, 1s);
  const Disks disks = capture_disks();
  CO_RETURN_IF_ERROR(co_await move_upper_range("shard1"));
  for (Key key = upper_min; key < key_count; ++key)
    CO_RETURN_IF_ERROR(co_await set_version(key, key % 3 == 0 ? 0 : 2));
  backup::Progress progress;
  CO_ASSIGN_OR_RETURN(manifest_,
                      co_await backup::create_backup(get_access(), backup_directory, progress));
  CO_RETURN_IF_ERROR(
      co_await backup::verify_backup(runtime_, backup_directory, manifest_, progress));
  CO_RETURN_IF_ERROR(co_await move_upper_range(lost_shard));
  restore_disks(loss_kind_ == "reset" ? Disks(disks.size()) : disks);
  if (loss_kind_ == "reset") CO_RETURN_IF_ERROR(co_await reset_shard());
  co_return Status();
}

Task<Status> LossSimulation::reset_shard() {
  CO_ASSIGN_OR_RETURN(
      const messages::ListShardsReply list,
      co_await backup::call_with_retries(runtime_, config_, config_methods::list_shards, {}));
  messages::AddShardRequest request;
  request.set_name(lost_shard);
  request.set_accepts_data_loss(true);
  request.set_min_shard_id(messages::get_min_shard_id(list, lost_shard));
  for (const Process* member : cluster_.get_members(lost_shard))
    request.add_addresses(member->get_address());
  co_await sleep_for(runtime_, 1s);
  CO_RETURN_IF_ERROR(
      co_await backup::call_with_retries(runtime_, config_, config_methods::add_shard, request));
  co_return Status();
}

Task<> LossSimulation::roll_back_during_load() {
  namespace methods = messages::shard_methods;
  MessageTap& tap = cluster_.get_message_tap();
  MessageRule loads(tap, {.method_id = methods::load_documents.id}, MessageAction::delay);
  MessageRule finishes(tap, {.method_id = methods::finish_load.id}, MessageAction::drop);
  TaskGroup tasks(runtime_);
  tasks.spawn(run_restores());
  const MonotonicTime deadline = runtime_.get_deadline_after(recovery_timeout);
  while (!loads.has_matched() && runtime_.get_monotonic_time() < deadline)
    co_await sleep_for(runtime_, 10ms);
  const Disks disks = capture_disks();
  loads.release();
  while (!finishes.has_matched() && runtime_.get_monotonic_time() < deadline)
    co_await sleep_for(runtime_, 10ms);
  restore_disks(disks);
  finishes.release();
  WAYBILL_PROBE(runtime_, "loss_rolled_back_during_load");
  co_await sleep_for(runtime_, 3s);
}

Task<Status> LossSimulation::check_recovery() {
  const MonotonicTime deadline = runtime_.get_deadline_after(2 * recovery_timeout);
  Status status;
  while (runtime_.get_monotonic_time() < deadline) {
    status = co_await restore_shard();
    bool is_served = co_await check_keys(0, key_count, "", CommandKind::primary_read);
    if (is_served)
      is_served = co_await check_keys(0, key_count, ", 'hint': 'index'", CommandKind::primary_read);
    if (is_served) co_return co_await move_upper_range("shard1");
    co_await sleep_for(runtime_, 500ms);
  }
  co_return make_error(ErrorCode::timeout, "reads fail with: {}; the last restore ended with: {}",
                       client_.session.get_last_failure(),
                       status.ok() ? "success" : status.error().to_string());
}

Task<> LossSimulation::run_consents() {
  while (true) {
    co_await sleep_for(runtime_, 50ms);
    if (cluster_.find_primary(lost_shard) != nullptr) has_restored_disks_ = false;
    for (Process* member : cluster_.get_members(lost_shard)) {
      if (has_restored_disks_ && member->is_running() &&
          replication::awaits_consent(member->get_status())) {
        member->trust_disk();
      }
    }
  }
}

Task<> LossSimulation::run_client() {
  while (true) {
    co_await sleep_for(runtime_, random_.draw_duration(0s, 100ms));
    const Key key = random_.draw_between(0, key_count - 1);
    const CommandKind kind =
        random_.choose_value({CommandKind::primary_read, CommandKind::follower_read});
    if (random_.draw_boolean(0.3)) co_await write_key(key);
    co_await check_keys(key, random_.draw_boolean() ? key + 1 : key_count, "", kind);
  }
}

// Each command may be killed, and may take over from the other operator's.
Task<> LossSimulation::run_restores() {
  while (true) {
    co_await sleep_for(runtime_, random_.draw_duration(0s, 1s));
    const Duration max_duration = random_.choose_value<Duration>({20ms, 200ms, 20s});
    std::ignore = co_await run_with_deadline(
        runtime_, restore_shard(),
        runtime_.get_deadline_after(random_.draw_duration(0s, max_duration)));
  }
}

Task<> LossSimulation::run_moves() {
  Client client(cluster_, recorder_, {.attempt_timeout = 2s});
  while (true) {
    co_await sleep_for(runtime_, random_.draw_duration(0s, 1s));
    co_await client.administration.move_range(collection, fmt::sprintf("{'_id': %d}", upper_min),
                                              random_.choose_element(cluster_.get_shard_names()));
  }
}

Task<Status> LossSimulation::restore_shard() {
  backup::Progress progress;
  Status status = co_await backup::restore_shard(get_access(), backup_directory, manifest_,
                                                 lost_shard, {.replaces_outdated = true}, progress);
  if (status.ok()) WAYBILL_PROBE(runtime_, "loss_restored");
  co_return status;
}

Task<bool> LossSimulation::check_keys(Key min, Key max, std::string options, CommandKind kind) {
  const std::string filter =
      max == min + 1 ? std::to_string(min) : fmt::sprintf("{'$gte': %d, '$lt': %d}", min, max);
  const CursorResult cursor = co_await read_cursor(
      client_.session, runtime_, database_name,
      fmt::sprintf("{'find': '%s', 'filter': {'_id': %s}%s}", collection, filter, options),
      {.kind = kind});
  if (!cursor.is_complete) co_return false;
  std::multimap<Key, Version> found;
  for (const std::string& bytes : cursor.documents) {
    const document::DocumentView document(bytes);
    found.emplace(parse_key(document), document.get("version").to_int64());
  }
  for (Key key = min; key < max; ++key) {
    const Version version = found.contains(key) ? found.find(key)->second : 0;
    if (found.count(key) <= 1 && possible_versions_[key].contains(version)) continue;
    recorder_.add_violation(
        "lost_range",
        fmt::format("a read found {} documents of key={} with version={}, expected {}",
                    found.count(key), key, version, fmt::join(possible_versions_[key], " or ")));
    break;
  }
  co_return true;
}

Task<> LossSimulation::write_key(Key key) {
  std::set<Version>& versions = possible_versions_[key];
  if (versions.size() > 1) co_return;
  const Version former = *versions.begin();
  const Version version = former > 0 && random_.draw_boolean() ? 0 : former + 10;
  versions.insert(version);
  const CommandResult result = co_await client_.session.run_command(
      database_name, format_write(key, version), CommandKind::retryable_write);
  if (!result.is_ok) co_return;
  const std::int64_t error_code = result.get_integer("writeErrors.0.code");
  if (error_code == 0 && result.get_integer("writeConcernError.code") == 0) {
    versions = {version};
  } else if (error_code == to_underlying(ErrorCode::range_lost) && !result.has_unknown_attempt) {
    versions = {former};
  }
}

Task<Status> LossSimulation::require_command(std::string database, std::string json) {
  const MonotonicTime deadline = runtime_.get_deadline_after(recovery_timeout);
  while (runtime_.get_monotonic_time() < deadline) {
    const CommandResult result =
        co_await client_.session.run_command(database, json, CommandKind::unrepeated);
    if (result.is_ok && result.get_integer("writeErrors.0.code") == 0) co_return Status();
    co_await sleep_for(runtime_, 100ms);
  }
  co_return make_error(ErrorCode::timeout, "{} fails with: {}", json,
                       client_.session.get_last_failure());
}

Task<Status> LossSimulation::move_upper_range(std::string shard) {
  return require_command(
      "admin", fmt::sprintf("{'moveRange': '%s', 'min': {'_id': %d}, 'toShard': '%s'}", name_space,
                            upper_min, shard));
}

LossSimulation::Disks LossSimulation::capture_disks() {
  Disks disks;
  for (Process* member : cluster_.get_members(lost_shard)) disks.push_back(member->capture_disk());
  return disks;
}

void LossSimulation::restore_disks(const Disks& disks) {
  const std::vector<Process*> members = cluster_.get_members(lost_shard);
  for (Process* member : members) member->lose_power();
  has_restored_disks_ = true;
  for (std::size_t index = 0; index < members.size(); ++index) {
    members[index]->restore_disk(disks[index]);
    members[index]->start();
  }
}

}  // namespace waybill::simulation
