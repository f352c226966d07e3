#include "replication/log/term_index.h"

#include <gtest/gtest.h>

namespace waybill::replication {
namespace {

TEST(TermIndexTest, MembershipIsEstablishedOnlyByLaterEntryOfAnotherKind) {
  TermIndex index;
  const auto append_entry = [&](EntryKind kind, std::uint64_t term) {
    Entry record;
    record.position = {index.get_last_id().index + 1, Term{term}};
    record.kind = kind;
    index.append_record(record);
  };
  append_entry(EntryKind::membership, 1);
  append_entry(EntryKind::membership, 2);
  EXPECT_EQ(index.find_established_membership(), nullptr);
  append_entry(EntryKind::command, 2);
  append_entry(EntryKind::membership, 3);
  ASSERT_NE(index.find_established_membership(), nullptr);
  EXPECT_EQ(index.find_established_membership()->position.index, 2);
}

}  // namespace
}  // namespace waybill::replication
