#pragma once

// Logs the documents of a migration's copy or of a restore. A background thread
// compresses them once, into runs that every member stores as they are, and computes their index
// entries. See journal/fast_moves.md.

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/task_group.h"
#include "shard/ownership/catalog.h"
#include "shard/state/write_batch.h"
#include "shard/write/change_plan.h"

namespace waybill::shard {

struct LoadItem {
  // The storage key.
  std::string key;
  storage::Value document;
};

// One log entry.
struct LoadPart {
  // The run, and then each document's index entries and, for a client's write, its own mutation.
  std::vector<Mutation> mutations;
  std::vector<const LoadItem*> items;
};

// Every member keeps each dictionary of its files in memory, so a primary's loads share them.
class LoadDictionaries {
 public:
  explicit LoadDictionaries(Runtime& runtime) : mutex_(runtime) {}

  // Returns the collection's dictionary, which may be empty, or a new one from `items`.
  Task<storage::Value> choose_dictionary(LogContext& context, IncarnationId incarnation,
                                         std::shared_ptr<const std::vector<LoadItem>> items);

 private:
  struct Usage {
    storage::Value dictionary;
    std::uint64_t byte_count = 0;
  };

  Mutex mutex_;
  std::map<IncarnationId, Usage> usages_;
};

struct LoadTarget {
  LoadDictionaries& dictionaries;
  // Called in each step. Fails if the load must end.
  std::function<Result<const Collection*>()> find_collection;
  // Stages an item that no run holds: it is large, has unique keys to check, or an index refuses
  // it.
  std::function<Status(WriteBatch&, const Collection&, const LoadItem&)> stage_item;
  // Those of stage_item. Unless they are a client's, no client may reach the keys.
  ChangeRules rules;
  // If set, it is called in the step that stages `part`. False passes its items to stage_item.
  std::function<Result<bool>(WriteBatch&, const Collection&, const LoadPart& part)> accept_run;
  // Nullopt: the I/O budget does not pace the load.
  std::optional<storage::IoConsumer> io_consumer;
};

// Returns when the documents are applied. Without accept_run, their keys must be absent, or hold
// the same documents. Loads of different keys may run side by side.
Task<Status> load_documents(LogContext& context, const LoadTarget& target,
                            std::vector<LoadItem> items);

// Gathers a stream of documents into batches of about one log entry, and loads them side by side.
class LoadPipeline {
 public:
  // About `window_bytes` of documents are compressed or await their commit at once.
  LoadPipeline(LogContext& context, LoadTarget target, std::size_t window_bytes)
      : context_(context),
        target_(std::move(target)),
        window_bytes_(window_bytes),
        load_ended_(context.runtime),
        loads_(context.runtime) {}

  // These return the first failure of any batch.
  Task<Status> add_documents(std::vector<LoadItem> items);
  // Returns when every added document is applied.
  Task<Status> finish_loads();

 private:
  void start_load();
  Task<> run_load(std::vector<LoadItem> items, std::size_t byte_count);
  Task<Status> wait_for_loads(std::size_t max_loading_bytes);

  LogContext& context_;
  LoadTarget target_;
  std::size_t window_bytes_;
  std::vector<LoadItem> batch_;
  std::size_t batch_bytes_ = 0;
  std::size_t loading_bytes_ = 0;
  Status failure_;
  Condition load_ended_;
  TaskGroup loads_;
};

}  // namespace waybill::shard
