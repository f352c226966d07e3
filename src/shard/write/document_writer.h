#pragma once

// Stages changes to documents with their index entries. A function that fails has staged nothing.
//
// A small change is evaluated within the step. A large or slow one requests a Preparation, which
// evaluates it in the background and logs its fragments. The repeated step, which has checked
// ownership again, stages the result if the schema and the predecessor are still the same.

#include <memory>
#include <string_view>

#include "shard/ownership/catalog.h"
#include "shard/state/fragment_log.h"
#include "shard/state/key_locks.h"
#include "shard/write/bulk_load.h"
#include "shard/write/change_plan.h"
#include "shard/write/compiled_statement.h"

namespace waybill::shard {

class EntryWriter;
class Statistics;

// CompiledStatement::compile, in the background if the statement is large or slow.
Task<Status> compile_statement(LogContext& context, std::shared_ptr<CompiledStatement> statement);
// Resets `statement`, which may be null, and destroys a large one in the background.
void release_statement(LogContext& context, std::shared_ptr<CompiledStatement>& statement);

// Returns the charge for the evaluation of a write in the background. `statement` may be null.
std::size_t estimate_effect_bytes(const CompiledStatement* statement, std::size_t input_bytes);
Task<Result<MemoryCharge>> acquire_effect_charge(Runtime& runtime, std::size_t byte_count,
                                                 MonotonicTime deadline);

class DocumentWriter {
 public:
  // What the writes in progress share.
  struct State {
    Statistics& statistics;
    EntryWriter& entry_writer;
    KeyLocks key_locks;
    FragmentRegistry fragments;
  };

  DocumentWriter(Runtime& runtime, Statistics& statistics, EntryWriter& entry_writer)
      : state_{statistics, entry_writer, KeyLocks(runtime), FragmentRegistry(runtime)},
        load_dictionaries_(runtime) {}

  // Executes an update or delete on the latest `document` under `key`; see
  // CompiledStatement::evaluate.
  Result<messages::StatementResult> stage_statement(WriteBatch& write_batch,
                                                    const Collection& collection,
                                                    std::shared_ptr<CompiledStatement> statement,
                                                    std::string_view key, storage::Value document);

  // A client's insert. Fails with duplicate_key if the key exists.
  Status stage_insert(WriteBatch& write_batch, const Collection& collection, std::string_view key,
                      storage::Value document, ChangeRules rules);

  // A change with the rules of a client's write. change.old_document is the latest under its key.
  Status stage_document_write(WriteBatch& write_batch, const Collection& collection,
                              DocumentChange change);

  // A change by other rules, which the statistics do not count.
  Status stage_change(WriteBatch& write_batch, const Collection& collection, DocumentChange change,
                      ChangeRules rules);

  LoadDictionaries& get_load_dictionaries() { return load_dictionaries_; }
  EntryWriter& get_entry_writer() { return state_.entry_writer; }
  FragmentRegistry& get_fragment_registry() { return state_.fragments; }
  // See FragmentRegistry::run_cleanup.
  Task<> run_cleanup(LogContext& context) { return state_.fragments.run_cleanup(context); }

 private:
  State state_;
  LoadDictionaries load_dictionaries_;
};

// Fails with out_of_disk_space if the disks have no space for a client's change of a document. Null
// is an absent one.
Status check_write_space(const LogContext& context, const storage::Value& old_document,
                         const storage::Value& new_document);

}  // namespace waybill::shard
