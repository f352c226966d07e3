#include "bench/report.h"

#include <gtest/gtest.h>

namespace waybill::bench {
namespace {

TEST(LatencyHistogramTest, QuantilesAreWithinOneBucket) {
  LatencyHistogram histogram;
  for (std::uint64_t latency_us = 1; latency_us <= 100'000; ++latency_us) {
    histogram.record_latency(latency_us);
  }
  for (const std::uint64_t expected_us : {100, 1000, 50'000, 99'000}) {
    const std::uint64_t actual_us =
        histogram.get_quantile_us(static_cast<double>(expected_us) / 1e5);
    EXPECT_GE(actual_us, expected_us);
    EXPECT_LE(actual_us, expected_us + expected_us / 64);
  }
  EXPECT_EQ(histogram.get_quantile_us(1), 100'000);
}

TEST(ReportTest, MergingFilesEqualsRecordingTogether) {
  Report together;
  Report merged;
  for (const std::int64_t generator : {1, 2}) {
    Report report;
    for (std::uint64_t step = 1; step < 1000; ++step) {
      report.latencies["read"].record_latency(step * step * generator);
      together.latencies["read"].record_latency(step * step * generator);
    }
    report.totals["operations"] = 999;
    report.max_stall_us["shard0"] = generator;
    report.server_cpu_us_by_process["host:1"] = 5000;
    merged.add_report(*Report::parse_json(report.to_json(true)));
  }
  together.totals["operations"] = 1998;
  together.max_stall_us["shard0"] = 2;
  together.server_cpu_us_by_process["host:1"] = 5000;
  EXPECT_EQ(merged.to_json(false), together.to_json(false));
}

TEST(ReportTest, RefusesAReportWithoutDetails) {
  EXPECT_FALSE(Report::parse_json(Report().to_json(false)).ok());
}

}  // namespace
}  // namespace waybill::bench
