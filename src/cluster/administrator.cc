#include "cluster/administrator.h"

#include <algorithm>

#include "cluster/node_process.h"
#include "messages/catalog_command.h"
#include "messages/cluster_methods.h"
#include "messages/config_methods.h"
#include "messages/shard_record.h"
#include "replication/membership.h"
#include "replication/methods.h"

namespace waybill::cluster {
namespace {

constexpr Duration operation_timeout = 30s;
// Until a member whose process has just been started listens.
constexpr Duration member_start_timeout = 10s;
constexpr Duration progress_interval = 5s;
constexpr Duration poll_interval = 100ms;
constexpr int max_transfer_attempt_count = 5;

Result<rpc::Peer> find_peer(const replication::ReplicaSet& replica_set, const std::string& name) {
  const replication::Member* member = replication::find_member(replica_set, name);
  if (member != nullptr) return rpc::Peer{name, member->address()};
  return make_error(ErrorCode::node_not_found, "'{}' is not a member of {}", name,
                    replica_set.name());
}

Task<> pause_polling(Runtime& runtime) { co_await sleep_for(runtime, poll_interval); }

template <typename T>
Status discard_value(Result<T> result) {
  return result.ok() ? Status() : std::move(result).error();
}

Status check_failure_domain(std::vector<node::MemberReport> members,
                            const std::string& removed_name, const node::MemberReport& added) {
  std::erase_if(members, [&](const node::MemberReport& member) {
    return member.peer.name == removed_name || member.peer.name == added.peer.name ||
           member.is_non_voting;
  });
  const std::string domain = added.get_failure_domain();
  const auto is_in_domain = [&](const auto& member) {
    return member.get_failure_domain() == domain;
  };
  const auto neighbour = std::ranges::find_if(members, is_in_domain);
  // A set that is in one domain anyway loses nothing. The caller reports an unreachable member.
  if (neighbour == members.end() || std::ranges::all_of(members, is_in_domain) ||
      !added.status.ok())
    return {};
  return make_error(ErrorCode::invalid_replica_set_config,
                    "{} and {} would both be in the failure domain {}, whose loss would stop {}; "
                    "choose another host, or pass --allow-shared-domain",
                    added.peer.name, neighbour->peer.name, domain, neighbour->set_name);
}

std::vector<std::string> list_problems(const std::vector<node::MemberReport>& reports) {
  std::vector<std::string> problems;
  for (node::Problem& problem : node::find_problems(reports, nullptr)) {
    problems.push_back(std::move(problem.message));
  }
  return problems;
}

void print_copy_progress(const replication::MemberStatus& status) {
  if (status.rebuild_total_bytes() == 0) return;
  fmt::print(stderr, "{} has copied {} of {} MiB\n", status.name(),
             status.rebuild_copied_bytes() / mebibyte, status.rebuild_total_bytes() / mebibyte);
}

bool is_primary(const node::MemberReport& report) {
  return report.status.ok() && report.status->state() == "primary";
}

// A member that is not recovering votes anyway. Its trust only accepts a loss that awaits consent.
Status check_trust_needed(const std::vector<node::MemberReport>& reports, const std::string& name) {
  std::vector<std::string> recovering_names;
  for (const node::MemberReport& report : reports) {
    if (!report.status.ok()) continue;
    const replication::MemberStatus& status = *report.status;
    if (is_primary(report) || report.awaits_consent()) return {};
    if (report.peer.name == name && (status.is_recovering() || status.is_trusted_by_operator())) {
      return {};
    }
    if (status.is_recovering()) recovering_names.push_back(report.peer.name);
  }
  return make_error(ErrorCode::illegal_operation,
                    "{} is not recovering, so trust-disk would have no effect on it{}{}", name,
                    recovering_names.empty() ? "" : "; the recovering members are ",
                    fmt::join(recovering_names, ", "));
}

rpc::Identity make_operator_identity(const node::Settings& settings) {
  rpc::Identity identity{
      .cluster_id = settings.cluster_id, .member_name = "operator", .may_lack_cluster_uuid = true};
  identity.cluster->uuid = settings.cluster_uuid;
  return identity;
}

}  // namespace

Result<std::unique_ptr<Administrator>> Administrator::connect(const node::Settings& settings) {
  if (settings.cluster_id.empty() || settings.config_members.members().empty()) {
    return make_error(ErrorCode::invalid_options,
                      "the settings 'cluster_id' and 'config_members' are required");
  }
  std::unique_ptr<Administrator> administrator(new Administrator(settings));
  RETURN_IF_ERROR(administrator->reload_credentials());
  administrator->runtime_.run_task(administrator->observer_.get_config_client().ask_seeds());
  return administrator;
}

Status Administrator::reload_credentials() {
  ASSIGN_OR_RETURN(const auto credentials, enable_credentials(runtime_, settings_));
  if (credentials) {
    validity_ = credentials->validity;
    monitoring_token_ = credentials->monitoring_token;
    can_serve_clients_ =
        !credentials->is_read_only ||
        credentials->client_tls.certificate_file != credentials->internal_tls.certificate_file;
  }
  return {};
}

Administrator::Administrator(const node::Settings& settings)
    : settings_(settings),
      runtime_({.log_level = LogLevel::off}),
      client_(runtime_, make_operator_identity(settings)),
      observer_(runtime_, client_, node::make_config_set(settings)) {}

std::vector<node::MemberReport> Administrator::query_members(
    std::vector<replication::ReplicaSet> replica_sets) {
  return runtime_.run_task(node::query_members(runtime_, client_, std::move(replica_sets),
                                               runtime_.get_deadline_after(node::status_timeout)));
}

Result<std::vector<node::MemberReport>> Administrator::query_cluster() {
  messages::ListShardsRequest request;
  request.set_is_linearizable(true);
  replication::ReplicaSetClient& config = observer_.get_config_client();
  ASSIGN_OR_RETURN(const messages::ListShardsReply list,
                   runtime_.run_task(config.call_primary_idempotent(
                       messages::config_methods::list_shards, request,
                       runtime_.get_deadline_after(progress_interval))));
  std::vector replica_sets{config.get_replica_set()};
  std::ranges::transform(list.shards(), std::back_inserter(replica_sets),
                         messages::make_replica_set);
  std::vector<node::MemberReport> reports = query_members(replica_sets);
  if (node::adopt_reported_members(replica_sets, reports)) reports = query_members(replica_sets);
  return reports;
}

std::vector<node::Problem> Administrator::find_problems(
    const std::vector<node::MemberReport>& reports) {
  for (const node::MemberReport& report : reports) {
    if (report.set_name != node::config_set_name || !report.status.ok()) continue;
    const auto catalog =
        runtime_.run_task(client_.call(messages::config_methods::list_shards, report.peer, {},
                                       runtime_.get_deadline_after(node::status_timeout)));
    // A follower may not have applied the first shard's record yet.
    if (catalog.ok() && (!catalog->shards().empty() || report.status->state() == "primary")) {
      return node::find_problems(reports, &*catalog);
    }
  }
  return node::find_problems(reports, nullptr);
}

Result<replication::ReplicaSet> Administrator::find_replica_set(const std::string& name,
                                                                bool may_use_settings) {
  const auto shards = runtime_.run_task(observer_.list_shards());
  std::vector replica_sets{observer_.get_config_set()};
  if (shards.ok()) {
    std::ranges::transform(shards->shards(), std::back_inserter(replica_sets),
                           messages::make_replica_set);
  }
  if (may_use_settings && !settings_.set_name.empty() &&
      std::ranges::count(replica_sets, settings_.set_name, &replication::ReplicaSet::name) == 0) {
    replica_sets.emplace_back(settings_.members).set_name(settings_.set_name);
  }
  const auto find_named_set = [&]() -> std::optional<replication::ReplicaSet> {
    node::adopt_reported_members(replica_sets, query_members(replica_sets));
    for (const replication::ReplicaSet& replica_set : replica_sets) {
      if (replica_set.name() == name || replication::find_member(replica_set, name) != nullptr)
        return replica_set;
    }
    return std::nullopt;
  };
  if (auto replica_set = find_named_set()) return *std::move(replica_set);
  if (!shards.ok() && may_use_settings) {
    return make_error(shards.error().code,
                      "{}; without the config service, pass a further --settings file with the "
                      "'shard' and 'members' of '{}'",
                      shards.error().message, name);
  }
  RETURN_IF_ERROR(shards);
  // The list may be from a follower that has not applied the shard's registration yet.
  messages::ListShardsRequest request;
  request.set_skips_verification(true);
  request.set_is_linearizable(true);
  const auto current = runtime_.run_task(observer_.get_config_client().call_primary_idempotent(
      messages::config_methods::list_shards, request,
      runtime_.get_deadline_after(3 * node::status_timeout)));
  if (current.ok() && current->version() > shards->version()) {
    replica_sets.clear();
    std::ranges::transform(current->shards(), std::back_inserter(replica_sets),
                           messages::make_replica_set);
    if (auto replica_set = find_named_set()) return *std::move(replica_set);
  }
  return make_error(ErrorCode::node_not_found, "the cluster has no replica set or member '{}'",
                    name);
}

template <typename Request>
Result<messages::ClusterDescription> Administrator::call_lifecycle_method(
    rpc::Method<Request, messages::ClusterDescription> method, const Request& request) {
  replication::ReplicaSetClient& config = observer_.get_config_client();
  const MonotonicTime deadline = runtime_.get_deadline_after(operation_timeout);
  while (true) {
    auto reply = runtime_.run_task(config.call_primary_idempotent(method, request, deadline));
    if (reply.ok()) return reply;
    if (reply.error().code == ErrorCode::command_not_found) {
      return make_error(ErrorCode::illegal_operation,
                        "the config primary runs an earlier release; upgrade every node first");
    }
    // Members that have just been started may not listen yet.
    if (reply.error().code != ErrorCode::timeout && reply.error().code != ErrorCode::unavailable)
      return reply;
    if (runtime_.get_monotonic_time() >= deadline) {
      std::vector<std::string> causes = list_problems(query_members({config.get_replica_set()}));
      causes.insert(causes.begin(), reply.error().message);
      return make_error(ErrorCode::timeout, "{}", fmt::join(causes, "\n  "));
    }
    runtime_.run_task(pause_polling(runtime_));
  }
}

Result<messages::ClusterDescription> Administrator::initialize_cluster() {
  if (!settings_.cluster_uuid.empty()) {
    return make_error(ErrorCode::already_initialized,
                      "the settings have cluster_uuid={}, so the cluster has been formed. If its "
                      "config members have lost their data, see 'A lost config service' in "
                      "operations.md",
                      settings_.cluster_uuid);
  }
  messages::InitializeClusterRequest request;
  request.set_cluster_version(to_underlying(newest_cluster_version));
  return call_lifecycle_method(messages::cluster_methods::initialize_cluster, request);
}

Result<messages::ClusterDescription> Administrator::finalize_upgrade(
    const std::vector<std::string>& lost_shard_names) {
  messages::FinalizeUpgradeRequest request;
  request.mutable_lost_shard_names()->Assign(lost_shard_names.begin(), lost_shard_names.end());
  return call_lifecycle_method(messages::cluster_methods::finalize_upgrade, request);
}

Status Administrator::accept_empty_catalog(bool is_check) {
  messages::AcceptEmptyCatalogRequest request;
  request.set_is_check(is_check);
  return discard_value(
      call_lifecycle_method(messages::cluster_methods::accept_empty_catalog, request));
}

Result<messages::ListShardsReply> Administrator::list_current_shards() {
  messages::ListShardsRequest request;
  // The registration waits for that, except for a lost shard.
  request.set_skips_verification(true);
  request.set_is_linearizable(true);
  return runtime_.run_task(observer_.get_config_client().call_primary_idempotent(
      messages::config_methods::list_shards, request,
      runtime_.get_deadline_after(operation_timeout)));
}

Status Administrator::register_shard(const replication::ReplicaSet& shard) {
  ASSIGN_OR_RETURN(const messages::ListShardsReply list, list_current_shards());
  return send_registration(shard, list, {});
}

Status Administrator::reset_shard(const replication::ReplicaSet& successor,
                                  bool are_former_members_stopped) {
  ASSIGN_OR_RETURN(const messages::ListShardsReply list, list_current_shards());
  // A config primary of release 0.2.0 would have the shard serve its lost ranges as empty.
  if (ClusterVersion{list.cluster_version()} < ClusterVersion::release_0_3) {
    return make_error(
        ErrorCode::illegal_operation,
        "a loss of ranges can be recorded only after the upgrade; upgrade every node, "
        "and run 'waybill cluster finalize-upgrade --lost-shard {}'",
        successor.name());
  }
  RETURN_IF_ERROR(require_no_later_copy(successor));
  messages::AddShardRequest request;
  request.set_accepts_data_loss(true);
  request.set_are_former_members_stopped(are_former_members_stopped);
  const MonotonicTime deadline = runtime_.get_deadline_after(member_start_timeout);
  while (true) {
    Status status = send_registration(successor, list, request);
    // With operation_failed, the config service has reached no member and changed nothing.
    if (status.ok() || status.error().code != ErrorCode::operation_failed ||
        runtime_.get_monotonic_time() >= deadline) {
      return status;
    }
    runtime_.run_task(pause_polling(runtime_));
  }
}

Status Administrator::update_registration(const replication::ReplicaSet& shard) {
  const auto is_listed = [&](const messages::ListShardsReply& list) {
    return std::ranges::count(list.shards(), shard.name(), &messages::ShardRecord::name) > 0;
  };
  ASSIGN_OR_RETURN(const messages::ListShardsReply list, list_current_shards());
  if (!is_listed(list)) return {};
  messages::AddShardRequest request;
  request.set_is_member_update(true);
  Status status = send_registration(shard, list, std::move(request));
  if (status.ok()) return status;
  // The config service refuses the request if the listed shard has been removed since.
  const Result<messages::ListShardsReply> later_list = list_current_shards();
  return later_list.ok() && !is_listed(*later_list) ? Status() : status;
}

Status Administrator::send_registration(const replication::ReplicaSet& shard,
                                        const messages::ListShardsReply& list,
                                        messages::AddShardRequest request) {
  const bool accepts_data_loss = request.accepts_data_loss();
  request.set_min_shard_id(messages::get_min_shard_id(list, shard.name()));
  request.set_name(shard.name());
  for (const auto& member : shard.members()) {
    if (!member.is_non_voting()) request.add_addresses(member.address());
  }
  messages::CatalogCommand command(runtime_, observer_.get_config_client(),
                                   messages::config_methods::add_shard, std::move(request));
  const MonotonicTime deadline = runtime_.get_deadline_after(operation_timeout);
  auto added = runtime_.run_task(command.call_primary(deadline));
  // The shard is stored, and the other shards are late in logging that.
  while (!added.ok() && added.error().code == ErrorCode::timeout && added.error().outcome_unknown &&
         !accepts_data_loss && runtime_.get_monotonic_time() < deadline) {
    added = runtime_.run_task(command.call_primary(deadline));
  }
  if (added.ok()) return {};
  if (added.error().code != ErrorCode::timeout) return added.error();
  const std::vector<std::string> problems = list_problems(query_members({shard}));
  if (problems.empty()) return added.error();
  return make_error(ErrorCode::timeout, "{}{}", fmt::join(problems, "\n  "),
                    accepts_data_loss ? "\nTo discard the shard's former data, stop its members, "
                                        "delete their restart markers and start them; see 'A lost "
                                        "replica set' in operations.md"
                                      : "");
}

Status Administrator::trust_disk(const replication::ReplicaSet& replica_set,
                                 const std::string& member_name) {
  ASSIGN_OR_RETURN(const rpc::Peer member, find_peer(replica_set, member_name));
  const std::vector<node::MemberReport> reports = query_members({replica_set});
  RETURN_IF_ERROR(std::ranges::find(reports, member, &node::MemberReport::peer)->status);
  RETURN_IF_ERROR(check_trust_needed(reports, member_name));
  RETURN_IF_ERROR(require_no_later_copy(replica_set));
  RETURN_IF_ERROR(
      runtime_.run_task(client_.call(replication::trust_disk_method, member, replication::Empty(),
                                     runtime_.get_deadline_after(operation_timeout))));
  return wait_for_election(replica_set);
}

Result<std::optional<replication::MemberStatus>> Administrator::find_pending_loss(
    const replication::ReplicaSet& replica_set) {
  const MonotonicTime deadline = runtime_.get_deadline_after(operation_timeout);
  while (true) {
    const std::vector<node::MemberReport> reports = query_members({replica_set});
    if (std::ranges::any_of(reports, is_primary)) return std::optional<replication::MemberStatus>();
    const auto candidate = std::ranges::find_if(reports, &node::MemberReport::awaits_consent);
    if (candidate != reports.end()) return std::optional(*candidate->status);
    if (runtime_.get_monotonic_time() >= deadline) {
      return make_error(ErrorCode::timeout,
                        "the loss of {} is known only once all its members run: {}",
                        replica_set.name(), fmt::join(list_problems(reports), "\n  "));
    }
    runtime_.run_task(pause_polling(runtime_));
  }
}

Status Administrator::wait_for_election(const replication::ReplicaSet& replica_set) {
  const MonotonicTime deadline = runtime_.get_deadline_after(operation_timeout);
  while (true) {
    std::vector<node::MemberReport> reports = query_members({replica_set});
    std::erase_if(reports, [](const node::MemberReport& report) { return report.is_non_voting; });
    if (std::ranges::any_of(reports, is_primary)) return {};
    const auto is_running = [](const auto& report) { return report.status.ok(); };
    const auto can_vote = [](const auto& report) {
      return report.status.ok() && !report.status->is_recovering();
    };
    const std::string problems = fmt::to_string(fmt::join(list_problems(reports), "\n  "));
    const bool is_expired = runtime_.get_monotonic_time() >= deadline;
    // An election by every member needs no quorum that can vote, but may need the config service.
    if ((is_expired || !std::ranges::all_of(reports, is_running)) &&
        2 * std::ranges::count_if(reports, can_vote) <= std::ssize(reports)) {
      fmt::print(stderr, "An election needs another member to start or be trusted: {}\n", problems);
      return {};
    }
    if (is_expired) {
      return make_error(ErrorCode::timeout, "the disk is trusted, but {}", problems);
    }
    runtime_.run_task(pause_polling(runtime_));
  }
}

Result<node::MemberReport> Administrator::query_successor(
    const replication::ReplicaSet& replica_set, const replication::Member& added) {
  replication::ReplicaSet added_set;
  added_set.set_name(replica_set.name());
  *added_set.add_members() = added;
  node::MemberReport report = query_members({added_set}).front();
  if (!report.status.ok()) {
    return make_error(ErrorCode::unavailable, "the new member {} must be running at {}: {}",
                      added.name(), added.address(), report.status.error().message);
  }
  const std::uint64_t id = report.status->replica_set().id();
  if (id == 0 || id == replica_set.id()) return report;
  return make_error(ErrorCode::invalid_replica_set_config,
                    "{} holds the data of a set with id={:016x}, but {} has id={:016x}; start it "
                    "with an empty data directory",
                    added.name(), id, replica_set.name(), replica_set.id());
}

Status Administrator::step_down(const replication::ReplicaSet& replica_set,
                                const std::string& successor_name) {
  replication::ReplicaSetClient members(runtime_, client_, replica_set);
  const MonotonicTime deadline = runtime_.get_deadline_after(operation_timeout);
  if (successor_name.empty()) {
    return discard_value(runtime_.run_task(
        members.call_primary(replication::step_down_method, replication::Empty(), deadline)));
  }
  RETURN_IF_ERROR(find_peer(replica_set, successor_name));
  Status status;
  // A follower's sync or its election may be late once, and the term may change meanwhile.
  for (int attempt_count = 0; attempt_count < max_transfer_attempt_count; ++attempt_count) {
    // Only the primary answers this.
    RETURN_IF_ERROR(runtime_.run_task(
        members.call_primary_idempotent(replication::get_log_time_method, {}, deadline)));
    ASSIGN_OR_RETURN(const replication::MemberStatus primary,
                     runtime_.run_task(members.call_primary_idempotent(
                         replication::get_status_method, {}, deadline)));
    replication::TransferRequest request;
    request.set_term(primary.term());
    request.set_successor_name(successor_name);
    status = discard_value(runtime_.run_task(members.call_primary_idempotent(
        replication::transfer_leadership_method, request, deadline)));
    if (status.ok() || status.error().code != ErrorCode::operation_failed) break;
  }
  return status;
}

Status Administrator::replace_member(const replication::ReplicaSet& replica_set,
                                     const std::string& removed_name,
                                     const replication::Member& added, bool allows_shared_domain) {
  replication::ReplicaSetClient members(runtime_, client_, replica_set);
  ASSIGN_OR_RETURN(const replication::LogTimeReply log,
                   runtime_.run_task(members.call_primary_idempotent(
                       replication::get_log_time_method, replication::Empty(),
                       runtime_.get_deadline_after(operation_timeout))));
  const replication::ReplicaSet& current_set = log.replica_set();
  replication::ChangeMembersRequest request;
  *request.mutable_added() = added;
  if (removed_name != current_set.name()) request.set_removed_name(removed_name);
  request.set_timeout_ms(to_milliseconds(progress_interval));
  RETURN_IF_ERROR(replication::check_member_change(current_set, request));
  // A promoted successor may have died, and must not prevent the removal of the fourth voter.
  const bool is_promoted = replication::is_voter(current_set, added.name());
  if (!is_promoted) {
    ASSIGN_OR_RETURN(const node::MemberReport report, query_successor(current_set, added));
    if (!allows_shared_domain) {
      RETURN_IF_ERROR(check_failure_domain(query_members({current_set}), removed_name, report));
    }
  }
  while (true) {
    if (!is_promoted) {
      ASSIGN_OR_RETURN(const node::MemberReport report, query_successor(current_set, added));
      print_copy_progress(*report.status);
    }
    const MonotonicTime deadline = runtime_.get_deadline_after(operation_timeout);
    auto changed = runtime_.run_task(
        members.call_primary_idempotent(replication::change_members_method, request, deadline));
    // The primary's own timeout means that the new member is still catching up.
    const bool is_in_progress = !changed.ok() && changed.error().code == ErrorCode::timeout &&
                                runtime_.get_monotonic_time() < deadline;
    if (is_in_progress) continue;
    RETURN_IF_ERROR(changed);
    return changed->name() == node::config_set_name ? Status() : update_registration(*changed);
  }
}

}  // namespace waybill::cluster
