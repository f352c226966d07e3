#include "config/commands/command_records.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "config/commands/index_plans.h"
#include "messages/write_error.h"

namespace waybill::config {
namespace {

using Operation = CommandRecord::Operation;

// Every change of the cluster record repeats the recorded errors. Those of the latest commands,
// whose requests may not have been answered yet, have a higher limit.
constexpr std::size_t max_error_bytes = 512;
constexpr std::size_t max_recent_error_bytes = 64 * kibibyte;
constexpr std::uint64_t recent_command_count = 8;

std::pair<std::uint64_t, std::uint64_t> get_order(const messages::CommandTicket& ticket) {
  return {ticket.term(), ticket.sequence()};
}

template <typename Records>
auto* find_record(Records& records, const messages::CommandTicket& ticket) {
  const auto found =
      std::ranges::lower_bound(records, get_order(ticket), {},
                               [](const auto& record) { return get_order(record.ticket()); });
  return found != records.end() && get_order(found->ticket()) == get_order(ticket) ? &*found
                                                                                   : nullptr;
}

bool has_finished(const CommandRecord& record) { return record.finish_number() != 0; }

// Returns the collection whose operation `change` starts, or null. A rename also drops its target.
const CollectionRecord* find_started_operation(const Catalog& catalog,
                                               const CatalogChange& change) {
  const CollectionRecord* dropped = nullptr;
  for (const CollectionChange& changed : change.collections()) {
    const CollectionRecord& record = changed.record();
    const Collection* previous = catalog.find_collection(record.metadata().name());
    if (previous == nullptr || previous->record.operation_id() != record.operation_id()) {
      return &record;
    }
    if (record.state() == CollectionRecord::DROPPING) dropped = &record;
  }
  return dropped;
}

Operation describe_database_drop(const Catalog& catalog, const CatalogChange& change) {
  const std::string database(
      messages::get_database_part(change.collections(0).record().metadata().name()));
  Operation operation;
  operation.set_is_database(true);
  operation.set_name(database);
  for (const auto& [name, collection] : catalog.find_collections(database)) {
    operation.set_incarnation(
        std::max(operation.incarnation(), to_underlying(collection.get_incarnation())));
  }
  return operation;
}

Status check_database_drop(const Catalog& catalog, const Operation& operation) {
  for (const auto& [name, collection] : catalog.find_collections(operation.name())) {
    if (collection.record.state() == CollectionRecord::DROPPING &&
        collection.get_incarnation() <= IncarnationId{operation.incarnation()}) {
      return require_active(collection);
    }
  }
  return {};
}

// Returns the operation's error, or a deferral while it runs.
Status check_operation(const Catalog& catalog, const Operation& operation) {
  if (operation.is_database()) return check_database_drop(catalog, operation);
  const Collection* collection =
      catalog.find_collection(operation.name(), IncarnationId{operation.incarnation()});
  const bool is_current =
      collection != nullptr && collection->record.operation_id() == operation.operation_id();
  if (operation.state() != CollectionRecord::INDEXING &&
      operation.state() != CollectionRecord::REKEYING) {
    // A creation, a drop and a rename cannot fail.
    const bool is_running = is_current && collection->record.state() == operation.state() &&
                            !collection->record.has_tombstones();
    return is_running ? require_active(*collection) : Status();
  }
  // A drop cannot change the outcome of a build that has been decided.
  const bool is_interrupted =
      !is_current || (collection->is_active() && has_unapplied_index_change(collection->record)) ||
      (collection->record.state() == CollectionRecord::DROPPING &&
       (!operation.is_index_build() || collection->record.building_index_count() > 0));
  if (is_interrupted) {
    return make_error(
        operation.is_index_build() ? ErrorCode::index_build_aborted : ErrorCode::query_plan_killed,
        "collection {} was dropped or changed before the command had finished", operation.name());
  }
  if (collection->record.state() != CollectionRecord::DROPPING) {
    RETURN_IF_ERROR(require_active(*collection));
  }
  if (!collection->record.has_operation_error()) return {};
  return decode_operation_error(collection->record.operation_error());
}

Result<CommandRecord> find_move_outcome(const Catalog& catalog, CommandRecord record) {
  const MigrationRecord* migration = catalog.find_migration(MigrationId{record.migration_id()});
  if (migration != nullptr && migration->state() == MigrationRecord::UNDECIDED) {
    return make_migration_deferral(*migration);
  }
  if (migration != nullptr && migration->permanent_error_code() != 0) {
    *record.mutable_error() = messages::encode_write_error(
        {ErrorCode{migration->permanent_error_code()}, migration->abort_reason()});
  } else {
    // Only releases before 0.2.0 removed a migration whose outcome was not recorded.
    record.set_should_restart(migration == nullptr ||
                              migration->state() == MigrationRecord::ABORTED);
  }
  return record;
}

void finish_command(ClusterRecord& cluster, CommandRecord& record) {
  cluster.set_finished_command_count(cluster.finished_command_count() + 1);
  record.set_finish_number(cluster.finished_command_count());
  if (record.error().ByteSizeLong() <= max_error_bytes) record.clear_operation();
}

void truncate_errors(ClusterRecord& cluster) {
  for (CommandRecord& record : *cluster.mutable_commands()) {
    const bool is_recent =
        record.finish_number() + recent_command_count > cluster.finished_command_count();
    if (record.error().ByteSizeLong() <= (is_recent ? max_recent_error_bytes : max_error_bytes))
      continue;
    messages::WriteError& error = *record.mutable_error();
    error.set_message(error.message().substr(0, max_error_bytes));
    // See decode_operation_error.
    if (!error.details().empty()) error.set_details(std::string(document::DocumentView().bytes()));
  }
}

void remove_old_commands(ClusterRecord& cluster) {
  int excess_count = cluster.commands_size() - max_command_record_count;
  auto& records = *cluster.mutable_commands();
  const auto forget_if_old = [&](const CommandRecord& record) {
    const bool is_old = has_finished(record) ? record.finish_number() + command_history_size <=
                                                   cluster.finished_command_count()
                                             : excess_count-- > 0;
    if (is_old && get_order(record.ticket()) > get_order(cluster.last_forgotten_ticket())) {
      *cluster.mutable_last_forgotten_ticket() = record.ticket();
    }
    return is_old;
  };
  records.erase(std::remove_if(records.begin(), records.end(), forget_if_old), records.end());
}

}  // namespace

std::optional<CommandRecord> describe_command(const Catalog& catalog, CommandKind kind,
                                              const CatalogChange& change) {
  CommandRecord record;
  if (kind == CommandKind::database_drop && !change.collections().empty()) {
    *record.mutable_operation() = describe_database_drop(catalog, change);
  }
  if (kind != CommandKind::operation) return record;
  for (const MigrationRecord& migration : change.migrations()) {
    if (migration.state() != MigrationRecord::UNDECIDED) continue;
    record.set_migration_id(migration.description().id());
    return record;
  }
  const CollectionRecord* started = find_started_operation(catalog, change);
  if (started == nullptr) return std::nullopt;
  Operation& operation = *record.mutable_operation();
  operation.set_state(started->state());
  operation.set_name(started->metadata().name());
  operation.set_incarnation(started->metadata().incarnation());
  operation.set_operation_id(started->operation_id());
  operation.set_is_index_build(started->building_index_count() > 0);
  return record;
}

void add_command(const Catalog& catalog, CommandRecord record, CatalogChange& change) {
  ClusterRecord& cluster = edit_cluster(catalog, change);
  CHECK(cluster.commands().empty() ||
            get_order(cluster.commands().rbegin()->ticket()) < get_order(record.ticket()),
        "term={} sequence={} is not the highest ticket", record.ticket().term(),
        record.ticket().sequence());
  if (!record.has_operation() && record.migration_id() == 0) finish_command(cluster, record);
  *cluster.add_commands() = std::move(record);
}

const CommandRecord* find_command(const Catalog& catalog, const messages::CommandTicket& ticket) {
  return find_record(catalog.cluster.commands(), ticket);
}

bool is_forgotten(const Catalog& catalog, const messages::CommandTicket& ticket) {
  return get_order(ticket) <= get_order(catalog.cluster.last_forgotten_ticket());
}

Result<CommandRecord> find_outcome(const Catalog& catalog, const CommandRecord& record) {
  if (!record.has_operation()) {
    return has_finished(record) ? record : find_move_outcome(catalog, record);
  }
  Status status = check_operation(catalog, record.operation());
  // The collection has the whole of a truncated error until its next operation.
  if (has_finished(record) &&
      (status.ok() || status.error().code != ErrorCode{record.error().code()})) {
    return record;
  }
  if (is_deferral(status)) return std::move(status).error();
  CommandRecord finished = record;
  if (!status.ok()) *finished.mutable_error() = messages::encode_write_error(status.error());
  return finished;
}

void add_command_outcomes(const Catalog& catalog, CatalogChange& change) {
  for (const CommandRecord& record : catalog.cluster.commands()) {
    if (has_finished(record)) continue;
    Result<CommandRecord> outcome = find_outcome(catalog, record);
    if (!outcome.ok()) continue;
    ClusterRecord& cluster = edit_cluster(catalog, change);
    if (CommandRecord* stored = find_record(*cluster.mutable_commands(), record.ticket())) {
      *stored = *std::move(outcome);
      finish_command(cluster, *stored);
    }
  }
  if (!change.has_cluster()) return;
  remove_old_commands(*change.mutable_cluster());
  truncate_errors(*change.mutable_cluster());
}

}  // namespace waybill::config
