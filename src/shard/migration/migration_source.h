#pragma once

#include <deque>
#include <span>

#include "messages/migration.pb.h"
#include "rpc/shared_reply.h"
#include "runtime/task_group.h"
#include "shard/ownership/catalog.h"
#include "shard/state/contexts.h"
#include "shard/state/overlay.h"

namespace waybill::shard {

// The content of one migration on the donor's primary: a copy of the range's high-water marks,
// retry records and documents, followed by the committed changes since this object was created.
//
// Changes are whole values, so a chunk of the copy may come from any later state: replaying the
// changes over it converges. A mark always precedes the records of its transaction.
class MigrationSource {
 public:
  struct Chunk {
    void add_item(std::string key, storage::Value value);

    rpc::SharedReply<messages::FetchChunkReply> reply;
    std::size_t byte_count = 0;
  };

  MigrationSource(StoreContext& context, const Collection& collection, KeyInterval interval);

  void collect_changes(std::span<const Mutation> mutations);
  // True if changes were discarded for lack of memory, so that the migration must fail.
  bool has_overflowed() const { return has_overflowed_; }
  // Call once the fence is applied. Later marks concern only other ranges.
  void stop_collecting() { is_collecting_ = false; }

  // Fills all but is_final and logged_time_ms. The chunk ends with the item that reaches
  // `max_bytes`.
  Task<Result<Chunk>> take_chunk(std::size_t max_bytes);

 private:
  struct Filter {
    // An absent `value` is a removal.
    bool is_transferred(std::string_view key, std::optional<std::string_view> value) const;

    std::uint64_t key_version;
    KeyInterval interval;
    storage::KeyRange marks;
    storage::KeyRange records;
    storage::KeyRange documents;
    bool omits_inherited_marks = false;
    // Reused, because a migration examines the mark of every session.
    mutable HighWaterMark parsed_mark;
  };

  Task<Result<storage::ScanResult>> read_range(storage::KeyRange unread_range);
  // Does nothing while a read runs or its failure is unreported, or after the last one.
  void start_read();
  Task<> read_entries();
  void take_changes(std::size_t max_bytes, Chunk& chunk);

  StoreContext& context_;
  Filter filter_;
  std::deque<storage::KeyRange> unread_ranges_;
  // Read for the copy, and not yet taken.
  std::deque<storage::KeyValue> entries_;
  std::size_t entry_bytes_ = 0;
  // Of the last read. The next one charges them to the I/O budget.
  std::size_t uncharged_bytes_ = 0;
  Status read_status_;
  Overlay::Changes changes_;
  std::size_t change_bytes_ = 0;
  bool is_collecting_ = true;
  bool has_overflowed_ = false;
  TaskGroup reads_{context_.runtime};
};

}  // namespace waybill::shard
