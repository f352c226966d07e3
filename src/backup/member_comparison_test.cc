#include "backup/member_comparison.h"

#include <gtest/gtest.h>

namespace waybill::backup {
namespace {

MemberDigest make_digest(std::string set_name, std::uint64_t digest) {
  replication::DigestReply reply;
  reply.set_digest(digest);
  return {std::move(set_name), "member", reply};
}

TEST(MemberComparisonTest, OnlyMembersOfOneSetMustBeIdentical) {
  EXPECT_TRUE(
      check_member_digests({make_digest("a", 1), make_digest("a", 1), make_digest("b", 2)}).ok());
}

TEST(MemberComparisonTest, DifferenceOutranksAnUnreachableMember) {
  const MemberDigest unreachable{"a", "member", Error{ErrorCode::timeout}};
  EXPECT_EQ(check_member_digests({make_digest("a", 1), unreachable}).error().code,
            ErrorCode::unavailable);
  EXPECT_EQ(
      check_member_digests({make_digest("a", 1), unreachable, make_digest("a", 2)}).error().code,
      ErrorCode::corruption);
}

TEST(MemberComparisonTest, DamageOutranksAMemberWithoutASnapshot) {
  const MemberDigest damaged{"a", "first", Error{ErrorCode::corruption}};
  const MemberDigest restarted{"a", "second", Error{ErrorCode::recovering}};
  for (const auto& digests : {std::vector{damaged, restarted}, std::vector{restarted, damaged}}) {
    EXPECT_EQ(check_member_digests(digests).error().message,
              "first could not be compared, because its data is damaged");
  }
}

}  // namespace
}  // namespace waybill::backup
