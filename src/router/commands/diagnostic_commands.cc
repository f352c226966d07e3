#include <array>

#include "router/auth/auth.h"
#include "router/commands/command_table.h"
#include "router/commands/handlers.h"
#include "security/scram.h"

namespace waybill::router {

Task<Status> run_list_commands(Context& context) {
  context.reply.begin_document("commands");
  for (const Command& command : get_commands()) {
    if (command.has_trait(CommandTrait::test_only) &&
        !context.services.options.enable_test_commands)
      continue;
    context.reply.begin_document(command.name)
        .append_boolean("requiresAuth", command.privilege != security::Privilege::none)
        .append_boolean("adminOnly", command.has_trait(CommandTrait::admin_only))
        .end_nested();
  }
  context.reply.end_nested();
  co_return {};
}

Task<Status> run_get_parameter(Context& context) {
  const std::string parameters =
      document::Builder()
          .begin_document("featureCompatibilityVersion")
          .append_string("version", "7.0")
          .end_nested()
          .begin_array("authenticationMechanisms")
          .append_string("", security::scram_mechanism)
          .end_nested()
          .append_boolean("enableTestCommands", context.services.options.enable_test_commands)
          .append_integer("cursorTimeoutMillis",
                          to_milliseconds(context.services.options.cursor_timeout))
          .finish();
  const ValueView target = context.request.target;
  const bool lists_all = target.is_string() && target.as_string() == "*";
  const std::size_t initial_bytes = context.reply.size();
  for (const document::Field& parameter : DocumentView(parameters)) {
    if (lists_all || !context.request.body.get(parameter.name).is_missing())
      context.reply.append_field(parameter);
  }
  if (context.reply.size() > initial_bytes) co_return {};
  co_return make_error(ErrorCode::invalid_options, "no option found to get");
}

Task<Status> run_get_log(Context& context) {
  const ValueView target = context.request.target;
  if (!target.is_string() || target.as_string() != "startupWarnings") {
    co_return make_unsupported_error("getLog of any log but 'startupWarnings'");
  }
  context.reply.append_int32("totalLinesWritten", 0).append_array("log", {});
  co_return {};
}

Task<Status> run_is_router(Context& context) {
  context.reply.append_int32("isdbgrid", 1)
      .append_string("hostname", context.services.rpc_client.get_identity().member_name);
  co_return context.request.arguments.finish();
}

Task<Status> run_host_info(Context& context) {
  context.reply.begin_document("system")
      .append_date("currentTime", context.services.get_unix_ms())
      .append_string("hostname", context.services.rpc_client.get_identity().member_name)
      .append_int32("cpuAddrSize", 8 * sizeof(void*))
      .end_nested()
      .begin_document("os")
      .append_string("type", "Linux")
      .end_nested()
      .append_document("extra", {});
  co_return context.request.arguments.finish();
}

// No setting changes these.
Task<Status> run_get_default_concerns(Context& context) {
  context.request.arguments.get_boolean("inMemory");
  context.reply.begin_document("defaultReadConcern")
      .append_string("level", "majority")
      .end_nested()
      .begin_document("defaultWriteConcern")
      .append_string("w", "majority")
      .append_int32("wtimeout", 0)
      .end_nested()
      .append_string("defaultWriteConcernSource", "implicit")
      .append_string("defaultReadConcernSource", "implicit");
  co_return context.request.arguments.finish();
}

// As on a mongos, the profiler is always off, and slow commands are logged.
Task<Status> run_profile(Context& context) {
  Request& request = context.request;
  request.arguments.refuse_fields({"slowms", "sampleRate", "filter"});
  CO_RETURN_IF_ERROR(request.arguments.finish());
  const std::optional<std::int64_t> level = request.target.to_exact_int64();
  if (level != 0 && level != -1) co_return make_unsupported_error("a profiling level other than 0");
  context.reply.append_int32("was", 0)
      .append_integer("slowms", to_milliseconds(context.services.options.slow_operation_threshold))
      .append_double("sampleRate", 1);
  co_return {};
}

Task<Status> run_server_status(Context& context) {
  Services& services = context.services;
  const Duration uptime = services.runtime.get_monotonic_time() - services.start_time;
  const auto connection_count = static_cast<std::int64_t>(services.connection_count);
  document::Builder reply;
  reply.append_string("host", services.rpc_client.get_identity().member_name)
      .append_string("version", mongodb_version)
      .append_string("process", "mongos")
      .append_double("uptime", static_cast<double>(uptime / 1s))
      .append_int64("uptimeEstimate", uptime / 1s)
      .append_int64("uptimeMillis", to_milliseconds(uptime))
      .append_date("localTime", services.get_unix_ms())
      .begin_document("connections")
      .append_integer("current", connection_count)
      .append_integer(
          "available",
          static_cast<std::int64_t>(services.options.max_connection_count) - connection_count)
      .append_integer("totalCreated", services.accepted_connection_count)
      .end_nested()
      .begin_document("network")
      .append_int64("bytesIn", services.received_bytes)
      .append_int64("bytesOut", services.sent_bytes)
      .end_nested()
      .begin_document("mem")
      .append_int32("bits", 64)
      .append_boolean("supported", false)
      .end_nested()
      .begin_document("opcounters");
  constexpr std::array<std::pair<std::string_view, std::string_view>, 5> counters{
      {{"insert", "insert"},
       {"query", "find"},
       {"update", "update"},
       {"delete", "delete"},
       {"getmore", "getMore"}}};
  std::int64_t other_count = 0;
  for (const Command& command : get_commands())
    other_count += services.monitor.get_command_count(command);
  for (const auto& [counter, name] : counters) {
    const std::int64_t count = services.monitor.get_command_count(*find_command(name));
    reply.append_int64(counter, count);
    other_count -= count;
  }
  reply.append_int64("command", other_count)
      .end_nested()
      .begin_document("metrics")
      .begin_document("cursor")
      .begin_document("open")
      .append_int64("total", static_cast<std::int64_t>(services.cursors.get_cursor_count()))
      .end_nested()
      .end_nested()
      .end_nested();
  const std::string status = reply.finish();
  for (const document::Field& field : DocumentView(status)) {
    // {<section>: 0} omits that section.
    const ValueView selection = context.request.body.get(field.name);
    if (!field.value.is_document() || selection.is_missing() || selection.is_truthy())
      context.reply.append_field(field);
  }
  co_return {};
}

Task<Status> run_cluster_status(Context& context) {
  const auto& describe_cluster = context.services.options.describe_cluster;
  if (!describe_cluster) co_return make_unknown_command_error(context.request.name);
  const std::string description = co_await describe_cluster();
  // It must also answer while neither the config service nor a shard does.
  if (context.connection.login.users_version != 0)
    std::ignore = co_await context.services.users.try_refresh();
  CO_RETURN_IF_ERROR(auth::renew_authorization(context));
  context.reply.append_fields(DocumentView(description));
  co_return {};
}

Task<Status> run_configure_fail_point(Context& context) {
  Request& request = context.request;
  const ValueView mode = request.arguments.get_value("mode");
  const DocumentView data = request.arguments.get_document("data");
  CO_RETURN_IF_ERROR(request.arguments.finish());
  const std::string_view name = request.target.is_string() ? request.target.as_string() : "";
  co_return context.services.fail_point.configure(name, mode, data);
}

}  // namespace waybill::router
