#include "router/protocol/fail_point.h"

#include <algorithm>
#include <limits>

#include "router/context.h"

namespace waybill::router {
namespace {

constexpr std::int64_t unlimited_count = std::numeric_limits<std::int64_t>::max();
constexpr std::int64_t max_delay_ms = 3'600'000;

InjectedFault parse_fault(Arguments& data) {
  InjectedFault fault;
  const std::int64_t delay_ms = std::min(data.get_count("blockTimeMS").value_or(0), max_delay_ms);
  if (data.get_boolean_or_number("blockConnection")) fault.delay = delay_ms * 1ms;
  fault.closes_connection = data.get_boolean_or_number("closeConnection");
  if (const auto code = data.get_count("errorCode"))
    fault.error_code = static_cast<ErrorCode>(*code);
  fault.write_concern_error = get_optional_bytes(data.get_document("writeConcernError"));
  const ValueView labels = data.get_typed_value("errorLabels", BsonType::array);
  if (!labels.is_missing()) fault.error_labels = labels.payload();
  return fault;
}

}  // namespace

Status FailPoint::configure(std::string_view name, ValueView mode, DocumentView data) {
  const bool fails_cursors = name == "failGetMoreAfterCursorCheckout";
  if (!fails_cursors && name != "failCommand") {
    return make_unsupported_error(fmt::format("the fail point '{}'", name));
  }
  FailPoint next;
  if (mode.is_document()) {
    Arguments arguments("configureFailPoint.mode", mode.as_document());
    next.remaining_count_ = arguments.get_count("times").value_or(unlimited_count);
    next.skip_count_ = arguments.get_count("skip").value_or(0);
    RETURN_IF_ERROR(arguments.finish());
  } else if (mode.is_string() && mode.as_string() == "alwaysOn") {
    next.remaining_count_ = unlimited_count;
  } else if (!mode.is_string() || mode.as_string() != "off") {
    return make_error(ErrorCode::bad_value,
                      "configureFailPoint.mode must be 'off', 'alwaysOn', {{times}} or {{skip}}");
  }
  Arguments arguments("configureFailPoint.data", data);
  for (const auto& [index, command] : arguments.get_array("failCommands")) {
    if (command.is_string()) next.command_names_.emplace_back(command.as_string());
  }
  if (fails_cursors) next.command_names_ = {"getMore"};
  next.application_name_ = arguments.get_string("appName");
  next.collection_name_ = arguments.get_string("namespace");
  next.fault_ = parse_fault(arguments);
  next.fault_.has_ordinary_labels = fails_cursors;
  arguments.ignore_fields({"failInternalCommands"});
  RETURN_IF_ERROR(arguments.finish());
  *this = std::move(next);
  return {};
}

std::optional<InjectedFault> FailPoint::select_fault(const Context& context,
                                                     std::string_view command_name) {
  const bool is_named = std::ranges::any_of(command_names_, [&](const std::string& name) {
    return name == command_name || name == context.request.name;
  });
  if (!is_named || command_name == "configureFailPoint" ||
      (!application_name_.empty() && application_name_ != context.connection.application_name) ||
      (!collection_name_.empty() && collection_name_ != context.request.collection_name)) {
    return std::nullopt;
  }
  if (skip_count_ > 0) {
    --skip_count_;
    return std::nullopt;
  }
  --remaining_count_;
  return fault_;
}

}  // namespace waybill::router
