#include "router/protocol/request.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

#include "document/json.h"
#include "document/validation.h"
#include "query/arithmetic.h"

namespace waybill::router {
namespace {

constexpr ErrorCode missing_database_code{40571};
constexpr ErrorCode api_version_error_code{322};
constexpr std::size_t session_id_bytes = 16;
// Two members are a majority of a three-member shard.
constexpr std::int64_t max_satisfiable_member_count = 2;
// Of a replica set of MongoDB.
constexpr std::int64_t max_member_count = 50;
constexpr std::int64_t max_time_limit_ms = std::numeric_limits<std::int32_t>::max();

Status check_type(const document::Field& field, BsonType type) {
  if (field.value.type() == type) return {};
  return make_error(ErrorCode::type_mismatch,
                    "BSON field '{}' is the wrong type '{}', expected type '{}'", field.name,
                    document::get_type_name(field.value.type()), document::get_type_name(type));
}

Status parse_session(const document::Field& field, SharedFields& request) {
  RETURN_IF_ERROR(check_type(field, BsonType::document));
  Arguments arguments(field.name, field.value.as_document());
  const ValueView id = arguments.get_value("id");
  if (id.type() != BsonType::binary || id.as_binary().size() != session_id_bytes) {
    return make_error(ErrorCode::type_mismatch, "BSON field 'lsid.id' must be a UUID");
  }
  request.session_id = id.as_binary();
  // The digest of the session's user, as listings of sessions show it.
  arguments.get_typed_value("uid", BsonType::binary);
  return arguments.finish();
}

Status parse_transaction_number(const document::Field& field, SharedFields& request) {
  if (!field.value.is_integer()) return check_type(field, BsonType::int64);
  if (field.value.to_int64() < 0) {
    return make_error(ErrorCode::bad_value, "txnNumber={} is negative", field.value.to_int64());
  }
  request.transaction_number = field.value.to_int64();
  return {};
}

Status parse_cluster_time(const document::Field& field, SharedFields& request) {
  RETURN_IF_ERROR(check_type(field, BsonType::document));
  const document::Field time{"$clusterTime.clusterTime",
                             field.value.as_document().get("clusterTime")};
  RETURN_IF_ERROR(check_type(time, BsonType::timestamp));
  request.cluster_time = HybridTime{time.value.as_timestamp()};
  return {};
}

Status parse_max_time(const document::Field& field, SharedFields& request) {
  const std::int64_t milliseconds = field.value.to_exact_int64().value_or(-1);
  if (milliseconds < 0 || milliseconds > max_time_limit_ms) {
    return make_error(ErrorCode::bad_value, "maxTimeMS={} is not an integer in [0, {}]",
                      document::format_value(field.value), max_time_limit_ms);
  }
  if (milliseconds > 0) request.max_time = milliseconds * 1ms;
  return {};
}

Result<ReadPreference> parse_read_mode(std::string_view mode) {
  if (mode == "primary") return ReadPreference::primary;
  if (mode == "primaryPreferred") return ReadPreference::primary_preferred;
  if (mode == "secondary") return ReadPreference::secondary;
  if (mode == "secondaryPreferred") return ReadPreference::secondary_preferred;
  if (mode == "nearest") return ReadPreference::nearest;
  return make_error(ErrorCode::bad_value, "$readPreference.mode='{}' is not valid", mode);
}

// A member's only tag is failure_domain, so a tag set with another one matches no member.
Status parse_tag_sets(DocumentView tag_sets, ReadSettings& read) {
  if (tag_sets.empty()) return {};
  std::vector<std::string> domains;
  for (const document::Field& tag_set : tag_sets) {
    RETURN_IF_ERROR(check_type({"$readPreference.tags", tag_set.value}, BsonType::document));
    const DocumentView tags = tag_set.value.as_document();
    const ValueView domain = tags.get("failure_domain");
    if (tags.empty()) {
      domains.emplace_back();
      break;
    }
    if (std::ranges::distance(tags) == 1 && domain.is_string() && !domain.as_string().empty())
      domains.emplace_back(domain.as_string());
  }
  if (domains.empty())
    return make_unsupported_error(
        "option '$readPreference.tags' with a tag other than failure_domain");
  if (domains.front().empty()) return {};
  if (read.preference == ReadPreference::primary)
    return make_error(ErrorCode::bad_value, "$readPreference.mode='primary' allows no tags");
  read.domains = std::make_shared<const std::vector<std::string>>(std::move(domains));
  return {};
}

Status parse_read_preference(const document::Field& field, SharedFields& request) {
  ReadSettings& read = request.read;
  RETURN_IF_ERROR(check_type(field, BsonType::document));
  Arguments arguments(field.name, field.value.as_document());
  const ValueView mode = arguments.get_value("mode");
  RETURN_IF_ERROR(check_type({"$readPreference.mode", mode}, BsonType::string));
  ASSIGN_OR_RETURN(read.preference, parse_read_mode(mode.as_string()));
  RETURN_IF_ERROR(parse_tag_sets(arguments.get_array("tags"), read));
  const ValueView staleness = arguments.get_value("maxStalenessSeconds");
  if (staleness.is_number() && staleness.to_double() > 0) {
    read.max_lag_ms = static_cast<std::uint32_t>(
        std::clamp(staleness.to_double() * 1000, 1.0, double{max_time_limit_ms}));
  }
  if (!staleness.is_number() && !staleness.is_nullish()) {
    arguments.record_type_error("maxStalenessSeconds", staleness, "number");
  }
  const ValueView is_hedged = arguments.get_document("hedge").get("enabled");
  if (is_hedged.is_missing() || is_hedged.is_truthy()) arguments.refuse_fields({"hedge"});
  return arguments.finish();
}

void read_provenance(Arguments& arguments) {
  arguments.get_choice("provenance", {"clientSupplied", "implicitDefault", "customDefault",
                                      "getLastErrorDefaults", "internalWriteDefault"});
}

Status parse_read_concern(const document::Field& field, SharedFields& request) {
  RETURN_IF_ERROR(check_type(field, BsonType::document));
  Arguments arguments(field.name, field.value.as_document());
  TransactionFields& transaction = request.transaction;
  transaction.has_read_concern = true;
  // Unlike other options, a null one is not absent: the read would silently be weaker.
  if (const ValueView value = arguments.get_value("level"); !value.is_missing()) {
    RETURN_IF_ERROR(check_type({"readConcern.level", value}, BsonType::string));
    const std::string_view level = value.as_string();
    request.has_read_level = level != "local";
    request.read.is_linearizable = level == "linearizable";
    transaction.is_snapshot_level = level == "snapshot";
    transaction.is_available_level = level == "available";
    if (level != "majority" && level != "local" && level != "available" &&
        level != "linearizable" && level != "snapshot") {
      return make_error(ErrorCode::failed_to_parse, "readConcern.level='{}' is not valid", level);
    }
  }
  if (const ValueView time = arguments.get_value("afterClusterTime"); !time.is_missing()) {
    RETURN_IF_ERROR(check_type({"readConcern.afterClusterTime", time}, BsonType::timestamp));
    request.read.after_time = HybridTime{time.as_timestamp()};
    transaction.has_after_time = true;
  }
  if (const ValueView time = arguments.get_value("atClusterTime"); !time.is_missing()) {
    RETURN_IF_ERROR(check_type({"readConcern.atClusterTime", time}, BsonType::timestamp));
    transaction.at_time = HybridTime{time.as_timestamp()};
  }
  arguments.refuse_fields({"afterOpTime"});
  read_provenance(arguments);
  return arguments.finish();
}

// writeConcern.w is a number of members, the name of a mode, or a number for each of some tags.
bool is_valid_member_selection(ValueView members) {
  if (members.is_number()) {
    const std::int64_t count = query::coerce_to_int64(members);
    return !std::isnan(members.to_double()) && count >= 0 && count <= max_member_count;
  }
  if (!members.is_document()) return members.is_string() || members.is_nullish();
  const DocumentView tags = members.as_document();
  return !tags.empty() && std::ranges::all_of(tags, &ValueView::is_number, &document::Field::value);
}

// Every write waits for a durable majority, which satisfies j, fsync and any lower w.
Status parse_write_concern(const document::Field& field, SharedFields& request) {
  RETURN_IF_ERROR(check_type(field, BsonType::document));
  request.has_write_concern = true;
  Arguments arguments(field.name, field.value.as_document());
  const ValueView members = arguments.get_value("w");
  if (!is_valid_member_selection(members)) {
    return make_error(ErrorCode::failed_to_parse,
                      "writeConcern.w={} is not a string, a number in [0, {}] or a set of tags",
                      document::format_value(members), max_member_count);
  }
  const bool is_satisfiable =
      members.is_missing() || (members.is_string() && members.as_string() == "majority") ||
      (members.is_number() && query::coerce_to_int64(members) <= max_satisfiable_member_count);
  if (!is_satisfiable) request.unsatisfiable_write_concern = members;
  // As in MongoDB, a wtimeout that is no positive number is ignored.
  if (const ValueView timeout_ms = arguments.get_value("wtimeout");
      timeout_ms.is_number() && timeout_ms.to_int64() > 0) {
    if (timeout_ms.to_int64() > max_time_limit_ms) {
      return make_error(ErrorCode::failed_to_parse, "writeConcern.wtimeout={} exceeds {}",
                        document::format_value(timeout_ms), max_time_limit_ms);
    }
    request.write_timeout = timeout_ms.to_int64() * 1ms;
  }
  if (!arguments.has_unread_field()) return {};
  arguments.get_boolean_or_number("j");
  arguments.get_boolean_or_number("fsync");
  read_provenance(arguments);
  arguments.ignore_fields({"getLastError", "wOpTime", "wElectionId"});
  return arguments.finish();
}

Status parse_api_option(const document::Field& field, SharedFields& request) {
  RETURN_IF_ERROR(check_type(field, BsonType::boolean));
  request.has_api_option = true;
  request.is_api_strict |= field.name == "apiStrict" && field.value.as_boolean();
  return {};
}

Status parse_api_version(const document::Field& field, SharedFields& request) {
  RETURN_IF_ERROR(check_type(field, BsonType::string));
  request.has_api_version = true;
  if (field.value.as_string() == "1") return {};
  return make_error(api_version_error_code, "apiVersion='{}' is not '1'", field.value.as_string());
}

// For a boolean field of which only one value is allowed.
Status parse_marker(const document::Field& field, bool expected, bool& is_present) {
  RETURN_IF_ERROR(check_type(field, BsonType::boolean));
  is_present = true;
  if (field.value.as_boolean() == expected) return {};
  return make_error(ErrorCode::invalid_options, "{} can only be {}", field.name, expected);
}

Status parse_database(const document::Field& field, SharedFields& request) {
  RETURN_IF_ERROR(check_type(field, BsonType::string));
  request.database = field.value.as_string();
  return {};
}

Status parse_transaction_start(const document::Field& field, SharedFields& request) {
  return parse_marker(field, true, request.transaction.is_start);
}

Status parse_autocommit(const document::Field& field, SharedFields& request) {
  return parse_marker(field, false, request.transaction.has_autocommit);
}

using FieldParser = Status (*)(const document::Field&, SharedFields&);

// Returns null for a field that is not shared.
FieldParser find_field_parser(std::string_view name) {
  if (name == "$db") return parse_database;
  if (name == "lsid") return parse_session;
  if (name == "txnNumber") return parse_transaction_number;
  if (name == "$clusterTime") return parse_cluster_time;
  if (name == "$readPreference") return parse_read_preference;
  if (name == "readConcern") return parse_read_concern;
  if (name == "writeConcern") return parse_write_concern;
  if (name == "maxTimeMS") return parse_max_time;
  if (name == "apiVersion") return parse_api_version;
  if (name == "apiStrict" || name == "apiDeprecationErrors") return parse_api_option;
  if (name == "startTransaction") return parse_transaction_start;
  if (name == "autocommit") return parse_autocommit;
  return nullptr;
}

void add_own_field(const document::Field& field, Request& request) {
  // currentOp shows the comment.
  if (field.name != "comment") request.arguments.add_field(field);
}

Status parse_field(const document::Field& field, Request& request) {
  const FieldParser parse_shared_field = find_field_parser(field.name);
  if (parse_shared_field == nullptr) {
    add_own_field(field, request);
    return {};
  }
  // MongoDB reports a wrong type as a bad value, except in these commands.
  if (parse_shared_field == parse_max_time && !field.value.is_number() &&
      (request.name == "aggregate" || request.name == "getMore")) {
    return check_type(field, BsonType::int64);
  }
  return parse_shared_field(field, request);
}

// Returns the second field. Requires a first.
DocumentView::Iterator parse_first_field(DocumentView body, Request& request) {
  auto field = body.begin();
  request.body = body;
  request.name = field->name;
  request.target = field->value;
  request.arguments = Arguments(request.name);
  return ++field;
}

// An OP_QUERY names its database in its namespace, and may wrap the command in $query.
Result<DocumentView> unwrap_legacy_command(const wire::Message& message, Request& request) {
  constexpr std::string_view suffix = ".$cmd";
  // Some drivers use OP_MSG only after they have logged in.
  constexpr std::array<std::string_view, 7> allowed_names{
      "hello", "isMaster", "ismaster", "buildInfo", "buildinfo", "saslStart", "saslContinue"};
  DocumentView body(message.body);
  const document::Field first = body.get_first_field();
  if (first.name == "$query" && first.value.is_document()) body = first.value.as_document();
  const std::string_view name = body.get_first_field().name;
  if (!message.query_namespace.ends_with(suffix) || std::ranges::count(allowed_names, name) == 0) {
    return make_error(ErrorCode::unsupported_op_query_command,
                      "OP_QUERY is supported only for hello, buildInfo and SASL, not for '{}'; "
                      "upgrade the driver",
                      name);
  }
  request.database = message.query_namespace;
  request.database.remove_suffix(suffix.size());
  return body;
}

}  // namespace

Status validate_message(const wire::Message& message) {
  RETURN_IF_ERROR(document::validate_document(message.body));
  return validate_sequences(message);
}

Status validate_sequences(const wire::Message& message) {
  for (wire::DocumentSequence sequence : message.sequences) {
    while (!sequence.documents.empty()) {
      RETURN_IF_ERROR(document::validate_document(wire::take_document(sequence.documents)));
    }
  }
  return {};
}

Status parse_request(const wire::Message& message, Request& request) {
  request.sequences = message.sequences;
  DocumentView body(message.body);
  if (message.op_code == wire::OpCode::query) {
    ASSIGN_OR_RETURN(body, unwrap_legacy_command(message, request));
  }
  return parse_command_body(body, request);
}

Status parse_command_body(DocumentView body, Request& request) {
  if (body.empty()) return make_error(ErrorCode::failed_to_parse, "the command document is empty");
  // The fields after an invalid one may name the transaction that the failure aborts.
  Status status;
  for (auto field = parse_first_field(body, request); field != body.end(); ++field) {
    if (Status parsed = parse_field(*field, request); !parsed.ok() && status.ok())
      status = std::move(parsed);
  }
  RETURN_IF_ERROR(std::move(status));

  if (request.database.empty()) {
    return make_error(missing_database_code, "OP_MSG requests require a $db argument");
  }
  if (request.has_api_option && !request.has_api_version) {
    return make_error(ErrorCode{4886600}, "apiStrict and apiDeprecationErrors require apiVersion");
  }
  if (request.transaction_number && request.session_id.empty()) {
    return make_error(ErrorCode::invalid_options, "txnNumber requires lsid");
  }
  if (request.read.is_linearizable && request.read.preference != ReadPreference::primary) {
    return make_error(ErrorCode::invalid_options,
                      "readConcern level 'linearizable' requires read preference 'primary'");
  }
  return {};
}

bool parse_own_fields(DocumentView body, const char* end, Request& request) {
  for (auto field = parse_first_field(body, request); field->get_bytes().data() != end; ++field) {
    if (is_shared_field(field->name)) return false;
    add_own_field(*field, request);
  }
  return true;
}

bool is_shared_field(std::string_view name) { return find_field_parser(name) != nullptr; }

}  // namespace waybill::router
