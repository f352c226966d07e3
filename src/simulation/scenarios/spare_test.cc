// Spares replace dead members, with a fault at each step.

#include "messages/spare_methods.h"
#include "replication/membership.h"
#include "replication/methods.h"
#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

namespace spare_methods = messages::spare_methods;
using testing::IsEmpty;

constexpr int spare_count = 6;

class SpareScenario : public Scenario {
 protected:
  explicit SpareScenario(void (*adjust_settings)(node::Settings&) = nullptr)
      : Scenario(
            [adjust_settings](node::Settings& settings) {
              settings.config.dead_member_timeout = 3s;
              if (adjust_settings != nullptr) adjust_settings(settings);
            },
            newest_cluster_version, spare_count) {}

  // Returns no members if the set has no primary.
  replication::ReplicaSet get_members(const std::string& set_name) {
    const Process* primary = cluster_.find_primary(set_name);
    return primary == nullptr ? replication::ReplicaSet() : primary->get_status().replica_set();
  }

  messages::ListSparesReply list_spares() {
    wait_for_primary("config");
    cluster_.get_set_client("config").update_replica_set(get_members("config"));
    return send_request(spare_methods::list_spares, {}, "config").value();
  }

  void wait_for_replacement(const Process& dead) {
    wait_until(dead.get_name() + " is replaced", [&] {
      const replication::ReplicaSet members = get_members(dead.get_set_name());
      return replication::is_removed(members, dead.get_name()) && members.members_size() == 3;
    });
    world_.run_for(3s);
  }

  // Runs until the set has four members, of which the last is a voter if `is_promoted`.
  Process& wait_for_fourth_member(const std::string& set_name, bool is_promoted) {
    wait_until(set_name + " has four members", [&] {
      const replication::ReplicaSet members = get_members(set_name);
      return members.members_size() == 4 && members.members(3).is_learner() != is_promoted;
    });
    return cluster_.get_process(get_members(set_name).members(3).name());
  }

  static void restart_process(Process& process) {
    process.kill();
    process.start();
  }
};

TEST_F(SpareScenario, ReplacesEveryMemberOfAShardAndOfTheConfigService) {
  std::vector<Process*> founders = cluster_.get_members("shard0");
  std::ranges::copy(cluster_.get_members("config"), std::back_inserter(founders));
  std::vector<Operation> writes;
  for (Process* founder : founders) {
    founder->lose_power();
    founder->wipe_disk();
    writes.push_back(save_event(0, moved_key));
    wait_for_replacement(*founder);
  }
  EXPECT_THAT(list_spares().replacements(), IsEmpty());
  // The founders return too, with empty disks, and form sets of their own.
  for (Process& process : cluster_.get_processes()) process.lose_power();
  recorder_.permit_error(ErrorCode::shard_not_found, Duration::max());
  for (Process* founder : founders) founder->detach_from_set();
  for (Process& process : cluster_.get_processes()) process.start();
  for (Process* founder : founders) {
    wait_until(founder->get_name() + " is retired",
               [&] { return founder->get_status().state() == "retired"; });
  }
  for (const Operation& write : writes) EXPECT_EQ(count_applications(write), 1);
}

TEST_F(SpareScenario, MemberThatEitherPrimaryReachesStays) {
  const std::vector<Process*> followers = get_followers("shard0");
  isolate_from_set(*followers[0]);
  for (const Process* member : cluster_.get_members("config"))
    disconnect_hosts(member->get_name(), get_followers("shard1")[0]->get_name());
  world_.run_for(20s);
  EXPECT_EQ(list_spares().spares_size(), spare_count);
}

TEST_F(SpareScenario, OutageOfAThirdOfTheHostsUsesNoSpare) {
  std::vector<Process*> zone;
  for (const std::string& set_name : cluster_.get_set_names())
    zone.push_back(cluster_.get_members(set_name)[0]);
  for (Process* member : zone) member->lose_power();
  world_.run_for(30s);
  EXPECT_EQ(list_spares().spares_size(), spare_count);
  // The last to return get the whole timeout again.
  for (Process* member : zone) {
    member->start();
    world_.run_for(500ms);
  }
  world_.run_for(10s);
  EXPECT_EQ(list_spares().spares_size(), spare_count);
}

TEST_F(SpareScenario, SetWithoutAPrimaryIsLeftAlone) {
  for (Process* follower : get_followers("shard0")) follower->kill();
  world_.run_for(20s);
  EXPECT_EQ(list_spares().spares_size(), spare_count);
}

