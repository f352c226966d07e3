// Commands on running operations and on sessions. They act on every router.

#include "router/auth/auth.h"
#include "router/commands/handlers.h"
#include "router/operations/operation_control.h"
#include "router/read/local_scan.h"
#include "security/scram.h"

namespace waybill::router {
namespace {

using Documents = std::vector<std::string>;

// The batch size of drivers' endSessions.
constexpr int max_selected_count = 10'000;

// Executes `instruction` on all routers, and names those that did not answer in the reply.
Task<Status> execute_everywhere(Context& context, messages::RouterInstruction instruction) {
  execute_instruction(context.services, instruction, &context);
  CO_ASSIGN_OR_RETURN(const std::vector<messages::RouterAnswer> answers,
                      co_await context.services.peers.broadcast(std::move(instruction)));
  if (std::ranges::all_of(answers, &messages::RouterAnswer::has_answered)) co_return {};
  context.reply.begin_array("unreachableRouters");
  for (const messages::RouterAnswer& answer : answers) {
    if (!answer.has_answered()) context.reply.append_string("", answer.router_name());
  }
  context.reply.end_nested();
  co_return {};
}

// For an instruction that any user may send.
Task<Status> execute_for_user(Context& context, messages::RouterInstruction instruction) {
  const Mutex::Lock lock = co_await context.services.peers.get_session_mutex().lock();
  co_return co_await execute_everywhere(context, std::move(instruction));
}

Task<Result<Documents>> list_operations(Context& context, bool includes_all_users,
                                        bool includes_idle_cursors, bool includes_idle_sessions,
                                        bool is_local) {
  messages::RouterInstruction instruction;
  messages::OperationSelection& selection = *instruction.mutable_list_operations();
  selection.set_includes_idle_cursors(includes_idle_cursors);
  selection.set_omits_idle_sessions(!includes_idle_sessions);
  if (includes_all_users) {
    CO_RETURN_IF_ERROR(auth::authorize(context, security::Privilege::cluster_admin, "admin"));
  } else {
    selection.set_user_name(context.connection.user_name);
  }
  Documents documents = execute_instruction(context.services, instruction, &context);
  if (is_local) co_return documents;
  std::optional<Mutex::Lock> lock;
  if (!includes_all_users) lock.emplace(co_await context.services.peers.get_session_mutex().lock());
  CO_ASSIGN_OR_RETURN(std::vector<messages::RouterAnswer> answers,
                      co_await context.services.peers.broadcast(std::move(instruction)));
  for (messages::RouterAnswer& answer : answers) {
    std::ranges::move(*answer.mutable_documents(), std::back_inserter(documents));
    if (answer.has_answered()) continue;
    documents.push_back(document::Builder()
                            .append_string("type", "unreachableRouter")
                            .append_string("host", answer.router_name())
                            .finish());
  }
  co_return documents;
}

// Calls `read_element` with the fields of each document in the array that is the command's value.
Status read_target_array(Request& request, const auto& read_element) {
  if (!request.target.is_array()) {
    request.arguments.record_type_error(request.name, request.target, "array");
  }
  RETURN_IF_ERROR(request.arguments.finish());
  int element_count = 0;
  for (const auto& [index, element] : request.target.as_document()) {
    if (!element.is_document() || ++element_count > max_selected_count) {
      return make_error(ErrorCode::type_mismatch, "{} requires an array of at most {} documents",
                        request.name, max_selected_count);
    }
    Arguments fields(request.name, element.as_document());
    read_element(fields);
    RETURN_IF_ERROR(fields.finish());
  }
  return {};
}

// Selects the listed sessions of the connection's user.
Status read_own_sessions(Context& context, messages::SessionSelection& selection) {
  selection.add_user_names(context.connection.user_name);
  return read_target_array(context.request, [&](Arguments& fields) {
    fields.require_fields({"id"});
    fields.refuse_fields({"uid"});
    const ValueView id = fields.get_typed_value("id", BsonType::binary);
    if (!id.is_missing()) selection.add_session_ids(std::string(id.as_binary()));
  });
}

}  // namespace

Task<Result<Documents>> run_current_operations_stage(Context& context, ValueView options) {
  if (!options.is_document())
    co_return make_error(ErrorCode::type_mismatch, "$currentOp takes an object");
  if (context.request.database != "admin") {
    co_return make_error(ErrorCode::invalid_namespace,
                         "$currentOp must be run against the admin database");
  }
  Arguments arguments("$currentOp", options.as_document());
  const bool includes_all_users = arguments.get_boolean("allUsers");
  const bool includes_idle_cursors = arguments.get_boolean("idleCursors");
  const bool is_local = arguments.get_boolean("localOps");
  arguments.refuse_fields({"idleConnections", "backtrace"});
  const bool includes_idle_sessions = arguments.get_boolean("idleSessions", true);
  // A large command is always truncated, and marked so.
  arguments.ignore_fields({"truncateOps"});
  CO_RETURN_IF_ERROR(arguments.finish());
  co_return co_await list_operations(context, includes_all_users, includes_idle_cursors,
                                     includes_idle_sessions, is_local);
}

Task<Status> run_current_operations(Context& context) {
  Arguments& arguments = context.request.arguments;
  const bool includes_all_users = !arguments.get_boolean_or_number("$ownOps");
  arguments.refuse_fields({"$all"});
  arguments.ignore_fields({"$truncateOps"});
  // The other fields are a filter.
  document::Builder filter;
  for (const document::Field& field : arguments.take_unread_fields()) filter.append_field(field);
  CO_RETURN_IF_ERROR(arguments.finish());
  CO_ASSIGN_OR_RETURN(Documents documents,
                      co_await list_operations(context, includes_all_users, false, true, false));
  CO_ASSIGN_OR_RETURN(documents,
                      co_await filter_documents(context, filter.finish(), std::move(documents)));
  context.reply.begin_array("inprog");
  for (const std::string& document : documents) {
    context.reply.append_document("", DocumentView(document));
    if (context.reply.size() <= document::max_document_bytes) continue;
    co_return make_error(ErrorCode::bson_object_too_large,
                         "the operations exceed {} bytes; add a filter or use $currentOp",
                         document::max_document_bytes);
  }
  context.reply.end_nested();
  co_return {};
}

Task<Status> run_kill_operation(Context& context) {
  Arguments& arguments = context.request.arguments;
  arguments.require_fields({"op"});
  const std::string_view operation_id = arguments.get_string("op");
  CO_RETURN_IF_ERROR(arguments.finish());
  if (std::ranges::count(operation_id, ':') < 2) {
    co_return make_error(ErrorCode::bad_value, "killOp.op='{}' is not an opid of currentOp",
                         operation_id);
  }
  messages::RouterInstruction instruction;
  instruction.set_kill_operation(std::string(operation_id));
  context.reply.append_string("info", "attempting to kill op");
  if (!operation_id.starts_with(get_operation_id_prefix(context.services))) {
    co_return co_await execute_everywhere(context, std::move(instruction));
  }
  execute_instruction(context.services, instruction, &context);
  co_return {};
}

// A router keeps nothing for a session until it writes or opens a cursor.
Task<Status> run_start_session(Context& context) {
  constexpr std::size_t uuid_bytes = 16;
  CO_RETURN_IF_ERROR(context.request.arguments.finish());
  context.reply.begin_document("id")
      .append_binary("id", security::generate_random_bytes(context.services.runtime, uuid_bytes),
                     document::uuid_binary_subtype)
      .end_nested()
      .append_integer("timeoutMinutes", logical_session_timeout.count());
  co_return {};
}

Task<Status> run_refresh_sessions(Context& context) {
  messages::RouterInstruction instruction;
  CO_RETURN_IF_ERROR(read_own_sessions(context, *instruction.mutable_refresh_sessions()));
  co_return co_await execute_for_user(context, std::move(instruction));
}

// Every driver sends this as it closes, so it is not relayed: other routers let the sessions
// expire.
Task<Status> run_end_sessions(Context& context) {
  messages::RouterInstruction instruction;
  messages::SessionSelection& selection = *instruction.mutable_kill_sessions();
  CO_RETURN_IF_ERROR(read_own_sessions(context, selection));
  for (const std::string& id : selection.session_ids()) {
    context.services.session_limiter.end_session(id);
  }
  if (!selection.session_ids().empty())
    execute_instruction(context.services, instruction, &context);
  co_return {};
}

Task<Status> run_kill_sessions(Context& context) {
  messages::RouterInstruction instruction;
  CO_RETURN_IF_ERROR(read_own_sessions(context, *instruction.mutable_kill_sessions()));
  co_return co_await execute_for_user(context, std::move(instruction));
}

Task<Status> run_kill_all_sessions(Context& context) {
  messages::RouterInstruction instruction;
  messages::SessionSelection& selection = *instruction.mutable_kill_sessions();
  CO_RETURN_IF_ERROR(read_target_array(context.request, [&](Arguments& fields) {
    fields.require_fields({"user", "db"});
    selection.add_user_names(
        fmt::format("{}.{}", fields.get_string("db"), fields.get_string("user")));
  }));
  co_return co_await execute_everywhere(context, std::move(instruction));
}

}  // namespace waybill::router
