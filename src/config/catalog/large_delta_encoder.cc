#include "config/catalog/large_delta_encoder.h"

#include <vector>

#include "base/work_sizes.h"
#include "routing/routing_delta.h"
#include "runtime/executor.h"

namespace waybill::config {
namespace {

using routing::RangeView;
using routing::RoutingDelta;

constexpr std::size_t max_inline_range_count = 4 * work_sizes::slice_item_count;

void append_views(const RoutingDelta& delta, std::vector<RangeView>& views) {
  for (const routing::RangeRun& run : delta.runs()) {
    for (int index = 0; index < run.versions_size(); ++index)
      views.push_back(routing::get_range(run, index));
  }
}

// Appends the ranges of `changes`, and those of `slices` that none of them has replaced.
void merge_ranges(const std::vector<RoutingDelta>& slices, const RoutingDelta& changes,
                  RoutingDelta& merged) {
  std::vector<RangeView> copied;
  std::vector<RangeView> changed;
  for (const RoutingDelta& slice : slices) append_views(slice, copied);
  append_views(changes, changed);
  auto next = changed.begin();
  for (const RangeView& range : copied) {
    for (; next != changed.end() && next->max <= range.min; ++next) append_range(merged, *next);
    if (next == changed.end() || next->min >= range.max) append_range(merged, range);
  }
  for (; next != changed.end(); ++next) append_range(merged, *next);
}

}  // namespace

bool LargeDeltaEncoder::is_large(const RangeMap& ranges, RoutingVersion from_version) {
  return ranges.has_more_changes_than(max_inline_range_count, from_version);
}

Task<std::shared_ptr<const LargeDeltaEncoder::Encoding>> LargeDeltaEncoder::encode_delta(
    const Collection& collection, RoutingVersion from_version) {
  const messages::CollectionReference reference = collection.make_reference();
  const routing::RoutingPosition minimum = collection.get_table().get_position();
  const Mutex::Lock lock = co_await mutex_.lock();
  if (!catalog_.resolve_collection(reference).ok()) co_return nullptr;
  if (!last_encoding_ || last_encoding_->from_version != from_version ||
      last_encoding_->position.incarnation != minimum.incarnation ||
      last_encoding_->position < minimum) {
    last_encoding_ = co_await make_encoding(reference, from_version);
  }
  co_return last_encoding_;
}

Task<std::shared_ptr<const LargeDeltaEncoder::Encoding>> LargeDeltaEncoder::make_encoding(
    messages::CollectionReference reference, RoutingVersion from_version) {
  const RangeMap* ranges = &catalog_.resolve_collection(reference).value()->ranges;
  const RoutingVersion start_version = ranges->get_table().get_version();
  std::vector<RoutingDelta> slices;
  for (std::string position; position != document::key_space_max;) {
    RoutingDelta& slice = slices.emplace_back();
    std::size_t range_count = 0;
    std::string_view end;
    ranges->get_table().visit_ranges(
        position, document::key_space_max, [&](const RangeView& range) {
          if (range.version > from_version && range.version <= start_version)
            append_range(slice, range);
          end = range.max;
          return ++range_count < work_sizes::slice_item_count;
        });
    position = end;
    co_await yield_if_needed(runtime_, range_count);
    const Result<const Collection*> collection = catalog_.resolve_collection(reference);
    // A rebuild can replace the catalog by an earlier one.
    if (!collection.ok() || (*collection)->get_table().get_version() < start_version) {
      destroy_in_background(runtime_, std::move(slices));
      co_return nullptr;
    }
    ranges = &(*collection)->ranges;
  }
  const routing::RoutingTable& table = ranges->get_table();
  Encoding encoding{table.get_position(), get_catalog_time_(), from_version};
  RoutingDelta header;
  header.set_incarnation(reference.incarnation());
  header.set_from_version(to_underlying(from_version));
  header.set_to_version(to_underlying(table.get_version()));
  if (from_version == RoutingVersion{}) *header.mutable_metadata() = table.get_metadata();
  table.add_shard_versions_since(from_version, header);
  auto serialize = [header = std::move(header), slices = std::move(slices),
                    changes = ranges->make_delta_since(start_version)]() mutable {
    RoutingDelta merged = std::move(header);
    merge_ranges(std::exchange(slices, {}), changes, merged);
    return merged.SerializeAsString();
  };
  encoding.bytes = co_await run_in_background(runtime_, ThreadPool::compute, std::move(serialize));
  co_return std::make_shared<const Encoding>(std::move(encoding));
}

}  // namespace waybill::config