TEST_F(SpareScenario, DeadLearnerIsGivenUpForAnotherSpare) {
  Process& dead = *get_followers("shard0")[0];
  dead.kill();
  Process& first_spare = wait_for_fourth_member("shard0", false);
  first_spare.kill();
  wait_for_replacement(dead);
  EXPECT_FALSE(replication::is_voter(get_members("shard0"), first_spare.get_name()));
  for (Process* late : {&dead, &first_spare}) {
    late->start();
    wait_until("it is retired", [&] { return late->get_status().state() == "retired"; });
  }
  // Without its data, it is a spare again.
  first_spare.wipe_disk();
  first_spare.start();
  world_.run_for(2s);
  EXPECT_EQ(list_spares().spares_size(), spare_count - 1);
}

TEST_F(SpareScenario, StalledSpareIsGivenUpForAnother) {
  intercept_requests(replication::pull_method.id, MessageAction::drop, "spare-0");
  Process& dead = *get_followers("shard0")[0];
  dead.kill();
  const Process& stalled = wait_for_fourth_member("shard0", false);
  ASSERT_EQ(stalled.get_name(), "spare-0");
  world_.run_for(25s);
  EXPECT_EQ(list_spares().spares_size(), spare_count - 1);
  wait_for_replacement(dead);
  EXPECT_TRUE(replication::is_voter(get_members("shard0"), "spare-1"));
  wait_until("it is retired", [&] { return stalled.get_status().state() == "retired"; });
}

TEST_F(SpareScenario, StallsDoNotUseUpTheSpares) {
  std::vector<MessageRule*> pulls;
  pulls.reserve(spare_count);
  for (int index = 0; index < spare_count; ++index) {
    pulls.push_back(&intercept_requests(replication::pull_method.id, MessageAction::drop,
                                        fmt::format("spare-{}", index)));
  }
  Process& dead = *get_followers("shard0")[0];
  dead.kill();
  world_.run_for(150s);
  EXPECT_EQ(list_spares().spares_size(), spare_count - 3);
  EXPECT_THAT(list_spares().obstacles(),
              testing::ElementsAre(testing::HasSubstr("spare-2 does not catch up with shard0")));
  for (MessageRule* rule : pulls) rule->release();
  wait_for_replacement(dead);
}

TEST_F(SpareScenario, FormerSpareThatLosesItsDiskResumesItsRole) {
  for (const char* set_name : {"shard0", "config"}) {
    Process& dead = *get_followers(set_name)[0];
    dead.kill();
    Process& spare = wait_for_fourth_member(set_name, false);
    wait_for_replacement(dead);
    spare.lose_power();
    spare.wipe_disk();
    spare.start();
    wait_until("the spare serves", [&] { return spare.is_serving(); });
    EXPECT_EQ(spare.get_status().replica_set().name(), set_name);
  }
}

TEST_F(SpareScenario, FormerSpareThatLosesItsDiskAsPrimaryFailsNoRequest) {
  for (const char* set_name : {"shard0", "config"}) {
    Process& dead = *get_followers(set_name)[0];
    dead.kill();
    Process& spare = wait_for_fourth_member(set_name, false);
    wait_for_replacement(dead);
    cluster_.get_set_client(set_name).update_replica_set(get_members(set_name));
    replication::TransferRequest transfer;
    transfer.set_term(wait_for_primary(set_name).get_status().term());
    transfer.set_successor_name(spare.get_name());
    ASSERT_TRUE(send_request(replication::transfer_leadership_method, transfer, set_name).ok());
    wait_until("the spare is primary", [&] { return spare.is_primary(); });
    ASSERT_TRUE(send_request(replication::get_log_time_method, {}, set_name).ok());
    MessageRule& polls = intercept_requests(spare_methods::poll_assignment.id, MessageAction::drop);
    spare.kill();
    spare.wipe_disk();
    spare.start();
    world_.run_for(1s);
    // This client still takes it for the primary.
    EXPECT_TRUE(send_request(replication::get_log_time_method, {}, set_name).ok());
    polls.release();
    wait_until("the spare serves", [&] { return spare.is_serving(); });
  }
}

// The set's log holds a fraction of a second of its writes.
class SmallLogSpareScenario : public SpareScenario {
 protected:
  SmallLogSpareScenario()
      : SpareScenario([](node::Settings& settings) {
          settings.replication.log_window_bytes = 32 * kibibyte;
          settings.replication.min_segment_bytes = 4 * kibibyte;
        }) {}

