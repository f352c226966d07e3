#include "shard/statistics/interval_measurement.h"

#include "runtime/executor.h"
#include "shard/ownership/catalog.h"

namespace waybill::shard {
namespace {

// The state of one scan, which background jobs continue.
// What the scan of a document in a value file costs. Only its key and its pointer are read.
constexpr std::size_t pointer_cost_bytes = 256;

struct IntervalScan {
  // Blocks. Returns whether it stopped at `batch_bytes`, before the end.
  Result<bool> read_batch(std::size_t batch_bytes) {
    std::size_t read_bytes = 0;
    const storage::Visitor visit = [&](std::string_view storage_key, std::string_view document) {
      if (!add_document(storage_key.substr(schema->document_prefix.size()), document)) return false;
      read_bytes += document.size() >= min_file_value_bytes
                        ? std::min(document.size(), pointer_cost_bytes)
                        : document.size();
      return read_bytes < batch_bytes;
    };
    RETURN_IF_ERROR(snapshot.visit_range(remaining, storage::Direction::ascending, visit,
                                         storage::ReadMode::sizes));
    remaining.begin = get_next_key(schema->make_document_key(last_key));
    return read_bytes >= batch_bytes;
  }

  // Returns false if the document would begin a piece beyond max_piece_count.
  bool add_document(std::string_view key, std::string_view document) {
    if (pieces.back().size.bytes >= std::max<std::int64_t>(piece_bytes, 1)) {
      const std::string shard_key(schema->pattern.get_shard_key(key));
      if (shard_key > last_key && schema->pattern.is_expressible_bound(shard_key)) {
        std::string max = std::exchange(pieces.back().interval.max, shard_key);
        if (pieces.size() >= max_piece_count) return false;
        pieces.push_back({{shard_key, std::move(max)}, Size()});
      }
    }
    pieces.back().size = pieces.back().size + Size{std::ssize(document), 1};
    last_key = key;
    return true;
  }

  storage::Snapshot snapshot;
  std::shared_ptr<const Schema> schema;
  storage::KeyRange remaining;
  std::int64_t piece_bytes;
  std::size_t max_piece_count;
  std::size_t min_file_value_bytes;
  std::vector<MeasuredInterval> pieces;
  std::string last_key;
};

}  // namespace

Task<Result<std::vector<MeasuredInterval>>> measure_interval(
    LogContext& context, std::shared_ptr<const Schema> schema, KeyInterval interval,
    std::int64_t piece_bytes, std::size_t max_piece_count, std::function<bool()> is_paced) {
  const bool has_value_files = context.replica.get_cluster_version() >= ClusterVersion::release_0_3;
  const auto scan = std::make_shared<IntervalScan>(
      IntervalScan{context.store.get_snapshot(),
                   schema,
                   make_interval_range(schema->document_prefix, interval),
                   piece_bytes,
                   max_piece_count,
                   has_value_files ? context.store.get_min_file_value_bytes() : SIZE_MAX,
                   {{interval, Size()}}});
  const auto read = [scan, bytes = context.options.scan_batch_bytes] {
    return scan->read_batch(bytes);
  };
  for (Result<bool> has_more = true; *has_more;) {
    has_more = co_await run_in_background(context.runtime, ThreadPool::scan, read);
    if (!has_more.ok()) context.store.report_read_error(scan->snapshot, has_more.error());
    CO_RETURN_IF_ERROR(has_more);
    if (*has_more && is_paced()) {
      co_await context.store.get_io_budget().acquire_bytes(storage::IoConsumer::scan,
                                                           context.options.scan_batch_bytes);
    }
  }
  std::vector<MeasuredInterval> pieces = std::move(scan->pieces);
  Counter& scanned_bytes = context.runtime.get_metrics().get_counter(
      "waybill_statistics_scanned_bytes_total", "Documents read to measure or to split ranges.");
  for (const MeasuredInterval& piece : pieces) scanned_bytes.increment(piece.size.bytes);
  co_return pieces;
}

Task<Result<messages::SplitKeysReply>> find_split_keys(LogContext& context,
                                                       const messages::SplitKeysRequest& request) {
  CO_RETURN_IF_ERROR(context.replica.check_primary());
  const KeyInterval interval = decode_interval(request.interval());
  const Collection* collection =
      context.catalog.find_collection(IncarnationId{request.incarnation()});
  if (collection == nullptr || !collection->owned.contains(interval)) {
    co_return make_error(ErrorCode::stale_routing,
                         "the shard does not own the interval of incarnation {}",
                         request.incarnation());
  }
  const auto piece_bytes = static_cast<std::int64_t>(
      std::min<std::uint64_t>(request.piece_bytes(), std::numeric_limits<std::int64_t>::max()));
  CO_ASSIGN_OR_RETURN(const std::vector<MeasuredInterval> pieces,
                      co_await measure_interval(context, collection->schema, interval, piece_bytes,
                                                request.max_key_count(), [] { return true; }));
  messages::SplitKeysReply reply;
  for (const MeasuredInterval& piece : pieces) {
    if (piece.interval.max != interval.max) reply.add_keys(piece.interval.max);
    reply.add_piece_bytes(piece.size.bytes);
  }
  co_return reply;
}

}  // namespace waybill::shard
