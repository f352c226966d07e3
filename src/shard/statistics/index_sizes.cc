#include "shard/statistics/index_sizes.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "runtime/executor.h"
#include "shard/index/index_entry.h"
#include "shard/ownership/interval_set.h"

namespace waybill::shard {
namespace {

// The segments form this many strata of adjacent keys, and each one's first documents stand for it.
constexpr int max_stratum_count = 32;

struct Sample {
  std::uint64_t document_count = 0;
  // In the order of IndexSet::get_indexes.
  std::vector<std::uint64_t> entry_bytes;
};

// Blocks. Ends with the document that reaches `max_bytes`.
Result<Sample> read_sample(const storage::Snapshot& snapshot, const Schema& schema,
                           const KeyInterval& interval, std::size_t max_bytes) {
  const std::span<const Index> indexes = schema.indexes.get_indexes();
  Sample sample{.entry_bytes = std::vector<std::uint64_t>(indexes.size())};
  std::size_t read_bytes = 0;
  const storage::Visitor visit = [&](std::string_view storage_key, std::string_view document) {
    const std::string_view document_key = storage_key.substr(schema.document_prefix.size());
    for (std::size_t index = 0; index < indexes.size(); ++index) {
      // A document that an index cannot hold has no entries, and fails the index's build.
      const auto keys = indexes[index].get_keys(document::DocumentView(document));
      if (!keys.ok()) continue;
      for (const std::string& key : *keys) {
        sample.entry_bytes[index] +=
            get_entry_key_size(schema, {key, document_key}) + sizeof(DocumentKeySize);
      }
    }
    ++sample.document_count;
    read_bytes += storage_key.size() + document.size();
    return read_bytes < max_bytes;
  };
  RETURN_IF_ERROR(snapshot.visit_range(make_interval_range(schema.document_prefix, interval),
                                       storage::Direction::ascending, visit));
  return sample;
}

}  // namespace

Task<Result<std::map<std::string, std::uint64_t>>> estimate_index_sizes(
    LogContext& context, std::shared_ptr<const Schema> schema,
    const messages::CollectionStatistics& statistics) {
  std::map<std::string, std::uint64_t> sizes;
  const std::span<const Index> indexes = schema->indexes.get_indexes();
  if (indexes.empty()) co_return sizes;
  const storage::Snapshot snapshot = context.store.get_snapshot();
  const auto& segments = statistics.segments();
  const int stratum_count = std::min(segments.size(), max_stratum_count);
  for (int stratum = 0; stratum < stratum_count; ++stratum) {
    const auto begin = segments.begin() + stratum * segments.size() / stratum_count;
    const auto end = segments.begin() + (stratum + 1) * segments.size() / stratum_count;
    std::uint64_t document_count = 0;
    for (const auto& segment : std::ranges::subrange(begin, end)) {
      document_count += segment.document_count();
    }
    const auto largest =
        std::ranges::max_element(begin, end, {}, &messages::SegmentStatistics::document_count);
    const auto read = [snapshot, schema, interval = decode_interval(largest->interval()),
                       max_bytes = context.options.scan_batch_bytes / stratum_count] {
      return read_sample(snapshot, *schema, interval, max_bytes);
    };
    Result<Sample> sample = co_await run_in_background(context.runtime, ThreadPool::scan, read);
    if (!sample.ok()) context.store.report_read_error(snapshot, sample.error());
    CO_RETURN_IF_ERROR(sample);
    for (std::size_t index = 0; index < indexes.size() && sample->document_count > 0; ++index) {
      sizes[indexes[index].get_specification().name] +=
          sample->entry_bytes[index] * document_count / sample->document_count;
    }
  }
  co_return sizes;
}

}  // namespace waybill::shard
