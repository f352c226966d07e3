#include "config/topology/member_supervisor.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "config/commands/cluster_plans.h"
#include "config/reconciliation/catalog_verifier.h"
#include "messages/shard_record.h"
#include "replication/membership.h"
#include "replication/methods.h"

namespace waybill::config {
namespace {

namespace methods = messages::spare_methods;
using messages::Replacement;
using messages::RetiredMember;
using messages::ShardMember;
using replication::find_member;
using replication::ReplicaSet;

constexpr Duration max_round_interval = 1s;
// Covers a poll that waits for a lost packet or for a paused config member.
constexpr Duration spare_lifetime = 3s;
// Every change of the catalog logs the list. An earlier member learns its removal from its peers.
constexpr int max_retired_member_count = 64;
// Also with a short dead_member_timeout, a checkpoint's creation may take this long.
constexpr Duration min_stall_timeout = 30s;
// Per dead member. The cause of further stalls is likely to be in the set, and must not use up the
// spares.
constexpr int max_stalled_spare_count = 2;
constexpr const char* spare_metric = "waybill_spares";
constexpr const char* dead_member_metric = "waybill_dead_members";

const Replacement* find_replacement_by_spare(const Catalog& catalog, const std::string& name) {
  const auto& replacements = catalog.cluster.replacements();
  const auto found = std::ranges::find_if(
      replacements, [&](const Replacement& other) { return other.spare().name() == name; });
  return found == replacements.end() ? nullptr : &*found;
}

const RetiredMember* find_retired_member(const Catalog& catalog, const std::string& name) {
  const auto& members = catalog.cluster.retired_members();
  const auto found = std::ranges::find(members, name, &RetiredMember::name);
  return found == members.end() ? nullptr : &*found;
}

void erase_matches(auto& records, const auto& is_erased) {
  records.erase(std::remove_if(records.begin(), records.end(), is_erased), records.end());
}

void add_retired_member(RetiredMember member, ClusterRecord& cluster) {
  auto& members = *cluster.mutable_retired_members();
  erase_matches(members, [&](const RetiredMember& other) { return other.name() == member.name(); });
  if (members.size() >= max_retired_member_count) members.erase(members.begin());
  *members.Add() = std::move(member);
}

messages::Assignment make_assignment(const ReplicaSet& set, const std::string& spare_name) {
  messages::Assignment assignment;
  assignment.mutable_replica_set()->set_name(set.name());
  for (const replication::Member& member : set.members()) {
    if (member.name() == spare_name || member.is_non_voting()) continue;
    replication::Member& added = *assignment.mutable_replica_set()->add_members();
    added.set_name(member.name());
    added.set_address(member.address());
  }
  return assignment;
}

}  // namespace

MemberSupervisor::MemberSupervisor(const Context& context, rpc::Server& server)
    : context_(context) {
  server.register_handler(methods::poll_assignment,
                          [this](auto&& request) { return poll_assignment(request); });
  server.register_handler(methods::check_retirement,
                          [this](auto&& request) { return check_retirement(request); });
  server.register_handler(methods::list_spares,
                          [this](auto&& /*request*/) { return list_spares(); });
  server.register_handler(methods::retire_members,
                          [this](auto&& request) { return retire_members(request); });
}

Task<Result<messages::Assignment>> MemberSupervisor::poll_assignment(
    const messages::PollAssignmentRequest& request) {
  const ShardMember& spare = request.spare();
  const Replacement* replacement = find_replacement_by_spare(context_.catalog, spare.name());
  const bool is_retired = find_retired_member(context_.catalog, spare.name()) != nullptr;
  // A member that has lost its data directory may be needed for the election of a config primary.
  std::vector<ReplicaSet> sets = list_replica_sets(context_);
  // Until that election, the applied membership may be behind the log.
  sets.front() = context_.log.get_replica().get_status().replica_set();
  for (const ReplicaSet& set : sets) {
    const replication::Member* member = is_retired ? nullptr : find_member(set, spare.name());
    if (member == nullptr && (replacement == nullptr || replacement->set_name() != set.name()))
      continue;
    const std::string& address =
        member != nullptr ? member->address() : replacement->spare().address();
    if (address != spare.address()) {
      co_return make_error(ErrorCode::illegal_operation,
                           "{} is a member of {} at {}; a spare at {} needs another name",
                           spare.name(), set.name(), address, spare.address());
    }
    messages::Assignment assignment = make_assignment(set, spare.name());
    assignment.set_is_new(member == nullptr);
    co_return assignment;
  }
  CO_RETURN_IF_ERROR(context_.log.get_replica().check_primary());
  CO_RETURN_IF_ERROR(context_.verifier.check_catalog());
  if (context_.log.get_replica().get_cluster_version() < ClusterVersion::release_0_3) {
    co_return make_error(ErrorCode::illegal_operation,
                         "spares need 'waybill cluster finalize-upgrade'");
  }
  if (request.has_data()) {
    co_return make_error(
        ErrorCode::illegal_operation,
        "the data_directory of {} is a former member's; a spare needs an empty one", spare.name());
  }
  term_.spares[spare.name()] = {spare, context_.runtime.get_deadline_after(spare_lifetime)};
  co_return messages::Assignment();
}

Task<Result<messages::CheckRetirementReply>> MemberSupervisor::check_retirement(
    const messages::CheckRetirementRequest& request) {
  CO_RETURN_IF_ERROR(context_.log.get_replica().check_primary());
  messages::CheckRetirementReply reply;
  const RetiredMember* retired = find_retired_member(context_.catalog, request.name());
  const auto survey = term_.survey.find(request.set_name());
  // A set without a primary may yet recover from a disk that lacks the removal.
  if (survey == term_.survey.end() || !survey->second.primary) co_return reply;
  const ReplicaSet& members = survey->second.replica_set;
  // These two need no record, which force-members may have failed to log and recover-config
  // forgets.
  const bool is_expelled = members.id() == request.set_id() &&
                           replication::get_generation(members) >
                               request.membership_version() / replication::generation_version_step;
  const bool is_former_config =
      std::ranges::count(context_.catalog.cluster.former_config_set_ids(), request.set_id()) > 0;
  const bool is_replaced = retired != nullptr && members.id() == retired->set_id();
  if (is_former_config ||
      ((is_expelled || is_replaced) && find_member(members, request.name()) == nullptr)) {
    *reply.mutable_members() = members;
  }
  co_return reply;
}

Task<Result<messages::ListSparesReply>> MemberSupervisor::list_spares() {
  CO_RETURN_IF_ERROR(context_.log.get_replica().check_primary());
  messages::ListSparesReply reply;
  for (ShardMember& spare : list_free_spares()) *reply.add_spares() = std::move(spare);
  *reply.mutable_replacements() = context_.catalog.cluster.replacements();
  reply.mutable_obstacles()->Assign(term_.obstacles.begin(), term_.obstacles.end());
  co_return reply;
}

Task<Result<replication::Empty>> MemberSupervisor::retire_members(
    const messages::RetireMembersRequest& request) {
  CO_RETURN_IF_ERROR(co_await context_.log.commit_plan(
      context_.runtime.get_deadline_after(context_.options.request_wait), [&]() -> Plan {
        CatalogChange change;
        for (const RetiredMember& member : request.members())
          add_retired_member(member, edit_cluster(context_.catalog, change));
        return change;
      }));
  co_return replication::Empty();
}

std::vector<ShardMember> MemberSupervisor::list_free_spares() {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  std::erase_if(term_.spares, [&](const auto& entry) {
    return entry.second.expiry_time <= now ||
           find_replacement_by_spare(context_.catalog, entry.first) != nullptr;
  });
  std::vector<ShardMember> spares;
  spares.reserve(term_.spares.size());
  for (const auto& [name, spare] : term_.spares) spares.push_back(spare.node);
  return spares;
}

Task<> MemberSupervisor::run_rounds() {
  Runtime& runtime = context_.runtime;
  const Catalog& catalog = context_.catalog;
  const absl::Cleanup forget_term = [this] {
    term_ = {};
    context_.runtime.get_metrics().remove_family(spare_metric);
    context_.runtime.get_metrics().remove_family(dead_member_metric);
  };
  MonotonicTime survey_time;
  std::uint64_t shards_version = 0;
  while (true) {
    co_await sleep_for(runtime,
                       std::min(max_round_interval, context_.options.dead_member_timeout / 10));
    if (context_.log.get_replica().get_cluster_version() < ClusterVersion::release_0_3 ||
        !context_.verifier.is_verified() || !context_.verifier.check_catalog().ok()) {
      continue;
    }
    // Without spares, only the failure domains, the retirements and the metrics need a survey.
    if (list_free_spares().empty() && catalog.cluster.replacements().empty() &&
        shards_version == catalog.cluster.shards_version() &&
        runtime.get_monotonic_time() < survey_time) {
      continue;
    }
    shards_version = catalog.cluster.shards_version();
    survey_time = runtime.get_deadline_after(context_.options.membership_poll_interval);
    co_await run_round();
  }
}

Task<> MemberSupervisor::probe_spare(ShardMember spare, std::vector<ShardMember>& answering) {
  const rpc::Peer peer{spare.name(), spare.address()};
  const Result<messages::NodeStatus> status = co_await context_.shards.get_node_status(peer);
  if (status.ok()) answering.push_back(std::move(spare));
}

Task<> MemberSupervisor::run_round() {
  const Catalog& catalog = context_.catalog;
  std::vector<ShardMember> spares;
  TaskGroup tasks(context_.runtime);
  for (ShardMember& spare : list_free_spares()) tasks.spawn(probe_spare(std::move(spare), spares));
  ClusterSurvey survey = co_await survey_members(context_);
  co_await tasks.wait_until_empty();
  term_.survey = std::move(survey);
  const auto plan_domains = [this] { return plan_domain_records(context_, term_.survey); };
  if (!is_goal_reached(plan_domains())) co_await context_.commit_until_done(plan_domains);

  std::vector<SurveyedSet> sets;
  for (const ReplicaSet& set : list_replica_sets(context_)) {
    const auto found = term_.survey.find(set.name());
    if (found != term_.survey.end()) sets.push_back(assess_set(found->second));
  }
  std::ranges::sort(spares, {}, &ShardMember::name);
  const std::size_t max_count = context_.options.max_concurrent_replacements;
  const std::size_t running_count = catalog.cluster.replacements().size();
  const bool has_spares = !spares.empty();
  ReplacementPlan plan =
      plan_replacements(sets, spares, max_count - std::min(max_count, running_count));
  for (const std::string& name : plan.outage_member_names) {
    if (find_replacement_by_spare(catalog, name) == nullptr) term_.absence_times.erase(name);
  }
  // A cluster that has never used a spare is repaired by its operator.
  if (!has_spares && catalog.cluster.retired_members().empty()) plan.obstacles.clear();
  term_.obstacles = std::move(plan.obstacles);
  publish_metrics(sets);
  for (const Replacement& running : catalog.cluster.replacements()) {
    const auto set = std::ranges::find(sets, running.set_name(), &SurveyedSet::name);
    tasks.spawn(advance_replacement(
        running, set != sets.end() && can_replace(*set, running.dead_member_name(), spares)));
  }
  for (Replacement& started : plan.replacements) tasks.spawn(start_replacement(std::move(started)));
  co_await tasks.wait_until_empty();
}

bool MemberSupervisor::record_absence(const std::string& name, bool is_absent) {
  if (!is_absent) {
    term_.absence_times.erase(name);
    return false;
  }
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  const MonotonicTime start_time = term_.absence_times.try_emplace(name, now).first->second;
  return now - start_time >= context_.options.dead_member_timeout;
}

SurveyedSet MemberSupervisor::assess_set(const SetSurvey& survey) {
  const ReplicaSet& members = survey.replica_set;
  SurveyedSet set{
      .name = members.name(),
      .removed_names = {members.removed_names().begin(), members.removed_names().end()}};
  bool has_learner = false;
  for (const replication::Member& member : members.members()) {
    if (member.is_non_voting()) continue;
    const bool is_absent = !survey.answering_names.contains(member.name());
    const bool is_silent =
        survey.primary &&
        std::ranges::count(survey.primary->silent_member_names(), member.name()) > 0;
    // Without a primary, nothing shows that the member is alive, nor confirms that it is dead.
    const bool is_expired =
        record_absence(member.name(), is_absent && (is_silent || !survey.primary));
    const bool is_dead = is_expired && is_silent;
    // The next change of the members removes a dead learner.
    has_learner |= member.is_learner() && !is_dead;
    if (!member.is_learner())
      set.members.push_back({messages::make_member_record(member), is_absent, is_dead});
  }
  set.accepts_replacement =
      survey.primary && std::ranges::count(context_.catalog.cluster.replacements(), set.name,
                                           &Replacement::set_name) == 0;
  if (has_learner || set.members.size() != replication::expected_voter_count)
    set.unfinished_change = replication::describe_voter_repair(members);
  return set;
}

Task<> MemberSupervisor::start_replacement(Replacement replacement) {
  replacement.set_set_id(term_.survey.at(replacement.set_name()).replica_set.id());
  const std::string& spare_name = replacement.spare().name();
  term_.absence_times.erase(spare_name);
  co_await context_.commit_until_done([&]() -> Plan {
    CatalogChange change;
    if (find_replacement_by_spare(context_.catalog, spare_name) != nullptr) return change;
    ClusterRecord& cluster = edit_cluster(context_.catalog, change);
    *cluster.add_replacements() = replacement;
    erase_matches(*cluster.mutable_retired_members(),
                  [&](const RetiredMember& member) { return member.name() == spare_name; });
    return change;
  });
  WAYBILL_LOG(context_.runtime, warning, "replacement_started", "set={} dead_member={} spare={}",
              replacement.set_name(), replacement.dead_member_name(), spare_name);
}

Task<> MemberSupervisor::advance_replacement(Replacement replacement, bool has_other_spare) {
  const ShardMember& spare = replacement.spare();
  const auto found = term_.survey.find(replacement.set_name());
  // The shard has been removed or reset.
  if (found == term_.survey.end() || found->second.replica_set.id() != replacement.set_id())
    co_return co_await end_replacement(replacement, {}, spare.name());
  const SetSurvey& survey = found->second;
  const ReplicaSet& members = survey.replica_set;
  const rpc::Peer peer{spare.name(), spare.address(), replacement.set_id()};
  const Result<replication::MemberStatus> status = co_await context_.shards.get_member_status(peer);
  const bool is_running = status.ok() && status->replica_set().name() == members.name();
  const bool is_dead = record_absence(spare.name(), !is_running);
  if (!survey.primary || !is_running) term_.spare_progress.erase(spare.name());
  if (!survey.primary) co_return;
  // A promoted spare stays, also if it has died: it is then replaced in its turn.
  const bool is_promoted = replication::is_voter(members, spare.name());
  const bool is_superseded = find_member(members, replacement.dead_member_name()) == nullptr ||
                             replication::count_voters(members) > replication::expected_voter_count;
  const bool is_stalled =
      !is_promoted && is_running && check_stall(replacement, *status, has_other_spare);
  const bool is_abandoned = !is_promoted && (is_dead || is_superseded || is_stalled);
  if (!is_promoted && !is_abandoned && !is_running) co_return;
  const std::string& removed_name = is_abandoned ? spare.name() : replacement.dead_member_name();
  const Result<ReplicaSet> changed =
      co_await change_members(survey, is_abandoned ? nullptr : &spare, removed_name);
  if (changed.ok() && is_stalled) ++term_.stalled_spare_counts[replacement.dead_member_name()];
  if (changed.ok()) co_return co_await end_replacement(replacement, *changed, removed_name);
  if (!is_internal_code(changed.error().code))
    term_.obstacles.push_back(fmt::format("{} cannot replace {}: {}", spare.name(),
                                          replacement.dead_member_name(), changed.error().message));
}

bool MemberSupervisor::check_stall(const Replacement& replacement,
                                   const replication::MemberStatus& status, bool has_other_spare) {
  const MonotonicTime now = context_.runtime.get_monotonic_time();
  SpareProgress& progress = term_.spare_progress.try_emplace(status.name(), now).first->second;
  progress.observe_status(status, term_.survey.at(replacement.set_name()).primary->commit_index(),
                          now);
  if (!progress.is_stalled(std::max(context_.options.dead_member_timeout, min_stall_timeout), now))
    return false;
  if (has_other_spare &&
      term_.stalled_spare_counts[replacement.dead_member_name()] < max_stalled_spare_count) {
    return true;
  }
  term_.obstacles.push_back(
      fmt::format("{} does not catch up with {}; see its log, or stop it to use another spare",
                  status.name(), replacement.set_name()));
  return false;
}

Task<Result<ReplicaSet>> MemberSupervisor::change_members(const SetSurvey& survey,
                                                          const ShardMember* added,
                                                          std::string removed_name) {
  const ReplicaSet& members = survey.replica_set;
  replication::ChangeMembersRequest request;
  if (added != nullptr) {
    request.mutable_added()->set_name(added->name());
    request.mutable_added()->set_address(added->address());
  }
  // An empty request confirms the membership.
  if (find_member(members, removed_name) != nullptr) request.set_removed_name(removed_name);
  request.set_timeout_ms(to_milliseconds(context_.options.shard_poll_wait));
  const replication::Member* primary = find_member(members, survey.primary->name());
  if (primary == nullptr) co_return make_error(ErrorCode::unavailable, "the primary has left");
  const rpc::Peer peer{primary->name(), primary->address(), members.id()};
  CO_ASSIGN_OR_RETURN(ReplicaSet changed, co_await context_.shards.call_member(
                                              peer, replication::change_members_method, request,
                                              context_.options.shard_poll_wait));
  // The survey may precede the addition of an abandoned spare.
  if (find_member(changed, removed_name) == nullptr) co_return changed;
  co_return make_error(ErrorCode::unavailable, "{} is still a member", removed_name);
}

Task<> MemberSupervisor::end_replacement(const Replacement& replacement, const ReplicaSet& members,
                                         const std::string& retired_name) {
  const Catalog& catalog = context_.catalog;
  const std::string& spare_name = replacement.spare().name();
  co_await context_.commit_until_done([&]() -> Plan {
    CatalogChange change;
    if (find_replacement_by_spare(catalog, spare_name) == nullptr) return change;
    if (catalog.resolve_shard(members.name()).ok()) {
      // This fails if the shard has been reset meanwhile.
      if (Plan registration = plan_shard_registration(catalog, members); registration.ok())
        change = *std::move(registration);
    }
    ClusterRecord& cluster = edit_cluster(catalog, change);
    erase_matches(*cluster.mutable_replacements(),
                  [&](const Replacement& other) { return other.spare().name() == spare_name; });
    RetiredMember retired;
    retired.set_name(retired_name);
    retired.set_set_name(replacement.set_name());
    retired.set_set_id(replacement.set_id());
    add_retired_member(std::move(retired), cluster);
    return change;
  });
  term_.absence_times.erase(retired_name);
  term_.stalled_spare_counts.erase(retired_name);
  term_.spare_progress.erase(spare_name);
  if (retired_name == spare_name) {
    WAYBILL_LOG(context_.runtime, warning, "replacement_abandoned", "set={} spare={}",
                replacement.set_name(), spare_name);
    co_return;
  }
  WAYBILL_PROBE(context_.runtime, "spare_replaced_member");
  context_.runtime.get_metrics()
      .get_counter("waybill_member_replacements_total", "Members that spares have replaced")
      .increment();
  WAYBILL_LOG(context_.runtime, info, "replacement_finished", "set={} retired_member={} spare={}",
              replacement.set_name(), retired_name, spare_name);
}

void MemberSupervisor::publish_metrics(const std::vector<SurveyedSet>& sets) {
  std::size_t dead_count = 0;
  for (const SurveyedSet& set : sets)
    dead_count += std::ranges::count_if(set.members, &SurveyedMember::is_dead);
  MetricsRegistry& metrics = context_.runtime.get_metrics();
  metrics.get_gauge(spare_metric, "Spares that can replace a member.")
      .set_value(double(list_free_spares().size()));
  metrics.get_gauge(dead_member_metric, "Members that have been absent for dead_member_timeout_ms.")
      .set_value(double(dead_count));
}

}  // namespace waybill::config
