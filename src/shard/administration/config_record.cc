#include "shard/administration/config_record.h"

#include <ranges>

#include "shard/conversions.h"
#include "shard/ownership/catalog.h"
#include "shard/state/storage_keys.h"

namespace waybill::shard {
namespace {

// Older gaps are merged, which can only refuse more readers.
constexpr int max_history_gap_count = 16;

void stage_config_record(WriteBatch& write_batch, std::uint64_t config_set_id,
                         const ConfigRecord& record) {
  std::string value;
  append_little_endian(value, config_set_id);
  record.AppendToString(&value);
  write_batch.put(std::string(config_set_id_key), std::move(value), MutationKind::put_uncached);
}

std::uint64_t get_term(const LogContext& context) {
  return to_underlying(context.replica.get_last_position().term);
}

// True also for a version that precedes the epochs that `history` retains.
bool contains_version(const messages::CatalogHistory& history, const ConfigRecord& record) {
  if (record.catalog_version() > history.version()) return false;
  for (const auto& epoch : history.epochs() | std::views::reverse) {
    if (epoch.first_version() <= record.catalog_version()) return epoch.id() == record.epoch_id();
  }
  return true;
}

Status check_history(const LogContext& context, const messages::CatalogHistory& history,
                     const ConfigRecord& record) {
  if (contains_version(history, record)) return {};
  return mark_catalog_outdated(make_error(
      ErrorCode::illegal_operation,
      "{} has logged catalog_version={} of epoch={:016x}, which this config service with "
      "catalog_version={} has lost; see 'A lost replica set' in operations.md",
      context.replica.get_replica_set().name(), record.catalog_version(), record.epoch_id(),
      history.version()));
}

Result<ConfigRecord> parse_config_record(const storage::Value& value) {
  if (!value) return ConfigRecord();
  return parse_record<ConfigRecord>(std::string_view(*value).substr(sizeof(std::uint64_t)));
}

}  // namespace

Result<ConfigRecord> read_config_record(WriteBatch& write_batch) {
  ASSIGN_OR_RETURN(const storage::Value value, write_batch.read(config_set_id_key));
  return parse_config_record(value);
}

Status stage_config_set_id(WriteBatch& write_batch, std::uint64_t config_set_id, bool is_confirmed,
                           std::span<const std::uint64_t> recovered_set_ids) {
  const LogContext& context = write_batch.get_context();
  const bool is_new = context.catalog.get_config_set_id() != config_set_id;
  if (!is_new && !(is_confirmed && awaits_confirmation(context)) && recovered_set_ids.empty())
    return {};
  ASSIGN_OR_RETURN(ConfigRecord record, read_config_record(write_batch));
  // A delayed request of a finished recovery must not omit the shards that were added since.
  if (!recovered_set_ids.empty() && (is_new || record.catalog_version() == 0)) {
    RecoveredSets& recovered = *record.mutable_recovered_sets();
    recovered.set_config_set_id(config_set_id);
    recovered.mutable_set_ids()->Assign(recovered_set_ids.begin(), recovered_set_ids.end());
  }
  if (is_new) {
    record.clear_catalog_version();
    record.clear_epoch_id();
  }
  if (is_confirmed) record.set_confirmed_term(get_term(context));
  stage_config_record(write_batch, config_set_id, record);
  return {};
}

Task<Status> check_catalog_history(LogContext& context, const messages::CatalogHistory& history) {
  CO_ASSIGN_OR_RETURN(const replication::Term term, context.replica.check_primary());
  CO_ASSIGN_OR_RETURN(const storage::Value value, co_await context.store.get(config_set_id_key));
  CO_ASSIGN_OR_RETURN(const ConfigRecord record, parse_config_record(value));
  CO_RETURN_IF_ERROR(check_history(context, history, record));
  co_return co_await context.replica.confirm_primary(term, get_request_deadline(context.runtime));
}

Status stage_catalog_version(WriteBatch& write_batch, const messages::ClaimShardRequest& request) {
  const LogContext& context = write_batch.get_context();
  const messages::CatalogHistory& history = request.history();
  ASSIGN_OR_RETURN(ConfigRecord record, read_config_record(write_batch));
  RETURN_IF_ERROR(check_history(context, history, record));
  const std::string previous = record.SerializeAsString();
  record.set_catalog_version(history.version());
  if (!history.epochs().empty()) record.set_epoch_id(history.epochs().rbegin()->id());
  if (request.has_shard_list()) *record.mutable_shard_list() = request.shard_list();
  if (record.SerializeAsString() != previous)
    stage_config_record(write_batch, request.config_set_id(), record);
  return {};
}

bool awaits_confirmation(const LogContext& context) {
  const Catalog& catalog = context.catalog;
  // A shard of format 1 has collections before it is claimed.
  return replication::follows_recovery(replication::Term{catalog.get_confirmed_term()},
                                       replication::Term{get_term(context)}) &&
         (catalog.get_config_set_id() != 0 || !catalog.get_collections().empty());
}

Task<Status> commit_confirmation(LogContext& context) {
  context.catalog.set_unlogged_confirmation(get_term(context));
  WriteBatch write_batch(context);
  const WriteBatch::Step step = [&]() -> Status {
    ASSIGN_OR_RETURN(ConfigRecord record, read_config_record(write_batch));
    record.set_confirmed_term(get_term(context));
    stage_config_record(write_batch, context.catalog.get_config_set_id(), record);
    return {};
  };
  co_return co_await write_batch.commit_step(step);
}

Task<Status> commit_history_gap(LogContext& context) {
  WriteBatch write_batch(context);
  const WriteBatch::Step step = [&]() -> Status {
    ASSIGN_OR_RETURN(ConfigRecord record, read_config_record(write_batch));
    auto& gaps = *record.mutable_history_gaps();
    if (gaps.empty() || gaps.rbegin()->after_term() != record.confirmed_term())
      gaps.Add()->set_after_term(record.confirmed_term());
    gaps.rbegin()->set_last_term(get_term(context));
    if (gaps.size() > max_history_gap_count) {
      gaps[1].set_after_term(gaps[0].after_term());
      gaps.erase(gaps.begin());
    }
    stage_config_record(write_batch, context.catalog.get_config_set_id(), record);
    return {};
  };
  co_return co_await write_batch.commit_step(step);
}

Task<Result<bool>> has_history_gap(const LogContext& context, replication::Term term) {
  // A gap is applied before its confirmation, so the record is read last.
  const bool is_confirmed = to_underlying(term) <= context.catalog.get_confirmed_term();
  const bool is_pending = awaits_confirmation(context);
  CO_ASSIGN_OR_RETURN(const storage::Value value, co_await context.store.get(config_set_id_key));
  CO_ASSIGN_OR_RETURN(const ConfigRecord record, parse_config_record(value));
  const auto contains_term = [term = to_underlying(term)](const HistoryGap& gap) {
    return gap.after_term() < term && term <= gap.last_term();
  };
  if (std::ranges::any_of(record.history_gaps(), contains_term)) co_return true;
  if (is_confirmed) co_return false;
  // The shard has lost even its claim, so it asks no config service.
  if (!is_pending) co_return true;
  co_return make_error(ErrorCode::shard_behind,
                       "{} may have lost log entries before term {}, and the config service has "
                       "not confirmed its collections",
                       context.replica.get_replica_set().name(), term);
}

Error mark_catalog_outdated(Error refusal) {
  messages::ClaimRefusal detail;
  detail.set_is_catalog_outdated(true);
  refusal.detail = detail.SerializeAsString();
  return refusal;
}

}  // namespace waybill::shard
