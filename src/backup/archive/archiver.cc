#include "backup/archive/archiver.h"

#include <map>

#include "backup/archive/archive_files.h"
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

class Archiver {
 public:
  Archiver(ClusterAccess cluster, std::string directory)
      : cluster_(cluster),
        runtime_(cluster.runtime),
        directory_(std::move(directory)),
        tasks_(runtime_) {}

  Task<Status> run() {
    messages::ListShardsRequest request;
    request.set_is_linearizable(true);
    CO_ASSIGN_OR_RETURN(const messages::ListShardsReply listed,
                        co_await call_with_retries(runtime_, cluster_.config,
                                                   messages::config_methods::list_shards, request));
    const HybridTime listed_time = runtime_.get_hybrid_clock().get_time();
    cluster_.config.expect_set_id(listed.config_set_id());
    replication::ReplicaSet config_set = cluster_.config.get_replica_set();
    config_set.set_id(listed.config_set_id());
    FileSystem& file_system = runtime_.get_file_system();
    const std::string config_directory =
        get_set_directory(directory_, config_set.name(), config_set.id());
    CO_ASSIGN_OR_RETURN(const bool exists, file_system.path_exists(config_directory));
    const bool is_new = !exists;
    CO_RETURN_IF_ERROR(file_system.create_directories(config_directory));
    CO_ASSIGN_OR_RETURN(cluster_time_, co_await read_cluster_time(cluster_));
    add_source(0, config_set, is_new);
    for (const messages::ShardRecord& shard : listed.shards()) {
      add_source(shard.id(), messages::make_replica_set(shard), is_new);
    }
    for (auto& [set_id, source] : sources_) source->listed_time = listed_time;
    start_time_ = listed_time;
    // A shard that has been removed is not listed, but may have changes left to archive.
    CO_RETURN_IF_ERROR(visit_archive(file_system, config_directory,
                                     [this](const Change& change) { observe_change(change); }));
    while (true) {
      co_await sleep_for(runtime_, poll_interval);
      const Result<HybridTime> time = co_await read_cluster_time(cluster_);
      if (time.ok()) cluster_time_ = *time;
    }
  }

 private:
  struct Source {
    std::uint32_t shard_id;
    replication::ReplicaSetClient client;
    // False while the archive has yet to begin, at whatever time the log allows.
    bool has_begun;
    // The next frame starts at `position`, which is later than the last one's end after a gap.
    HybridTime position{};
    HybridTime written_time{};
    std::uint64_t next_index = 0;
    MonotonicTime last_fetch_time{};
    MonotonicTime next_fetch_time{};
    // The set was a shard at this time, so earlier removals and losses concern its predecessors.
    HybridTime listed_time{};
    // When the shard was removed, or replaced after a loss.
    std::optional<HybridTime> end_time;
    bool is_lost = false;
  };

  void add_source(std::uint32_t shard_id, const replication::ReplicaSet& replica_set, bool is_new) {
    // The config service reports the identifier of a format 1 shard in a later change.
    if (replica_set.id() == 0) return;
    std::unique_ptr<Source>& source = sources_[replica_set.id()];
    if (source) return source->client.update_replica_set(replica_set);
    source.reset(new Source{shard_id, {runtime_, cluster_.client, replica_set}, !is_new});
    tasks_.spawn(archive_source(*source, replica_set.name(), replica_set.id()));
  }

  void observe_change(const Change& change) {
    const messages::ShardRecord& shard = change.shard();
    if (change.kind() == Change::SHARD) {
      add_source(shard.id(), messages::make_replica_set(shard), false);
      current_set_ids_[shard.id()] = shard.set_id();
    }
    if (change.kind() != Change::SHARD_REMOVAL && change.kind() != Change::SHARD_LOSS) return;
    for (auto& [set_id, source] : sources_) {
      const bool is_successor =
          change.kind() == Change::SHARD_LOSS && set_id == current_set_ids_[shard.id()];
      if (source->shard_id == shard.id() && !is_successor && !source->end_time &&
          HybridTime{change.time()} > source->listed_time) {
        source->end_time = HybridTime{change.time()};
        source->is_lost = change.kind() == Change::SHARD_LOSS;
      }
    }
  }

