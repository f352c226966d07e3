#include "shard/write/change_plan.h"

#include <algorithm>

#include "document/json.h"
#include "query/validation/collection_options.h"
#include "runtime/runtime.h"
#include "shard/index/array_comparison.h"
#include "shard/index/derived_keys.h"
#include "shard/index/index_entry.h"
#include "shard/state/change_record.h"
#include "shard/state/patch.h"
#include "storage/store/sorted_run.h"

namespace waybill::shard {
namespace {

using document::DocumentView;
using Keys = std::vector<std::string>;

std::size_t get_size(const storage::Value& document) { return document ? document->size() : 0; }

std::size_t sum_sizes(const Keys& keys) {
  std::size_t byte_count = 0;
  for (const std::string& key : keys) byte_count += key.size();
  return byte_count;
}

// Removes the keys that both sorted lists have.
void remove_common_keys(Keys& old_keys, Keys& new_keys) {
  if (old_keys.empty() || new_keys.empty()) return;
  Keys removed;
  Keys added;
  std::ranges::set_difference(old_keys, new_keys, std::back_inserter(removed));
  std::ranges::set_difference(new_keys, old_keys, std::back_inserter(added));
  old_keys = std::move(removed);
  new_keys = std::move(added);
}

class ChangePlanner {
 public:
  ChangePlanner(const Schema& schema, const DocumentChange& change, const ChangeRules& rules,
                const PlanLimits& limits, ChangePlan& plan)
      : schema_(schema), change_(change), rules_(rules), limits_(limits), plan_(plan) {}

  Result<bool> make_plan() && {
    if (rules_.put_kind) changed_bytes_ = get_size(change_.new_document);
    const bool is_slow = is_large_update() && !limits_.is_updated_on_loop(change_.old_document);
    if (limits_.is_on_loop && (is_slow || exceeds_slice())) return false;
    for (const Index& index : schema_.indexes.get_indexes()) {
      if (limits_.is_on_loop && has_many_keys(index)) return false;
      RETURN_IF_ERROR(compare_keys(index));
      if (limits_.is_on_loop && exceeds_slice()) return false;
    }
    for (const GlobalIndex& index : schema_.global_indexes) {
      if (!may_change_keys(index)) continue;
      if (limits_.is_on_loop && has_many_keys(index.get_local_form())) return false;
      RETURN_IF_ERROR(compare_global_keys(index));
    }
    for (IndexChange& changed : index_changes_) add_entries(changed);
    if (rules_.put_kind) add_document();
    return true;
  }

  Mutation make_document_mutation() && {
    add_document();
    return std::move(plan_.mutations.back());
  }

 private:
  struct IndexChange {
    const Index& index;
    Keys removed_keys;
    Keys added_keys;
  };

  bool is_large_update() const {
    return rules_.put_kind && change_.old_document && change_.new_document &&
           change_.old_document->size() >= limits_.large_document_bytes;
  }

  bool exceeds_slice() const {
    return key_count_ > limits_.slice_documents || changed_bytes_ > limits_.slice_bytes;
  }

  bool has_many_keys(const Index& index) const {
    const auto has_many = [&](const storage::Value& document) {
      return document && document->size() >= limits_.large_document_bytes &&
             (document->size() > limits_.slice_bytes ||
              index.estimate_key_count(DocumentView(*document)) > limits_.slice_documents);
    };
    return has_many(change_.old_document) || has_many(change_.new_document);
  }

  std::size_t get_entry_bytes(std::size_t key_count, std::size_t key_bytes) const {
    return key_count * get_entry_key_size(schema_, {{}, change_.key}) + key_bytes;
  }

  bool is_selected(const Index& index) const {
    return rules_.index_ids.empty() || std::ranges::count(rules_.index_ids, index.get_id()) > 0;
  }

