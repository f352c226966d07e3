#pragma once

#include <algorithm>
#include <deque>
#include <random>
#include <vector>

#include "runtime/executor.h"
#include "storage/testing/store_helpers.h"

namespace waybill::storage {

// Applies random batches to a store and to a reference model, and compares concurrent reads.
class ModelChecker {
 public:
  explicit ModelChecker(std::uint64_t seed) : random_(seed) {}

  Options draw_options() {
    return {.cache_bytes = 1ULL << (8 + random_() % 12),
            .memory_bytes = random_() % 2 == 0 ? 0 : UINT64_MAX,
            .max_replay_bytes = 1ULL << (10 + random_() % 10),
            .max_inline_tombstones = std::uint32_t(1 + random_() % 6),
            .value_chunk_bytes = std::uint32_t(1 + random_() % (random_() % 2 == 0 ? 40 : 240)),
            .min_file_value_bytes = 1 + random_() % 24,
            .min_delta_value_bytes = 1,
            .min_value_to_delta_ratio = 1,
            .max_value_file_bytes = 1U << (6 + random_() % 8),
            .memtable_page_entries = std::uint32_t(2 + random_() % 8),
            .tracked_range_removals = std::uint32_t(random_() % 8),
            .scan_segment_bytes = 1U << (4 + random_() % 6),
            .min_cached_scan_entries = std::uint32_t(random_() % 4)};
  }

  Task<> run_workload(Runtime& runtime, Store& store, int batch_count) {
    TaskGroup readers(runtime);
    for (int batch = 0; batch < batch_count; ++batch) {
      co_await store.wait_for_capacity();
      apply_random_batch(store);
      readers.spawn_inline(check_get(store));
      if (random_() % 4 == 0) readers.spawn_inline(check_scan(store));
      readers.spawn_inline(check_cached_scan(runtime, store));
      readers.spawn_inline(check_snapshot_get(runtime, store));
      readers.spawn_inline(check_pin(runtime, store));
      if (random_() % 4 == 0) co_await sleep_for(runtime, 100us);
    }
    co_await readers.wait_until_empty();
  }

  // Checks that a reopened store holds the state at its position, and forgets later states.
  void check_recovery(const Store& store) {
    ASSERT_LT(store.get_applied_index(), states_.size());
    states_.resize(store.get_applied_index() + 1);
    EXPECT_EQ(read_content(store), states_.back());
  }

  const Model& get_model() const { return states_.back(); }

 private:
  using Entries = std::vector<std::pair<std::string, std::string>>;

  // Half of the keys differ only after the prefix that a memtable compares first.
  std::string draw_key() {
    const std::uint64_t number = random_() % 100;
    return std::string(number % 2 == 0 ? 1 : 47, 'k') + std::to_string(number);
  }
  KeyRange draw_range() { return {draw_key(), draw_key()}; }

  // Also puts the run's entries in `model`.
  Value draw_run(Model& model) {
    Model entries;
    for (std::uint64_t count = 1 + random_() % 12; count > 0; --count) {
      entries[draw_key()] = random_() % 3 == 0 ? "" : std::to_string(random_());
    }
    std::string bytes;
    for (const auto& [key, value] : entries) {
      SortedRun::append_entry(bytes, {key, value});
      model[key] = value;
      if (value.empty()) model.erase(key);
    }
    return make_value(std::move(bytes));
  }

  // As draw_run, with one of three dictionaries. Most values compress.
  Value draw_compressed_run(Model& model) {
    const std::string dictionary(random_() % 3 * 20, 'd');
    Model entries;
    for (std::uint64_t count = 1 + random_() % 12; count > 0; --count) {
      entries[draw_key()] = std::string(random_() % 150, 'd') + std::to_string(random_());
    }
    CompressedRunWriter writer(dictionary, 0);
    for (const auto& [key, value] : entries) {
      writer.add_entry(key, value);
      model[key] = value;
    }
    return make_value(writer.take_bytes());
  }