  Task<> archive_source(Source& source, std::string name, std::uint64_t set_id) {
    const std::string labels = fmt::format(R"(replica_set="{}",id="{:016x}")", name, set_id);
    MetricsRegistry& metrics = runtime_.get_metrics();
    Gauge& complete_seconds = metrics.get_gauge(
        "waybill_archive_complete_timestamp_seconds",
        "The archive holds the set's changes up to this time; +Inf once the set has left", labels);
    Gauge& gap_seconds = metrics.get_gauge(
        "waybill_archive_gap_timestamp_seconds",
        "The end of the last gap that this process left in the archive, or 0", labels);
    FileSystem& file_system = runtime_.get_file_system();
    const std::string directory = get_set_directory(directory_, name, set_id);
    const auto writer =
        std::make_shared<ArchiveWriter>(file_system, directory, runtime_.generate_random());
    const Result<HybridTime> end = co_await run_in_background(
        runtime_, ThreadPool::read,
        [&file_system, directory] { return find_archive_end(file_system, directory); });
    if (!end.ok()) WAYBILL_LOG(runtime_, error, "archive_unreadable", "{}", end.error().message);
    source.position = source.written_time = end.ok() ? *end : HybridTime{};

    while (!source.end_time || source.position < *source.end_time) {
      const Status status = co_await archive_frame(source, writer);
      if (!status.ok() && status.error().code == ErrorCode::change_stream_history_lost) {
        if (std::exchange(source.has_begun, true)) report_gap(source, status.error(), gap_seconds);
        source.position = cluster_time_;
        source.next_index = 0;
      } else if (!status.ok() && is_abandoned(source)) {
        WAYBILL_LOG(runtime_, warning, "archive_source_gone", "replica_set={} complete_time={}",
                    name, format_time(source.position));
        break;
      } else if (!status.ok()) {
        WAYBILL_LOG(runtime_, warning, "archive_delayed", "replica_set={}: {}", name,
                    status.error().message);
      }
      complete_seconds.set_value(get_seconds(source.written_time));
    }
    complete_seconds.set_value(std::numeric_limits<double>::infinity());
  }

  // Any other source is retried for good, and its metric shows that it is behind.
  bool is_abandoned(const Source& source) const {
    return source.is_lost || (source.end_time && source.end_time <= start_time_ &&
                              source.written_time == HybridTime{});
  }

  void report_gap(const Source& source, const Error& cause, Gauge& gap_seconds) {
    WAYBILL_LOG(runtime_, error, "archive_gap", "from={} to={}; take a new backup: {}",
                format_time(source.position), format_time(cluster_time_), cause.message);
    gap_seconds.set_value(get_seconds(cluster_time_));
  }

  // Appends the source's next changes to `frame`, and advances `next_index`. Returns their bytes.
  Task<Result<std::size_t>> extend_frame(Source& source, ArchiveFrame& frame,
                                         std::uint64_t& next_index) {
    co_await sleep_until(runtime_, source.next_fetch_time);
    const MonotonicTime now = runtime_.get_monotonic_time();
    const Duration elapsed =
        std::min(now - std::exchange(source.last_fetch_time, now), poll_interval);
    source.next_fetch_time = now + poll_interval;
    messages::ChangesRequest request;
    request.set_after_time(frame.complete_time());
    request.set_next_index(next_index);
    request.set_through_time(
        to_underlying(std::max(cluster_time_, source.end_time.value_or(HybridTime{}))));
    request.set_max_bytes(max_fetch_bytes);
    request.set_is_for_restore(true);
    CO_ASSIGN_OR_RETURN(
        messages::ChangesReply reply,
        co_await messages::fetch_changes(source.client, request,
                                         runtime_.get_deadline_after(request_timeout / 4)));
    if (reply.complete_time() <= frame.complete_time()) co_return 0;
    const std::size_t byte_count = reply.ByteSizeLong();
    const auto pause =
        elapsed * std::int64_t{target_fetch_bytes} / static_cast<std::int64_t>(byte_count);
    source.next_fetch_time = reply.is_truncated() ? now : now + std::min(pause, poll_interval);
    next_index = reply.next_index();
    frame.set_complete_time(reply.complete_time());
    for (Change& change : *reply.mutable_changes()) *frame.add_changes() = std::move(change);
    co_return byte_count;
  }

  Task<Status> archive_frame(Source& source, std::shared_ptr<ArchiveWriter> writer) {
    ArchiveFrame frame;
    frame.set_after_time(to_underlying(source.position));
    frame.set_complete_time(frame.after_time());
    std::uint64_t next_index = source.next_index;
    const MonotonicTime end_time = source.last_fetch_time + poll_interval;
    std::size_t frame_bytes = 0;
    do {
      const Result<std::size_t> byte_count = co_await extend_frame(source, frame, next_index);
      // The next frame meets a lasting failure again.
      if (!byte_count.ok() && frame_bytes == 0) co_return byte_count.error();
      if (!byte_count.ok()) break;
      frame_bytes += *byte_count;
    } while (source.next_fetch_time <= end_time && frame_bytes < max_fetch_bytes);
    if (frame_bytes == 0) co_return Status();
    const HybridTime complete_time{frame.complete_time()};
    for (const Change& change : frame.changes()) observe_change(change);
    CO_RETURN_IF_ERROR(co_await run_in_background(
        runtime_, ThreadPool::read,
        [writer, frame = std::move(frame)] { return writer->append_frame(frame); }));
    source.position = source.written_time = complete_time;
    source.next_index = next_index;
    source.has_begun = true;
    co_return Status();
  }

  ClusterAccess cluster_;
  Runtime& runtime_;
  std::string directory_;
  HybridTime start_time_{};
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
