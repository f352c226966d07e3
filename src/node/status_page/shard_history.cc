#include "node/status_page/shard_history.h"

#include <absl/strings/str_split.h>

#include <cmath>
#include <numeric>
#include <vector>

#include "base/check.h"
#include "document/builder.h"

namespace waybill::node {
namespace {

struct Labels {
  std::string shard;
  bool is_write = false;
};

// Parses shard="NAME",kind="KIND". A shard's name has no quotation marks.
Labels parse_labels(const std::string& text) {
  const std::vector<std::string> parts = absl::StrSplit(text, '"');
  CHECK(parts.size() == 5 && parts[0] == "shard=", "labels={}", text);
  return {parts[1], parts[3] == "write"};
}

// Returns the upper bound of the bucket that holds the p99 of `call_count` > 0 calls.
Duration find_p99(const Histogram::Buckets& buckets, std::uint64_t call_count) {
  std::size_t index = 0;
  for (std::uint64_t count = buckets[0]; count * 100 < call_count * 99;) count += buckets[++index];
  return Histogram::get_upper_bound(index);
}

}  // namespace

Task<> ShardHistory::run_sampling() {
  while (true) {
    const MonotonicTime start_time = runtime_.get_monotonic_time();
    co_await sleep_for(runtime_, sample_interval);
    record_sample(runtime_.get_monotonic_time() - start_time);
  }
}

std::map<std::string, ShardHistory::Totals> ShardHistory::read_totals() const {
  const MetricsRegistry& metrics = runtime_.get_metrics();
  std::map<std::string, Totals> totals;
  for (const auto& [text, series] : metrics.list_series("waybill_shard_request_duration_seconds")) {
    const Labels labels = parse_labels(text);
    Histogram::Buckets& sums = totals[labels.shard].buckets[labels.is_write ? 1 : 0];
    std::ranges::transform(sums, std::get<Histogram>(series).get_buckets(), sums.begin(),
                           std::plus());
  }
  for (const auto& [text, series] : metrics.list_series("waybill_shard_request_errors_total")) {
    totals[parse_labels(text).shard].error_count += std::get<Counter>(series).get_value();
  }
  return totals;
}

ShardHistory::Figures ShardHistory::compute_figures(const Totals& previous, const Totals& current,
                                                    Duration interval) {
  const auto get_rate = [&](std::uint64_t count) {
    return float(double(count) / to_seconds(interval));
  };
  Figures figures{.errors_per_second = get_rate(current.error_count - previous.error_count)};
  for (std::size_t kind = 0; kind < current.buckets.size(); ++kind) {
    Histogram::Buckets buckets;
    std::ranges::transform(current.buckets[kind], previous.buckets[kind], buckets.begin(),
                           std::minus());
    const std::uint64_t call_count = std::reduce(buckets.begin(), buckets.end());
    figures.calls_per_second += get_rate(call_count);
    if (call_count > 0)
      figures.p99_ms[kind] = float(to_seconds(find_p99(buckets, call_count)) * 1000);
  }
  return figures;
}

void ShardHistory::record_sample(Duration interval) {
  for (const auto& [name, totals] : read_totals()) {
    Shard& shard = shards_[name];
    shard.samples.resize(sample_times_.size());
    shard.samples.push_back(compute_figures(std::exchange(shard.totals, totals), totals, interval));
  }
  sample_times_.push_back(runtime_.get_monotonic_time());
  while (sample_times_.back() - sample_times_.front() > retention) {
    sample_times_.pop_front();
    for (auto& [name, shard] : shards_) shard.samples.pop_front();
  }
}

std::string ShardHistory::describe_history() const {
  document::Builder builder;
  // Rounding keeps the JSON text short.
  const auto append_rounded = [&](double value) {
    builder.append_double("", std::round(value * 100) / 100);
  };
  builder.begin_array("ages_s");
  const MonotonicTime now = runtime_.get_monotonic_time();
  for (const MonotonicTime time : sample_times_) append_rounded(to_seconds(now - time));
  builder.end_nested().begin_array("shards");
  for (const auto& [name, shard] : shards_) {
    builder.begin_document("").append_string("name", name).begin_array("calls_per_second");
    for (const Figures& figures : shard.samples) append_rounded(figures.calls_per_second);
    builder.end_nested().begin_array("errors_per_second");
    for (const Figures& figures : shard.samples) append_rounded(figures.errors_per_second);
    for (const std::size_t kind : {0, 1}) {
      builder.end_nested().begin_array(kind == 0 ? "read_p99_ms" : "write_p99_ms");
      for (const Figures& figures : shard.samples) append_rounded(figures.p99_ms[kind]);
    }
    builder.end_nested().end_nested();
  }
  return builder.end_nested().finish();
}

}  // namespace waybill::node
