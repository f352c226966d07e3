#include "bench/latency_histogram.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <cmath>

namespace waybill::bench {
namespace {

constexpr int precision_bits = 6;

std::size_t get_bucket(std::uint64_t value) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - precision_bits - 1);
  return (std::size_t{1} << precision_bits) * shift + (value >> shift);
}

std::uint64_t get_upper_bound(std::size_t bucket) {
  const std::size_t shift = std::max<std::size_t>(bucket >> precision_bits, 1) - 1;
  return ((bucket - (shift << precision_bits) + 1) << shift) - 1;
}

}  // namespace

void LatencyHistogram::record_latency(std::uint64_t latency_us, std::uint64_t count) {
  const std::size_t bucket = get_bucket(latency_us);
  if (bucket >= bucket_counts_.size()) bucket_counts_.resize(bucket + 1);
  bucket_counts_[bucket] += count;
  count_ += count;
  max_us_ = std::max(max_us_, latency_us);
}

void LatencyHistogram::add_histogram(const LatencyHistogram& other) {
  for (std::size_t bucket = 0; bucket < other.bucket_counts_.size(); ++bucket) {
    record_latency(std::min(get_upper_bound(bucket), other.max_us_), other.bucket_counts_[bucket]);
  }
}

std::uint64_t LatencyHistogram::get_quantile_us(double quantile) const {
  const auto rank = static_cast<std::uint64_t>(std::ceil(quantile * static_cast<double>(count_)));
  std::uint64_t cumulative_count = 0;
  for (std::size_t bucket = 0; bucket < bucket_counts_.size(); ++bucket) {
    cumulative_count += bucket_counts_[bucket];
    if (cumulative_count >= rank) return std::min(get_upper_bound(bucket), max_us_);
  }
  return 0;
}

std::string LatencyHistogram::to_json(bool includes_buckets) const {
  std::string json =
      fmt::format(R"({{"count":{},"p50_us":{},"p99_us":{},"p999_us":{},"max_us":{})", count_,
                  get_quantile_us(0.5), get_quantile_us(0.99), get_quantile_us(0.999), max_us_);
  if (includes_buckets) {
    std::vector<std::string> entries;
    for (std::size_t bucket = 0; bucket < bucket_counts_.size(); ++bucket) {
      if (bucket_counts_[bucket] == 0) continue;
      entries.push_back(fmt::format(R"("{}":{})", std::min(get_upper_bound(bucket), max_us_),
                                    bucket_counts_[bucket]));
    }
    json += fmt::format(R"(,"buckets":{{{}}})", fmt::join(entries, ","));
  }
  return json + "}";
}

Result<LatencyHistogram> LatencyHistogram::from_document(document::DocumentView fields) {
  const document::ValueView buckets = fields.get("buckets");
  if (!buckets.is_document()) return make_error(ErrorCode::bad_value, "a histogram has no buckets");
  LatencyHistogram histogram;
  for (const auto& [name, count] : buckets.as_document()) {
    std::uint64_t latency_us = 0;
    if (std::from_chars(name.begin(), name.end(), latency_us).ptr != name.end() ||
        !count.is_integer() || count.to_int64() < 0) {
      return make_error(ErrorCode::bad_value, "histogram bucket '{}' is malformed", name);
    }
    histogram.record_latency(latency_us, count.to_int64());
  }
  return histogram;
}

}  // namespace waybill::bench
