#include "storage/store/delta_tracker.h"

#include <gtest/gtest.h>

namespace waybill::storage {
namespace {

class DeltaTrackerTest : public testing::Test {
 protected:
  // Returns `predecessor` after a prefix of 10 bytes, and tells the tracker.
  Value prepend_bytes(const Value& predecessor, bool is_in_memtable) {
    const Value value = make_value(std::string(10, 'n') + *predecessor);
    std::string delta;
    append_delta(delta, *value, CommonSpans{{0, 10, predecessor->size()}});
    tracker_.record_delta("key", is_in_memtable ? std::optional(predecessor) : std::nullopt, value,
                          delta);
    return value;
  }

  std::vector<EngineBatch::Copies> list_batch_copies(const Value& value) const {
    EngineBatch batch{.entries = {{"key", *value}}};
    tracker_.add_copies(batch);
    return batch.copies;
  }

  DeltaTracker tracker_;
  const Value stored_ = make_value(std::string(100, 's'));
};

TEST_F(DeltaTrackerTest, ComposesTheDeltasOfOneMemtable) {
  const Value value = prepend_bytes(prepend_bytes(stored_, false), true);
  const std::span<const CommonSpan> spans = list_batch_copies(value).at(0).spans;
  ASSERT_EQ(spans.size(), 1);
  EXPECT_EQ(spans[0].predecessor_offset, 0);
  EXPECT_EQ(spans[0].successor_offset, 20);
  EXPECT_EQ(spans[0].size, 100);
}

TEST_F(DeltaTrackerTest, KnowsNothingAfterAnotherMutationOfTheKey) {
  const Value first = prepend_bytes(stored_, false);
  const Value replacement = make_value(std::string(first->size(), 'r'));
  EXPECT_TRUE(list_batch_copies(replacement).empty());
  EXPECT_TRUE(list_batch_copies(prepend_bytes(replacement, true)).empty());
}

}  // namespace
}  // namespace waybill::storage
