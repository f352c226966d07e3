#include "shard/write/bulk_load.h"

#include <algorithm>

#include "runtime/executor.h"
#include "storage/store/sorted_run.h"
#include "storage/values/dictionary.h"

namespace waybill::shard {
namespace {

using Items = std::vector<LoadItem>;
using ItemPointers = std::vector<const LoadItem*>;

constexpr std::size_t max_dictionary_bytes = 32 * kibibyte;
// A dictionary is replaced after this many bytes of documents, so that it follows the data.
constexpr std::uint64_t dictionary_lifetime_bytes = 4 * gibibyte;
constexpr std::size_t max_dictionary_count = 64;
constexpr std::size_t expected_compression_ratio = 2;
// A member writes a run to its log and to a value file.
constexpr std::size_t writes_per_run = 2;

struct LoadPlan {
  std::vector<LoadPart> parts;
  ItemPointers other_items;
};

std::size_t sum_document_bytes(const Items& items) {
  std::size_t byte_count = 0;
  for (const LoadItem& item : items) byte_count += item.document->size();
  return byte_count;
}

class LoadPlanner {
 public:
  LoadPlanner(const Schema& schema, ChangeRules rules, const PlanLimits& limits,
              std::string_view dictionary, std::size_t min_compressed_bytes)
      : schema_(schema),
        rules_(std::move(rules)),
        limits_(limits),
        writer_(dictionary, min_compressed_bytes) {
    if (rules_.put_kind != MutationKind::put) rules_.put_kind = std::nullopt;
  }

  LoadPlan make_plan(const Items& items) && {
    ItemPointers sorted;
    sorted.reserve(items.size());
    for (const LoadItem& item : items) sorted.push_back(&item);
    std::ranges::stable_sort(sorted, {}, &LoadItem::key);
    sorted.erase(std::ranges::unique(sorted, {}, &LoadItem::key).begin(), sorted.end());
    for (const LoadItem* item : sorted) {
      if (!add_item(*item)) plan_.other_items.push_back(item);
      if (writer_.get_byte_count() + entry_bytes_ >= limits_.slice_bytes ||
          part_.mutations.size() >= limits_.slice_documents) {
        finish_part();
      }
    }
    finish_part();
    return std::move(plan_);
  }

 private:
  bool add_item(const LoadItem& item) {
    constexpr std::size_t max_field_bytes = storage::SortedRun::max_field_bytes;
    if (item.key.size() > max_field_bytes ||
        item.document->size() > std::min(max_field_bytes, limits_.slice_bytes)) {
      return false;
    }
    const std::string_view key = std::string_view(item.key).substr(schema_.document_prefix.size());
    ChangePlan entries;
    const Result<bool> is_planned =
        plan_change(schema_, {key, nullptr, item.document}, rules_, limits_, entries);
    if (!is_planned.ok() || !*is_planned || !entries.unique_keys.empty()) return false;
    for (Mutation& mutation : entries.mutations) {
      mutation.is_in_run = mutation.key == item.key;
      entry_bytes_ += get_encoded_size(mutation);
      part_.mutations.push_back(std::move(mutation));
    }
    writer_.add_entry(item.key, *item.document);
    part_.items.push_back(&item);
    return true;
  }

  void finish_part() {
    if (part_.items.empty()) return;
    std::string run = writer_.take_bytes();
    run.shrink_to_fit();
    part_.mutations.insert(part_.mutations.begin(),
                           {MutationKind::put_compressed_run, part_.items.front()->key,
                            storage::make_value(std::move(run))});
    plan_.parts.push_back(std::exchange(part_, {}));
    entry_bytes_ = 0;
  }

