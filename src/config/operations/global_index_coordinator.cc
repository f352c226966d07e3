#include "config/operations/global_index_coordinator.h"

#include "config/catalog/catalog_log.h"
#include "config/catalog/collection_scan.h"
#include "config/commands/collection_plans.h"
#include "config/commands/global_index_plans.h"
#include "config/commands/index_plans.h"
#include "config/topology/shard_connections.h"
#include "messages/lost_ranges.h"

namespace waybill::config {
namespace {

namespace methods = messages::shard_methods;
using routing::CollectionMetadata;
using routing::IndexDefinition;

// A rebuild waits for the operator to restore the lost ranges or to accept their loss.
constexpr Duration loss_poll_interval = 1s;

enum class Action : std::uint8_t { none, create_entries, start_backfill, allow_reads };

// What an index needs next, and the versions from which that follows.
struct IndexStep {
  Action action = Action::none;
  std::uint64_t index_version = 0;
  std::uint64_t entries_version = 0;

  bool operator==(const IndexStep&) const = default;
};

IndexStep find_step(const Catalog& catalog, const Collection& collection,
                    const IndexDefinition& index) {
  const CollectionMetadata& metadata = collection.record.metadata();
  IndexStep step{.index_version = metadata.index_version()};
  if (!is_global(index) || collection.record.state() == CollectionRecord::DROPPING) return step;
  const Collection* const entries = find_entry_collection(catalog, metadata, index);
  // Only a recovered catalog can lack it.
  if (entries == nullptr) step.action = Action::create_entries;
  if (entries == nullptr || !entries->is_active() || !collection.is_active() ||
      has_suspended_index(metadata)) {
    return step;
  }
  step.entries_version = entries->record.metadata().index_version();
  const std::uint64_t required = entries->record.metadata().required_backfill_number();
  if (required != 0)
    step.action = required > index.backfill_number() ? Action::start_backfill : Action::allow_reads;
  return step;
}

class GlobalIndexCoordinator {
 public:
  explicit GlobalIndexCoordinator(const Context& context)
      : context_(context), catalog_(context.catalog), tasks_(context.runtime) {}

  Task<> run_dispatch() {
    CollectionScan scan(context_.log);
    while (true) {
      while (const std::optional<std::string> name = scan.take_next_name()) {
        const Collection* const collection = catalog_.find_collection(*name);
        names_.erase(*name);
        if (collection != nullptr &&
            std::ranges::any_of(collection->record.metadata().indexes(), is_global))
          names_.insert(*name);
        co_await yield_if_needed(context_.runtime);
      }
      start_tasks();
      co_await context_.log.wait_for_change();
    }
  }

 private:
  void start_tasks() {
    std::set<std::string> needed_names;
    for (const std::string& name : names_) {
      const Collection& collection = *catalog_.find_collection(name);
      for (const IndexDefinition& index : collection.record.metadata().indexes()) {
        const messages::GlobalIndexId id{collection.get_incarnation(), index.id()};
        std::string entries_name = messages::make_entry_collection_name(id);
        if (find_step(catalog_, collection, index).action != Action::none &&
            busy_names_.insert(entries_name).second) {
          tasks_.spawn(run_steps(id));
        }
        needed_names.insert(std::move(entries_name));
      }
    }
    for (const auto& [name, entries] : find_entry_collections(catalog_)) {
      if (!needed_names.contains(name) && entries.record.state() != CollectionRecord::DROPPING &&
          dropped_names_.insert(name).second) {
        tasks_.spawn(drop_entries(name));
      }
    }
  }

  // An index's identifier is never used again.
  Task<> drop_entries(std::string name) {
    co_await context_.commit_until_done([&]() -> Plan {
      CatalogChange change;
      if (const Collection* entries = catalog_.find_collection(name))
        start_drop(catalog_, *entries, change);
      return change;
    });
    dropped_names_.erase(name);
  }

  // Finds the collection also after a rename.
  std::pair<const Collection*, const IndexDefinition*> find_index(
      messages::GlobalIndexId id) const {
    for (const std::string& name : names_) {
      const Collection* const collection = catalog_.find_collection(name, id.incarnation);
      if (collection == nullptr) continue;
      const auto& indexes = collection->record.metadata().indexes();
      const auto index = std::ranges::find(indexes, id.index_id, &IndexDefinition::id);
      if (index != indexes.end()) return {collection, &*index};
    }
    return {};
  }

  IndexStep find_current_step(messages::GlobalIndexId id) const {
    const auto [collection, index] = find_index(id);
    return collection == nullptr ? IndexStep() : find_step(catalog_, *collection, *index);
  }

