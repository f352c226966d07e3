// What it costs to free removed ranges in RocksDB. See journal/reclamation.md.
//
//   RANGES           ranges in the store; the first 6 bytes of a key name its range (default 50)
//   RANGE_MIB        size of a range (default 80)
//   REMOVED_RANGES   evenly spaced ranges to remove (default 5)
//   ROCKSDB_OPTIONS  see make_rocksdb_engine_factory

#include <benchmark/benchmark.h>

#include <filesystem>
#include <map>
#include <random>
#include <thread>

#include "storage/benchmark_support.h"
#include "storage/rocksdb/rocksdb_engine.h"

namespace waybill::storage {
namespace {

constexpr std::size_t value_bytes = 2000;
constexpr std::size_t batch_bytes = 128 * mebibyte;

std::string make_range_key(std::uint64_t range) { return fmt::format("d{:05}", range); }

void write_batch(Engine& engine, std::uint64_t range_count, std::mt19937_64& random) {
  std::map<std::string, std::string> values;
  while (values.size() < batch_bytes / value_bytes) {
    std::string& value = values[make_range_key(random() % range_count) + std::to_string(random())];
    while (value.size() < value_bytes) append_little_endian(value, random());
  }
  EngineBatch batch{.entries = {{"", "metadata"}}, .hints = {.is_bulk = true}};
  for (const auto& [key, value] : values) batch.entries.push_back({key, value});
  CHECK(engine.write(batch).ok());
}

// Returns the size of the files, and the time until it last changed.
std::pair<double, double> wait_until_settled(Engine& engine) {
  const auto start_time = std::chrono::steady_clock::now();
  auto change_time = start_time;
  std::uint64_t file_bytes = 0;
  std::uint64_t written_bytes = 0;
  while (std::chrono::steady_clock::now() < change_time + 3s) {
    const std::uint64_t new_file_bytes = engine.run_maintenance(false).file_bytes;
    const std::uint64_t new_written_bytes = read_process_counter("io", "wchar:");
    if (new_file_bytes != file_bytes || new_written_bytes != written_bytes) {
      change_time = std::chrono::steady_clock::now();
    }
    file_bytes = new_file_bytes;
    written_bytes = new_written_bytes;
    std::this_thread::sleep_for(100ms);
  }
  return {double(file_bytes) / mebibyte,
          std::chrono::duration<double>(change_time - start_time).count()};
}

double read_io_mib(const std::string& name) {
  return double(read_process_counter("io", name)) / mebibyte;
}

void measure_reclamation(benchmark::State& state) {
  std::string directory = std::filesystem::temp_directory_path() / "waybill-benchmark-XXXXXX";
  CHECK(mkdtemp(directory.data()) != nullptr);
  const std::uint64_t range_count = std::stoull(get_variable("RANGES", "50"));
  const std::uint64_t total_bytes =
      range_count * std::stoull(get_variable("RANGE_MIB", "80")) * mebibyte;
  const std::uint64_t removed_count = std::stoull(get_variable("REMOVED_RANGES", "5"));
  while (state.KeepRunning()) {
    const auto engine = *make_rocksdb_engine_factory(get_variable("ROCKSDB_OPTIONS", ""))
                             .open_engine(directory, {64 * mebibyte});
    std::mt19937_64 random(1);
    for (std::uint64_t bytes = 0; bytes < total_bytes; bytes += batch_bytes)
      write_batch(*engine, range_count, random);
    const double initial_mib = wait_until_settled(*engine).first;
    const double load_written_mib = read_io_mib("wchar:");
    const double load_read_mib = read_io_mib("rchar:");
    state.counters["files"] = double(engine->list_files().size());

    EngineBatch removal{.entries = {{"", "metadata"}}};
    for (std::uint64_t index = 0; index < removed_count; ++index) {
      const std::uint64_t range = index * range_count / removed_count;
      removal.removed_ranges.push_back({make_range_key(range), make_range_key(range + 1)});
    }
    CHECK(engine->write(removal).ok());
    const auto [final_mib, seconds] = wait_until_settled(*engine);
    state.counters["load_written_mib"] = load_written_mib;
    state.counters["freed_mib"] = initial_mib - final_mib;
    state.counters["read_mib"] = read_io_mib("rchar:") - load_read_mib;
    state.counters["written_mib"] = read_io_mib("wchar:") - load_written_mib;
    state.counters["seconds"] = seconds;
  }
  std::filesystem::remove_all(directory);
}

BENCHMARK(measure_reclamation)->Iterations(1);

}  // namespace
}  // namespace waybill::storage
