#include "simulation/log_trim_monitor.h"

#include "backup/archive/archive_files.h"
#include "base/bytes.h"
#include "messages/change_reader.h"
#include "replication/log/segment.h"
#include "shard/state/fragment_log.h"
#include "shard/transaction/transaction_keys.h"

namespace waybill::simulation {
namespace {

using replication::LogIndex;

// A large write's entry refers to earlier ones, which hold its fragments.
bool needs_entry_before(const replication::Entry& record, LogIndex index) {
  if (record.kind != replication::EntryKind::command) return false;
  return std::ranges::any_of(shard::view_payload(record.payload).value(), [&](const auto& view) {
    return view.kind == shard::MutationKind::consume_fragment &&
           shard::is_change_fragment(view.key) &&
           load_little_endian<LogIndex>(view.value.data()) < index;
  });
}

// Visits the intact records of the member's segment files from `index` on, which starts a segment.
// Returns the index of the first missing one.
LogIndex visit_records(Process& member, LogIndex index,
                       absl::FunctionRef<void(const replication::Entry& record)> visitor) {
  using replication::segment_header_bytes;
  for (LogIndex segment_index = 0; std::exchange(segment_index, index) != index;) {
    const replication::Segment segment({.previous = {.index = index - 1}});
    const auto file =
        member.get_host().disk.find_inode(segment.get_path(data_directory + "/replication/log"));
    if (!file) break;
    const auto header = replication::decode_segment_header(file->content);
    if (!header.ok()) break;
    replication::RecordReader reader(std::string_view(file->content).substr(segment_header_bytes),
                                     segment_header_bytes, header->salt, index);
    for (; const std::optional<replication::Entry> record = reader.read_record(); ++index) {
      visitor(*record);
    }
  }
  return index;
}

// Returns the earliest time after which the running member's files provably hold every change.
HybridTime read_start_time(Process& member) {
  const replication::MemberStatus status = member.get_status();
  const LogIndex first_index = status.first_index();
  if (first_index <= 1) return {};
  const bool is_shard = member.get_set_name() != config_set_name;
  HybridTime start_time{};
  const LogIndex end_index = visit_records(member, first_index, [&](const auto& record) {
    const LogIndex index = record.position.index;
    if (index == first_index || (is_shard && needs_entry_before(record, first_index))) {
      start_time = record.position.time;
    }
  });
  const HybridTime applied_time = member.get_node().get_replica()->get_applied_time();
  // A follower may apply entries before it has written them.
  const bool is_complete = end_index > std::max(first_index, status.applied_index());
  return is_complete ? std::min(start_time, applied_time) : applied_time;
}

// A shard also needs its records of late commits. They expire on all members together, so one with
// a longer log than the primary's loses history too, but only beyond log_retention.
HybridTime read_expiry_time(Process& member, Duration log_retention) {
  const Result<storage::Value> horizon =
      member.get_node().get_store()->get_snapshot().get(shard::late_commit_horizon_key);
  if (member.get_set_name() == config_set_name || !horizon.ok()) return {};
  const Duration applied_time =
      get_seconds(member.get_node().get_replica()->get_applied_time()) * 1s;
  const WallTime retention_start(std::max(applied_time - log_retention, Duration::zero()));
  return std::min(shard::decode_time(*horizon), make_hybrid_time(retention_start));
}

}  // namespace

LogTrimMonitor::LogTrimMonitor(Cluster& cluster, const Recorder& recorder)
    : cluster_(cluster),
      recorder_(recorder),
      rule_(cluster.get_message_tap(),
            {.method_id = messages::read_changes_method.id,
             .direction = MessageDirection::reply,
             .predicate =
                 [this](const Message& message) {
                   if (message.is_error) {
                     sample_replica_set(cluster_.get_process(message.source));
                   } else {
                     record_recoveries(message);
                   }
                   return false;
                 }},
            MessageAction::observe) {}

void LogTrimMonitor::sample_replica_set(Process& refusing_member) {
  if (!refusing_member.is_running()) return;
  const replication::MemberStatus status = refusing_member.get_status();
  std::optional<HybridTime> earliest_time;
  for (const replication::Member& entry : status.replica_set().members()) {
    Process& member = cluster_.get_process(entry.name());
    // A member may have answered before its disk was replaced by an older one.
    HybridTime& time = start_time_by_member_[entry.name()];
    if (member.is_running()) time = std::max(time, read_start_time(member));
    earliest_time = std::min(time, earliest_time.value_or(time));
  }
  HybridTime& set_time = start_time_by_set_[refusing_member.get_set_name()];
  set_time = std::max(set_time, earliest_time.value_or(set_time));
  if (!refusing_member.is_serving()) return;
  const Duration log_retention = cluster_.get_settings().replication.log_retention;
  set_time = std::max(set_time, read_expiry_time(refusing_member, log_retention));
}

void LogTrimMonitor::record_recoveries(const Message& reply) {
  messages::ChangesReply changes;
  if (!changes.ParseFromString(reply.body)) return;
  for (const messages::Recovery& recovery : changes.recoveries()) {
    recovery_times_by_set_[cluster_.get_process(reply.source).get_set_name()].emplace(
        HybridTime{recovery.previous_time()}, HybridTime{recovery.time()});
  }
}

bool LogTrimMonitor::is_within_outage(const std::string& set_name, HybridTime time) const {
  return recovery_times_by_set_.contains(set_name) &&
         std::ranges::any_of(recovery_times_by_set_.at(set_name), [&](const auto& times) {
           return times.first < time && time < times.second;
         });
}

bool LogTrimMonitor::has_lost_history(const std::string& set_name, HybridTime time) const {
  const auto is_later = [&](const std::map<std::string, HybridTime>& times) {
    return times.contains(set_name) && times.at(set_name) > time;
  };
  const std::map<std::string, SetLoss>& losses = recorder_.get_lost_sets();
  return is_later(start_time_by_set_) || is_later(recorder_.get_stopped_shards()) ||
         (losses.contains(set_name) && losses.at(set_name) == SetLoss::emptied);
}

std::string LogTrimMonitor::describe_logs() const {
  std::string text;
  for (const auto& [name, time] : start_time_by_member_) {
    text += fmt::format("\n    the log of {} started at {}", name, backup::format_time(time));
  }
  return text;
}

}  // namespace waybill::simulation
