#include "backup/archive/archiver.h"

#include <map>
#include <ranges>

#include "backup/archive/archive_files.h"
#include "backup/archive/frame_spool.h"
#include "messages/change_reader.h"
#include "messages/config_methods.h"
#include "messages/shard_record.h"
#include "runtime/executor.h"

namespace waybill::backup {
namespace {

using messages::Change;

// The most time between two frames. Each costs a sync of the archive, and an empty entry in an idle
// log.
constexpr Duration poll_interval = 1s;
// Of one call, so that a backlog leaves the primary's connection to others in between.
constexpr std::uint32_t max_fetch_bytes = 2 * mebibyte;
// A busy set is polled often enough for replies of this size. It then reads its log from the cache,
// and has no burst of bulk work that would end its pacing.
constexpr std::size_t target_fetch_bytes = 256 * kibibyte;

// How often a failure to read the archive defers a gap, because the archive may cover it.
constexpr int max_unreadable_count = 30;

class Archiver {
 public:
  Archiver(ClusterAccess cluster, std::string directory)
      : cluster_(cluster),
        runtime_(cluster.runtime),
        directory_(std::move(directory)),
        tasks_(runtime_) {}

  Task<Status> run() {
    CO_ASSIGN_OR_RETURN(const messages::ListShardsReply listed, co_await wait_for_shards());
    const HybridTime listed_time = runtime_.get_hybrid_clock().get_time();
    cluster_.config.expect_set_id(listed.config_set_id());
    replication::ReplicaSet config_set = cluster_.config.get_replica_set();
    config_set.set_id(listed.config_set_id());
    FileSystem& file_system = runtime_.get_file_system();
    const std::string config_directory =
        get_set_directory(directory_, config_set.name(), config_set.id());
    const auto names = file_system.list_directory(config_directory);
    const bool is_new = !names.ok() && names.error().code == ErrorCode::not_found;
    CO_RETURN_IF_ERROR(file_system.create_directories(config_directory));
    CO_ASSIGN_OR_RETURN(cluster_time_, co_await read_cluster_time(cluster_));
    first_cluster_time_ = cluster_time_;
    Source& config_source = add_source(config_set, is_new);
    config_source.periods[0];
    config_set_id_ = config_set.id();
    config_source.client.follow_members();
    for (const messages::ShardRecord& shard : listed.shards()) {
      if (Period* period = add_shard(shard, is_new)) period->listed_time = listed_time;
    }
    start_time_ = listed_time;
    // A shard that has been removed is not listed, but may have changes left to archive.
    for (bool is_visited = false;;) {
      if (!is_visited) {
        const Status status =
            visit_archive(file_system, config_directory,
                          [this](const ArchiveFrame& frame) { observe_frame(frame); });
        is_visited = report_unreadable(status);
      }
      co_await sleep_for(runtime_, poll_interval);
      const Result<HybridTime> time = co_await read_cluster_time(cluster_);
      if (time.ok()) cluster_time_ = *time;
    }
  }

 private:
  // The time during which a replica set is one shard. A set that is added again has several.
  struct Period {
    // Zero if unknown.
    HybridTime start_time{};
    // The set was this shard at this time, so earlier losses concern its predecessors.
    HybridTime listed_time{};
    // When the shard was removed, or replaced after a loss.
    std::optional<HybridTime> end_time;
    bool is_lost = false;
  };

  // Where the next request continues.
  struct ReadPosition {
    messages::ChangeCursor cursor;
    google::protobuf::RepeatedPtrField<messages::StalledTransaction> stalled_transactions;
  };

  struct Source {
    // Returns the first period that has changes left to archive, or null.
    Period* find_unfinished_period() {
      for (auto& [shard_id, period] : periods) {
        if (!period.end_time || position < *period.end_time) return &period;
      }
      return nullptr;
    }
    // Only this process knows where the source continues, until a frame records it.
    bool has_unrecorded_gap() const { return position == gap_end_time && written_time < position; }
    void move_to(HybridTime time) {
      position = time;
      read_position = {};
      spool = {};
    }
    // True if the first spooled frame can lack no change.
    bool has_complete_frame() const {
      return !spool.is_empty() &&
             std::ranges::all_of(read_position.stalled_transactions, [&](const auto& stalled) {
               return stalled.after_time() >= spool.get_first_complete_time();
             });
    }

