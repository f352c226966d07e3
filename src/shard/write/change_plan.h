#pragma once

// Turns a change of one document into mutations. It reads no state, so any thread may run it.

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/cluster_version.h"
#include "query/update.h"
#include "shard/options.h"
#include "shard/ownership/schema.h"
#include "shard/state/log_entry.h"

namespace waybill {
class Runtime;
}  // namespace waybill

namespace waybill::shard {

// A null value is an absent document.
struct DocumentChange {
  std::string_view key;
  storage::Value old_document;
  storage::Value new_document;
  // The client replaced the document, so change streams report all of it.
  bool is_replacement = false;
  // The followers probably hold old_document in memory, so a patch costs them no disk read.
  bool is_recently_written = false;
  // Null unless an update statement has made the change.
  const query::UpdateOffsets* offsets = nullptr;
};

// The defaults are those of a client's write.
struct ChangeRules {
  // Enforces unique indexes and max_entry_bytes_per_document. Neither refuses a change that adds no
  // entry, so every stored document can be deleted.
  bool is_checked = true;
  // See messages::WriteRequest.is_restore.
  bool is_restore = false;
  // How the document itself is put; nullopt changes only its index entries. Only `put`, a client's
  // write, is visible to change streams.
  std::optional<MutationKind> put_kind = MutationKind::put;
  // If not empty, only the entries of these indexes change.
  std::vector<std::uint64_t> index_ids;
  // The new document must satisfy the collection's validator. Only a client's statement sets it.
  bool is_validated = false;
  // Fills ChangePlan::global_changes, as `put` does.
  bool is_in_transaction = false;
  ClusterVersion cluster_version = newest_cluster_version;
};

struct ChangePlan {
  struct UniqueKeys {
    const Index* index = nullptr;
    // Sorted.
    std::vector<std::string> keys;
  };

  absl::InlinedVector<Mutation, 1> mutations;
  // The added keys that no other document may have.
  std::vector<UniqueKeys> unique_keys;
  std::vector<GlobalKeyChange> global_changes;
  // Not empty if the document is invalid, and validationAction is "warn".
  std::string validation_warning;
};

// The sizes of Options, by value for a background job.
struct PlanLimits {
  explicit PlanLimits(const Options& options)
      : large_document_bytes(options.large_document_bytes),
        slice_documents(options.slice_documents),
        slice_bytes(options.slice_bytes) {}

  // An update mostly copies and compares its document. Per byte, that costs a fraction of compiling
  // a statement or of computing index keys.
  bool is_updated_on_loop(const storage::Value& document) const {
    return !document || document->size() < 4 * large_document_bytes;
  }

  std::size_t large_document_bytes;
  std::size_t slice_documents;
  std::size_t slice_bytes;
  // Gives up on a change that compares a large document, or needs fragments or more than
  // slice_documents index keys.
  bool is_on_loop = true;
};

// Fills `plan`, which must be empty, and then points into `schema`. Gives up, and returns false,
// only if limits.is_on_loop.
Result<bool> plan_change(const Schema& schema, const DocumentChange& change,
                         const ChangeRules& rules, const PlanLimits& limits, ChangePlan& plan);

// Returns the last mutation of a client write's plan, which is that of the document.
Mutation plan_document_mutation(const Schema& schema, const DocumentChange& change,
                                const PlanLimits& limits);

// Call it on the loop when the change is accepted.
void log_validation_warning(Runtime& runtime, const ChangePlan& plan);

}  // namespace waybill::shard
