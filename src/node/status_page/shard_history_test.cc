#include "node/status_page/shard_history.h"

#include <gtest/gtest.h>

#include "document/bson.h"
#include "simulated_runtime/simulated_runtime.h"

namespace waybill::node {
namespace {

std::vector<double> get_values(const std::string& history, std::string_view path) {
  std::vector<double> values;
  const document::DocumentView shard =
      document::DocumentView(history).get("shards").as_document().get("0").as_document();
  for (const auto& [index, value] : shard.get(path).as_document())
    values.push_back(value.as_double());
  return values;
}

TEST(ShardHistoryTest, KeepsEachIntervalsFiguresForTenMinutes) {
  simulated_runtime::World world(1);
  simulated_runtime::SimulatedRuntime runtime(world, "router");
  ShardHistory history(runtime);
  TaskGroup tasks(runtime);
  tasks.spawn(history.run_sampling());
  world.run_for(3s);

  const char* labels = R"(shard="shard0",kind="write")";
  Histogram& writes =
      runtime.get_metrics().get_histogram("waybill_shard_request_duration_seconds", "", labels);
  for (int index = 0; index < 200; ++index) writes.record_duration(index < 197 ? 1ms : 60ms);
  runtime.get_metrics().get_counter("waybill_shard_request_errors_total", "", labels).increment(4);
  world.run_for(4s);
  const std::string recent = history.describe_history();
  EXPECT_EQ(get_values(recent, "calls_per_second"), (std::vector<double>{0, 100, 0}));
  EXPECT_EQ(get_values(recent, "errors_per_second"), (std::vector<double>{0, 2, 0}));
  EXPECT_EQ(get_values(recent, "write_p99_ms"), (std::vector<double>{0, 65.54, 0}));
  EXPECT_EQ(get_values(recent, "read_p99_ms"), (std::vector<double>{0, 0, 0}));

  world.run_for(11min);
  const std::vector<double> rates = get_values(history.describe_history(), "calls_per_second");
  EXPECT_NEAR(rates.size(), 300, 1);
  EXPECT_EQ(std::ranges::max(rates), 0);
}

}  // namespace
}  // namespace waybill::node
