#include "shard/administration/shard_claim.h"

#include "shard/ownership/catalog_changes.h"

namespace waybill::shard {
namespace {

Status check_claim(const Catalog& catalog, const std::string& shard_name,
                   const messages::ClaimShardRequest& request) {
  const std::uint64_t config_set_id = catalog.get_config_set_id();
  const bool is_foreign = config_set_id == 0
                              ? request.is_new() && !catalog.get_collections().empty()
                              : config_set_id != request.config_set_id();
  if (is_foreign) {
    return make_error(ErrorCode::illegal_operation,
                      "{} belongs to the config service with id={:016x}, not to this one with "
                      "id={:016x}; see 'A lost replica set' in operations.md",
                      shard_name, config_set_id, request.config_set_id());
  }
  for (const std::uint64_t value : request.required_incarnations()) {
    const IncarnationId incarnation{value};
    if (catalog.find_collection(incarnation) != nullptr || catalog.is_dropped(incarnation))
      continue;
    return make_error(ErrorCode::illegal_operation,
                      "{} has lost its ranges of incarnation {}; see 'A lost replica set' in "
                      "operations.md",
                      shard_name, incarnation);
  }
  return {};
}

}  // namespace

Task<Result<replication::ReplicaSet>> claim_shard(LogContext& context,
                                                  const messages::ClaimShardRequest& request) {
  WriteBatch write_batch(context);
  const WriteBatch::Step step = [&]() -> Status {
    RETURN_IF_ERROR(
        check_claim(context.catalog, context.replica.get_replica_set().name(), request));
    if (context.catalog.get_config_set_id() != 0) return {};
    std::string value;
    append_little_endian(value, request.config_set_id());
    write_batch.put(std::string(config_set_id_key), std::move(value), MutationKind::put_uncached);
    return {};
  };
  CO_RETURN_IF_ERROR(co_await write_batch.commit_step(step));
  co_return context.replica.get_replica_set();
}

}  // namespace waybill::shard
