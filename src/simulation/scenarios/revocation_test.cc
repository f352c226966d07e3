// A user loses access through router 0, while another router holds the former users.

#include <fmt/printf.h>

#include "document/json.h"
#include "simulation/scenarios/scenario.h"
#include "simulation/user_connection.h"

namespace waybill::simulation {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

constexpr int success = 0;
constexpr int user_not_found = 11;
constexpr int unauthorized = 13;
constexpr int authentication_failed = 18;
constexpr int exceeded_time_limit = 262;
constexpr const char* drop_contractor = "{'dropUser': 'contractor'}";

class RevocationScenario : public Scenario {
 protected:
  using Disks = std::vector<simulated_runtime::DiskImage>;

  void SetUp() override {
    Scenario::SetUp();
    router_ = &cluster_.start_secure_router();
    for (const char* name : {"contractor", "clerk"}) {
      ASSERT_EQ(run_as_administrator(
                    fmt::sprintf("{'createUser': '%s', 'pwd': 'secret', 'roles': ['root']}", name)),
                success);
    }
    contractor_ = &log_in("contractor");
    clerk_ = &log_in("clerk");
    ASSERT_EQ(find_key(*contractor_), success);
  }

  int run_as_administrator(const std::string& command) {
    last_result_ = run_task(connect_client(0).administration.run_command("admin", command));
    return get_code(last_result_);
  }

  UserConnection& connect_user() {
    return connections_.emplace_back(cluster_.get_client_runtime(), router_->get_address());
  }

  UserConnection& log_in(const std::string& name, const std::string& password = "secret") {
    UserConnection& connection = connect_user();
    EXPECT_EQ(get_code(run_task(connection.log_in(name, password))), success) << name;
    return connection;
  }

  int run_as_user(UserConnection& connection, const std::string& command,
                  const std::string& database = database_name) {
    last_result_ = run_task(connection.run_command(database, command));
    return get_code(last_result_);
  }

  int find_key(UserConnection& connection, const std::string& options = "") {
    return run_as_user(connection, fmt::sprintf("{'find': '%s', 'filter': {'_id': %d}%s}",
                                                collection, resident_key, options));
  }

  int delete_key(UserConnection& connection) {
    return run_as_user(connection,
                       fmt::sprintf("{'delete': '%s', 'deletes': [{'q': {'_id': %d}, 'limit': 1}]}",
                                    collection, resident_key));
  }

  // The router then learns of changes only through shards.
  void disconnect_router_from_config() {
    for (const Process* member : cluster_.get_members("config"))
      disconnect_hosts(router_->get_name(), member->get_name());
  }

  // The router then learns of changes only when a shard refuses its request. Release the rule
  // before that request.
  MessageRule& block_user_loads() {
    disconnect_router_from_config();
    return intercept_requests(shard_methods::read_users.id, MessageAction::drop,
                              router_->get_name());
  }

  void kill_members(const std::string& set_name) {
    for (Process* member : cluster_.get_members(set_name)) member->kill();
  }

  void start_members(const std::string& set_name) {
    for (Process* member : cluster_.get_members(set_name)) member->start();
    wait_for_primary(set_name);
  }

  Disks capture_disks(const std::string& set_name) {
    Disks disks;
    for (Process* member : cluster_.get_members(set_name)) disks.push_back(member->capture_disk());
    return disks;
  }

  // Empty `disks` erase the members' data.
  void reboot_members(const std::string& set_name, Disks disks) {
    const std::vector<Process*> members = cluster_.get_members(set_name);
    disks.resize(members.size());
    for (std::size_t index = 0; index < members.size(); ++index) {
      members[index]->lose_power();
      members[index]->restore_disk(disks[index]);
    }
    for (Process* member : members) member->start();
  }

  std::string format_last_reply() const { return document::to_json(last_result_.get_reply()); }

  Process* router_ = nullptr;
  UserConnection* contractor_ = nullptr;
  UserConnection* clerk_ = nullptr;
  CommandResult last_result_;