  void apply_random_batch(Store& store) {
    Model model = get_model();
    WriteBatch batch;
    std::deque<std::string> deltas;
    if (random_() % 2 == 0) batch.mark_as_standby();
    for (std::uint64_t count = random_() % 8; count > 0; --count) {
      const std::uint64_t choice = random_() % 40;
      const std::string key = draw_key();
      if (choice == 0) {
        const KeyRange range = draw_range();
        std::erase_if(model, [&](const auto& entry) { return range.contains(entry.first); });
        batch.remove_range(range);
      } else if (choice > 33) {
        batch.put_run(draw_run(model));
      } else if (choice > 30) {
        batch.put_run(draw_compressed_run(model), SortedRun::Format::compressed);
      } else if (choice < 8) {
        model.erase(key);
        batch.remove(key);
      } else if (choice > 20 && model.contains(key)) {
        const Edit edit = draw_edit(model[key], random_);
        append_delta(deltas.emplace_back(), edit.value, edit.copies);
        model[key] = edit.value;
        batch.put_successor(key, make_value(edit.value), deltas.back());
      } else {
        model[key] = choice == 8 ? "" : std::to_string(random_());
        while (choice > 14 && model[key].size() < 100) model[key] += std::to_string(random_());
        batch.put(key, model[key], choice % 3 == 0 ? CachePolicy::bypass : CachePolicy::keep);
      }
    }
    store.apply(std::move(batch), {states_.size(), 1, HybridTime{states_.size()}});
    states_.push_back(std::move(model));
  }

  Task<> check_get(Store& store) {
    const std::string key = draw_key();
    const Result<Value> value = co_await store.get(key);
    EXPECT_EQ(to_optional(*value), find_value(get_model(), key)) << key;
  }

  Task<> check_pin(Runtime& runtime, Store& store) {
    const std::vector<std::string> keys = {draw_key(), draw_key(), draw_key()};
    const Result<Store::Pin> pin = co_await store.pin_keys(keys);
    co_await sleep_for(runtime, 1ms * (random_() % 4));
    for (const std::string& key : keys) {
      EXPECT_EQ(to_optional(store.get_cached(key).value()), find_value(get_model(), key)) << key;
    }
  }

  Task<> check_scan(Store& store) {
    const Snapshot snapshot = store.get_snapshot();
    ScanRequest request{random_() % 8 == 0 ? KeyRange() : draw_range(), Direction(random_() % 2),
                        1 + random_() % 30};
    Entries expected;
    for (const auto& entry : get_model()) {
      if (request.range.contains(entry.first)) expected.emplace_back(entry);
    }
    if (request.direction == Direction::descending) std::ranges::reverse(expected);

    Entries actual;
    for (bool is_complete = false; !is_complete;) {
      const Result<ScanResult> result = co_await store.scan(snapshot, request);
      EXPECT_LE(result->entries.size(), request.max_entries);
      for (const KeyValue& entry : result->entries) actual.emplace_back(entry.key, entry.value);
      is_complete = result->is_complete;
      request.range = result->remaining_range;
    }
    EXPECT_EQ(actual, expected);
  }

  Task<> check_snapshot_get(Runtime& runtime, Store& store) {
    const Snapshot snapshot = store.get_snapshot();
    const std::string key = draw_key();
    const std::optional<std::string> expected = find_value(get_model(), key);
    co_await sleep_for(runtime, 100us * (random_() % 20));
    const Result<Value> value = co_await run_in_background(
        runtime, ThreadPool::read, [snapshot, key] { return snapshot.get(key); });
    EXPECT_EQ(to_optional(*value), expected) << key;
  }

  // The snapshot may be several write-backs old when it is read.
  Task<> check_cached_scan(Runtime& runtime, Store& store) {
    const Snapshot snapshot = store.get_snapshot();
    const KeyRange range = random_() % 4 == 0 ? KeyRange() : draw_range();
    const std::size_t limit = 1 + random_() % 100;
    Entries expected;
    for (const auto& entry : get_model()) {
      if (range.contains(entry.first) && expected.size() < limit) expected.emplace_back(entry);
    }
    if (random_() % 2 == 0) co_await sleep_for(runtime, 1ms * (random_() % 20));
    Entries actual;
    const auto add_entry = [&](std::string_view key, std::string_view value) {
      actual.emplace_back(key, value);
      return actual.size() < limit;
    };
    const auto mode = ReadMode(random_() % 3);
    const Status status =
        snapshot.visit_range(range, Direction::ascending, add_entry, mode, CachePolicy::keep);
    store.resize_value_cache();
    // A memory_only scan may fail after a prefix.
    if (!status.ok() && mode == ReadMode::memory_only)
      expected.resize(std::min(expected.size(), actual.size()));
    EXPECT_EQ(actual, expected);
  }

  std::mt19937_64 random_;
  // By applied index.
  std::vector<Model> states_{1};
};

}  // namespace waybill::storage
