#include "checker/change_stream.h"

#include <gtest/gtest.h>

namespace waybill::checker {
namespace {

class ChangeStreamCheckTest : public ::testing::Test {
 protected:
  static Operation make_upsert(std::int64_t key, Event event) {
    return {.session = 1,
            .collection = "c",
            .key = key,
            .action = Action::upsert,
            .event = event,
            .start_time = event * 10ms,
            .end_time = event * 10ms + 1ms};
  }
  std::size_t count_violations(bool is_complete = true) const {
    return check_change_stream(history_, changes_, is_complete).size();
  }

  History history_{make_upsert(1, 1), make_upsert(2, 2), make_upsert(1, 3)};
  std::vector<StreamedChange> changes_{{Action::insert, "c", 1, 1, 1},
                                       {Action::insert, "c", 2, 2, 1},
                                       {Action::append, "c", 1, 3, 2}};
};

TEST_F(ChangeStreamCheckTest, AcceptsTheWritesInOrder) { EXPECT_EQ(count_violations(), 0); }

TEST_F(ChangeStreamCheckTest, RejectsARepeatedChange) {
  changes_.push_back(changes_.back());
  EXPECT_EQ(count_violations(), 1);
}

TEST_F(ChangeStreamCheckTest, RejectsAMissingLastChangeOnlyInACompleteStream) {
  changes_.pop_back();
  EXPECT_EQ(count_violations(true), 1);
  EXPECT_EQ(count_violations(false), 0);
}

TEST_F(ChangeStreamCheckTest, RejectsReorderedWritesOfOneSession) {
  std::swap(changes_[0], changes_[1]);
  EXPECT_EQ(count_violations(), 1);
}

TEST_F(ChangeStreamCheckTest, RejectsARefusedWrite) {
  history_.back().outcome = Outcome::refused;
  EXPECT_EQ(count_violations(), 1);
}

TEST_F(ChangeStreamCheckTest, RejectsAWriteAfterTheDropOfItsCollection) {
  changes_.insert(changes_.end() - 1, {Action::drop, "c"});
  EXPECT_EQ(count_violations(), 1);
}

TEST_F(ChangeStreamCheckTest, RestoreMustHoldExactlyTheChangesUpToItsTime) {
  for (std::size_t index = 0; index < changes_.size(); ++index)
    changes_[index].time = HybridTime{index + 1};
  const auto is_accepted = [&](CollectionState documents) {
    return check_restore(changes_, HybridTime{2}, {{"c", std::move(documents)}}).ok();
  };
  EXPECT_TRUE(is_accepted({{1, {1}}, {2, {2}}}));
  EXPECT_FALSE(is_accepted({{1, {1}}}));
  EXPECT_FALSE(is_accepted({{1, {1, 3}}, {2, {2}}}));
  EXPECT_FALSE(is_accepted({{1, {1}}, {2, {2}}, {2, {2}}}));
}

}  // namespace
}  // namespace waybill::checker
