// CPU per operation of one member's storage under the tracking workload, background work included.
// The environment variables DOCUMENTS, OPERATIONS, CACHE_MIB and ROCKSDB_OPTIONS set the scenario.
// EVICTION_MS empties the page cache at that interval, and PROBE_FAILURE_SHARE sets ProbePolicy.

#include <benchmark/benchmark.h>
#include <fcntl.h>

#include <cmath>
#include <filesystem>
#include <fstream>
#include <future>
#include <random>
#include <thread>

#include "runtime/real/posix.h"
#include "runtime/real/real_runtime.h"
#include "storage/benchmark_support.h"
#include "storage/rocksdb/rocksdb_engine.h"
#include "storage/store/store.h"

namespace waybill::storage {
namespace {

constexpr std::size_t document_bytes = 2000;
constexpr std::size_t concurrency = 32;

// Of 100 operations, 80 read, 16 update and 4 insert; a follower sees only the writes. The rank of
// a key by age follows Zipf's law.
class Workload {
 public:
  struct Operation {
    std::string key;
    bool is_write = true;
  };

  using Draw = Operation (Workload::*)();

  explicit Workload(bool is_follower) : is_follower_(is_follower) {}

  Operation draw_insert() { return {make_key(++document_count_)}; }

  Operation draw_uniform_update() { return {make_key(random_() % document_count_ + 1)}; }

  Operation draw_operation() {
    const std::uint64_t choice = random_() % (is_follower_ ? 20 : 100);
    if (choice < 4) return draw_insert();
    const auto rank =
        std::uint64_t(std::pow(double(document_count_), std::uniform_real_distribution()(random_)));
    return {make_key(document_count_ + 1 - rank), choice < 20};
  }

  // LZ4 halves a new document. An update changes a few bytes.
  std::string make_document(const Value& previous) {
    std::string document = previous ? *previous : std::string(document_bytes, 'x');
    for (std::size_t offset = 0; offset < (previous ? 32 : document_bytes - 32); offset += 32) {
      store_little_endian(&document[offset], random_());
      store_little_endian(&document[offset + 8], std::uint32_t(random_()));
    }
    return document;
  }

 private:
  static std::string make_key(std::uint64_t number) {
    return fmt::format("document/{:016x}", number * 0x9E3779B97F4A7C15);
  }

  bool is_follower_;
  std::mt19937_64 random_{std::random_device()()};
  std::uint64_t document_count_ = 0;
};

// Reads and writes through a Store.
class StoreDriver {
 public:
  explicit StoreDriver(const std::string& directory)
      : store_(*Store::open(
            runtime_, directory, make_rocksdb_engine_factory(get_variable("ROCKSDB_OPTIONS", "")),
            {.cache_bytes = std::stoull(get_variable("CACHE_MIB", "1024")) * mebibyte,
             .max_probe_failure_share = std::stod(get_variable("PROBE_FAILURE_SHARE", "0.5"))})) {}

  void run_operations(Workload& workload, std::uint64_t count, Workload::Draw draw) {
    TaskGroup clients(runtime_);
    for (std::size_t client = 0; client < concurrency; ++client) {
      clients.spawn(run_client(workload, count / concurrency, draw));
    }
    runtime_.run_task(clients.wait_until_empty());
    CHECK(runtime_.run_task(store_->flush()).ok());
  }

  std::uint64_t count_reads(std::string_view source) {
    return runtime_.get_metrics()
        .get_counter("waybill_storage_reads_total", "", fmt::format("source=\"{}\"", source))
        .get_value();
  }
  // The store's maintenance runs on the loop.
  void run_idle_loop(Duration duration) { runtime_.run_task(sleep_on_loop(duration)); }
  void wait_for_compactions() {
    for (std::clock_t previous = 0; std::clock() - previous > CLOCKS_PER_SEC / 25;) {
      previous = std::clock();
      run_idle_loop(2s);
    }
  }
  void scan_documents() { CHECK(store_->get_snapshot().compute_digest().ok()); }

 private:
  Task<> sleep_on_loop(Duration duration) { co_await sleep_for(runtime_, duration); }

  Task<> run_client(Workload& workload, std::uint64_t count, Workload::Draw draw) {
    for (; count > 0; --count) {
      auto [key, is_write] = (workload.*draw)();
      co_await store_->wait_for_capacity();
      const Result<Value> value = co_await store_->get(key);
      if (count % 4 == 0) co_await yield(runtime_);
      if (!is_write) continue;
      WriteBatch batch;
      batch.put(std::move(key), workload.make_document(*value));
      store_->apply(std::move(batch), {store_->get_applied_index() + 1});
    }
  }

