#include "shard/state/patch.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/bytes.h"

namespace waybill::shard {
namespace {

std::string make_events(int first, int count) {
  std::string events;
  for (int index = 0; index < count; ++index) {
    events += std::to_string(index);
    for (int part = 0; part < 6; ++part) {
      events += fmt::format("{:x}", compute_checksum(std::to_string(first + index), part));
    }
  }
  return events;
}

RC_GTEST_PROP(PatchTest, RoundTrips,
              (const std::string& kept, const std::string& removed, const std::string& added)) {
  const std::string predecessor = removed + kept + kept;
  const std::string successor = kept + added + kept;
  RC_ASSERT(apply_patch(predecessor, *compute_patch(predecessor, successor, gibibyte)).value() ==
            successor);
}

TEST(PatchTest, IsSmallWhenElementsShift) {
  const std::string successor = make_events(1, 20);
  EXPECT_TRUE(compute_patch(make_events(0, 20), successor, successor.size() / 4));
}

TEST(PatchTest, FindsACopyAfterALongLiteralAndRefusesUnrelatedBytes) {
  const std::string kept = make_events(0, 10'000);
  const std::string added = make_events(20'000, 5'000);
  const auto patch = compute_patch(kept, added + kept, added.size() * 5 / 4);
  ASSERT_TRUE(patch);
  EXPECT_TRUE(apply_patch(kept, *patch).value() == added + kept);
  EXPECT_FALSE(compute_patch(kept, added, added.size() / 2));
}

TEST(PatchTest, RefusesAnotherPredecessorAndTruncation) {
  std::string patch = *compute_patch(make_events(0, 4), make_events(1, 4), gibibyte);
  EXPECT_EQ(apply_patch(make_events(2, 4), patch).error().code, ErrorCode::corruption);
  patch.pop_back();
  EXPECT_EQ(apply_patch(make_events(0, 4), patch).error().code, ErrorCode::corruption);
}

}  // namespace
}  // namespace waybill::shard
