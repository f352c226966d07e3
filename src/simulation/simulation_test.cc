#include "simulation/simulation.h"

#include <gtest/gtest.h>

#include <array>

namespace waybill::simulation {
namespace {

TEST(Simulation, SeedDeterminesTrace) {
  const SimulationReport report = run_simulation(1);
  EXPECT_EQ(run_simulation(1).trace_hash, report.trace_hash);
  EXPECT_NE(run_simulation(2).trace_hash, report.trace_hash);
  EXPECT_GT(
      std::ranges::count(report.history, checker::Outcome::completed, &checker::Operation::outcome),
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

// Every seed that has failed on some commit. A change to the code changes what a seed does, so each
// bug that a seed found also has a scenario, a unit test or an entry in tests/mutations.
constexpr auto once_failed_seeds = std::to_array<std::uint64_t>(
    {117,  169,  189,  225,  245,  246,  266,  307,  321,  333,  339,  349,  445,  452,
     496,  511,  527,  533,  537,  558,  585,  591,  602,  626,  636,  659,  663,  679,
     699,  765,  829,  855,  856,  875,  919,  979,  1027, 1084, 1125, 1160, 1172, 1199,
     1227, 1241, 1307, 1356, 1433, 1436, 1473, 1474, 1485, 1489, 1653});

INSTANTIATE_TEST_SUITE_P(OnceFailed, SimulationSeed, testing::ValuesIn(once_failed_seeds),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace waybill::simulation
