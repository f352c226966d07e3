// The work of a document's primary on the entries of its global indexes. An entry gets the document
// as a holder before the write is logged, and loses it in the background afterwards.

#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>
#include <memory>
#include <span>

#include "shard/global_index/owner_client.h"
#include "shard/ownership/catalog.h"

namespace waybill::shard {

class EntryWriter {
 public:
  using SchemaPointer = std::shared_ptr<const Schema>;

  // The addition of one holder.
  struct Addition {
    enum class State : std::uint8_t { pending, added, duplicate };

    const GlobalIndex* index = nullptr;
    std::string document_key;
    std::string index_key;
    State state = State::pending;
    bool accepts_duplicate = false;
    std::vector<messages::HolderCheckResult> checks;
  };

  struct AdditionOptions {
    // See messages::EntryHolder.
    HybridTime version{};
    bool is_backfill = false;
    // Otherwise an addition that meets another holder stays pending.
    bool checks_holders = true;
    // See messages::CheckHoldersRequest.
    HybridTime priority_time{};
    // Null outside transactions.
    const messages::TransactionWriteRequest* transaction = nullptr;
  };

  // While it lives and is not revoked, no check releases its document from the entries of its keys.
  // Any write of that document may use it.
  class Claim {
   public:
    Claim(EntryWriter& writer, const Collection& collection, std::string_view document_key,
          std::span<const GlobalKeyChange> changes, HybridTime priority_time);
    Claim(const Claim&) = delete;
    Claim& operator=(const Claim&) = delete;
    ~Claim();

   private:
    friend class EntryWriter;

    bool has_added(const GlobalKeyChange& change) const;
    bool has_entry(std::uint64_t index_id, const std::string& entry_key);

    EntryWriter& writer_;
    SchemaPointer schema_;
    std::multimap<std::string, Claim*>::iterator registration_;
    // Another primary or owner does not know the claim.
    replication::Term term_;
    std::uint64_t shard_version_;
    HybridTime priority_time_;
    HybridTime version_;
    // In the order of the schema's indexes, and then of their keys.
    std::vector<Addition> additions_;
    // Of additions_, for each index that has_entry has been asked about.
    std::map<std::uint64_t, absl::flat_hash_set<std::string>> entry_keys_;
    bool is_revoked_ = false;
    bool is_used_ = false;
  };

  // `context` is first used by the methods.
  EntryWriter(Runtime& runtime, LogContext& context, rpc::Client& client)
      : context_(context), owners_(runtime, context, client), suspect_added_(runtime) {}

  OwnerClient& get_owner_client() { return owners_; }

  // Sends the pending additions, and leaves those pending that must wait for another write. Those
  // of an index whose entry collection has been dropped count as added.
  Task<Status> add_holders(SchemaPointer schema, std::span<Addition> additions,
                           AdditionOptions options, MonotonicTime deadline);

  // True if a write with `changes` may be staged now.
  bool is_claimed(const Collection& collection, std::string_view document_key,
                  std::span<const GlobalKeyChange> changes) const;
  // Succeeds also if `claim` is revoked meanwhile. Fails with duplicate_key for `document`.
  Task<Status> complete_claim(Claim& claim, storage::Value document);
  // For the inserts of one request, so that they share their round trips. It waits for no other
  // write, and every other write may revoke its claims.
  Task<std::unique_ptr<std::deque<Claim>>> claim_inserts(const messages::WriteRequest& request);
  // For a statement whose write is already in the write set of the transaction.
  Task<Status> add_transaction_holders(SchemaPointer schema, std::string document_key,
                                       storage::Value document,
                                       std::span<const GlobalKeyChange> changes,
                                       const messages::TransactionWriteRequest& request);
  // Call it when the write is staged.
  void record_write(const SchemaPointer& schema, std::string_view document_key,
                    std::span<const GlobalKeyChange> changes);

  // For a check of a holder: revokes the claims of the entry whose priority_time is not earlier.
  // Returns false if another remains.
  bool revoke_claims(const std::string& storage_key, std::uint64_t index_id,
                     const std::string& entry_key, HybridTime priority_time);

  // Removes the holders of `request` that are released. Returns the results of their checks.
  Task<Result<messages::CheckHoldersReply>> remove_released_holders(
      std::string collection_name, messages::CheckHoldersRequest request);
  // The primary's task that removes the holders which its writes have left. It never returns.
  Task<> run_removals();

 private:
  // A holder that may have been released.
  struct Suspect {
    IncarnationId incarnation{};
    std::uint64_t index_id = 0;
    messages::CheckHoldersRequest::Item item;
    int failure_count = 0;
  };

  // Returns true if a check has made another attempt worthwhile.
  Task<Result<bool>> attempt_additions(const Schema& schema, std::vector<Addition*> additions,
                                       const AdditionOptions& options, MonotonicTime deadline);
  // As add_holders, but in batches, each with its own timeout. It ends at the first duplicate.
  Task<Status> add_holders_in_batches(SchemaPointer schema, std::span<Addition> additions,
                                      AdditionOptions options, MonotonicTime first_deadline);
  // Returns those that a write of the document may use.
  std::vector<Claim*> list_claims(const Collection& collection,
                                  std::string_view document_key) const;
  void add_suspect(const Schema& schema, const GlobalIndex& index, std::string_view document_key,
                   std::string_view index_key, HybridTime version);
  Task<> remove_suspects(std::vector<Suspect> suspects);

  LogContext& context_;
  OwnerClient owners_;
  // By the storage key of their document.
  std::multimap<std::string, Claim*> claims_;
  std::deque<Suspect> suspects_;
  Condition suspect_added_;
};

}  // namespace waybill::shard
