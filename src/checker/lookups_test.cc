#include "checker/lookups.h"

#include <gmock/gmock.h>

namespace waybill::checker {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

ReferenceVersion make_version(Duration start_time, std::int64_t code, std::int64_t rank = 0) {
  return {.start_time = start_time,
          .end_time = start_time + 1s,
          .outcome = Outcome::completed,
          .code = code,
          .phones = {7},
          .rank = rank};
}

TEST(LookupsTest, ALookupNeedsExactlyTheDocumentsThatMatchThroughout) {
  ReferenceHistory history{.documents = {{make_version(0s, 1), make_version(10s, 2)}}};
  ReferenceLookup& lookup = history.lookups.emplace_back(
      ReferenceLookup{.start_time = 5s, .end_time = 6s, .is_by_code = true, .values = {1}});
  EXPECT_THAT(check_lookups(history), SizeIs(1));
  lookup.end_time = 10s;
  EXPECT_THAT(check_lookups(history), IsEmpty());
  lookup.matches = {{0, 0}};
  EXPECT_THAT(check_lookups(history), IsEmpty());
  lookup.start_time = lookup.end_time = 12s;
  EXPECT_THAT(check_lookups(history), SizeIs(1));
}

TEST(LookupsTest, ALimitExcusesOnlyLaterDocuments) {
  ReferenceHistory history{.documents = {{make_version(0s, 1, 3)}, {make_version(0s, 2, 4)}}};
  history.lookups = {
      {.start_time = 5s, .end_time = 6s, .values = {7}, .limit = 1, .matches = {{0, 0}}}};
  EXPECT_THAT(check_lookups(history), IsEmpty());
  history.lookups[0].is_descending = true;
  EXPECT_THAT(check_lookups(history), SizeIs(1));
}

TEST(LookupsTest, AUniqueKeyHasOneHolderAndRefusesOnlyWhileItHasOne) {
  ReferenceHistory history{.documents = {{make_version(1s, 1)}, {make_version(5s, 1)}},
                           .unique_time = 0s};
  EXPECT_THAT(check_lookups(history), SizeIs(1));
  history.documents[1][0].outcome = Outcome::refused;
  history.documents[1][0].is_duplicate = true;
  EXPECT_THAT(check_lookups(history), IsEmpty());
  history.documents[0].push_back(make_version(3s, 2));
  EXPECT_THAT(check_lookups(history), SizeIs(1));
}

}  // namespace
}  // namespace waybill::checker