  const Schema& schema_;
  ChangeRules rules_;
  const PlanLimits& limits_;
  storage::CompressedRunWriter writer_;
  LoadPlan plan_;
  LoadPart part_;
  // Of the mutations of part_.
  std::size_t entry_bytes_ = 0;
};

Task<LoadPlan> plan_load(LogContext& context, const LoadTarget& target,
                         std::shared_ptr<const Schema> schema, std::shared_ptr<const Items> items) {
  // A run of fewer bytes would save less than its dictionary takes.
  if (context.replica.get_cluster_version() < ClusterVersion::release_0_3 ||
      sum_document_bytes(*items) < context.options.slice_bytes / 2) {
    LoadPlan plan;
    for (const LoadItem& item : *items) plan.other_items.push_back(&item);
    co_return plan;
  }
  storage::Value dictionary =
      co_await target.dictionaries.choose_dictionary(context, schema->incarnation, items);
  auto make_plan = [schema, items, dictionary, rules = target.rules,
                    limits = PlanLimits(context.options),
                    min_compressed_bytes = context.store.get_min_file_value_bytes()] {
    return LoadPlanner(*schema, rules, limits, *dictionary, min_compressed_bytes).make_plan(*items);
  };
  co_return co_await run_in_background(context.runtime, ThreadPool::compute, std::move(make_plan));
}

std::size_t estimate_written_bytes(const LoadPlan& plan) {
  std::size_t byte_count = 0;
  for (const LoadPart& part : plan.parts)
    byte_count += writes_per_run * part.mutations.front().value->size();
  for (const LoadItem* item : plan.other_items) byte_count += item->document->size();
  return byte_count;
}

}  // namespace

Task<storage::Value> LoadDictionaries::choose_dictionary(LogContext& context,
                                                         IncarnationId incarnation,
                                                         std::shared_ptr<const Items> items) {
  const Mutex::Lock lock = co_await mutex_.lock();
  if (!usages_.contains(incarnation) && usages_.size() >= max_dictionary_count)
    usages_.erase(usages_.begin());
  Usage& usage = usages_[incarnation];
  if (!usage.dictionary || usage.byte_count >= dictionary_lifetime_bytes) {
    auto sample = [items, dictionary_bytes = std::min<std::size_t>(
                              max_dictionary_bytes, context.options.slice_bytes / 8)] {
      std::vector<std::string_view> documents;
      for (const LoadItem& item : *items) documents.emplace_back(*item.document);
      return storage::make_value(storage::sample_dictionary(documents, dictionary_bytes));
    };
    usage.dictionary =
        co_await run_in_background(context.runtime, ThreadPool::compute, std::move(sample));
    usage.byte_count = 0;
  }
  usage.byte_count += sum_document_bytes(*items);
  co_return usage.dictionary;
}

Task<Status> load_documents(LogContext& context, const LoadTarget& target, Items items) {
  using replication::Urgency;
  WriteBatch write_batch(context);
  CO_RETURN_IF_ERROR(write_batch.check_primary());
  CO_ASSIGN_OR_RETURN(const Collection* collection, target.find_collection());
  const std::shared_ptr<const Schema> schema = collection->schema;
  auto shared_items = std::make_shared<const Items>(std::move(items));
  LoadPlan plan = co_await plan_load(context, target, schema, shared_items);
  if (target.io_consumer) {
    co_await context.store.get_io_budget().acquire_bytes(*target.io_consumer,
                                                         estimate_written_bytes(plan));
  }
  const WriteBatch::Step begin_step = [&]() -> Status {
    ASSIGN_OR_RETURN(collection, target.find_collection());
    // A deferred follower would get 20 ms of the load in one long turn.
    context.replica.suspend_deferral();
    return context.replica.check_free_space();
  };
  for (LoadPart& part : plan.parts) {
    const WriteBatch::Step step = [&]() -> Status {
      RETURN_IF_ERROR(begin_step());
      bool is_accepted = collection->schema == schema;
      if (is_accepted && target.accept_run) {
        ASSIGN_OR_RETURN(is_accepted, target.accept_run(write_batch, *collection, part));
      }
      // The step is going to be repeated.
      if (write_batch.has_missing()) return {};
      if (!is_accepted) {
        std::ranges::copy(part.items, std::back_inserter(plan.other_items));
        return {};
      }
      WAYBILL_PROBE(context.runtime, "shard_compressed_run_logged");
      for (Mutation& mutation : part.mutations) write_batch.stage_mutation(std::move(mutation));
      return {};
    };
    // Several runs in one batch would delay the clients' writes in it.
    CO_RETURN_IF_ERROR(co_await write_batch.run_step(step, Urgency::immediate));
  }
  const WriteBatch::ItemStep stage_item = [&](std::size_t index) {
    return target.stage_item(write_batch, *collection, *plan.other_items[index]);
  };
  CO_RETURN_IF_ERROR(co_await write_batch.run_slices(plan.other_items.size(), begin_step,
                                                     stage_item, Urgency::batched));
  destroy_in_background(context.runtime, std::move(shared_items));
  co_return co_await write_batch.wait_for_commit();
}

Task<Status> LoadPipeline::add_documents(Items items) {
  batch_bytes_ += sum_document_bytes(items);
  std::ranges::move(items, std::back_inserter(batch_));
  if (batch_bytes_ >= expected_compression_ratio * context_.options.slice_bytes) start_load();
  return wait_for_loads(window_bytes_);
}

Task<Status> LoadPipeline::finish_loads() {
  if (!batch_.empty()) start_load();
  return wait_for_loads(0);
}

void LoadPipeline::start_load() {
  loading_bytes_ += batch_bytes_;
  loads_.spawn(run_load(std::exchange(batch_, {}), std::exchange(batch_bytes_, 0)));
}

Task<> LoadPipeline::run_load(Items items, std::size_t byte_count) {
  Status status = co_await load_documents(context_, target_, std::move(items));
  if (failure_.ok()) failure_ = std::move(status);
  loading_bytes_ -= byte_count;
  load_ended_.notify_all();
}

Task<Status> LoadPipeline::wait_for_loads(std::size_t max_loading_bytes) {
  while (failure_.ok() && loading_bytes_ > max_loading_bytes) co_await load_ended_.wait();
  co_return failure_;
}

}  // namespace waybill::shard
