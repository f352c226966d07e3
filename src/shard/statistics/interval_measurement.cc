#include "shard/statistics/interval_measurement.h"

#include "runtime/executor.h"
#include "shard/ownership/catalog.h"

namespace waybill::shard {

Task<Result<std::vector<MeasuredInterval>>> measure_interval(ShardContext& context,
                                                             std::shared_ptr<const Schema> schema,
                                                             KeyInterval interval,
                                                             std::int64_t piece_bytes,
                                                             std::size_t max_piece_count) {
  const storage::Snapshot snapshot = context.store.get_snapshot();
  storage::KeyRange remaining = make_interval_range(schema->document_prefix, interval);
  std::vector<MeasuredInterval> pieces(1, MeasuredInterval{interval, Size()});
  std::string last_key;
  std::size_t batch_bytes = 0;
  bool is_batch_full = true;

  const storage::Visitor visit = [&](std::string_view storage_key, std::string_view document) {
    const std::string_view key = storage_key.substr(schema->document_prefix.size());
    if (pieces.back().size.bytes >= std::max<std::int64_t>(piece_bytes, 1)) {
      const std::string shard_key(schema->pattern.get_shard_key(key));
      if (shard_key > last_key && schema->pattern.is_expressible_bound(shard_key)) {
        pieces.back().interval.max = shard_key;
        if (pieces.size() >= max_piece_count) return false;
        pieces.push_back({{shard_key, interval.max}, Size()});
      }
    }
    pieces.back().size = pieces.back().size + Size{std::ssize(document), 1};
    last_key = key;
    batch_bytes += document.size();
    is_batch_full = batch_bytes >= context.options.scan_batch_bytes;
    return !is_batch_full;
  };
  const auto read = [&] {
    return snapshot.visit_range(remaining, storage::Direction::ascending, visit);
  };
  while (is_batch_full) {
    is_batch_full = false;
    batch_bytes = 0;
    Status status = co_await run_in_background(context.runtime, Lane::bulk, read);
    if (!status.ok()) context.store.report_read_error(snapshot, status.error());
    CO_RETURN_IF_ERROR(status);
    remaining.begin = get_next_key(schema->make_document_key(last_key));
  }
  Counter& scanned_bytes = context.runtime.get_metrics().get_counter(
      "waybill_statistics_scanned_bytes_total", "Documents read to measure or to split ranges.");
  for (const MeasuredInterval& piece : pieces) scanned_bytes.increment(piece.size.bytes);
  co_return pieces;
}

Task<Result<messages::SplitKeysReply>> find_split_keys(ShardContext& context,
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
                                                request.max_key_count()));
  messages::SplitKeysReply reply;
  for (const MeasuredInterval& piece : pieces) {
    if (piece.interval.max != interval.max) reply.add_keys(piece.interval.max);
    reply.add_piece_bytes(piece.size.bytes);
  }
  co_return reply;
}

}  // namespace waybill::shard