    replication::ReplicaSetClient client;
    std::string directory;
    // False while the archive has yet to begin, at whatever time the log allows.
    bool has_begun;
    // By shard identifier, which is the order of their times.
    std::map<std::uint32_t, Period> periods;
    // The next frame starts at `position`, which is later than the last one's end after a gap.
    HybridTime position{};
    HybridTime written_time{};
    // Of the last gap that this process has logged.
    std::optional<HybridTime> gap_end_time{};
    ReadPosition read_position{};
    // The frames from `position` to `read_position`.
    FrameSpool spool{};
    MonotonicTime last_fetch_time{};
    MonotonicTime next_fetch_time{};
    int unreadable_count = 0;
  };

  // A catalog without shards may be on empty disks, which the original ones can yet replace.
  Task<Result<messages::ListShardsReply>> wait_for_shards() {
    messages::ListShardsRequest request;
    request.set_is_linearizable(true);
    while (true) {
      Result<messages::ListShardsReply> listed = co_await call_with_retries(
          runtime_, cluster_.config, messages::config_methods::list_shards, request);
      if (!listed.ok() || !listed->shards().empty()) co_return listed;
      WAYBILL_LOG(runtime_, warning, "archive_delayed", "the config service lists no shard");
      co_await sleep_for(runtime_, poll_interval);
    }
  }

  Source& add_source(const replication::ReplicaSet& replica_set, bool is_new) {
    std::unique_ptr<Source>& source = sources_[replica_set.id()];
    if (source) {
      source->client.update_replica_set(replica_set);
      return *source;
    }
    source.reset(new Source{{runtime_, cluster_.client, replica_set},
                            get_set_directory(directory_, replica_set.name(), replica_set.id()),
                            !is_new});
    tasks_.spawn(archive_source(*source));
    return *source;
  }

  // Returns null without a set_id, which the config service reports later for a format 1 shard.
  Period* add_shard(const messages::ShardRecord& shard, bool is_new) {
    if (shard.set_id() == 0) return nullptr;
    return &add_source(messages::make_replica_set(shard), is_new).periods[shard.id()];
  }

  void observe_change(const Change& change) {
    const messages::ShardRecord& shard = change.shard();
    const HybridTime time{change.time()};
    Period* named_period = add_shard(shard, false);
    if (change.kind() == Change::SHARD) current_set_ids_[shard.id()] = shard.set_id();
    if (named_period != nullptr && change.is_new_shard()) named_period->start_time = time;
    const bool is_loss = change.kind() == Change::SHARD_LOSS;
    if (change.kind() != Change::SHARD_REMOVAL && !is_loss) return;
    // recover-config logs the loss of the former config service, not of the one that is archived.
    if (shard.id() == 0) return;
    for (auto& [set_id, source] : sources_) {
      const auto found = source->periods.find(shard.id());
      if (found == source->periods.end() || (is_loss && set_id == current_set_ids_[shard.id()])) {
        continue;
      }
      Period& period = found->second;
      if (period.end_time || time <= period.listed_time) continue;
      period.end_time = time;
      period.is_lost = is_loss;
    }
  }

  // For the frames that an earlier process has written.
  void observe_frame(const ArchiveFrame& frame) {
    for (const Change& change : frame.changes()) observe_change(change);
    observe_finished_sets(frame.finished_set_times());
  }

  // Requires that a durable frame holds `times`.
  void observe_finished_sets(const google::protobuf::Map<std::uint64_t, std::uint64_t>& times) {
    for (const auto& [set_id, time] : times) {
      const auto found = sources_.find(set_id);
      if (found == sources_.end()) continue;
      Source& source = *found->second;
      if (source.position < HybridTime{time}) source.move_to(HybridTime{time});
      source.written_time = std::max(source.written_time, HybridTime{time});
    }
  }

