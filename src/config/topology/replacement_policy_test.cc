#include "config/topology/replacement_policy.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace waybill::config {
namespace {

using messages::ShardMember;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

ShardMember make_node(const std::string& name, const std::string& host, const std::string& domain) {
  ShardMember node;
  node.set_name(name);
  node.set_address(host + ":7000");
  node.set_failure_domain(domain);
  return node;
}

// Four sets s0 to s3, whose members such as s0-a are each on a host of that name in zone a, b or c.
class ReplacementPolicyTest : public ::testing::Test {
 protected:
  ReplacementPolicyTest() {
    for (int index = 0; index < 4; ++index) {
      SurveyedSet& set = sets_.emplace_back();
      set.name = fmt::format("s{}", index);
      set.accepts_replacement = true;
      for (const char* zone : {"a", "b", "c"}) {
        const std::string name = fmt::format("{}-{}", set.name, zone);
        set.members.push_back({make_node(name, name, zone)});
      }
    }
  }

  void kill_member(std::size_t set_index, std::size_t zone_index) {
    SurveyedMember& member = sets_[set_index].members[zone_index];
    member.is_absent = member.is_dead = true;
  }

  // Each spare is named after its zone and its position.
  std::vector<std::string> choose_spares(const std::vector<std::string>& zones,
                                         std::size_t max_count = 8) {
    std::vector<ShardMember> spares;
    for (const std::string& zone : zones) {
      const std::string name = fmt::format("{}{}", zone, spares.size());
      spares.push_back(make_node(name, name, zone));
    }
    plan_ = plan_replacements(sets_, spares, max_count);
    std::vector<std::string> choices;
    choices.reserve(plan_.replacements.size());
    for (const messages::Replacement& replacement : plan_.replacements)
      choices.push_back(replacement.dead_member_name() + ">" + replacement.spare().name());
    return choices;
  }

  std::vector<SurveyedSet> sets_;
  ReplacementPlan plan_;
};

TEST_F(ReplacementPolicyTest, PrefersTheOwnDomainAndNeverSharesAnother) {
  kill_member(0, 2);
  EXPECT_THAT(choose_spares({"a", "d", "c"}), ElementsAre("s0-c>c2"));
  EXPECT_THAT(choose_spares({"a", "d"}), ElementsAre("s0-c>d1"));
  EXPECT_THAT(choose_spares({"a", "b"}), IsEmpty());
  EXPECT_THAT(plan_.obstacles, ElementsAre(HasSubstr("no spare can replace s0-c")));
}

TEST_F(ReplacementPolicyTest, NeedsTheTimeoutAPrimaryAndANewName) {
  kill_member(0, 0);
  kill_member(1, 0);
  sets_[0].accepts_replacement = false;
  sets_[1].removed_names = {"a0"};
  sets_[2].members[0].is_absent = true;
  EXPECT_THAT(choose_spares({"a", "a", "a"}), ElementsAre("s1-a>a1"));
}

TEST_F(ReplacementPolicyTest, SaysHowToFinishAnotherChangeOfTheMembers) {
  kill_member(0, 0);
  sets_[0].unfinished_change = "repeat replace-member";
  EXPECT_THAT(choose_spares({"a"}), IsEmpty());
  EXPECT_THAT(plan_.obstacles, ElementsAre(HasSubstr("repeat replace-member")));
}

TEST_F(ReplacementPolicyTest, LimitsConcurrentReplacementsAndUsesEachSpareOnce) {
  for (std::size_t index = 0; index < 3; ++index) kill_member(index, 0);
  EXPECT_THAT(choose_spares({"a", "a", "a"}, 2), ElementsAre("s0-a>a0", "s1-a>a1"));
  EXPECT_THAT(choose_spares({"a"}), ElementsAre("s0-a>a0"));
}

TEST_F(ReplacementPolicyTest, OutageOfADomainHoldsOnlyItsOwnMembers) {
  for (std::size_t index = 0; index < 4; ++index) kill_member(index, 2);
  EXPECT_THAT(choose_spares({"d", "d"}), IsEmpty());
  EXPECT_EQ(plan_.outage_member_names.size(), 4);
  EXPECT_THAT(plan_.obstacles, ElementsAre(HasSubstr("failure domain c")));
  sets_[3].members[2].node.set_failure_domain("e");
  EXPECT_THAT(choose_spares({"d", "d"}), ElementsAre("s3-c>d0"));
}

TEST_F(ReplacementPolicyTest, ManyAbsentHostsAreAnOutageButOneMachineIsNot) {
  for (std::size_t index = 0; index < 4; ++index) {
    for (SurveyedMember& member : sets_[index].members) member.node.clear_failure_domain();
    kill_member(index, 2);
  }
  EXPECT_THAT(choose_spares({"", ""}), IsEmpty());
  EXPECT_THAT(plan_.obstacles, ElementsAre(HasSubstr("4 of 12 members on 4 hosts")));
  for (SurveyedSet& set : sets_) set.members[2].node.set_address("machine:7000");
  EXPECT_THAT(choose_spares({"", ""}), ElementsAre("s0-c>0", "s1-c>1"));
}

}  // namespace
}  // namespace waybill::config
