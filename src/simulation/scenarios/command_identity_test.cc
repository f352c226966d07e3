// Catalog commands whose requests are repeated, or arrive after their routers have given up.

#include <fmt/printf.h>

#include "document/json.h"
#include "simulation/scenarios/scenario.h"

namespace waybill::simulation {
namespace {

const std::string create_user = "{'createUser': 'ann', 'pwd': 'secret', 'roles': []}";
const std::string create_index =
    "{'createIndexes': 'scans', 'indexes': [{'key': {'at': 1}, 'name': 'at', "
    "'expireAfterSeconds': 60}]}";
const std::string drop_index = "{'dropIndexes': 'scans', 'index': 'at'}";

std::string format_rename(std::string_view source, std::string_view target) {
  return fmt::sprintf("{'renameCollection': '%s', 'to': '%s', 'dropTarget': true}", source, target);
}

class CommandScenario : public Scenario {
 protected:
  using Scenario::Scenario;

  Task<CommandResult> send_command(Client& client, const std::string& json) {
    const bool is_administrative = std::ranges::any_of(
        std::array{"rename", "shardCollection", "moveRange", "balancer", "removeShard"},
        [&](const char* name) { return json.starts_with(fmt::format("{{'{}", name)); });
    return client.administration.run_command(is_administrative ? "admin" : "depot", json);
  }

  // Runs the commands through router 0, and requires them to succeed.
  void run_commands(const std::vector<std::string>& commands) {
    Client& client = connect_client(0);
    for (const std::string& json : commands) {
      ASSERT_TRUE(run_task(send_command(client, json)).is_ok)
          << json << ": " << client.session.get_last_failure();
    }
  }

  // Returns the collections with their indexes, the users, the ranges and the balancer's mode.
  std::string describe_catalog() {
    Client& client = connect_client(2);
    std::string description;
    const auto add_field = [&](const char* database, const std::string& json, const char* path) {
      const CommandResult result = run_task(client.administration.run_command(database, json));
      description += result.is_ok ? document::format_value(result.get_reply().get_path(path))
                                  : std::to_string(result.error_code);
    };
    add_field("depot", "{'listCollections': 1}", "cursor.firstBatch");
    add_field("depot", "{'listIndexes': 'scans'}", "cursor.firstBatch");
    add_field("depot", "{'usersInfo': 1}", "users.0.user");
    add_field("admin", "{'balancerStatus': 1}", "mode");
    const CollectionLayout layout = run_task(client.administration.read_layout(collection)).value();
    for (const Range& range : layout.ranges) description += range.min + range.shard;
    return description;
  }

  // Intercepts router 1's requests of `method` that have a ticket.
  template <typename Request, typename Reply>
  MessageRule& intercept_start(rpc::Method<Request, Reply> method, MessageAction action) {
    const auto has_ticket = [method](const Message& message) {
      return parse_request(method, message).identity().has_ticket();
    };
    return intercept_messages(
        {.method_id = method.id, .source = "router-1", .predicate = has_ticket}, action);
  }

  // Starts `json` on router 1, and returns once the command has finished and its reply is lost.
  Pending<CommandResult> lose_reply(Method method, const std::string& json) {
    MessageRule& reply =
        intercept_messages({.method_id = method,
                            .direction = MessageDirection::reply,
                            .destination = "router-1",
                            .predicate = [](const Message& message) { return !message.is_error; }},
                           MessageAction::drop, 1);
    const Pending<CommandResult> result = start_task(send_command(connect_client(1), json));
    wait_for_match(reply);
    cluster_.get_process("router-1").pause();
    return result;
  }

  // Requires that the repetition, at a new primary, has the first outcome and changes nothing.
  void check_repetition(Method method, const std::string& json,
                        const std::vector<std::string>& later_commands) {
    const Pending<CommandResult> result = lose_reply(method, json);
    run_commands(later_commands);
    wait_for_primary("config").kill();
    const std::string expected = describe_catalog();
    cluster_.get_process("router-1").resume();
    EXPECT_TRUE(finish_task(result).is_ok) << document::to_json((*result)->get_reply());
    EXPECT_EQ(describe_catalog(), expected);
  }

