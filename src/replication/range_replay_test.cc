#include "replication/range_replay.h"

#include <gtest/gtest.h>

namespace waybill::replication {
namespace {

std::string take_content(RangeReplay& replay) {
  std::string content;
  for (const auto& [key, value] : replay.take_entries()) {
    content += fmt::format("{}={} ", key, value.substr(0, 1));
  }
  return content;
}

TEST(RangeReplayTest, AppliesEveryKindOfMutationWithinItsRange) {
  RangeReplay replay({"b", "h"}, {{"b", "0"}, {"c", "0"}, {"d", "0"}, {"e", "0"}}, mebibyte, {});
  std::string run;
  for (const storage::SortedRun::Entry entry :
       {storage::SortedRun::Entry{"a", "2"}, {"e", ""}, {"g", "2"}, {"h", "2"}}) {
    storage::SortedRun::append_entry(run, entry);
  }
  storage::WriteBatch batch;
  batch.remove_range({"a", "c"});
  batch.remove("d");
  for (const char* key : {"a", "f", "h"}) batch.put(key, "1");
  batch.put_run(storage::make_value(run));
  replay.apply_batch(std::move(batch));
  EXPECT_EQ(take_content(replay), "c=0 f=1 g=2 ");
}

TEST(RangeReplayTest, ShortensItsRangeInsteadOfExceedingItsMemoryLimit) {
  RangeReplay replay({"a", ""}, {}, 2500, {});
  storage::WriteBatch batch;
  for (const char* key : {"d", "b", "c", "e"}) batch.put(key, std::string(1000, '1'));
  batch.remove("c");
  batch.put("d", "2");
  replay.apply_batch(std::move(batch));
  EXPECT_EQ(replay.get_range().end, "d");
  EXPECT_EQ(take_content(replay), "b=1 ");
}

}  // namespace
}  // namespace waybill::replication
