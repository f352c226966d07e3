#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "document/bson.h"

namespace waybill::bench {

// Counts latencies in buckets that are at most 1/64 of their value wide. Histograms add up exactly,
// so percentiles over several threads or generators are as accurate as over one.
class LatencyHistogram {
 public:
  void record_latency(std::uint64_t latency_us, std::uint64_t count = 1);
  void add_histogram(const LatencyHistogram& other);

  std::uint64_t get_count() const { return count_; }
  // Returns the upper bound of the bucket that holds the quantile, or 0 if there is no sample.
  std::uint64_t get_quantile_us(double quantile) const;

  // Returns an object with the count and percentiles; from_document requires the buckets too.
  std::string to_json(bool includes_buckets) const;
  static Result<LatencyHistogram> from_document(document::DocumentView fields);

 private:
  std::vector<std::uint64_t> bucket_counts_;
  std::uint64_t count_ = 0;
  std::uint64_t max_us_ = 0;
};

}  // namespace waybill::bench
