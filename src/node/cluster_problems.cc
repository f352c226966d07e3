#include "node/cluster_problems.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "node/settings.h"
#include "replication/membership.h"

namespace waybill::node {
namespace {

// As in packaging/alerts.yml.
constexpr std::chrono::days certificate_notice{30};

using Reports = std::span<const MemberReport>;

bool has_state(const MemberReport& report, std::string_view state) {
  return report.status.ok() && report.status->state() == state;
}

std::string describe_state(const MemberReport& report) {
  const std::string& name = report.peer.name;
  if (!report.status.ok())
    return fmt::format("{} is unreachable: {}", name, report.status.error().message);
  const std::string& waiting_for = report.status->waiting_for();
  return fmt::format("{} is {}{}", name, report.status->state(),
                     waiting_for.empty() ? "" : ", waiting for " + waiting_for);
}

// For a set that cannot elect a primary until an absent or undamaged member returns.
std::string describe_way_out(Reports members) {
  std::vector<std::string> absent_names;
  std::vector<std::string> recovering_names;
  std::string running_name;
  std::string non_voting_name;
  std::size_t voter_count = 0;
  std::size_t damaged_count = 0;
  for (const MemberReport& member : members) {
    if (member.is_non_voting) {
      if (member.status.ok()) non_voting_name = member.peer.name;
      continue;
    }
    ++voter_count;
    if (!member.status.ok()) {
      absent_names.push_back(member.peer.name);
      continue;
    }
    running_name = member.peer.name;
    if (!member.status->damage().empty()) ++damaged_count;
    if (member.status->is_recovering()) recovering_names.push_back(member.peer.name);
  }
  if (voter_count != replication::expected_voter_count) return {};
  if (running_name.empty() && !non_voting_name.empty()) {
    return fmt::format(
        "; start its voters, or if they are gone for good, run 'waybill cluster force-members {} "
        "--keep {}'",
        members.front().set_name, non_voting_name);
  }
  if (damaged_count > 0 && damaged_count + absent_names.size() == voter_count) {
    return fmt::format(
        "; no running voter is undamaged, so {}see 'Damage on every member' in operations.md",
        absent_names.empty() ? "" : fmt::format("start {}, or ", fmt::join(absent_names, " and ")));
  }
  if (absent_names.size() == 2) {
    return fmt::format(
        "; start {}, or if both are gone for good, run 'waybill cluster force-members {} --keep "
        "{}'",
        fmt::join(absent_names, " and "), members.front().set_name, running_name);
  }
  if (absent_names.size() != 1 || recovering_names.empty()) return {};
  return fmt::format(
      "; start {}, or if {} only rebooted and kept the same disk, run 'waybill cluster trust-disk "
      "{}', which then loses nothing",
      absent_names.front(), fmt::join(recovering_names, " and "),
      fmt::join(recovering_names, "' and 'waybill cluster trust-disk "));
}

// A fourth voter is normal for a moment during a replacement.
void check_voter_count(const replication::ReplicaSet& replica_set, std::vector<Problem>& problems) {
  const std::size_t voter_count = replication::count_voters(replica_set);
  if (voter_count == replication::expected_voter_count) return;
  problems.push_back({voter_count < replication::expected_voter_count,
                      fmt::format("{} has {} voters, but needs {}; {}", replica_set.name(),
                                  voter_count, replication::expected_voter_count,
                                  replication::describe_voter_repair(replica_set))});
}

// `expected_id` is absent without a catalog, and zero in a format 1 record.
void check_set(Reports members, std::optional<std::uint64_t> expected_id,
               std::vector<Problem>& problems) {
  const std::string& set_name = members.front().set_name;
  const auto primary = std::ranges::find_if(
      members, [](const MemberReport& member) { return has_state(member, "primary"); });
  if (primary == members.end()) {
    problems.push_back({true, set_name + " has no primary" + describe_way_out(members)});
  } else if (expected_id == 0) {
    problems.push_back({true, fmt::format("the config service has not confirmed the identity of "
                                          "{}; if that lasts, see the config primary's log",
                                          set_name)});
  } else if (const std::uint64_t id = primary->status->replica_set().id();
             expected_id && id != *expected_id) {
    problems.push_back({true, fmt::format("{} has id={:016x}, expected id={:016x}; see 'A lost "
                                          "replica set' in operations.md",
                                          set_name, id, *expected_id)});
  }
  if (primary != members.end()) check_voter_count(primary->status->replica_set(), problems);
  if (primary != members.end() && primary->node.lost_collection_count() > 0) {
    problems.push_back(
        {true, fmt::format("{0} has lost ranges of {1} collections; run 'waybill restore --shard "
                           "{0}' or 'waybill cluster accept-loss {0} --ranges'",
                           set_name, primary->node.lost_collection_count())});
  }
  for (const MemberReport& member : members) {
    if (member.status.ok() && !member.status->damage().empty()) {
      problems.push_back({true, fmt::format("{} has damaged data: {}", member.peer.name,
                                            member.status->damage())});
    } else if (!has_state(member, "primary") && !has_state(member, "follower")) {
      problems.push_back({false, describe_state(member)});
    }
    if (member.status.ok() && !member.status->discarded_entry_paths().empty()) {
      problems.push_back(
          {true,
           fmt::format("{} has discarded writes that a recovery gave up; move away or delete {}",
                       member.peer.name, fmt::join(member.status->discarded_entry_paths(), ", "))});
    }
    if (member.status.ok() && member.status->shed_percent() > 0) {
      problems.push_back({false, fmt::format("{} is overloaded, and sheds {}% of its requests",
                                             member.peer.name, member.status->shed_percent())});
    }
    if (member.node.clock_error_seconds() != 0) {
      problems.push_back({false, fmt::format("the wall clock of {} is off by {} s",
                                             member.peer.name, member.node.clock_error_seconds())});
    }
  }
}

void check_failure_domains(Reports reports, std::vector<Problem>& problems) {
  std::set<std::string> domains;
  std::map<std::pair<std::string, std::string>, std::vector<std::string>> names_by_set_and_domain;
  for (const MemberReport& report : reports) {
    if (!report.status.ok() || report.is_non_voting) continue;
    domains.insert(report.get_failure_domain());
    names_by_set_and_domain[{report.set_name, report.get_failure_domain()}].push_back(
        report.peer.name);
  }
  // A cluster on one host is one for development.
  if (domains.size() == 1) return;
  for (const auto& [key, names] : names_by_set_and_domain) {
    if (names.size() == 1) continue;
    problems.push_back({false, fmt::format("{} share the failure domain {}",
                                           fmt::join(names, " and "), key.second)});
  }
}

void check_releases(Reports reports, const messages::ListShardsReply& catalog,
                    std::vector<Problem>& problems) {
  for (const MemberReport& report : reports) {
    if (report.release.empty() || report.node.newest_cluster_version() >= catalog.cluster_version())
      continue;
    problems.push_back(
        {true, fmt::format("{} runs release {}, which the cluster refuses; upgrade it",
                           report.peer.name, report.release)});
  }
}

// The nodes share their certificates, so only the first to expire is reported.
void check_certificates(Reports reports, std::vector<Problem>& problems) {
  const auto get_remaining = [](const MemberReport& report) {
    return report.node.has_certificate_remaining_seconds()
               ? std::chrono::seconds(report.node.certificate_remaining_seconds())
               : std::chrono::seconds::max();
  };
  const auto first = std::ranges::min_element(reports, {}, get_remaining);
  if (first == reports.end() || get_remaining(*first) >= certificate_notice) return;
  const auto days = std::chrono::floor<std::chrono::days>(get_remaining(*first)).count();
  problems.push_back(
      {true,
       fmt::format("a certificate of {} {}; see security.md for the rotation", first->peer.name,
                   days < 0 ? "has expired" : fmt::format("expires in {} days", days))});
}

}  // namespace

std::vector<Problem> find_problems(Reports reports, const messages::ListShardsReply* catalog) {
  std::vector<Problem> problems;
  std::map<std::string, std::uint64_t> set_ids;
  if (catalog != nullptr) {
    set_ids.emplace(config_set_name, catalog->config_set_id());
    for (const messages::ShardRecord& shard : catalog->shards())
      set_ids[shard.name()] = shard.set_id();
    if (!catalog->refusal().empty()) problems.push_back({true, catalog->refusal()});
    if (catalog->shards().empty()) {
      problems.push_back({true, "the config service lists no shard"});
    }
  }
  for (Reports rest = reports; !rest.empty();) {
    const std::string& set_name = rest.front().set_name;
    const auto count = std::ranges::count(rest, set_name, &MemberReport::set_name);
    // A local cluster also has shards that were removed or never registered.
    if (catalog == nullptr || set_ids.contains(set_name)) {
      check_set(rest.first(count),
                catalog == nullptr ? std::nullopt : std::optional(set_ids.at(set_name)), problems);
    }
    rest = rest.subspan(count);
  }
  if (catalog != nullptr) check_releases(reports, *catalog, problems);
  check_certificates(reports, problems);
  check_failure_domains(reports, problems);
  std::ranges::stable_partition(problems, &Problem::is_critical);
  return problems;
}

void append_problems(document::Builder& builder, std::span<const Problem> problems) {
  builder.begin_array("problems");
  for (const Problem& problem : problems) {
    builder.begin_document("")
        .append_string("severity", problem.is_critical ? "critical" : "warning")
        .append_string("message", problem.message)
        .end_nested();
  }
  builder.end_nested();
}

}  // namespace waybill::node
