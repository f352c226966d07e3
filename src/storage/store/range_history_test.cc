#include "storage/store/range_history.h"

#include <gtest/gtest.h>

namespace waybill::storage {
namespace {

std::string list_letters(const RangeHistory& history) {
  std::string letters;
  for (char letter = 'a'; letter <= 'l'; ++letter) {
    if (history.contains({&letter, 1})) letters += letter;
  }
  return letters;
}

TEST(RangeHistoryTest, MergesRangesAndForgetsThemPastItsLimit) {
  RangeHistory history(300);
  history.add_range({"b", "d"});
  history.add_range({"e", "g"});
  EXPECT_EQ(list_letters(history), "bcef");
  history.add_range({"c", "f"});
  history.add_range({"k", ""});
  history.add_range({"h", "i"});
  EXPECT_EQ(list_letters(history), "bcdefhkl");
  history.add_range({"0", "1"});
  EXPECT_EQ(list_letters(history), "");
}

}  // namespace
}  // namespace waybill::storage
