#include "node/cluster_problems.h"

#include <gmock/gmock.h>

namespace waybill::node {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Members 0 to 2 are the config service and 3 to 5 are shard0, on three hosts.
class ClusterProblemsTest : public testing::Test {
 protected:
  ClusterProblemsTest() {
    catalog_.set_config_set_id(1);
    catalog_.add_shards()->set_name("shard0");
    catalog_.mutable_shards(0)->set_set_id(1);
    for (const std::string set_name : {"config", "shard0"}) {
      for (int index = 0; index < 3; ++index) {
        replication::MemberStatus status;
        status.mutable_replica_set()->set_id(1);
        status.mutable_replica_set()->set_name(set_name);
        for (int count = 0; count < 3; ++count) status.mutable_replica_set()->add_members();
        status.set_state(index == 0 ? "primary" : "follower");
        reports_.push_back({set_name,
                            {fmt::format("{}-{}", set_name, index), fmt::format("host{}:1", index)},
                            status});
      }
    }
  }

  std::vector<Problem> find() const { return find_problems(reports_, &catalog_); }

  std::vector<MemberReport> reports_;
  messages::ListShardsReply catalog_;
};

TEST_F(ClusterProblemsTest, ShedLoadIsAWarning) {
  reports_[3].status->set_shed_percent(40);
  EXPECT_THAT(find(),
              ElementsAre(FieldsAre(false, HasSubstr("shard0-0 is overloaded, and sheds 40%"))));
}

TEST_F(ClusterProblemsTest, LostFollowerIsWarningAndLostPrimaryIsCritical) {
  EXPECT_THAT(find(), IsEmpty());
  reports_[1].status = Error{ErrorCode::timeout, "no reply"};
  reports_[3].status->set_state("candidate");
  EXPECT_THAT(find(), ElementsAre(FieldsAre(true, "shard0 has no primary"),
                                  FieldsAre(false, "config-1 is unreachable: no reply"),
                                  FieldsAre(false, "shard0-0 is candidate")));
}

TEST_F(ClusterProblemsTest, DamageIsCriticalEvenOnPrimary) {
  reports_[3].status->set_damage("checksum mismatch");
  EXPECT_THAT(find(), ElementsAre(FieldsAre(true, HasSubstr("checksum mismatch"))));
}

TEST_F(ClusterProblemsTest, SetWithoutUndamagedVoterNamesItsProcedure) {
  for (MemberReport& report : std::span(reports_).subspan(3, 3)) {
    report.status->set_state("damaged");
    report.status->set_damage("checksum mismatch");
  }
  EXPECT_THAT(find().front().message, HasSubstr("so see 'Damage on every member'"));
  reports_[5].status = Error{ErrorCode::timeout, "no reply"};
  EXPECT_THAT(find().front().message, HasSubstr("so start shard0-2, or see 'Damage on every"));
}

TEST_F(ClusterProblemsTest, SetWithOtherThanThreeVotersIsReported) {
  reports_[0].status->mutable_replica_set()->add_members();
  reports_[3].status->mutable_replica_set()->mutable_members(2)->set_is_learner(true);
  EXPECT_THAT(find(), ElementsAre(FieldsAre(true, HasSubstr("shard0 has 2 voters")),
                                  FieldsAre(false, HasSubstr("config has 4 voters"))));
}

TEST_F(ClusterProblemsTest, ShardOutsideTheCatalogIsIgnored) {
  reports_.push_back({"removed", {"removed-0", "host0:2"}, Error{}});
  EXPECT_THAT(find(), IsEmpty());
}

TEST_F(ClusterProblemsTest, SharedFailureDomainIsWarning) {
  reports_[4].node.set_failure_domain("rack1");
  reports_[5].node.set_failure_domain("rack1");
  EXPECT_THAT(find(), ElementsAre(FieldsAre(
                          false, "shard0-1 and shard0-2 share the failure domain rack1")));
}

}  // namespace
}  // namespace waybill::node