 private:
  static int get_code(const CommandResult& result) {
    if (result.reply.empty()) return -1;
    const document::ValueView errors = result.get_reply().get("writeErrors");
    if (errors.is_missing()) return result.error_code;
    return static_cast<int>(errors.as_document().get("0").as_document().get("code").to_int64());
  }

  std::deque<UserConnection> connections_;
};

TEST_F(RevocationScenario, RouterWithoutConfigServiceRefusesOnlyTheDroppedUser) {
  disconnect_router_from_config();
  ASSERT_EQ(run_as_administrator(drop_contractor), success);
  kill_members("config");
  EXPECT_EQ(delete_key(*contractor_), unauthorized);
  EXPECT_EQ(find_key(*clerk_), success);
  EXPECT_EQ(run_task(connect_user().log_in("contractor", "secret")).error_code,
            authentication_failed);
}

TEST_F(RevocationScenario, StaleRouterServesOtherUsersAndChangedRolesInAConfigOutage) {
  MessageRule& loads = block_user_loads();
  ASSERT_EQ(run_as_administrator("{'updateUser': 'contractor', 'roles': ['readAnyDatabase']}"),
            success);
  kill_members("config");
  world_.run_for(10min);
  loads.release();
  const MessageRule& reads =
      intercept_replies(shard_methods::get_documents.id, MessageAction::observe);
  EXPECT_EQ(find_key(*clerk_), success);
  EXPECT_TRUE(has_error(reads, ErrorCode::stale_users));
  EXPECT_EQ(find_key(*contractor_), success);
  EXPECT_EQ(delete_key(*contractor_), unauthorized);
  EXPECT_EQ(find_key(log_in("clerk")), success);
}

TEST_F(RevocationScenario, RouterThatLoadsNoUsersIsNotServed) {
  block_user_loads();
  ASSERT_EQ(run_as_administrator(drop_contractor), success);
  EXPECT_EQ(delete_key(*contractor_), exceeded_time_limit);
  EXPECT_EQ(find_key(*contractor_, ", '$readPreference': {'mode': 'secondary'}"),
            exceeded_time_limit);
}

TEST_F(RevocationScenario, CommandFailsUntilEveryShardHasLoggedIt) {
  kill_members("shard1");
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(run_as_administrator(drop_contractor), exceeded_time_limit);
    EXPECT_THAT(format_last_reply(), AllOf(HasSubstr("shard1"), Not(HasSubstr("shard0"))));
  }
  EXPECT_EQ(delete_key(*contractor_), unauthorized);
  EXPECT_EQ(run_as_administrator("{'createUser': 'driver', 'pwd': 'secret', 'roles': []}"),
            success);
  wait_for_primary("config").kill();
  start_members("shard1");
  EXPECT_EQ(run_as_administrator(drop_contractor), user_not_found);
  EXPECT_EQ(send_request(shard_methods::read_users, {}, "shard1")->users_size(), 2);
}

TEST_F(RevocationScenario, LoginWithAFormerPasswordEndsAtTheFirstRefusal) {
  MessageRule& loads = block_user_loads();
  ASSERT_EQ(run_as_administrator("{'updateUser': 'contractor', 'pwd': 'replaced'}"), success);
  UserConnection& former_password = log_in("contractor");
  UserConnection& unconfirmed_clerk = log_in("clerk");
  loads.release();
  EXPECT_EQ(delete_key(former_password), unauthorized);
  EXPECT_EQ(find_key(unconfirmed_clerk), success);
  // As in MongoDB, a connection from before the change remains valid.
  EXPECT_EQ(find_key(*contractor_), success);
  EXPECT_EQ(find_key(log_in("contractor", "replaced")), success);
}

