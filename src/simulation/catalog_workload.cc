#include "simulation/catalog_workload.h"

#include <fmt/printf.h>

#include "messages/collection_metadata.h"
#include "messages/config_methods.h"

namespace waybill::simulation {
namespace {

namespace methods = messages::config_methods;
using checker::CatalogAction;
using checker::Outcome;

constexpr int operator_count = 3;
constexpr int max_round_command_count = 40;
constexpr int max_round_unknown_count = 6;
constexpr int max_final_read_count = 20;
constexpr ErrorCode user_exists_code{51003};
const std::string role_field = "role";

constexpr std::array command_method_ids = {
    methods::create_collection.id, methods::shard_collection.id,  methods::drop_collection.id,
    methods::drop_database.id,     methods::rename_collection.id, methods::create_indexes.id,
    methods::drop_indexes.id,      methods::modify_collection.id, methods::change_user.id};

std::string get_database(std::string_view name) {
  return std::string(messages::get_database_part(name));
}

// Returns the start of a command on the collection `name`, without the closing brace.
std::string begin_command(const char* command, std::string_view name) {
  return fmt::sprintf("{'%s': '%s'", command, messages::get_collection_part(name));
}

Outcome classify_result(const CommandResult& result) {
  constexpr std::array refusal_codes = {ErrorCode::namespace_not_found,
                                        ErrorCode::namespace_exists,
                                        ErrorCode::index_not_found,
                                        ErrorCode::index_options_conflict,
                                        ErrorCode::index_build_aborted,
                                        ErrorCode::user_not_found,
                                        ErrorCode::conflicting_operation_in_progress,
                                        ErrorCode::ingress_request_rate_limit_exceeded,
                                        user_exists_code};
  if (result.is_ok) return Outcome::completed;
  return std::ranges::count(refusal_codes, ErrorCode{result.error_code}) > 0 ? Outcome::refused
                                                                             : Outcome::unknown;
}

checker::Definitions parse_indexes(document::DocumentView reply) {
  checker::Definitions definitions;
  for (const auto& [position, index] : reply.get_path("cursor.firstBatch").as_document()) {
    const document::ValueView seconds = index.as_document().get("expireAfterSeconds");
    if (seconds.is_missing()) continue;
    definitions.emplace(index.as_document().get("name").as_string(), seconds.to_int64());
  }
  return definitions;
}

// The value of a user is the name of the database of its only role.
std::optional<checker::Definitions> parse_user(document::DocumentView reply) {
  const document::DocumentView users = reply.get("users").as_document();
  if (users.empty()) return std::nullopt;
  const document::DocumentView roles = users.get("0").as_document().get("roles").as_document();
  const std::string database(roles.get("0").as_document().get("db").as_string());
  return checker::Definitions{{role_field, std::stoll(database)}};
}

}  // namespace

CatalogWorkload::CatalogWorkload(Cluster& cluster, Recorder& recorder, ParameterSource& source)
    : cluster_(cluster),
      recorder_(recorder),
      runtime_(cluster.get_client_runtime()),
      random_(cluster.get_world().get_random().fork()),
      is_enabled_(source.draw_switch("catalog_commands", 0.3)),
      generators_(source, {{"catalog_create", 3, &CatalogWorkload::make_creation},
                           {"catalog_drop", 2, &CatalogWorkload::make_drop},
                           {"catalog_drop_database", 2, &CatalogWorkload::make_database_drop},
                           {"catalog_rename", 6, &CatalogWorkload::make_rename},
                           {"catalog_index", 8, &CatalogWorkload::make_index_change},
                           {"catalog_user", 2, &CatalogWorkload::make_user_change}}),
      tasks_(runtime_) {}

void CatalogWorkload::start() {
  if (!is_enabled_) return;
  const RetryPolicy policy = {.max_attempt_count = 1, .attempt_timeout = 5s};
  for (int index = 0; index < operator_count; ++index) {
    tasks_.spawn(run_operator(clients_.emplace_back(cluster_, recorder_, policy)));
    tasks_.spawn(disturb_commands());
  }
}

void CatalogWorkload::stop() {
  tasks_.cancel_all();
  for (MessageRule& rule : rules_) rule.release();
}

Task<> CatalogWorkload::finish() {
  for (Round& round : rounds_) {
    std::vector<std::string> names = round.collections;
    names.push_back(round.user);
    for (const std::string& name : names) {
      bool has_read = false;
      for (int count = 0; !has_read && count < max_final_read_count; ++count) {
        // A router may still be shutting down, and then refuses a connection at once.
        clients_.front().session.select_router(count % cluster_.get_router_addresses().size());
        has_read = co_await read_entry(clients_.front(), round, name);
      }
      if (!has_read) {
        recorder_.add_violation(
            "bounded_recovery",
            fmt::format("cannot read {}: {}", name, clients_.front().session.get_last_failure()));
        co_return;
      }
    }
    if (checker::is_catalog_linearizable(round.history)) continue;
    recorder_.add_violation("catalog", "no order of these commands explains their results:" +
                                           checker::format_catalog_history(round.history));
  }
}

Task<> CatalogWorkload::run_operator(Client& client) {
  while (const auto* entry = generators_.choose_entry(random_)) {
    co_await sleep_for(runtime_,
                       random_.draw_duration(0s, random_.choose_value<Duration>({5ms, 300ms})));
    client.session.select_router(random_.draw_below(cluster_.get_router_addresses().size()));
    client.session.set_policy({.max_attempt_count = 1,
                               .attempt_timeout = 5s,
                               .max_time = random_.choose_value<Duration>({0s, 0s, 0s, 200ms})});
    Round& round = select_round();
    ++round.command_count;
    if (random_.draw_boolean(0.6)) {
      co_await run_command(client, round, (this->*entry->behavior)(round));
    } else {
      co_await read_entry(
          client, round,
          random_.draw_boolean(0.2) ? round.user : random_.choose_element(round.collections));
    }
  }
}

Task<> CatalogWorkload::disturb_commands() {
  while (true) {
    MessagePattern pattern = {.method_id = random_.choose_element(command_method_ids),
                              .source = "router"};
    MessageAction action = MessageAction::duplicate;
    if (random_.draw_boolean(0.4)) {
      action = random_.choose_value({MessageAction::delay, MessageAction::drop});
      if (random_.draw_boolean()) pattern = {pattern.method_id, MessageDirection::reply};
    }
    // A command's first request only fetches its ticket.
    pattern.predicate = [this](const Message& /*message*/) { return random_.draw_boolean(); };
    MessageRule& rule = rules_.emplace_back(cluster_.get_message_tap(), std::move(pattern), action,
                                            action == MessageAction::duplicate ? 10 : 1);
    co_await sleep_for(runtime_, random_.draw_duration(100ms, 2s));
    rule.release();
  }
}

CatalogWorkload::Round& CatalogWorkload::select_round() {
  if (rounds_.empty() || rounds_.back().command_count >= max_round_command_count ||
      rounds_.back().unknown_count >= max_round_unknown_count) {
    const std::size_t number = rounds_.size();
    rounds_.push_back(
        {.collections = {fmt::format("live{}.first", number), fmt::format("live{}.second", number),
                         fmt::format("standby{}.first", number)},
         .user = fmt::format("user{}", number)});
  }
  return rounds_.back();
}

Task<> CatalogWorkload::run_command(Client& client, Round& round, Command command) {
  const Duration start_time = cluster_.get_world().get_time();
  const std::size_t first_index = round.history.size();
  for (Operation& operation : command.operations) {
    operation.start_time = start_time;
    round.history.push_back(operation);
  }
  const std::string& name = command.operations.front().name;
  if (command.may_create) {
    round.history.push_back(
        {.action = CatalogAction::create, .name = name, .start_time = start_time});
  }
  const std::size_t end_index = round.history.size();
  ++round.unknown_count;
  const CommandResult result =
      co_await client.administration.run_command(command.database, command.json);
  const Duration end_time = cluster_.get_world().get_time();
  const Outcome outcome = classify_result(result);
  if (outcome == Outcome::unknown) {
    // Only a user change is visible as soon as it starts.
    if (name == round.user && !result.reply.empty()) {
      round.failure_times_by_index[first_index] = end_time;
    }
    co_return;
  }
  --round.unknown_count;
  for (std::size_t index = first_index; index < end_index; ++index) {
    round.history[index].end_time = end_time;
    if (index < first_index + command.operations.size()) round.history[index].outcome = outcome;
  }
  std::erase_if(round.failure_times_by_index, [&](const auto& failure) {
    const bool is_revoked = outcome == Outcome::completed && failure.second < start_time;
    if (is_revoked) round.history[failure.first].end_time = end_time;
    return is_revoked;
  });
}

Task<bool> CatalogWorkload::read_entry(Client& client, Round& round, std::string name) {
  Operation read = {.name = name, .start_time = cluster_.get_world().get_time()};
  const bool is_user = name == round.user;
  const CommandResult result = co_await client.administration.run_command(
      is_user ? "admin" : get_database(name), is_user ? fmt::sprintf("{'usersInfo': '%s'}", name)
                                                      : begin_command("listIndexes", name) + "}");
  if (result.is_ok) {
    read.definitions = is_user ? parse_user(result.get_reply()) : parse_indexes(result.get_reply());
  } else if (ErrorCode{result.error_code} != ErrorCode::namespace_not_found) {
    co_return false;
  }
  read.end_time = cluster_.get_world().get_time();
  read.outcome = Outcome::completed;
  round.history.push_back(std::move(read));
  co_return true;
}

CatalogWorkload::Command CatalogWorkload::make_creation(const Round& round) {
  const std::string& name = random_.choose_element(round.collections);
  const std::vector<Operation> operations = {{CatalogAction::create, name}};
  if (random_.draw_boolean()) {
    return {get_database(name), begin_command("create", name) + "}", operations};
  }
  return {"admin", fmt::sprintf("{'shardCollection': '%s', 'key': {'_id': 'hashed'}}", name),
          operations};
}

CatalogWorkload::Command CatalogWorkload::make_drop(const Round& round) {
  const std::string& name = random_.choose_element(round.collections);
  return {get_database(name), begin_command("drop", name) + "}", {{CatalogAction::drop, name}}};
}

// The collections of a database disappear one at a time.
CatalogWorkload::Command CatalogWorkload::make_database_drop(const Round& round) {
  Command command = {get_database(random_.choose_element(round.collections)),
                     "{'dropDatabase': 1}"};
  for (const std::string& name : round.collections) {
    if (get_database(name) == command.database)
      command.operations.push_back({CatalogAction::drop, name});
  }
  return command;
}

CatalogWorkload::Command CatalogWorkload::make_rename(const Round& round) {
  std::vector<std::string> names = round.collections;
  const std::string source = random_.choose_element(names);
  std::erase(names, source);
  const std::string target = random_.choose_element(names);
  const bool drops_target = random_.draw_boolean(0.7);
  return {"admin",
          fmt::format("{{'renameCollection': '{}', 'to': '{}', 'dropTarget': {}}}", source, target,
                      drops_target),
          {{drops_target ? CatalogAction::replace_target : CatalogAction::rename, source, target}}};
}

CatalogWorkload::Command CatalogWorkload::make_index_change(const Round& round) {
  const Operation operation = {
      .action = random_.choose_value({CatalogAction::define, CatalogAction::define,
                                      CatalogAction::redefine, CatalogAction::undefine}),
      .name = random_.choose_element(round.collections),
      .field = random_.choose_value({"sent", "received"}),
      .value = recorder_.allocate_event()};
  const std::string options =
      fmt::sprintf("'name': '%s', 'expireAfterSeconds': %d", operation.field, operation.value);
  Command command = {get_database(operation.name), "", {operation}};
  if (operation.action == CatalogAction::define) {
    command.json = begin_command("createIndexes", operation.name) +
                   fmt::sprintf(", 'indexes': [{'key': {'%s': 1}, %s}]}", operation.field, options);
    command.may_create = true;
  } else if (operation.action == CatalogAction::redefine) {
    command.json =
        begin_command("collMod", operation.name) + fmt::sprintf(", 'index': {%s}}", options);
  } else {
    command.json = begin_command("dropIndexes", operation.name) +
                   fmt::sprintf(", 'index': '%s'}", operation.field);
  }
  return command;
}

CatalogWorkload::Command CatalogWorkload::make_user_change(const Round& round) {
  const Operation operation = {
      .action = random_.choose_value(
          {CatalogAction::define, CatalogAction::redefine, CatalogAction::drop}),
      .name = round.user,
      .field = role_field,
      .value = recorder_.allocate_event()};
  const std::string roles =
      fmt::sprintf("'roles': [{'role': 'read', 'db': '%d'}]", operation.value);
  std::string json = fmt::sprintf("{'dropUser': '%s'}", round.user);
  if (operation.action == CatalogAction::define) {
    json = fmt::sprintf("{'createUser': '%s', 'pwd': 'secret', %s}", round.user, roles);
  } else if (operation.action == CatalogAction::redefine) {
    json = fmt::sprintf("{'updateUser': '%s', %s}", round.user, roles);
  }
  return {"admin", json, {operation}};
}

}  // namespace waybill::simulation
