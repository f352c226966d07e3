#include "shard/state/overlay.h"

#include <gtest/gtest.h>

#include "storage/store/sorted_run.h"

namespace waybill::shard {
namespace {

void append_put(Overlay& overlay, replication::LogIndex index, std::string key, std::string value) {
  overlay.stage_mutation(
      {MutationKind::put, std::move(key), storage::make_value(std::move(value))});
  overlay.seal_entry(index);
}

std::vector<Mutation> take_entry(Overlay& overlay, replication::LogIndex index) {
  std::vector<Mutation> mutations;
  EXPECT_TRUE(overlay.take_entry(index, mutations));
  return mutations;
}

TEST(OverlayTest, KeepsLatestValueUntilItsOwnEntryIsApplied) {
  Overlay overlay;
  append_put(overlay, 1, "key", "first");
  append_put(overlay, 2, "key", "second");
  EXPECT_EQ(*take_entry(overlay, 1).front().value, "first");
  EXPECT_EQ(**overlay.find_value("key"), "second");
  EXPECT_EQ(take_entry(overlay, 2).size(), 1);
  EXPECT_FALSE(overlay.find_value("key").has_value());
}

TEST(OverlayTest, WatchHoldsPendingAndLaterWritesOfItsRangeAfterTheyAreApplied) {
  Overlay overlay;
  append_put(overlay, 1, "b1", "pending");
  const Overlay::Watch watch(overlay, storage::make_prefix_range("b"));
  append_put(overlay, 2, "b2", "later");
  append_put(overlay, 3, "c", "outside");
  for (replication::LogIndex index = 1; index <= 3; ++index) take_entry(overlay, index);
  ASSERT_EQ(watch.get_changes().size(), 2);
  EXPECT_EQ(*watch.get_changes().at("b1"), "pending");
  EXPECT_EQ(*watch.get_changes().at("b2"), "later");
}

TEST(OverlayTest, WatchHoldsTheEntriesOfASortedRunInItsRange) {
  Overlay overlay;
  const Overlay::Watch watch(overlay, storage::make_prefix_range("b"));
  std::string run;
  for (const char* key : {"a", "b1", "c"}) storage::SortedRun::append_entry(run, {key, "value"});
  overlay.stage_mutation({MutationKind::put_run, "a", storage::make_value(run)});
  ASSERT_EQ(watch.get_changes().size(), 1);
  EXPECT_EQ(*watch.get_changes().at("b1"), "value");
}

TEST(OverlayTest, FindsTheLatestChangesOfARangeWhileEntriesComeAndGo) {
  Overlay overlay;
  const storage::KeyRange range = storage::make_prefix_range("b");
  std::string run;
  for (const char* key : {"a", "b1", "b2"}) storage::SortedRun::append_entry(run, {key, "run"});
  append_put(overlay, 1, "b1", "before the run");
  overlay.stage_mutation({MutationKind::put_run, "a", storage::make_value(run)});
  overlay.seal_entry(2);
  EXPECT_EQ(*overlay.find_changes(range).at("b1"), "run");
  append_put(overlay, 3, "b2", "after the run");
  append_put(overlay, 4, "b2", "last");
  append_put(overlay, 5, "c", "outside");
  for (replication::LogIndex index = 1; index <= 4; ++index) {
    const Overlay::Changes changes = overlay.find_changes(range);
    EXPECT_EQ(changes.size(), index <= 2 ? 2 : 1);
    EXPECT_EQ(*changes.at("b2"), "last");
    take_entry(overlay, index);
  }
  append_put(overlay, 6, "b3", "never ordered");
  take_entry(overlay, 5);
  take_entry(overlay, 6);
  EXPECT_TRUE(overlay.find_changes({}).empty());
}

TEST(LogEntryTest, RoundTripsAndRefusesTruncationAndUnknownVersion) {
  Overlay overlay;
  overlay.stage_mutation({MutationKind::put_uncached, "empty", storage::make_value("")});
  overlay.stage_mutation({MutationKind::remove, "removed", nullptr});
  std::string payload = overlay.encode_staged();

  const std::vector<Mutation> mutations = decode_payload(payload).value();
  ASSERT_EQ(mutations.size(), 2);
  EXPECT_EQ(*mutations[0].value, "");
  EXPECT_EQ(mutations[1].key, "removed");
  EXPECT_EQ(mutations[1].value, nullptr);

  payload.pop_back();
  EXPECT_EQ(decode_payload(payload).error().code, ErrorCode::corruption);
  payload[0] = 99;
  EXPECT_EQ(decode_payload(payload).error().code, ErrorCode::unsupported_format);
}

}  // namespace
}  // namespace waybill::shard