  // Requires that a second copy of the request changes nothing after `later_commands`.
  template <typename Request, typename Reply>
  void check_duplicate(rpc::Method<Request, Reply> method, const std::string& json,
                       const std::vector<std::string>& later_commands) {
    SCOPED_TRACE(json);
    MessageRule& requests = intercept_requests(method.id, MessageAction::observe, "router-1");
    ASSERT_TRUE(run_task(send_command(connect_client(1), json)).is_ok);
    requests.release();
    run_commands(later_commands);
    const std::string expected = describe_catalog();
    for (const Message& message : requests.get_matches()) {
      std::ignore = send_request(method, parse_request(method, message), "config");
    }
    world_.run_for(100ms);
    EXPECT_EQ(describe_catalog(), expected);
  }
};

TEST_F(CommandScenario, LateDuplicatesUndoNoLaterCommand) {
  const std::string drop = "{'drop': 'scans'}";
  check_duplicate(config_methods::create_collection, "{'create': 'scans'}", {drop});
  check_duplicate(config_methods::shard_collection,
                  "{'shardCollection': 'depot.scans', 'key': {'_id': 1}}", {drop});
  check_duplicate(config_methods::create_indexes, create_index, {drop_index});
  run_commands({create_index});
  check_duplicate(config_methods::drop_indexes, drop_index, {create_index});
  const char* change_expiry =
      "{'collMod': 'scans', 'index': {'name': 'at', 'expireAfterSeconds': %d}}";
  check_duplicate(config_methods::modify_collection, fmt::sprintf(change_expiry, 5),
                  {fmt::sprintf(change_expiry, 500)});
  check_duplicate(config_methods::change_user, create_user, {"{'dropUser': 'ann'}"});
  run_commands({format_rename("depot.scans", "standby.scans")});
  check_duplicate(config_methods::drop_database, "{'dropDatabase': 1}",
                  {format_rename("standby.scans", "depot.scans")});
  const char* move = "{'moveRange': '%s.%s', 'min': {'_id': 6}, 'toShard': '%s'}";
  check_duplicate(config_methods::move_range,
                  fmt::sprintf(move, database_name, collection, "shard2"),
                  {fmt::sprintf(move, database_name, collection, "shard0")});
  check_duplicate(config_methods::configure_balancer, "{'balancerStart': 1}",
                  {"{'balancerStop': 1}"});
}

TEST_F(CommandScenario, RepeatedRenameHasItsFirstOutcome) {
  run_commands({"{'create': 'staging'}"});
  check_repetition(config_methods::rename_collection.id,
                   format_rename("depot.staging", "depot.scans"),
                   {format_rename("depot.scans", "depot.staging"), create_index});
}

TEST_F(CommandScenario, RepeatedDatabaseDropSparesRenamedCollection) {
  run_commands({create_index, format_rename("depot.scans", "standby.scans"), "{'create': 'old'}"});
  check_repetition(config_methods::drop_database.id, "{'dropDatabase': 1}",
                   {format_rename("standby.scans", "depot.scans")});
}

TEST_F(CommandScenario, RepeatedIndexCreationDoesNotRecreateRenamedCollection) {
  check_repetition(config_methods::create_indexes.id, create_index,
                   {format_rename("depot.scans", "depot.archive")});
}

TEST_F(CommandScenario, RepeatedShardRemovalHasItsFirstReply) {
  const std::string removal = "{'removeShard': 'shard2'}";
  run_commands({removal});
  const Pending<CommandResult> result = lose_reply(config_methods::remove_shard.id, removal);
  wait_for_primary("config").kill();
  cluster_.get_process("router-1").resume();
  const CommandResult completion = finish_task(result);
  ASSERT_TRUE(completion.is_ok);
  EXPECT_EQ(completion.get_reply().get("state").as_string(), "completed");
}

TEST_F(CommandScenario, ForgottenOutcomeIsUnknown) {
  const Pending<CommandResult> result = lose_reply(config_methods::change_user.id, create_user);
  run_commands({"{'dropUser': 'ann'}"});
  // The catalog keeps the outcomes of 256 commands.
  for (int count = 0; count < 256; count += 2) {
    run_commands({"{'create': 'scans'}", "{'drop': 'scans'}"});
  }
  const std::string expected = describe_catalog();
  cluster_.get_process("router-1").resume();
  EXPECT_EQ(ErrorCode{finish_task(result).error_code}, ErrorCode::exceeded_time_limit);
  EXPECT_EQ(describe_catalog(), expected);
}

TEST_F(CommandScenario, RequestOfStoppedRouterDoesNotStartAfterLaterCommand) {
  MessageRule& request = intercept_start(config_methods::create_collection, MessageAction::delay);
  start_task(send_command(connect_client(1), "{'create': 'scans'}"));
  wait_for_match(request);
  cluster_.get_process("router-1").kill();
  // This drop finds nothing to change.
  run_commands({"{'drop': 'scans'}"});
  const std::string expected = describe_catalog();
  EXPECT_FALSE(repeat_request(config_methods::create_collection, request, "config").ok());
  EXPECT_EQ(describe_catalog(), expected);
}

TEST_F(CommandScenario, RequestDoesNotStartAfterItsDeadline) {
  MessageRule& request = intercept_start(config_methods::change_user, MessageAction::delay);
  const std::string expected = describe_catalog();
  EXPECT_FALSE(run_task(send_command(connect_client(1, single_attempt), create_user)).is_ok);
  EXPECT_FALSE(repeat_request(config_methods::change_user, request, "config").ok());
  EXPECT_EQ(describe_catalog(), expected);
}

TEST_F(CommandScenario, DelayedCommandGetsItsTurnAmongFasterOnes) {
  const std::string expected = describe_catalog();
  MessageRule& request = intercept_start(config_methods::change_user, MessageAction::delay);
  const auto delayed = start_task(send_command(connect_client(1), create_user));
  wait_for_match(request);
  const auto later = start_task(send_command(connect_client(0), "{'dropUser': 'ann'}"));
  world_.run_for(100ms);
  EXPECT_FALSE(later->has_value());
  request.release();
  EXPECT_TRUE(finish_task(delayed).is_ok);
  EXPECT_TRUE(finish_task(later).is_ok);
  EXPECT_EQ(describe_catalog(), expected);
}

TEST_F(CommandScenario, DropAbortsIndexBuildForGood) {
  run_commands({"{'create': 'scans'}"});
  MessageRule& build = intercept_requests(shard_methods::set_indexes.id, MessageAction::drop);
  const auto creation = start_task(send_command(connect_client(1), create_index));
  wait_for_match(build);
  run_commands({"{'drop': 'scans'}"});
  build.release();
  EXPECT_EQ(ErrorCode{finish_task(creation).error_code}, ErrorCode::index_build_aborted);
  const CommandResult indexes =
      run_task(send_command(connect_client(0), "{'listIndexes': 'scans'}"));
  EXPECT_EQ(ErrorCode{indexes.error_code}, ErrorCode::namespace_not_found);
}

TEST_F(CommandScenario, DatabaseDropAbortsShardingForGood) {
  run_commands({"{'create': 'scans'}"});
  MessageRule& rekeying =
      intercept_requests(shard_methods::rekey_collection.id, MessageAction::drop);
  const auto sharding = start_task(
      send_command(connect_client(1), "{'shardCollection': 'depot.scans', 'key': {'at': 1}}"));
  wait_for_match(rekeying);
  run_commands({"{'dropDatabase': 1}"});
  rekeying.release();
  EXPECT_EQ(ErrorCode{finish_task(sharding).error_code}, ErrorCode::query_plan_killed);
  const CommandResult indexes =
      run_task(send_command(connect_client(0), "{'listIndexes': 'scans'}"));
  EXPECT_EQ(ErrorCode{indexes.error_code}, ErrorCode::namespace_not_found);
}

TEST_F(CommandScenario, CommandFailsWhenItsShardMakesNoProgress) {
  for (Process* member : cluster_.get_members("shard1")) member->kill();
  const auto creation =
      start_task(connect_client(0).administration.create_index(collection, "depot"));
  world_.run_for(cluster_.get_settings().router.request_timeout + 5s);
  ASSERT_TRUE(creation->has_value());
  EXPECT_EQ(ErrorCode{(*creation)->error_code}, ErrorCode::exceeded_time_limit);
}

TEST_F(CommandScenario, DatabaseDropSharesLogEntries) {
  constexpr std::uint64_t collection_count = 100;
  for (std::uint64_t index = 0; index < collection_count; ++index)
    run_commands({fmt::format("{{'create': 'scans{}'}}", index)});
  const auto get_index = [&] { return wait_for_primary("config").get_status().applied_index(); };
  const std::uint64_t first_index = get_index();
  run_commands({"{'dropDatabase': 1}"});
  world_.run_for(1s);
  EXPECT_LT(get_index() - first_index, collection_count * 2);
}

TEST_F(CommandScenario, RenameDoesNotStartWithoutEveryOwner) {
  for (Process* member : cluster_.get_members("shard1")) member->kill();
  const std::string rename = format_rename(database_name + "." + collection, "depot.scans");
  EXPECT_FALSE(run_task(send_command(connect_client(0, single_attempt), rename)).is_ok);
  save_event(1, resident_key);
}

class OverloadedConfigScenario : public CommandScenario {
 protected:
  OverloadedConfigScenario()
      : CommandScenario([](node::Settings& settings) {
          settings.config.max_waiting_requests = 1;
          settings.config.request_wait = 20s;
        }) {}
};

TEST_F(OverloadedConfigScenario, AppliedRenameIsNotReportedAsRefused) {
  run_commands({"{'create': 'staging'}"});
  const auto rename = lose_reply(config_methods::rename_collection.id,
                                 format_rename("depot.staging", "depot.scans"));
  MessageRule& build = intercept_requests(shard_methods::set_indexes.id, MessageAction::drop);
  start_task(connect_client(0).administration.create_index(collection, "depot"));
  wait_for_match(build);
  cluster_.get_process("router-1").resume();
  const CommandResult result = finish_task(rename);
  EXPECT_THAT(std::string(result.get_reply().get("errmsg").as_string()),
              testing::HasSubstr("requests are waiting"));
  EXPECT_EQ(ErrorCode{result.error_code}, ErrorCode::exceeded_time_limit);
}

}  // namespace
}  // namespace waybill::simulation
