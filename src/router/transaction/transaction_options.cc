#include <algorithm>
#include <array>

#include "router/commands/command_table.h"
#include "router/context.h"
#include "router/transaction/transaction_commands.h"

namespace waybill::router {
namespace {

constexpr auto snapshot_commands =
    std::to_array<std::string_view>({"find", "aggregate", "distinct"});
constexpr auto other_statement_commands = std::to_array<std::string_view>(
    {"insert", "update", "delete", "findAndModify", "getMore", "killCursors", "hello", "isMaster",
     "buildInfo", "connectionStatus", "create", "createIndexes"});
// Each reads something other than a collection's documents, or writes outside the transaction.
constexpr auto refused_stages =
    std::to_array<std::string_view>({"$changeStream", "$collStats", "$currentOp", "$indexStats",
                                     "$shardedDataDistribution", "$out", "$merge"});
constexpr auto system_databases = std::to_array<std::string_view>({"admin", "config", "local"});

bool contains(std::span<const std::string_view> names, std::string_view name) {
  return std::ranges::count(names, name) > 0;
}

Status check_cluster_version(const Context& context) {
  const TransactionFields& fields = context.request.transaction;
  const std::string_view feature =
      fields.has_autocommit || fields.is_start ? "a multi-document transaction"
      : fields.is_snapshot_level               ? "readConcern level 'snapshot'"
                                               : "option 'readConcern.atClusterTime'";
  if (context.services.shards.is_loaded() &&
      context.services.shards.get_cluster_version() < ClusterVersion::release_0_3) {
    return make_error(ErrorCode::illegal_operation,
                      "{} needs a finalized upgrade; run 'waybill cluster finalize-upgrade'",
                      feature);
  }
  return {};
}

// For a command that reads or writes a collection.
Status check_source(const Request& request, ErrorCode code, std::string_view scope) {
  if (contains(system_databases, request.database))
    return make_error(code, "the database {} cannot be used in {}", request.database, scope);
  const ValueView pipeline = request.body.get("pipeline");
  if (request.name != "aggregate" || pipeline.type() != BsonType::array) return {};
  for (const auto& [index, stage] : pipeline.as_document()) {
    if (!stage.is_document()) continue;
    const std::string_view name = stage.as_document().get_first_field().name;
    if (contains(refused_stages, name))
      return make_error(code, "the stage {} cannot be used in {}", name, scope);
  }
  return {};
}

Status check_snapshot_read(const Command& command, const Request& request) {
  // Some drivers repeat the read concern, but a cursor has the snapshot of its first command.
  if (command.name == "getMore") return {};
  if (!contains(snapshot_commands, command.name) || request.body.get("explain").is_truthy()) {
    return make_error(ErrorCode::invalid_options, "{} does not accept readConcern level 'snapshot'",
                      command.name);
  }
  if (request.has_write_concern || request.transaction_number) {
    return make_error(ErrorCode::invalid_options,
                      "a snapshot read accepts neither writeConcern nor txnNumber");
  }
  if (request.read.preference == ReadPreference::secondary)
    return make_unsupported_error("a snapshot read with read preference 'secondary'");
  return check_source(request, ErrorCode::invalid_options, "a snapshot read");
}

Status check_statement(const Command& command, const Request& request) {
  constexpr ErrorCode code = ErrorCode::not_supported_in_transaction;
  if (!contains(snapshot_commands, command.name) &&
      !contains(other_statement_commands, command.name))
    return make_error(code, "Cannot run '{}' in a multi-document transaction.", command.name);
  if (request.body.get("explain").is_truthy())
    return make_error(code, "Cannot run 'explain' in a multi-document transaction.");
  if (request.has_write_concern) {
    return make_error(ErrorCode::invalid_options,
                      "writeConcern is not allowed within a multi-statement transaction");
  }
  if (request.read.preference == ReadPreference::secondary) {
    return make_error(ErrorCode::invalid_options,
                      "read preference in a transaction must be 'primary'");
  }
  if (command.privilege == security::Privilege::none) return {};
  return check_source(request, code, "a transaction");
}

}  // namespace

Status check_transaction_options(const Context& context) {
  const Request& request = context.request;
  const TransactionFields& fields = request.transaction;
  RETURN_IF_ERROR(check_cluster_version(context));
  if (fields.at_time && (!fields.is_snapshot_level || fields.has_after_time)) {
    return make_error(
        ErrorCode::invalid_options,
        "readConcern.atClusterTime requires level 'snapshot' and no afterClusterTime");
  }
  if (!fields.has_autocommit) {
    if (fields.is_start)
      return make_error(ErrorCode::invalid_options, "startTransaction requires autocommit=false");
    return check_snapshot_read(*context.command, request);
  }
  if (!request.transaction_number)
    return make_error(ErrorCode::invalid_options, "autocommit requires txnNumber");
  if (fields.has_read_concern && !fields.is_start) {
    return make_error(ErrorCode::invalid_options,
                      "Only the first command in a transaction may specify a readConcern");
  }
  if (fields.is_available_level || request.read.is_linearizable) {
    return make_error(
        ErrorCode::invalid_options,
        "readConcern.level of a transaction must be 'local', 'majority' or 'snapshot'");
  }
  if (!ends_transaction(context.command->name)) return check_statement(*context.command, request);
  if (!fields.is_start) return {};
  return make_error(ErrorCode::not_supported_in_transaction, "{} cannot start a transaction",
                    request.name);
}

}  // namespace waybill::router
