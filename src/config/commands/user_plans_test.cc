#include "config/commands/user_plans.h"

#include <gtest/gtest.h>

namespace waybill::config {
namespace {

class UserPlansTest : public testing::Test {
 protected:
  // Empty `content` drops the user.
  Status change_user(const std::string& name, const std::string& content, std::uint64_t now = 0) {
    messages::ChangeUserRequest request;
    request.set_name(name);
    if (!content.empty()) request.set_content(content);
    if (catalog_.users.contains(name)) request.set_expected_version(catalog_.users[name].version());
    ASSIGN_OR_RETURN(const CatalogChange change,
                     plan_user_change(catalog_, request, HybridTime{now}));
    catalog_.apply_change(change);
    return {};
  }

  Catalog catalog_;
};

TEST_F(UserPlansTest, OnlyChangesOfExistingUsersAreRevocations) {
  ASSERT_TRUE(change_user("ann", "first").ok());
  EXPECT_EQ(catalog_.cluster.revocation_version(), 0);
  ASSERT_TRUE(change_user("ann", "second").ok());
  ASSERT_TRUE(change_user("bob", "first").ok());
  EXPECT_EQ(catalog_.cluster.revocation_version(), 2);
  ASSERT_TRUE(change_user("bob", "", 100).ok());
  EXPECT_EQ(catalog_.cluster.revocation_version(), 100);
}

TEST_F(UserPlansTest, SizeLimitRefusesGrowthButNoRevocation) {
  const std::string half(max_users_bytes / 2, 'x');
  ASSERT_TRUE(change_user("ann", half).ok());
  EXPECT_EQ(change_user("bob", half).error().code, ErrorCode::exceeded_memory_limit);
  // An earlier release had no limit.
  catalog_.users["bob"].set_content(half + half);
  EXPECT_TRUE(change_user("ann", std::string(half.size(), 'y')).ok());
  EXPECT_TRUE(change_user("ann", "").ok());
}

TEST_F(UserPlansTest, RecoveryExceedsTheShardsVersionWhateverTheClock) {
  messages::UserList recovered;
  recovered.set_version(1000);
  CatalogChange change;
  add_recovered_users(catalog_, recovered, HybridTime{1}, change);
  EXPECT_EQ(change.cluster().revocation_version(), 1001);
}

}  // namespace
}  // namespace waybill::config
