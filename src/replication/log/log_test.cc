#include "replication/log/log.h"

#include <gtest/gtest.h>

#include "simulated_runtime/simulated_runtime.h"

namespace waybill::replication {
namespace {

constexpr const char* directory = "/data/log";

EntryPointer make_entry(LogIndex index, std::uint64_t term) {
  std::string payload = fmt::format("{}/{}", index, term);
  payload.resize(300 + index % 7 * 400, '.');
  return replication::make_entry({index, Term{term}, HybridTime{index}}, EntryKind::command,
                                 payload);
}

// The parameter is Options::use_direct_io.
class LogTest : public ::testing::TestWithParam<bool> {
 protected:
  LogTest() {
    options_.use_direct_io = GetParam();
    options_.min_segment_bytes = 8 * kibibyte;
    options_.log_window_bytes = 256 * kibibyte;
    options_.log_cache_bytes = options_.max_pending_bytes = 0;
  }

  Status restart(LogPosition anchor = {}) {
    if (runtime_) runtime_->lose_power();
    log_.reset();
    runtime_.emplace(world_, "host");
    ASSIGN_OR_RETURN(log_, runtime_->run_task(Log::open(*runtime_, options_,
                                                        std::make_shared<storage::Ballast>(
                                                            runtime_->get_file_system(), "/data"),
                                                        directory, anchor, [](bool) {})));
    log_->start_maintenance();
    return {};
  }

  void append_entries(LogIndex first_index, LogIndex last_index, std::uint64_t term) {
    for (LogIndex index = first_index; index <= last_index; ++index)
      log_->append_entry(make_entry(index, term));
    log_->request_sync();
  }

  void wait_for_sync() {
    ASSERT_TRUE(world_.run_until([&] {
      return log_->get_durable_index() == log_->get_last_index() || runtime_->has_crashed();
    }));
  }

  // Every retained entry must be readable and match the term_index.
  void expect_intact_entries() {
    for (LogIndex index = log_->get_term_index().get_base_index() + 1;
         index <= log_->get_last_index();) {
      const auto entries =
          runtime_->run_task(log_->read_entries(index, log_->get_last_index(), 3000));
      ASSERT_TRUE(entries.ok()) << entries.error().message;
      for (const EntryPointer& entry : *entries) {
        const EntryPointer expected =
            make_entry(index, to_underlying(*log_->get_term_index().find_term(index)));
        ASSERT_EQ(entry->position, expected->position);
        ASSERT_EQ(entry->payload, expected->payload);
        ++index;
      }
    }
  }

  simulated_runtime::Disk& get_disk() { return world_.get_host("host").disk; }

