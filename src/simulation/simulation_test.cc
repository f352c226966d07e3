#include "simulation/simulation.h"

#include <gtest/gtest.h>

namespace waybill::simulation {
namespace {

TEST(Simulation, SeedDeterminesTrace) {
  const SimulationReport report = run_simulation(1);
  EXPECT_EQ(run_simulation(1).trace_hash, report.trace_hash);
  EXPECT_NE(run_simulation(2).trace_hash, report.trace_hash);
  EXPECT_GT(std::ranges::count(report.history, checker::Outcome::completed,
                               &checker::Operation::outcome),
            0);
}

class SimulationSeed : public testing::TestWithParam<std::uint64_t> {};

TEST_P(SimulationSeed, KeepsEveryPromise) {
  for (const checker::Violation& violation : run_simulation(GetParam()).violations) {
    ADD_FAILURE() << violation.checker << ": " << violation.description;
  }
}

INSTANTIATE_TEST_SUITE_P(Fixed, SimulationSeed, testing::Range<std::uint64_t>(1, 21),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace waybill::simulation