  Result<KeyDifference> find_key_difference(const Index& index) {
    if (!limits_.is_on_loop && change_.old_document && change_.new_document) {
      std::optional<KeyDifference> difference = index.compare_array_keys(
          DocumentView(*change_.old_document), DocumentView(*change_.new_document), arrays_);
      if (difference) return *std::move(difference);
    }
    Keys old_keys;
    Keys new_keys;
    if (change_.new_document) {
      ASSIGN_OR_RETURN(new_keys, index.get_keys(DocumentView(*change_.new_document)));
    }
    if (change_.old_document) {
      // A stored document that the index cannot hold has no entries, and fails the index's build.
      Result<Keys> keys = index.get_keys(DocumentView(*change_.old_document));
      if (index.has_incompatible_keys()) RETURN_IF_ERROR(keys);
      if (keys.ok()) old_keys = *std::move(keys);
    }
    if (!new_keys.empty() && rules_.is_checked && is_selected(index)) {
      RETURN_IF_ERROR(check_geometries(
          index.get_specification(), rules_.cluster_version, DocumentView(*change_.new_document),
          old_keys.empty() ? DocumentView() : DocumentView(*change_.old_document),
          rules_.is_restore));
    }
    key_count_ += std::max(old_keys.size(), new_keys.size());
    const std::size_t new_key_count = new_keys.size();
    const std::size_t new_key_bytes = sum_sizes(new_keys);
    remove_common_keys(old_keys, new_keys);
    return KeyDifference{std::move(old_keys), std::move(new_keys), new_key_count, new_key_bytes};
  }

  // The repair of a shard removes the index that this suffix names.
  Error name_building_index(const Index& index, Error error) const {
    if (std::ranges::count(rules_.index_ids, index.get_id()) > 0)
      error.message += ", in the build of index " + index.get_specification().name;
    return error;
  }

  Status compare_keys(const Index& index) {
    Result<KeyDifference> difference = find_key_difference(index);
    if (!difference.ok()) return name_building_index(index, std::move(difference).error());
    auto& [removed_keys, added_keys, new_key_count, new_key_bytes] = *difference;
    entry_bytes_ += get_entry_bytes(new_key_count, new_key_bytes);
    if (is_selected(index) && (!removed_keys.empty() || !added_keys.empty())) {
      changed_bytes_ += get_entry_bytes(removed_keys.size() + added_keys.size(),
                                        sum_sizes(removed_keys) + sum_sizes(added_keys));
      adds_entries_ |= !added_keys.empty();
      index_changes_.push_back({index, std::move(removed_keys), std::move(added_keys)});
    }
    if (!rules_.is_checked || rules_.is_restore || !adds_entries_ ||
        entry_bytes_ <= max_entry_bytes_per_document) {
      return {};
    }
    const auto largest = std::ranges::max_element(index_changes_, {}, [&](const auto& changed) {
      return get_entry_bytes(changed.added_keys.size(), sum_sizes(changed.added_keys));
    });
    return name_building_index(
        largest->index,
        make_error(ErrorCode::exceeded_memory_limit,
                   "the document's index entries take at least {} bytes; the limit is {}",
                   entry_bytes_, max_entry_bytes_per_document));
  }

  bool may_change_keys(const GlobalIndex& index) const {
    return (rules_.put_kind == MutationKind::put || rules_.is_in_transaction) &&
           (!change_.old_document || !change_.new_document ||
            index.may_differ(DocumentView(*change_.old_document),
                             DocumentView(*change_.new_document)));
  }

  Status compare_global_keys(const GlobalIndex& index) {
    Keys old_keys = index.get_stored_keys(change_.old_document.get());
    Keys new_keys;
    if (change_.new_document && rules_.is_checked) {
      ASSIGN_OR_RETURN(new_keys, index.get_keys(DocumentView(*change_.new_document)));
    } else {
      new_keys = index.get_stored_keys(change_.new_document.get());
    }
    remove_common_keys(old_keys, new_keys);
    for (std::string& key : old_keys)
      plan_.global_changes.push_back({&index, std::move(key), false});
    for (std::string& key : new_keys)
      plan_.global_changes.push_back({&index, std::move(key), true});
    return {};
  }

  std::string make_entry_key(const Index& index, std::string_view index_key) const {
    return make_index_entry_key(schema_, index, {index_key, change_.key});
  }

  void add_entries(IndexChange& changed) {
    const std::string value = make_index_entry_value(change_.key.size());
    if (!limits_.is_on_loop &&
        changed.removed_keys.size() + changed.added_keys.size() > limits_.slice_documents) {
      add_run(changed, value);
    } else {
      for (const std::string& key : changed.removed_keys) {
        plan_.mutations.push_back({MutationKind::remove, make_entry_key(changed.index, key)});
      }
      const storage::Value shared_value = storage::make_value(value);
      for (const std::string& key : changed.added_keys) {
        plan_.mutations.push_back(
            {MutationKind::put_uncached, make_entry_key(changed.index, key), shared_value});
      }
    }
    const bool is_exempt = rules_.is_restore && changed.index.get_id() == id_index_id;
    if (rules_.is_checked && changed.index.is_unique() && !is_exempt &&
        !changed.added_keys.empty()) {
      plan_.unique_keys.push_back({&changed.index, std::move(changed.added_keys)});
    }
  }