  Task<bool> write_until_stopped(Client& client, Key key) {
    while (!is_stopped_) {
      co_await write_key(client, key, Action::upsert);
      co_await sleep_for(cluster_.get_client_runtime(), 20ms);
    }
    co_return true;
  }

  bool is_stopped_ = false;
};

TEST_F(SmallLogSpareScenario, CopyThatOutlastsTheLogWindowFinishesUnderWrites) {
  constexpr Key writer_count = 8;
  std::vector<Pending<bool>> writers;
  writers.reserve(writer_count);
  for (Key key = 0; key < writer_count; ++key)
    writers.push_back(start_task(write_until_stopped(connect_client(0), key)));
  MessageRule& chunks = intercept_requests(replication::read_chunk_method.id, MessageAction::delay);
  Process& dead = *get_followers("shard0")[0];
  dead.kill();
  wait_for_match(chunks);
  const Process& primary = wait_for_primary("shard0");
  const std::uint64_t checkpoint_bound = primary.get_status().last_index();
  world_.run_for(3s);
  EXPECT_GT(primary.get_status().first_index(), checkpoint_bound);
  chunks.release();
  wait_for_replacement(dead);
  EXPECT_TRUE(replication::is_voter(get_members("shard0"), "spare-0"));
  is_stopped_ = true;
  for (const Pending<bool>& writer : writers) finish_task(writer);
}

enum class Step : std::uint8_t { logged, learner, voter };
enum class Fault : std::uint8_t {
  config_failover,
  set_failover,
  spare_reboot,
  spare_death,
  member_return,
  power_cut,
};

class SpareFaultScenario
    : public SpareScenario,
      public testing::WithParamInterface<std::tuple<std::string, Step, Fault>> {};

TEST_P(SpareFaultScenario, ReplacementFinishes) {
  const auto [set_name, step, fault] = GetParam();
  const Operation write = save_event(0, moved_key);
  Process& dead = wait_for_primary(set_name);
  dead.lose_power();
  Process& spare = cluster_.get_process("spare-0");
  if (step == Step::logged) {
    const auto has_assignment = [](const Message& message) {
      messages::Assignment assignment;
      return assignment.ParseFromString(message.body) && assignment.has_replica_set();
    };
    wait_for_match(intercept_messages({.method_id = spare_methods::poll_assignment.id,
                                       .direction = MessageDirection::reply,
                                       .predicate = has_assignment},
                                      MessageAction::drop, 1));
  } else {
    ASSERT_EQ(&wait_for_fourth_member(set_name, step == Step::voter), &spare);
  }
  switch (fault) {
    case Fault::config_failover:
      restart_process(wait_for_primary("config"));
      break;
    case Fault::set_failover:
      restart_process(wait_for_primary(set_name));
      break;
    case Fault::spare_reboot:
      spare.lose_power();
      spare.start();
      break;
    case Fault::spare_death:
      spare.kill();
      break;
    case Fault::member_return:
      dead.start();
      break;
    case Fault::power_cut:
      // After a reboot, an election needs every voter.
      for (Process& process : cluster_.get_processes()) process.lose_power();
      for (Process& process : cluster_.get_processes()) process.start();
      break;
  }
  wait_for_replacement(dead);
  wait_until("three members serve", [&] {
    const replication::ReplicaSet members = get_members(set_name);
    return members.members_size() == 3 && std::ranges::all_of(members.members(), [&](auto& member) {
             return cluster_.get_process(member.name()).is_serving();
           });
  });
  world_.run_for(3s);
  EXPECT_THAT(list_spares().replacements(), IsEmpty());
  EXPECT_EQ(list_spares().spares_size(), spare_count - (fault == Fault::spare_death ? 2 : 1));
  EXPECT_EQ(count_applications(write), 1);
}

INSTANTIATE_TEST_SUITE_P(Steps, SpareFaultScenario,
                         testing::Combine(testing::Values("shard0", "config"),
                                          testing::Values(Step::logged, Step::learner, Step::voter),
                                          testing::Values(Fault::config_failover,
                                                          Fault::set_failover, Fault::spare_reboot,
                                                          Fault::spare_death, Fault::member_return,
                                                          Fault::power_cut)));

}  // namespace
}  // namespace waybill::simulation