TEST_F(RevocationScenario, OnlyTheConfigServiceConfirmsALogin) {
  disconnect_router_from_config();
  // As a removed shard would, shard2 keeps an older copy, and only it answers the router's loads.
  MessageRule& updates =
      intercept_requests(shard_methods::claim_shard.id, MessageAction::drop, "", "shard2");
  const auto is_other_shard = [](const Message& message) {
    return !message.destination.starts_with("shard2");
  };
  MessageRule& loads =
      intercept_messages({.method_id = shard_methods::read_users.id, .predicate = is_other_shard},
                         MessageAction::drop);
  ASSERT_EQ(run_as_administrator("{'updateUser': 'contractor', 'pwd': 'replaced'}"),
            exceeded_time_limit);
  std::vector<UserConnection*> connections(6);
  for (UserConnection*& connection : connections) connection = &log_in("contractor");
  UserConnection& clerk = log_in("clerk");
  world_.run_for(10s);
  loads.release();
  updates.release();
  for (UserConnection* connection : connections) EXPECT_EQ(delete_key(*connection), unauthorized);

  // A confirmed login outlasts a later change, also if its connection was idle in between.
  fabric_.heal_all();
  world_.run_for(20s);
  ASSERT_EQ(run_as_administrator("{'updateUser': 'clerk', 'pwd': 'replaced'}"), success);
  EXPECT_EQ(find_key(clerk), success);
}

TEST_F(RevocationScenario, DroppedUserChangesNoCatalog) {
  ASSERT_EQ(run_as_administrator(drop_contractor), success);
  EXPECT_EQ(run_as_user(*contractor_, "{'createUser': 'heir', 'pwd': 'secret', 'roles': ['root']}",
                        "admin"),
            unauthorized);
}

TEST_F(RevocationScenario, OpenCursorEndsAtItsNextRequestToAShard) {
  ASSERT_EQ(run_as_user(*contractor_, fmt::sprintf("{'find': '%s', 'batchSize': 0}", collection)),
            success);
  const std::int64_t cursor_id = last_result_.get_integer("cursor.id");
  disconnect_router_from_config();
  ASSERT_EQ(run_as_administrator(drop_contractor), success);
  EXPECT_EQ(run_as_user(*contractor_,
                        fmt::sprintf("{'getMore': {'$numberLong': '%d'}, 'collection': '%s'}",
                                     cursor_id, collection)),
            unauthorized);
}

TEST_F(RevocationScenario, WaitingStreamReturnsNoLaterWrite) {
  ASSERT_EQ(run_as_user(*contractor_,
                        fmt::sprintf("{'aggregate': '%s', 'pipeline': [{'$changeStream': {}}], "
                                     "'cursor': {}}",
                                     collection)),
            success);
  const auto batch = start_task(contractor_->run_command(
      database_name,
      fmt::sprintf("{'getMore': {'$numberLong': '%d'}, 'collection': '%s', 'maxTimeMS': 5000}",
                   last_result_.get_integer("cursor.id"), collection)));
  ASSERT_EQ(run_as_administrator(drop_contractor), success);
  save_event(0, resident_key);
  EXPECT_EQ(finish_task(batch).error_code, unauthorized);
}

TEST_F(RevocationScenario, AddedShardHasTheUsersBeforeItsFirstRange) {
  ASSERT_EQ(run_as_administrator(drop_contractor), success);
  const std::string shard = cluster_.start_shard();
  const MonotonicTime deadline = cluster_.get_client_runtime().get_deadline_after(30s);
  ASSERT_TRUE(run_task(cluster_.register_shard(shard, deadline)).ok());
  const MessageRule& copies =
      intercept_requests(shard_methods::receive_range.id, MessageAction::observe);
  const auto move = start_task(move_range(moved_min, shard));
  wait_for_match(copies);
  EXPECT_EQ(send_request(shard_methods::read_users, {}, shard)->users_size(), 1);
  EXPECT_TRUE(finish_task(move).is_ok);
}