  RealRuntime runtime_;
  std::unique_ptr<Store> store_;
};

double get_thread_cpu_us() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return double(time.tv_sec) * 1e6 + double(time.tv_nsec) / 1e3;
}

// Returns its own CPU time.
double evict_files(const std::string& directory, const std::atomic<bool>& is_finished) {
  const Duration interval = std::stoi(get_variable("EVICTION_MS", "0")) * 1ms;
  while (interval > 0ms && !is_finished) {
    for (const auto& entry : std::filesystem::directory_iterator(directory + "/engine-1")) {
      const FileDescriptor file(open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
      posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
    }
    std::this_thread::sleep_for(interval);
  }
  return get_thread_cpu_us();
}

double measure_file_mib(const std::string& directory) {
  std::uint64_t byte_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(directory + "/engine-1")) {
    // A compaction may have deleted the file.
    std::error_code error;
    const std::uint64_t file_bytes = entry.file_size(error);
    if (!error) byte_count += file_bytes;
  }
  return double(byte_count) / mebibyte;
}

// Returns the largest size of the files during `run_phase` and the compactions that it causes.
double measure_peak_file_mib(StoreDriver& driver, const std::string& directory,
                             const std::function<void()>& run_phase) {
  std::atomic<bool> is_finished = false;
  auto peak_mib = std::async(std::launch::async, [&] {
    double max_mib = 0;
    for (; !is_finished; std::this_thread::sleep_for(250ms)) {
      max_mib = std::max(max_mib, measure_file_mib(directory));
    }
    return max_mib;
  });
  run_phase();
  driver.wait_for_compactions();
  is_finished = true;
  return peak_mib.get();
}

// A bulk load, OPERATIONS updates of uniformly drawn documents, and a full compaction.
void measure_disk_use(benchmark::State& state) {
  std::string directory = std::filesystem::temp_directory_path() / "waybill-benchmark-XXXXXX";
  CHECK(mkdtemp(directory.data()) != nullptr);
  while (state.KeepRunning()) {
    Workload workload(true);
    StoreDriver driver(directory);
    const auto measure_phase = [&](const char* count_variable, Workload::Draw draw) {
      const std::uint64_t count = std::stoull(get_variable(count_variable, "4000000"));
      return measure_peak_file_mib(driver, directory,
                                   [&] { driver.run_operations(workload, count, draw); });
    };
    state.counters["load_peak_mib"] = measure_phase("DOCUMENTS", &Workload::draw_insert);
    state.counters["update_peak_mib"] = measure_phase("OPERATIONS", &Workload::draw_uniform_update);
    state.counters["written_mib"] = double(read_process_counter("io", "wchar:")) / mebibyte;
    state.counters["cpu_seconds"] = double(std::clock()) / CLOCKS_PER_SEC;
    state.counters["compaction_peak_mib"] = measure_peak_file_mib(driver, directory, [&] {
      std::ofstream(directory + "/compact").close();
      while (std::filesystem::exists(directory + "/compact")) driver.run_idle_loop(100ms);
    });
    state.counters["live_mib"] = measure_file_mib(directory);
  }
  std::filesystem::remove_all(directory);
}

void measure_operations(benchmark::State& state) {
  std::string directory = std::filesystem::temp_directory_path() / "waybill-benchmark-XXXXXX";
  CHECK(mkdtemp(directory.data()) != nullptr);
  {
    const std::uint64_t count = std::stoull(get_variable("OPERATIONS", "2000000"));
    Workload workload(state.range(0) != 0);
    StoreDriver driver(directory);
    const std::uint64_t document_count = std::stoull(get_variable("DOCUMENTS", "170000"));
    const std::clock_t load_time = std::clock();
    driver.run_operations(workload, document_count, &Workload::draw_insert);
    driver.wait_for_compactions();
    state.counters["load_us"] = double(std::clock() - load_time) / double(document_count);
    driver.run_operations(workload, count / 2, &Workload::draw_operation);
    driver.wait_for_compactions();

    const std::clock_t start_time = std::clock();
    const std::uint64_t start_bytes = read_process_counter("io", "wchar:");
    const double start_loop_us = get_thread_cpu_us();
    const std::uint64_t start_read_count = driver.count_reads("background");
    std::atomic<bool> is_finished = false;
    auto eviction_us =
        std::async(std::launch::async, evict_files, directory, std::cref(is_finished));
    while (state.KeepRunning()) {
      driver.run_operations(workload, count, &Workload::draw_operation);
      is_finished = true;
      driver.wait_for_compactions();
    }
    state.counters["cpu_us"] =
        (double(std::clock() - start_time) - eviction_us.get()) / double(count);
    state.counters["loop_us"] = (get_thread_cpu_us() - start_loop_us) / double(count);
    state.counters["thread_reads"] =
        double(driver.count_reads("background") - start_read_count) / double(count);
    state.counters["written_bytes"] =
        double(read_process_counter("io", "wchar:") - start_bytes) / double(count);
    const std::clock_t scan_time = std::clock();
    driver.scan_documents();
    state.counters["scan_us"] = double(std::clock() - scan_time) / double(document_count);
    state.counters["peak_mib"] = double(read_process_counter("status", "VmHWM:")) / kibibyte;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
      if (entry.is_regular_file())
        state.counters["disk_mib"] += double(entry.file_size()) / mebibyte;
    }
  }
  std::filesystem::remove_all(directory);
}

BENCHMARK(measure_operations)->ArgName("follower")->DenseRange(0, 1)->Iterations(1);
BENCHMARK(measure_disk_use)->Iterations(1)->Unit(benchmark::kSecond);

}  // namespace
}  // namespace waybill::storage