  simulated_runtime::World world_;
  Options options_;
  std::optional<simulated_runtime::SimulatedRuntime> runtime_;
  std::shared_ptr<Log> log_;
};

TEST_P(LogTest, ADiscardedCondensedCopyIsGoneBeforeTheNextIsWritten) {
  options_.is_omissible = [](std::string_view payload) { return payload.size() > 1000; };
  ASSERT_TRUE(restart().ok());
  LogIndex last_index = 0;
  for (; !log_->exceeds_window(); last_index += 10) {
    append_entries(last_index + 1, last_index + 10, 1);
    wait_for_sync();
  }
  // A truncation that is pending when the copy is ready makes the log discard it.
  auto& hung_pools = world_.get_host("host").hung_pools;
  hung_pools = {ThreadPool::log, ThreadPool::bulk};
  std::optional<bool> has_tried;
  TaskGroup tasks(*runtime_);
  tasks.spawn_inline(
      task_internal::store_result(log_->condense_segment(last_index - 1), has_tried, nullptr));
  append_entries(last_index, last_index + 50, 2);
  world_.run_for(1s);
  ASSERT_EQ(has_tried, true);
  ASSERT_EQ(world_.get_probe_count("log_segment_condensed"), 0);

  hung_pools = {ThreadPool::bulk};
  wait_for_sync();
  ASSERT_TRUE(runtime_->run_task(log_->condense_segment(last_index - 1)));
  ASSERT_EQ(world_.get_probe_count("log_segment_condensed"), 1);
  hung_pools.clear();
  world_.run_for(1s);
  const std::vector<std::string> names = *runtime_->get_file_system().list_directory(directory);
  EXPECT_EQ(std::ranges::count_if(names, is_condensed_segment_name), 1);
}

INSTANTIATE_TEST_SUITE_P(DirectIo, LogTest, ::testing::Bool());

TEST(RecordTest, HeaderAndPayloadEqualTheRecord) {
  for (const std::size_t payload_bytes : {0, 1, 208, 209, 1000, 1024, 8192, 100'001}) {
    std::string payload;
    for (std::size_t index = 0; index < payload_bytes; ++index) {
      payload.push_back(static_cast<char>(index % 251));
    }
    const Entry entry{{7, Term{3}, HybridTime{9}}, EntryKind::command, payload};
    for (const std::uint64_t salt : {0, 12345}) {
      std::string record = "prefix";
      std::string header = record;
      append_record(record, entry, salt);
      append_record_header(header, entry, salt);
      EXPECT_TRUE(header + payload == record) << payload_bytes;
    }
  }
}

TEST_P(LogTest, PowerLossAtEveryOperationKeepsDurableEntriesAndMixesNoTerms) {
  bool has_crashed = true;
  for (int operation_count = 1; has_crashed; ++operation_count) {
    get_disk().restore_image("/data", {});
    ASSERT_TRUE(restart().ok());
    append_entries(1, 30, 1);
    wait_for_sync();
    get_disk().get_faults().operations_until_crash = operation_count;
    append_entries(31, 40, 1);
    world_.run_for(200us);
    append_entries(12, 50, 2);
    wait_for_sync();
    has_crashed = runtime_->has_crashed();
    const EntryId durable = log_->get_durable_id();
    get_disk().get_faults() = {};

    ASSERT_TRUE(restart().ok());
    const TermIndex& term_index = log_->get_term_index();
    ASSERT_TRUE(term_index.contains(durable)) << "operation_count=" << operation_count;
    EXPECT_EQ(term_index.find_term(12).value_or(Term{1}), term_index.get_last_id().term);
    EXPECT_EQ(log_->get_last_discarded_entry().index, 0) << "operation_count=" << operation_count;
    expect_intact_entries();
    runtime_->crash();
  }
}

TEST_P(LogTest, TrimsToItsWindowAndNeverResurrectsRecycledRecords) {
  ASSERT_TRUE(restart().ok());
  for (LogIndex index = 1; index < 1000; index += 5) {
    append_entries(index, index + 4, 1);
    wait_for_sync();
    log_->trim_to_window(index);
    world_.run_for(5ms);
  }
  EXPECT_LE(log_->get_file_bytes_after(0), options_.log_window_bytes);
  EXPECT_GT(world_.get_probe_count("log_segment_recycled"), 0);
  EXPECT_EQ(runtime_->run_task(log_->read_entries(1, 10, 100)).error().code,
            ErrorCode::log_trimmed);
  ASSERT_TRUE(restart(make_entry(990, 1)->position).ok());
  EXPECT_EQ(log_->get_last_index(), 1000);
  expect_intact_entries();
}

TEST_P(LogTest, RecyclesASegmentThatWasNotPrewritten) {
  options_.min_segment_bytes = options_.max_segment_bytes = mebibyte;
  options_.log_window_bytes = 8 * mebibyte;
  ASSERT_TRUE(restart().ok());
  // Large batches cause no zero-filling, so each file ends with its last record.
  while (!log_->exceeds_window()) {
    append_entries(log_->get_last_index() + 1, log_->get_last_index() + 2000, 1);
    wait_for_sync();
  }
  log_->trim_to_window(log_->get_last_index());
  world_.run_for(1s);
  EXPECT_GT(world_.get_probe_count("log_segment_recycled"), 0);

  const LogIndex last_index = log_->get_last_index() + 2000;
  append_entries(log_->get_last_index() + 1, last_index, 1);
  wait_for_sync();
  ASSERT_TRUE(restart(make_entry(last_index - 10, 1)->position).ok());
  EXPECT_EQ(log_->get_last_index(), last_index);
  expect_intact_entries();
}

TEST_P(LogTest, ZeroFillingFollowsTheLogAndEndsBeforeTheSegmentIsFull) {
  options_.min_segment_bytes = options_.max_segment_bytes = mebibyte;
  options_.log_window_bytes = gibibyte;
  ASSERT_TRUE(restart().ok());
  const auto append_and_measure_spare = [&](LogIndex last_index) {
    append_entries(log_->get_last_index() + 1, last_index, 1);
    world_.run_for(1s);
    return read_file(runtime_->get_file_system(), std::string(directory) + "/spare")->size();
  };
  EXPECT_LT(append_and_measure_spare(5), mebibyte / 4);
  EXPECT_LT(append_and_measure_spare(300), mebibyte / 4) << "a large batch causes no zero-filling";
  append_and_measure_spare(410);
  EXPECT_EQ(append_and_measure_spare(520), mebibyte);
}

TEST_P(LogTest, WaitsForDiskSpaceAndLosesNoEntry) {
  options_.prewrite_segments = false;
  ASSERT_TRUE(restart().ok());
  append_entries(1, 3, 1);
  wait_for_sync();
  get_disk().get_faults().is_full = true;
  append_entries(4, 40, 1);
  world_.run_for(10s);
  EXPECT_FALSE(runtime_->get_fatal_error());
  EXPECT_EQ(log_->get_durable_index(), 3);
  EXPECT_NE(log_->find_space_error(), nullptr);

  // A new primary replaces entries of the batch that is waiting.
  append_entries(5, 50, 2);
  get_disk().get_faults().is_full = false;
  wait_for_sync();
  EXPECT_EQ(log_->find_space_error(), nullptr);
  ASSERT_TRUE(restart().ok());
  EXPECT_EQ(log_->get_last_position(), make_entry(50, 2)->position);
  expect_intact_entries();
}

TEST_P(LogTest, AFailedSyncOnAFullDiskStopsTheNode) {
  ASSERT_TRUE(restart().ok());
  get_disk().get_faults() = {.is_full = true, .sync_failure_count = 1};
  append_entries(1, 3, 1);
  world_.run_for(1s);
  get_disk().get_faults().is_full = false;
  wait_for_sync();
  EXPECT_TRUE(runtime_->get_fatal_error());
  EXPECT_EQ(log_->get_durable_index(), 0);
}

TEST_P(LogTest, DamageKeepsTheRunThatContinuesTheStore) {
  ASSERT_TRUE(restart().ok());
  append_entries(1, 60, 1);
  wait_for_sync();
  get_disk().corrupt_byte("/data/log/00000000000000000001.segment", 1000);
  const auto image = get_disk().capture_image("/data");
  ASSERT_TRUE(restart(make_entry(40, 1)->position).ok());
  EXPECT_EQ(log_->get_last_index(), 60);
  expect_intact_entries();

  get_disk().restore_image("/data", image);
  ASSERT_TRUE(restart().ok());
  EXPECT_EQ(log_->get_last_index(), 1);
}

TEST_P(LogTest, LaterBatchesOfASegmentTellDamageFromATornWrite) {
  // Only then are batches padded.
  options_.use_direct_io = true;
  options_.min_segment_bytes = 32 * kibibyte;
  ASSERT_TRUE(restart().ok());
  for (LogIndex index = 1; index <= 4; ++index) {
    append_entries(index, index, 1);
    wait_for_sync();
  }
  const auto image = get_disk().capture_image("/data");
  for (const auto& [damaged_index, discarded_index] : {std::pair(2, 4), {4, 0}}) {
    get_disk().restore_image("/data", image);
    get_disk().corrupt_byte("/data/log/00000000000000000001.segment",
                            (damaged_index - 1) * direct_io_alignment + 100);
    ASSERT_TRUE(restart().ok());
    EXPECT_EQ(log_->get_last_index(), damaged_index - 1);
    EXPECT_EQ(log_->get_last_discarded_entry().index, discarded_index);
  }
}

TEST_P(LogTest, AnyDamagedByteOfTheLastBatchLeavesItsLastEntryKnown) {
  options_.min_segment_bytes = 32 * kibibyte;
  ASSERT_TRUE(restart().ok());
  append_entries(1, 3, 1);
  wait_for_sync();
  const auto image = get_disk().capture_image("/data");
  ASSERT_TRUE(restart().ok());
  EXPECT_EQ(log_->get_last_tail_entry().index, 0);
  const std::size_t begin = segment_header_bytes + get_record_size(*make_entry(1, 1));
  const std::size_t end =
      begin + get_record_size(*make_entry(2, 1)) + get_record_size(*make_entry(3, 1));
  for (std::size_t offset = begin; offset < end; ++offset) {
    get_disk().restore_image("/data", image);
    get_disk().corrupt_byte("/data/log/00000000000000000001.segment", offset);
    ASSERT_TRUE(restart().ok());
    ASSERT_LT(log_->get_last_index(), 3) << "offset=" << offset;
    ASSERT_EQ(log_->get_last_tail_entry(), (EntryId{3, Term{1}})) << "offset=" << offset;
  }
}

TEST_P(LogTest, LogThatDoesNotContinueTheStoreIsDiscarded) {
  ASSERT_TRUE(restart().ok());
  append_entries(1, 20, 1);
  wait_for_sync();
  ASSERT_TRUE(restart(make_entry(10, 2)->position).ok());
  EXPECT_EQ(log_->get_last_position(), make_entry(10, 2)->position);
  EXPECT_EQ(log_->get_file_bytes_after(0), 0);
}

TEST_P(LogTest, UnknownFormatVersionIsRefused) {
  std::string header = encode_segment_header({});
  header[8] = 2;
  store_little_endian(header.data(), compute_checksum(std::string_view(header).substr(8)));
  get_disk().restore_image(directory, {{"00000000000000000001.segment", header}});
  EXPECT_EQ(restart().error().code, ErrorCode::unsupported_format);
}

TEST(TermIndexTest, FindsTheLastMatchingIndex) {
  TermIndex term_index({4, Term{1}});
  for (const auto& [index, term] : {std::pair{5, 1}, {6, 3}, {7, 3}}) {
    term_index.append_record({make_entry(index, term)->position});
  }
  const auto find_match = [&](std::vector<EntryId> ends) {
    return term_index.find_last_match(ends);
  };
  EXPECT_EQ(find_match({{5, Term{1}}, {9, Term{3}}}), 7);
  EXPECT_EQ(find_match({{9, Term{1}}, {12, Term{2}}}), 5);
  EXPECT_EQ(find_match({{4, Term{1}}}), 4);
  EXPECT_EQ(find_match({{3, Term{1}}, {8, Term{2}}}), std::nullopt);
  EXPECT_EQ(find_match({{0, Term{0}}}), std::nullopt);
}

}  // namespace
}  // namespace waybill::replication
