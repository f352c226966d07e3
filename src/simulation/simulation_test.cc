#include "simulation/simulation.h"

#include <gtest/gtest.h>

#include <array>

#include "simulation/fault_injector.h"

namespace waybill::simulation {
namespace {

TEST(Simulation, SeedDeterminesTrace) {
  // A loss seed records no history.
  const SimulationOptions options = {.behaviors = {.disabled_names = {"lost_ranges"}}};
  const SimulationReport report = run_simulation(1, options);
  EXPECT_EQ(run_simulation(1, options).trace_hash, report.trace_hash);
  EXPECT_NE(run_simulation(2, options).trace_hash, report.trace_hash);
  EXPECT_GT(
      std::ranges::count(report.history, checker::Outcome::completed, &checker::Operation::outcome),
      0);
}

TEST(Simulation, DiskFaultExcusesOnlyTheErrorsThatItCauses) {
  const std::string corruption = make_error(ErrorCode::corruption, "checksum mismatch").to_string();
  EXPECT_TRUE(is_caused_by_disk_fault("cannot write the log: simulated sync failure", false));
  EXPECT_FALSE(is_caused_by_disk_fault("cannot write the log: the simulated disk is full", false));
  EXPECT_TRUE(is_caused_by_disk_fault("storage failed: " + corruption, true));
  EXPECT_FALSE(is_caused_by_disk_fault("storage failed: " + corruption, false));
  EXPECT_FALSE(is_caused_by_disk_fault("cannot apply an entry: simulated read failure", false));
  EXPECT_FALSE(is_caused_by_disk_fault("the log of primary a lacks the committed entry 7", true));
}

class SimulationSeed : public testing::TestWithParam<std::uint64_t> {};

TEST_P(SimulationSeed, KeepsEveryPromise) {
  for (const checker::Violation& violation : run_simulation(GetParam()).violations) {
    ADD_FAILURE() << violation.checker << ": " << violation.description;
  }
}

INSTANTIATE_TEST_SUITE_P(Fixed, SimulationSeed, testing::Range<std::uint64_t>(1, 21),
                         testing::PrintToStringParamName());

class EmphasizedBehavior : public testing::TestWithParam<const char*> {};

// The fixed seeds rarely draw these.
TEST_P(EmphasizedBehavior, KeepsEveryPromise) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    SimulationOptions options = {.behaviors = {.emphasized_names = {GetParam()}}};
    // These kinds of seed inject none of the other behaviors.
    for (const std::string kind : {"load", "lost_ranges"}) {
      if (kind != GetParam()) options.behaviors.disabled_names.insert(kind);
    }
    for (const checker::Violation& violation : run_simulation(seed, options).violations) {
      ADD_FAILURE() << "seed " << seed << ": " << violation.checker << ": "
                    << violation.description;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Rare, EmphasizedBehavior,
                         testing::Values("load", "host_move", "freeze", "emptied_set",
                                         "corrupted_set", "serial_writes", "catalog_commands",
                                         "revocations", "lost_ranges", "emptied_majority"),
                         [](const auto& test) { return std::string(test.param); });

// Every seed that has failed on some commit. A change to the code changes what a seed does, so a
// bug that a seed finds also needs a scenario, a unit test or an entry in tests/mutations.
constexpr auto once_failed_seeds = std::to_array<std::uint64_t>(
    {69,      105,     117,     137,     163,    169,  189,  225,     245,     246,     266,
     307,     314,     321,     330,     331,    333,  339,  344,     349,     390,     445,
     452,     484,     493,     496,     511,    527,  532,  533,     537,     558,     575,
     585,     591,     593,     602,     619,    626,  636,  649,     659,     663,     679,
     699,     749,     765,     829,     855,    856,  873,  875,     919,     979,     1027,
     1084,    1125,    1144,    1160,    1172,   1199, 1227, 1241,    1307,    1356,    1433,
     1436,    1457,    1473,    1474,    1485,   1489, 1653, 1023812, 1030002, 1047220, 1060743,
     1061266, 1069838, 1098126, 7022598, 7035917});

INSTANTIATE_TEST_SUITE_P(OnceFailed, SimulationSeed, testing::ValuesIn(once_failed_seeds),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace waybill::simulation