  // Each member applies a run in one piece, however many entries it has.
  void add_run(const IndexChange& changed, std::string_view value) {
    std::string run;
    auto removed = changed.removed_keys.begin();
    auto added = changed.added_keys.begin();
    while (removed != changed.removed_keys.end() || added != changed.added_keys.end()) {
      const bool is_removal = added == changed.added_keys.end() ||
                              (removed != changed.removed_keys.end() && *removed < *added);
      const std::string key = make_entry_key(changed.index, is_removal ? *removed++ : *added++);
      storage::SortedRun::append_entry(run, {key, is_removal ? std::string_view() : value});
      // The offsets of a run have 32 bits, and a log entry's values too.
      if (run.size() >= max_entry_bytes_per_document) finish_run(std::exchange(run, {}));
    }
    if (!run.empty()) finish_run(std::move(run));
  }

  void finish_run(std::string run) {
    run.shrink_to_fit();
    std::string first_key(storage::SortedRun::load_entry(run.data()).key);
    plan_.mutations.push_back(
        {MutationKind::put_run, std::move(first_key), storage::make_value(std::move(run))});
  }

  void add_document() {
    const storage::Value& document = change_.new_document;
    Mutation& mutation = plan_.mutations.emplace_back();
    mutation.kind = document ? *rules_.put_kind : MutationKind::remove;
    mutation.key = schema_.make_document_key(change_.key);
    mutation.value = document;
    const bool is_client_write = rules_.put_kind == MutationKind::put;
    // The log must hold the whole document of a replacement.
    std::optional<UpdateDescription> update;
    if (document && change_.old_document && !change_.is_replacement &&
        (is_client_write || is_large_update())) {
      update = describe_update(DocumentView(*change_.old_document), DocumentView(*document),
                               change_.offsets);
    }
    std::optional<PatchLayout> patch;
    if (update && (change_.is_recently_written || is_large_update())) {
      patch.emplace(*document, std::move(update->common_spans));
      if (patch->get_patch_size() > document->size() / 2) patch.reset();
    }
    if (patch) {
      mutation.kind = MutationKind::patch;
      mutation.operand = patch->encode_patch(*change_.old_document);
    }
    if (is_client_write) {
      mutation.old_document = change_.old_document;
      mutation.change_record =
          encode_change_record(schema_, mutation, change_.old_document,
                               update ? &update->fields : nullptr, patch ? &*patch : nullptr);
    }
  }

  const Schema& schema_;
  const DocumentChange& change_;
  const ChangeRules& rules_;
  const PlanLimits& limits_;
  ChangePlan& plan_;
  std::vector<IndexChange> index_changes_;
  ArrayComparisonCache arrays_;
  // Of the document in all indexes so far, changed or not. Only the loop limits key_count_.
  std::size_t key_count_ = 0;
  std::size_t entry_bytes_ = 0;
  // Of the document and the entries that go into the log.
  std::size_t changed_bytes_ = 0;
  bool adds_entries_ = false;
};

Status validate_change(const Schema& schema, const DocumentChange& change, ChangePlan& plan) {
  const query::Validator* const validator = schema.validator.get();
  if (validator == nullptr) return {};
  const document::DocumentView document(*change.new_document);
  Status status = validator->check_write(change.old_document.get(), document);
  if (status.ok() || validator->refuses_writes()) return status;
  plan.validation_warning =
      fmt::format("collection={} _id={}: {}", schema.name,
                  document::format_value(document.get("_id")), status.error().message);
  return {};
}

}  // namespace

Result<bool> plan_change(const Schema& schema, const DocumentChange& change,
                         const ChangeRules& rules, const PlanLimits& limits, ChangePlan& plan) {
  if (rules.is_validated && change.new_document)
    RETURN_IF_ERROR(validate_change(schema, change, plan));
  return ChangePlanner(schema, change, rules, limits, plan).make_plan();
}

Mutation plan_document_mutation(const Schema& schema, const DocumentChange& change,
                                const PlanLimits& limits) {
  const ChangeRules rules;
  ChangePlan plan;
  return ChangePlanner(schema, change, rules, limits, plan).make_document_mutation();
}

void log_validation_warning(Runtime& runtime, const ChangePlan& plan) {
  if (plan.validation_warning.empty()) return;
  WAYBILL_LOG(runtime, warning, "invalid_document_written", "{}", plan.validation_warning);
}

}  // namespace waybill::shard