TEST_F(RevocationScenario, ResetShardHasTheUsersWhenItIsRegistered) {
  recorder_.add_lost_set("shard2", SetLoss::emptied);
  reboot_members("shard2", {});
  wait_for_primary("shard2");
  ASSERT_EQ(run_as_administrator(drop_contractor), exceeded_time_limit);
  const auto has_history = [](const Message& message) {
    return parse_request(shard_methods::claim_shard, message).has_history();
  };
  MessageRule& updates = intercept_messages({.method_id = shard_methods::claim_shard.id,
                                             .destination = "shard2",
                                             .predicate = has_history},
                                            MessageAction::drop);
  messages::AddShardRequest request;
  request.set_name("shard2");
  request.set_accepts_data_loss(true);
  request.set_min_shard_id(3);
  for (Process* member : cluster_.get_members("shard2"))
    request.add_addresses(member->get_address());
  const auto reset = run_task(run_catalog_command(config_methods::add_shard, request));
  ASSERT_TRUE(reset.ok()) << reset.error().message;
  EXPECT_EQ(send_request(shard_methods::read_users, {}, "shard2")->users_size(), 1);
  updates.release();
  EXPECT_EQ(run_as_administrator(drop_contractor), user_not_found);
}

TEST_F(RevocationScenario, OldConfigDisksServeNoUser) {
  const Disks old_disks = capture_disks("config");
  ASSERT_EQ(run_as_administrator(drop_contractor), success);
  wait_for_convergence();
  const Disks current_disks = capture_disks("config");
  recorder_.add_lost_set("config", SetLoss::emptied);
  for (const std::string& shard : cluster_.get_shard_names()) kill_members(shard);
  reboot_members("config", old_disks);
  router_->kill();
  router_->start();
  world_.run_for(30s);
  EXPECT_FALSE(run_task(connect_user().log_in("contractor", "secret")).is_ok);
  start_members("shard2");
  world_.run_for(30s);
  EXPECT_FALSE(run_task(connect_user().log_in("contractor", "secret")).is_ok);
  reboot_members("config", current_disks);
}

TEST_F(RevocationScenario, RecoveredConfigServiceHasTheShardsUsersInsteadOfTheBackups) {
  messages::RecoverCatalogRequest request;
  *request.mutable_users() = send_request(shard_methods::read_users, {}, "shard0")->users();
  ASSERT_EQ(run_as_administrator(drop_contractor), success);
  for (const std::string& name : cluster_.get_shard_names()) {
    messages::AddShardRequest& shard = *request.add_shards();
    shard.set_name(name);
    for (Process* member : cluster_.get_members(name)) shard.add_addresses(member->get_address());
  }
  recorder_.add_lost_set("config", SetLoss::emptied);
  for (const char* name : {"router-0", "router-1", "router-2"}) cluster_.get_process(name).kill();
  reboot_members("config", {});
  wait_for_primary("config");
  ASSERT_TRUE(send_request(config_methods::recover_catalog, request, "config").ok());
  cluster_.get_process("router-0").start();
  EXPECT_EQ(run_as_administrator(drop_contractor), user_not_found);
  router_->kill();
  router_->start();
  UserConnection& clerk = log_in("clerk");
  EXPECT_EQ(find_key(clerk), success);
  disconnect_router_from_config();
  ASSERT_EQ(run_as_administrator("{'dropUser': 'clerk'}"), success);
  EXPECT_EQ(delete_key(clerk), unauthorized);
}

TEST_F(RevocationScenario, ShardOnOldDisksLogsTheUsersBeforeItServes) {
  MessageRule& loads = block_user_loads();
  const Disks old_disks = capture_disks("shard0");
  ASSERT_EQ(run_as_administrator(drop_contractor), success);
  recorder_.add_lost_set("shard0", SetLoss::emptied);
  reboot_members("shard0", old_disks);
  elect_with_consent("shard0");
  EXPECT_EQ(delete_key(*contractor_), exceeded_time_limit);
  loads.release();
  EXPECT_EQ(delete_key(*contractor_), unauthorized);
}

}  // namespace
}  // namespace waybill::simulation