  void add_finished_sets(ArchiveFrame& frame) const {
    for (const auto& [set_id, source] : sources_) {
      if (source->find_unfinished_period() != nullptr) continue;
      // No frame follows a gap that ends after the set's removal.
      if (source->position == source->written_time || source->has_unrecorded_gap())
        (*frame.mutable_finished_set_times())[set_id] = to_underlying(source->position);
    }
  }

  // Returns status.ok().
  bool report_unreadable(const Status& status) {
    if (!status.ok())
      WAYBILL_LOG(runtime_, error, "archive_unreadable", "{}", status.error().message);
    return status.ok();
  }

  // Moves the source to the end of its files, which another archiver may have extended.
  Task<Status> skip_archived_changes(Source& source) {
    const ArchiveEnd end = co_await run_in_background(
        runtime_, ThreadPool::read,
        [&file_system = runtime_.get_file_system(), directory = source.directory] {
          return find_archive_end(file_system, directory, /*requires_durability=*/true);
        });
    if (end.time > source.position) source.move_to(source.written_time = end.time);
    report_unreadable(end.status);
    co_return end.status;
  }

  Task<> archive_source(Source& source) {
    const replication::ReplicaSet replica_set = source.client.get_replica_set();
    const std::string& name = replica_set.name();
    const std::string labels =
        fmt::format(R"(replica_set="{}",id="{:016x}")", name, replica_set.id());
    MetricsRegistry& metrics = runtime_.get_metrics();
    Gauge& complete_seconds = metrics.get_gauge(
        "waybill_archive_complete_timestamp_seconds",
        "The archive holds the set's changes up to this time; +Inf once the set has left", labels);
    Gauge& gap_seconds = metrics.get_gauge(
        "waybill_archive_gap_timestamp_seconds",
        "The end of the last gap that this process left in the archive, or 0", labels);
    const auto writer = std::make_shared<ArchiveWriter>(
        runtime_.get_file_system(), source.directory, runtime_.generate_random());
    std::ignore = co_await skip_archived_changes(source);

    while (true) {
      const Period* period = source.find_unfinished_period();
      // Infinity allows an operator to stop the set, so no later process may need it.
      complete_seconds.set_value(period != nullptr || source.has_unrecorded_gap()
                                     ? get_seconds(source.written_time)
                                     : std::numeric_limits<double>::infinity());
      if (period == nullptr) {
        co_await sleep_for(runtime_, poll_interval);
        continue;
      }
      if (source.position < period->start_time) source.move_to(period->start_time);
      Status status = co_await drain_spool(source, writer);
      if (status.ok()) status = co_await archive_frame(source, writer);
      if (!status.ok() && status.error().code == ErrorCode::change_stream_history_lost &&
          !source.spool.is_empty()) {
        // The spool ends at the gap. What remains of it is read again, if the log still holds it.
        WAYBILL_LOG(runtime_, warning, "archive_delayed", "replica_set={}: {}", name,
                    status.error().message);
        if (!source.has_complete_frame()) source.move_to(source.position);
        continue;
      }
      if (!status.ok() && !std::exchange(source.has_begun, true)) {
        // A new archive needs no older changes, so it does not wait for a member that may hold
        // them.
        source.move_to(std::max(source.position, first_cluster_time_));
        continue;
      }
      if (!status.ok() && status.error().code == ErrorCode::change_stream_history_lost) {
        status = co_await skip_lost_history(source, status.error(), gap_seconds);
      }
      if (status.ok()) continue;
      if (is_abandoned(source, *period)) {
        WAYBILL_LOG(runtime_, warning, "archive_source_gone", "replica_set={} complete_time={}",
                    name, format_time(source.position));
        source.move_to(*period->end_time);
      } else {
        WAYBILL_LOG(runtime_, warning, "archive_delayed", "replica_set={}: {}", name,
                    status.error().message);
        co_await sleep_for(runtime_, poll_interval);
      }
    }
  }

  // Any other source is retried for good, and its metric shows that it is behind.
  bool is_abandoned(const Source& source, const Period& period) const {
    return period.is_lost || (period.end_time && period.end_time <= start_time_ &&
                              source.written_time == HybridTime{});
  }