  // Succeeds once no owner has lost ranges of the collection. With `accepts_loss`, a backfill has
  // filled them.
  Task<Status> settle_losses(IncarnationId incarnation, std::vector<ShardId> owners,
                             bool accepts_loss) {
    messages::ListLostRangesRequest listing;
    listing.set_includes_entry_collections(true);
    for (const ShardId owner : owners) {
      CO_ASSIGN_OR_RETURN(
          const messages::ListLostRangesReply lost,
          co_await context_.shards.call_shard(owner, methods::list_lost_ranges, listing));
      if (lost.awaits_confirmation())
        co_return make_error(ErrorCode::unavailable, "shard {} awaits its repair", owner);
      for (const messages::ListLostRangesReply::Collection& collection : lost.collections()) {
        if (IncarnationId{collection.incarnation()} != incarnation) continue;
        if (!accepts_loss)
          co_return make_error(ErrorCode::range_lost, "shard {} has lost ranges", owner);
        messages::FinishLoadRequest request;
        request.set_accepts_loss(true);
        request.mutable_identity()->set_incarnation(collection.incarnation());
        request.mutable_identity()->set_term(lost.term());
        request.mutable_identity()->set_number(collection.ranges().load_number() + 1);
        request.mutable_identity()->set_nonce(context_.runtime.generate_random());
        CO_RETURN_IF_ERROR(
            co_await context_.shards.call_shard(owner, methods::finish_load, request));
      }
    }
    co_return Status();
  }

  Plan plan_step(messages::GlobalIndexId id, const IndexStep& step) const {
    CatalogChange change;
    if (find_current_step(id) != step) return change;
    const auto [collection, index] = find_index(id);
    const CollectionMetadata& metadata = collection->record.metadata();
    if (step.action == Action::create_entries) {
      RETURN_IF_ERROR(start_entry_collection(catalog_, id, index->backfill_number() + 1,
                                             context_.runtime.generate_hybrid_time(), change));
      return change;
    }
    const Collection& entries = *find_entry_collection(catalog_, metadata, *index);
    if (step.action == Action::allow_reads) {
      set_required_backfill(catalog_, entries, 0, change);
      return change;
    }
    WAYBILL_PROBE(context_.runtime, "global_index_rebuilt");
    WAYBILL_LOG(context_.runtime, warning, "global_index_rebuild", "collection={} index={}",
                metadata.name(), index->name());
    CollectionMetadata& changed =
        *start_operation(catalog_, *collection, CollectionRecord::INDEXING, change)
             .mutable_metadata();
    changed.set_index_version(metadata.index_version() + 1);
    std::ranges::find(*changed.mutable_indexes(), id.index_id, &IndexDefinition::id)
        ->set_backfill_number(entries.record.metadata().required_backfill_number());
    return change;
  }

  Task<Status> attempt_step(messages::GlobalIndexId id, IndexStep step) {
    if (step.action != Action::create_entries) {
      const auto [collection, index] = find_index(id);
      const bool is_finished = step.action == Action::allow_reads;
      const Collection& checked =
          is_finished ? *find_entry_collection(catalog_, collection->record.metadata(), *index)
                      : *collection;
      CO_RETURN_IF_ERROR(co_await settle_losses(checked.get_incarnation(),
                                                checked.get_table().get_owners(), is_finished));
    }
    co_return co_await context_.log.commit_plan(no_deadline, [&] { return plan_step(id, step); });
  }

  Task<> run_steps(messages::GlobalIndexId id) {
    for (IndexStep step; (step = find_current_step(id)).action != Action::none;) {
      const Status status = co_await attempt_step(id, step);
      if (status.ok()) continue;
      WAYBILL_LOG(context_.runtime, debug, "global_index_waits", "{}", status.error().to_string());
      co_await sleep_for(context_.runtime, loss_poll_interval);
    }
    busy_names_.erase(messages::make_entry_collection_name(id));
  }

  const Context& context_;
  const Catalog& catalog_;
  // Of the collections with global indexes.
  std::set<std::string> names_;
  // Of the entry collections that run_steps, or drop_entries, is working on.
  std::set<std::string> busy_names_;
  std::set<std::string> dropped_names_;
  TaskGroup tasks_;
};

}  // namespace

Task<> run_global_index_coordinator(const Context& context) {
  GlobalIndexCoordinator coordinator(context);
  co_await coordinator.run_dispatch();
}

}  // namespace waybill::config
