#include "router/protocol/command_runner.h"

#include "document/json.h"
#include "router/auth/auth.h"
#include "router/commands/command_table.h"
#include "router/commands/handlers.h"
#include "router/protocol/client_error.h"
#include "router/protocol/cluster_time.h"
#include "router/protocol/connection.h"
#include "router/protocol/namespace_name.h"
#include "router/protocol/stable_api.h"
#include "router/transaction/transaction_commands.h"

namespace waybill::router {
namespace {

constexpr std::size_t initial_reply_bytes = 256;
// The limit of a request and of a reply after which a runner is reused.
constexpr std::size_t max_reusable_bytes = 8 * kibibyte;
// MongoDB's limit on the message of a reply.
constexpr std::size_t max_reply_bytes = document::max_document_bytes + 32 * kibibyte;
// Room for the fields that follow a handler's: a writeConcernError, ok and the cluster times.
constexpr std::size_t reply_trailer_bytes = 4 * kibibyte;

Status resolve_target(const Command& command, Request& request) {
  if (command.has_trait(CommandTrait::admin_only) && request.database != "admin") {
    return make_error(ErrorCode::unauthorized, "{} may only be run against the admin database.",
                      command.name);
  }
  if (command.has_trait(CommandTrait::names_collection)) {
    ASSIGN_OR_RETURN(request.collection_name,
                     make_collection_name(request.database, request.target,
                                          std::exchange(request.collection_name, {})));
  } else if (command.has_trait(CommandTrait::names_namespace)) {
    ASSIGN_OR_RETURN(request.collection_name, parse_collection_name(request.target));
  } else if (request.database != "$external") {
    RETURN_IF_ERROR(validate_database_name(request.database));
  }
  if (!request.sequences.empty() && !command.has_trait(CommandTrait::writes_documents)) {
    return make_error(ErrorCode::failed_to_parse, "{} does not accept a document sequence",
                      command.name);
  }
  return {};
}

Status check_shared_options(const Command& command, const Request& request) {
  if (request.has_read_level && !command.has_trait(CommandTrait::reads_documents)) {
    return make_error(ErrorCode::invalid_options, "{} accepts only readConcern.level='local'",
                      command.name);
  }
  if (!command.has_trait(CommandTrait::read_only)) return {};
  if (request.has_write_concern)
    return make_error(ErrorCode::invalid_options, "{} does not accept writeConcern", command.name);
  if (request.transaction_number)
    return make_error(ErrorCode{50768}, "{} does not accept txnNumber", command.name);
  return {};
}

Status check_capacity(const Command& command, Context& context) {
  const Options& options = context.services.options;
  ConnectionState& connection = context.connection;
  if (connection.is_over_limit) {
    connection.is_over_limit = context.services.connection_count > options.max_connection_count &&
                               !displace_connection(context.services, connection);
  }
  if (connection.is_over_limit) {
    context.services.monitor.record_overload_refusal();
    return make_error(ErrorCode::overloaded, "the router has max_connection_count={} connections",
                      options.max_connection_count);
  }
  // Refusing the end of a transaction would prolong its locks.
  if (context.services.running_command_count >= options.max_running_command_count &&
      command.privilege != security::Privilege::none && !ends_transaction(command.name)) {
    context.services.monitor.record_overload_refusal();
    return make_error(ErrorCode::overloaded,
                      "the router is running max_running_command_count={} commands",
                      options.max_running_command_count);
  }
  return {};
}

// After a failure, the request has a name only if its BSON is valid.
Status validate_and_parse(const wire::Message& message, Context& context) {
  if (const LargeRequest* large_request = context.connection.large_request.get()) {
    RETURN_IF_ERROR(large_request->validation);
    return parse_request(message, context.request);
  }
  TrailerCache& trailers = context.services.trailers;
  if (trailers.parse_known_request(message, context.request)) return {};
  RETURN_IF_ERROR(validate_message(message));
  RETURN_IF_ERROR(parse_request(message, context.request));
  trailers.observe_request(message, context.request);
  return {};
}

// Sets `command` if the request names one, even if the request is then refused.
Status admit_command(const wire::Message& message, Context& context, const Command*& command) {
  Request& request = context.request;
  Status parse_status = validate_and_parse(message, context);
  command = find_command(request.name);
  RETURN_IF_ERROR(std::move(parse_status));
  if (command == nullptr || (command->has_trait(CommandTrait::test_only) &&
                             !context.services.options.enable_test_commands)) {
    return make_unknown_command_error(request.name);
  }
  if (command->has_trait(CommandTrait::handshake)) record_client_metadata(context);
  if (request.is_api_strict) RETURN_IF_ERROR(check_stable_api(*command, request));
  if (!command->has_trait(CommandTrait::writes_documents)) request.write_timeout.reset();
  // A transaction outlives its connection, even if its only statement is `hello`.
  const bool needs_only_login =
      command->privilege == security::Privilege::none && request.uses_snapshot();
  RETURN_IF_ERROR(auth::authorize(
      context, needs_only_login ? security::Privilege::authenticated : command->privilege,
      request.database));
  RETURN_IF_ERROR(resolve_target(*command, request));
  RETURN_IF_ERROR(request.uses_snapshot() ? check_transaction_options(context)
                                          : check_shared_options(*command, request));
  return check_capacity(*command, context);
}

FailedCommand::Kind get_command_kind(const Context& context) {
  using Kind = FailedCommand::Kind;
  const Request& request = context.request;
  if (request.transaction.has_autocommit) {
    if (!ends_transaction(request.name)) return Kind::statement;
    return request.name == "commitTransaction" ? Kind::commit : Kind::abort;
  }
  if (request.name == "getMore")
    return context.operation_number == 0 ? Kind::unstarted_get_more : Kind::started_get_more;
  if (context.command == nullptr) return Kind::other;
  if (context.command->has_trait(CommandTrait::handshake)) return Kind::handshake;
  if (!context.command->has_trait(CommandTrait::writes_documents)) return Kind::other;
  return request.transaction_number ? Kind::retryable_write : Kind::write;
}

FailedCommand describe_failed_command(const Context& context) {
  Services& services = context.services;
  return {.kind = get_command_kind(context),
          .has_exceeded_max_time = context.request.max_time &&
                                   services.runtime.get_monotonic_time() >= context.get_deadline(),
          .is_router_isolated = services.health_monitor.is_isolated()};
}

void append_labels(document::Builder& reply, const std::vector<std::string_view>& labels) {
  if (labels.empty()) return;
  reply.begin_array("errorLabels");
  for (const std::string_view label : labels) reply.append_string("", label);
  reply.end_nested();
}

// Appends the labels of a fault that the fail point injected, as an error or a writeConcernError.
void append_injected_labels(Context& context, const InjectedFault& fault, ErrorCode code) {
  if (fault.error_labels) {
    const DocumentView labels(*fault.error_labels);
    if (!labels.empty()) context.reply.append_array("errorLabels", labels);
  } else if (context.request.transaction.has_autocommit) {
    // A statement with a writeConcernError has not aborted its transaction.
    if (fault.error_code || ends_transaction(context.request.name))
      append_labels(context.reply, select_error_labels({code}, get_command_kind(context)));
  } else if (context.request.transaction_number && is_retryable_code(code)) {
    append_labels(context.reply, {retryable_write_label});
  }
}

void append_failure(Context& context, Error failure, const InjectedFault* fault) {
  const FailedCommand command = describe_failed_command(context);
  const Error error = translate_error(std::move(failure), command);
  context.reply.append_double("ok", 0);
  append_error_fields(context.reply, error.code, error.message);
  context.reply.append_fields(DocumentView(context.error_details));
  if (fault != nullptr && fault->error_code && !fault->has_ordinary_labels) {
    append_injected_labels(context, *fault, error.code);
    return;
  }
  append_labels(context.reply, select_error_labels(error, command.kind));
}

void append_success(Context& context, const InjectedFault* fault) {
  const ValueView members = context.request.unsatisfiable_write_concern;
  if (fault != nullptr && !fault->write_concern_error.empty()) {
    const DocumentView error(fault->write_concern_error);
    const auto code = static_cast<ErrorCode>(error.get("code").to_exact_int64().value_or(0));
    context.reply.append_document("writeConcernError", error);
    append_injected_labels(context, *fault, code);
  } else if (!members.is_missing()) {
    context.reply.begin_document("writeConcernError");
    append_error_fields(context.reply,
                        members.is_number() ? ErrorCode::unsatisfiable_write_concern
                                            : ErrorCode::unknown_repl_write_concern,
                        fmt::format("the write reached a majority; writeConcern.w={} is not "
                                    "supported by Waybill",
                                    document::format_value(members)));
    context.reply.end_nested();
  }
  context.reply.append_double("ok", 1);
}

CommandOutcome finish_reply(Context& context, const wire::Message& message, bool is_success) {
  if ((message.flags & wire::more_to_come_flag) != 0) return {};
  append_cluster_times(context);
  CommandOutcome outcome{context.reply.finish()};
  wire::finish_frame(outcome.frame, 0);
  outcome.is_shed = context.admission.is_shed && !context.admission.is_router_excess;
  outcome.should_repeat =
      is_success && context.should_repeat && (message.flags & wire::exhaust_allowed_flag) != 0;
  if (outcome.should_repeat) {
    store_little_endian(outcome.frame.data() + wire::header_bytes, wire::more_to_come_flag);
  }
  return outcome;
}

// A request that a shard had received may still take effect.
Error make_interruption_error(const Context& context) {
  Error error = make_error(ErrorCode::interrupted, "operation was interrupted by {}",
                           context.interruption_cause);
  error.outcome_unknown = true;
  return error;
}

// An applied write must be reported, and drivers accept any reply up to maxMessageSizeBytes.
std::size_t get_max_reply_bytes(const Command& command) {
  return command.has_trait(CommandTrait::writes_documents) ? wire::max_message_bytes
                                                           : max_reply_bytes;
}

// The command has run, so a write must not be labelled NoWritesPerformed.
Error make_reply_size_error(const Context& context) {
  Error error = make_error(ErrorCode::bson_object_too_large,
                           "{} was executed, but its reply of {} bytes exceeds the limit of {}",
                           context.command->name, context.reply.size() + reply_trailer_bytes,
                           get_max_reply_bytes(*context.command));
  error.outcome_unknown = true;
  return error;
}

// Runs the part of `fault` that precedes the command.
Task<Status> inject_fault(Runtime& runtime, const InjectedFault& fault) {
  if (fault.delay > 0ms) co_await sleep_for(runtime, fault.delay);
  if (!fault.error_code && !fault.closes_connection) co_return {};
  co_return make_error(fault.error_code.value_or(ErrorCode::interrupted),
                       "Failing command via 'failCommand' failpoint");
}

}  // namespace

std::string begin_reply_frame(const wire::Message& message, std::int32_t reply_id,
                              std::string buffer) {
  if (buffer.capacity() < initial_reply_bytes) buffer.reserve(initial_reply_bytes);
  if (message.op_code == wire::OpCode::query) {
    wire::begin_legacy_reply(buffer, reply_id, message.request_id);
  } else {
    wire::begin_message(buffer, reply_id, message.request_id);
  }
  return buffer;
}

CommandRunner::RunningCommand::RunningCommand(Context& context)
    : connection_(context.connection),
      count_(context.services.running_command_count,
             context.command->has_trait(CommandTrait::handshake) ? 0 : 1) {
  CHECK(connection_.running_command == nullptr, "connection id={} runs two commands",
        connection_.id);
  connection_.running_command = &context;
  context.operation_number = ++context.services.last_operation_number;
}

void CommandRunner::prefetch_fields() const {
  constexpr std::size_t point_read_bytes = 1024;
  prefetch_bytes(this, sizeof(*this) - OperationStorage::max_operation_bytes + point_read_bytes);
}

void CommandRunner::prefetch_messages() const {
  prefetch_line(name_buffer_.data());
  const messages::GetRequest& request = storage_.messages.get_request;
  prefetch_bytes(&request.header(), sizeof(messages::RequestHeader));
  prefetch_line(static_cast<const void*>(request.keys().data()));
}

Progress CommandRunner::start_command(ConnectionState& connection, const wire::Message& message,
                                      std::int32_t reply_id) {
  CHECK(!context_, "the previous command has not finished");
  message_ = &message;
  reply_id_ = reply_id;
  stage_ = Stage::checking_times;
  Context& context =
      context_.emplace(services_, connection,
                       begin_reply_frame(message, reply_id, services_.reply_buffers.take_buffer()));
  name_buffer_.clear();
  context.request.collection_name = std::move(name_buffer_);
  context.expects_reply = (message.flags & wire::more_to_come_flag) == 0;
  context.admission.is_router_excess = std::exchange(connection.has_excess_request, false);
  auth::begin_authorization(context);
  RETURN_IF_ERROR(admit_command(message, context, context.command));
  if (connection.is_trusted && !observe_client_times(context, *context.command)) {
    return verify_client_times(context, *context.command);
  }
  return check_fail_point();
}

Progress CommandRunner::resume_command(std::optional<Status> task_status) {
  if (stage_ != Stage::running) {
    // Only a running command can be interrupted.
    RETURN_IF_ERROR(std::move(task_status).value());
    return stage_ == Stage::checking_times ? check_fail_point() : start_operation();
  }
  Context& context = *context_;
  const bool has_awaited_condition = std::exchange(context.awaited_condition, nullptr) != nullptr;
  if (!task_status || (has_awaited_condition && !context.interruption_cause.empty())) {
    return make_interruption_error(context);
  }
  return run_operation_step(*std::move(task_status));
}

Progress CommandRunner::check_fail_point() {
  if (!services_.fail_point.is_enabled()) return start_operation();
  std::optional<InjectedFault> fault =
      services_.fail_point.select_fault(*context_, context_->command->name);
  if (!fault) return start_operation();
  fault_ = std::make_unique<InjectedFault>(*std::move(fault));
  stage_ = Stage::injecting_fault;
  return inject_fault(services_.runtime, *fault_);
}

Progress CommandRunner::start_operation() {
  Context& context = *context_;
  if (context.connection.is_closed && context.expects_reply) return {};
  stage_ = Stage::running;
  running_.emplace(context);
  services_.cursors.refresh_session(context.request.session_id);
  const Command& command = *context.command;
  if (context.request.uses_snapshot()) {
    operation_ = &storage_.create_operation<TaskOperation>(run_in_snapshot(context));
  } else if (command.create_operation != nullptr && !services_.runtime.should_force_slow_path()) {
    operation_ = &command.create_operation(context, storage_);
  } else {
    operation_ = &storage_.create_operation<TaskOperation>(command.handler(context));
  }
  return run_operation_step({});
}

Progress CommandRunner::run_operation_step(Status task_status) {
  Progress progress = operation_->run_step(std::move(task_status));
  Context& context = *context_;
  context.awaited_condition = progress.get_condition();
  // The interruption came between the end of a task and this step, so no wait would notice it.
  if (!progress.is_done() && !context.interruption_cause.empty()) {
    return make_interruption_error(context);
  }
  return progress;
}

CommandOutcome CommandRunner::finish_command(Status status) {
  context_->awaited_condition = nullptr;
  storage_.destroy_operation();
  running_.reset();
  std::size_t request_bytes = message_->body.size();
  for (const wire::DocumentSequence& sequence : message_->sequences) {
    request_bytes += sequence.documents.size();
  }
  is_reusable_ = status.ok() && context_->profile.call_count <= 1 &&
                 std::max(request_bytes, context_->reply.size()) <= max_reusable_bytes;
  CommandOutcome outcome = make_outcome(std::move(status));
  name_buffer_ = std::move(context_->request.collection_name);
  context_.reset();
  fault_.reset();
  return outcome;
}

CommandOutcome CommandRunner::make_outcome(Status status) {
  Context& context = *context_;
  if (fault_ && fault_->closes_connection) return {.should_close = true};
  if (status.ok() &&
      context.reply.size() > get_max_reply_bytes(*context.command) - reply_trailer_bytes) {
    status = make_reply_size_error(context);
  }
  // An injected error stands for a reply of the tester's choice, and has no other effect.
  if (!status.ok() && stage_ != Stage::injecting_fault &&
      get_command_kind(context) == FailedCommand::Kind::statement) {
    abort_after_statement(context, status.error().code);
  }
  if (stage_ != Stage::running && context.connection.is_closed && context.expects_reply) return {};

  services_.monitor.record_command(context.command, context, status);
  if (status.ok()) {
    append_success(context, fault_.get());
  } else {
    auth::redact_error(context, status.error());
    context.reply = document::Builder(begin_reply_frame(*message_, reply_id_));
    append_failure(context, status.error(), fault_.get());
  }
  return finish_reply(context, *message_, status.ok());
}

}  // namespace waybill::router