  // Moves the source to the earliest time from which it can continue.
  Task<Status> skip_lost_history(Source& source, Error cause, Gauge& gap_seconds) {
    const HybridTime position = source.position;
    const Status skipped = co_await skip_archived_changes(source);
    if (source.position > position) co_return Status();
    if (!skipped.ok() && ++source.unreadable_count < max_unreadable_count) co_return skipped;
    source.unreadable_count = 0;
    messages::ChangesRequest request;
    // Even if the log continues from `position`, the frames before it may be of a lost history.
    request.set_after_time(to_underlying(position) + 1);
    request.set_max_bytes(1);
    request.set_accepts_gap(true);
    CO_ASSIGN_OR_RETURN(const messages::ChangesReply reply,
                        co_await fetch_changes(source, request));
    if (cause.detail == messages::recovery_detail) {
      CO_RETURN_IF_ERROR(co_await run_in_background(
          runtime_, ThreadPool::read,
          [&file_system = runtime_.get_file_system(), directory = source.directory, position] {
            return mark_history_end(file_system, directory, position);
          }));
    }
    source.move_to(std::max(HybridTime{request.after_time()}, HybridTime{reply.gap_end_time()}));
    WAYBILL_LOG(runtime_, error, "archive_gap", "from={} to={}; take a new backup: {}",
                format_time(position), format_time(source.position), cause.message);
    source.gap_end_time = source.position;
    gap_seconds.set_value(get_seconds(source.position));
    // The log may be trimmed further at any moment.
    source.next_fetch_time = {};
    co_return Status();
  }

  Task<Result<messages::ChangesReply>> fetch_changes(Source& source,
                                                     messages::ChangesRequest request) {
    request.set_is_for_restore(true);
    return messages::fetch_changes(runtime_, cluster_.client, source.client, std::move(request),
                                   runtime_.get_deadline_after(request_timeout / 4));
  }

  // Appends the source's next changes to `frame`, and advances `read_position`. Returns their
  // bytes.
  Task<Result<std::size_t>> extend_frame(Source& source, ArchiveFrame& frame,
                                         ReadPosition& read_position,
                                         std::vector<Change>& overdue_changes) {
    auto& [cursor, stalled_transactions] = read_position;
    co_await sleep_until(runtime_, source.next_fetch_time);
    const MonotonicTime now = runtime_.get_monotonic_time();
    const Duration elapsed =
        std::min(now - std::exchange(source.last_fetch_time, now), poll_interval);
    source.next_fetch_time = now + poll_interval;
    messages::ChangesRequest request;
    request.set_after_time(frame.complete_time());
    cursor.fill_request(request);
    request.set_skips_stalled_transactions(true);
    *request.mutable_stalled_transactions() = stalled_transactions;
    const HybridTime end_time = source.periods.rbegin()->second.end_time.value_or(HybridTime{});
    request.set_through_time(to_underlying(std::max(cluster_time_, end_time)));
    request.set_max_bytes(max_fetch_bytes);
    CO_ASSIGN_OR_RETURN(messages::ChangesReply reply, co_await fetch_changes(source, request));
    // With a cursor, the set has compared the last entry that was archived.
    if (cursor.next_index == 0 && source.position == source.written_time &&
        std::ranges::any_of(reply.recoveries(), [&](const messages::Recovery& recovery) {
          return messages::is_invalidated(recovery, source.position);
        })) {
      co_return messages::make_recovery_error(source.client.get_replica_set().name());
    }
    if (!stalled_transactions.empty() && !reply.reports_stalled_transactions()) {
      co_return make_error(ErrorCode::change_stream_history_lost,
                           "a member of an earlier release cannot report stalled transactions");
    }
    if (reply.complete_time() <= frame.complete_time()) co_return 0;
    const std::size_t byte_count = reply.ByteSizeLong();
    const auto pause =
        elapsed * std::int64_t{target_fetch_bytes} / static_cast<std::int64_t>(byte_count);
    source.next_fetch_time = reply.is_truncated() ? now : now + std::min(pause, poll_interval);
    cursor.advance(reply);
    stalled_transactions = reply.stalled_transactions();
    std::ranges::move(*reply.mutable_overdue_changes(), std::back_inserter(overdue_changes));
    frame.set_complete_time(reply.complete_time());
    for (Change& change : *reply.mutable_changes()) *frame.add_changes() = std::move(change);
    frame.mutable_recoveries()->MergeFrom(reply.recoveries());
    co_return byte_count;
  }

