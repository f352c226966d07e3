// The cost of a routing table for a given number of ranges, with keys shaped like tracking numbers.

#include <benchmark/benchmark.h>
#include <malloc.h>

#include <random>
#include <vector>

#include "document/builder.h"
#include "document/key_encoding.h"
#include "routing/routing_delta.h"

namespace waybill::routing {
namespace {

constexpr std::uint32_t shard_count = 60;

std::string make_bound(std::int64_t index, std::int64_t range_count) {
  if (index == 0) return std::string(document::key_space_min);
  if (index == range_count) return std::string(document::key_space_max);
  document::Builder builder;
  const std::string bound =
      builder.append_string("", fmt::format("RV{:016}", index * 4000)).finish();
  return document::encode_key(document::DocumentView(bound).get(""));
}

RoutingDelta make_full_map(std::int64_t range_count) {
  RoutingDelta map;
  map.set_to_version(1);
  for (std::int64_t index = 0; index < range_count; ++index) {
    append_range(map, {make_bound(index, range_count), make_bound(index + 1, range_count),
                       ShardId(1 + index % shard_count), RoutingVersion{1}});
  }
  return map;
}

// Parses and applies the delta of one migration of a random range.
void apply_migration(benchmark::State& state) {
  const std::int64_t range_count = state.range(0);
  RoutingTable table = RoutingTable::create(make_full_map(range_count)).value();
  std::mt19937 random(1);
  std::vector<std::string> encoded_deltas;
  for (std::uint64_t version = 2; std::ssize(encoded_deltas) < state.max_iterations; ++version) {
    const auto index = static_cast<std::int64_t>(random() % range_count);
    RoutingDelta delta;
    delta.set_from_version(version - 1);
    delta.set_to_version(version);
    append_range(delta, {make_bound(index, range_count), make_bound(index + 1, range_count),
                         ShardId(1 + random() % shard_count), RoutingVersion{version}});
    for (int count = 0; count < 2; ++count) {
      ShardVersionRecord& record = *delta.add_shard_versions();
      record.set_shard_id(1 + random() % shard_count);
      record.set_shard_version(version);
    }
    encoded_deltas.push_back(delta.SerializeAsString());
  }
  auto next = encoded_deltas.begin();
  for ([[maybe_unused]] auto iteration : state) {
    RoutingDelta delta;
    CHECK(delta.ParseFromString(*next++) && table.apply_delta(delta).ok());
  }
  state.counters["delta_bytes"] = static_cast<double>(encoded_deltas.back().size());
}

// Parses a full map and builds the table.
void load_full_map(benchmark::State& state) {
  const std::string encoded = make_full_map(state.range(0)).SerializeAsString();
  for ([[maybe_unused]] auto iteration : state) {
    RoutingDelta map;
    CHECK(map.ParseFromString(encoded));
    const std::size_t bytes_before = mallinfo2().uordblks;
    const RoutingTable table = RoutingTable::create(map).value();
    state.counters["table_bytes"] = static_cast<double>(mallinfo2().uordblks - bytes_before);
  }
  state.counters["map_bytes"] = static_cast<double>(encoded.size());
}

void find_owner(benchmark::State& state) {
  const RoutingTable table = RoutingTable::create(make_full_map(state.range(0))).value();
  std::mt19937 random(1);
  std::vector<std::string> keys(std::size_t{1} << 16);
  for (std::string& key : keys) {
    key = make_bound(static_cast<std::int64_t>(random() % state.range(0)), state.range(0));
  }
  std::size_t index = 0;
  for ([[maybe_unused]] auto iteration : state) {
    benchmark::DoNotOptimize(table.find_owner(keys[index++ % keys.size()]));
  }
}

BENCHMARK(apply_migration)->Arg(50'000)->Arg(500'000)->Iterations(20'000);
BENCHMARK(load_full_map)->Arg(50'000)->Arg(500'000)->Unit(benchmark::kMillisecond);
BENCHMARK(find_owner)->Arg(50'000)->Arg(500'000);

}  // namespace
}  // namespace waybill::routing
