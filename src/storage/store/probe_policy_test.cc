#include "storage/store/probe_policy.h"

#include <gtest/gtest.h>

namespace waybill::storage {
namespace {

TEST(ProbePolicyTest, SamplesWhileMostProbesFailAndResumesAfterwards) {
  ProbePolicy policy(0.5);
  const auto count_probes = [&](bool has_failed) {
    int probe_count = 0;
    for (int count = 0; count < 3200; ++count) {
      if (!policy.should_probe()) continue;
      policy.record_probe(has_failed);
      ++probe_count;
    }
    return probe_count;
  };
  count_probes(true);
  EXPECT_EQ(count_probes(true), 100);
  count_probes(false);
  EXPECT_EQ(count_probes(false), 3200);
}

}  // namespace
}  // namespace waybill::storage