  Task<Status> archive_frame(Source& source, std::shared_ptr<ArchiveWriter> writer) {
    ArchiveFrame frame;
    frame.set_after_time(source.spool.is_empty() ? to_underlying(source.position)
                                                 : source.spool.get_last_complete_time());
    frame.set_complete_time(frame.after_time());
    ReadPosition read_position = source.read_position;
    std::vector<Change> overdue_changes;
    const MonotonicTime end_time = source.last_fetch_time + poll_interval;
    std::size_t frame_bytes = 0;
    do {
      const Result<std::size_t> byte_count =
          co_await extend_frame(source, frame, read_position, overdue_changes);
      // The next frame meets a lasting failure again.
      if (!byte_count.ok() && frame_bytes == 0) co_return byte_count.error();
      if (!byte_count.ok()) break;
      frame_bytes += *byte_count;
    } while (source.next_fetch_time <= end_time && frame_bytes < max_fetch_bytes);
    if (frame_bytes == 0) co_return Status();
    if (source.spool.is_empty() && read_position.stalled_transactions.empty() &&
        overdue_changes.empty()) {
      CO_RETURN_IF_ERROR(co_await write_frame(source, writer, std::move(frame)));
    } else {
      WAYBILL_PROBE(runtime_, "archive_frame_spooled");
      CO_RETURN_IF_ERROR(
          co_await source.spool.push_frame(runtime_, source.directory, std::move(frame)));
      source.spool.add_overdue_changes(std::move(overdue_changes));
    }
    source.read_position = std::move(read_position);
    source.has_begun = true;
    co_return Status();
  }

  // Ends in time for the next request, because the set's log is trimmed meanwhile.
  Task<Status> drain_spool(Source& source, std::shared_ptr<ArchiveWriter> writer) {
    const MonotonicTime deadline = runtime_.get_deadline_after(poll_interval / 2);
    while (source.has_complete_frame() && runtime_.get_monotonic_time() < deadline) {
      Result<ArchiveFrame> frame = co_await source.spool.read_first_frame(runtime_);
      if (!frame.ok()) {
        source.move_to(source.position);
        co_return std::move(frame).error();
      }
      // observe_finished_sets may move the source during either suspension.
      if (source.spool.is_empty()) break;
      CO_RETURN_IF_ERROR(co_await write_frame(source, writer, *std::move(frame)));
      if (!source.spool.is_empty()) source.spool.pop_frame();
    }
    co_return Status();
  }

  Task<Status> write_frame(Source& source, std::shared_ptr<ArchiveWriter> writer,
                           ArchiveFrame frame) {
    const HybridTime complete_time{frame.complete_time()};
    for (const Change& change : frame.changes()) observe_change(change);
    if (source.client.get_replica_set().id() == config_set_id_) add_finished_sets(frame);
    const auto finished_set_times = frame.finished_set_times();
    CO_RETURN_IF_ERROR(co_await run_in_background(
        runtime_, ThreadPool::read,
        [writer, frame = std::move(frame)] { return writer->append_frame(frame); }));
    observe_finished_sets(finished_set_times);
    source.position = source.written_time = complete_time;
    co_return Status();
  }

  ClusterAccess cluster_;
  Runtime& runtime_;
  std::string directory_;
  std::uint64_t config_set_id_ = 0;
  HybridTime start_time_{};
  HybridTime first_cluster_time_{};
  HybridTime cluster_time_{};
  // By the identifier of the replica set.
  std::map<std::uint64_t, std::unique_ptr<Source>> sources_;
  // By shard, as of the last change that was read from the config service.
  std::map<std::uint32_t, std::uint64_t> current_set_ids_;
  TaskGroup tasks_;
};

}  // namespace

Task<Status> run_archiver(ClusterAccess cluster, std::string directory) {
  Archiver archiver(cluster, std::move(directory));
  co_return co_await archiver.run();
}

}  // namespace waybill::backup
