#include <algorithm>

#include "document/text.h"
#include "document/value.h"
#include "router/commands/handlers.h"
#include "router/protocol/connection.h"
#include "router/write/write_command.h"
#include "security/scram.h"

namespace waybill::router {
namespace {

constexpr std::int32_t max_wire_version = 21;
constexpr std::size_t max_application_name_bytes = 128;
constexpr std::int64_t max_await_time_ms = 3'600'000;

void append_topology_version(document::Builder& reply, const Services& services) {
  reply.begin_document("topologyVersion")
      .append_object_id("processId", services.process_id)
      .append_int64("counter", services.topology_counter)
      .end_nested();
}

// An awaitable hello of a driver's monitor is answered when the topology changes.
Task<> wait_for_topology_change(Context& context) {
  Services& services = context.services;
  Arguments& arguments = context.request.arguments;
  const std::optional<std::int64_t> wait_ms = arguments.get_count("maxAwaitTimeMS");
  const ValueView process_id = arguments.get_document("topologyVersion").get("processId");
  if (!wait_ms || !process_id.is_identical(document::Value::make_object_id(services.process_id)))
    co_return;
  // Without a wait, a stream of replies would occupy the loop.
  context.should_repeat = *wait_ms > 0;
  const Duration timeout = std::min(*wait_ms, max_await_time_ms) * 1ms;
  const MonotonicTime deadline = services.runtime.get_deadline_after(timeout);
  while (services.is_selectable() && !context.connection.is_closed &&
         services.runtime.get_monotonic_time() < deadline) {
    co_await context.connection.changed.wait(deadline);
  }
}

}  // namespace

void record_client_metadata(Context& context) {
  const ValueView client = context.request.body.get("client");
  if (!client.is_document()) return;
  context.connection.client_checksum =
      compute_host_checksum(context.connection.peer_address) + compute_checksum(client.payload());
  const ValueView name = context.request.body.get_path("client.application.name");
  if (name.is_string()) {
    context.connection.application_name =
        document::sanitize_text(name.as_string(), max_application_name_bytes);
  }
}

Task<Status> run_hello(Context& context) {
  Services& services = context.services;
  Arguments& arguments = context.request.arguments;
  if (!arguments.get_value("maxAwaitTimeMS").is_missing())
    co_await wait_for_topology_change(context);
  if (!services.is_selectable()) {
    document::Builder details;
    append_topology_version(details, services);
    context.error_details = details.finish();
    // This is the only code after which drivers both leave a router and retry on another.
    co_return make_error(
        ErrorCode::shutdown_in_progress, "the router {}",
        services.lifecycle == Lifecycle::serving ? "reaches no shard" : "is shutting down");
  }
  document::Builder& reply = context.reply;
  if (arguments.get_boolean_or_number("helloOk")) reply.append_boolean("helloOk", true);
  reply.append_boolean(context.request.name == "hello" ? "isWritablePrimary" : "ismaster", true)
      .append_string("msg", "isdbgrid");
  append_topology_version(reply, services);
  if (arguments.get_boolean_or_number("loadBalanced")) {
    context.connection.is_load_balanced = true;
    reply.append_object_id("serviceId", services.process_id);
  }
  reply.append_integer("maxBsonObjectSize", document::max_document_bytes)
      .append_integer("maxMessageSizeBytes", wire::max_message_bytes)
      .append_integer("maxWriteBatchSize", max_statement_count)
      .append_date("localTime", services.get_unix_ms())
      .append_integer("logicalSessionTimeoutMinutes", logical_session_timeout.count())
      .append_integer("connectionId", context.connection.id)
      .append_int32("minWireVersion", 0)
      .append_int32("maxWireVersion", max_wire_version);
  if (!arguments.get_value("saslSupportedMechs").is_missing()) {
    reply.begin_array("saslSupportedMechs")
        .append_string("", security::scram_mechanism)
        .end_nested();
  }
  co_return {};
}

Task<Status> run_ping(Context& /*context*/) { co_return {}; }

Task<Status> run_build_info(Context& context) {
  context.reply.append_string("version", mongodb_version).begin_array("versionArray");
  for (const std::int32_t component : {7, 0, 0, 0}) context.reply.append_int32("", component);
  context.reply.end_nested()
      .append_string("waybillVersion", context.services.options.product_version)
      .append_array("modules", {})
      .append_int32("bits", 64)
      .append_boolean("debug", false)
      .append_integer("maxBsonObjectSize", document::max_document_bytes);
  co_return {};
}

}  // namespace waybill::router
