#pragma once

#include <memory>
#include <span>
#include <vector>

#include "messages/migration.pb.h"
#include "shard/migration/copy_reader.h"
#include "shard/ownership/catalog.h"
#include "shard/shard_context.h"
#include "shard/state/overlay.h"

namespace waybill::shard {

// The content of one migration on the donor's primary: a copy of the marks, the range's retry
// records and its documents, followed by the committed changes since this object was created.
//
// Changes are whole values, so a chunk of the copy may come from any later state: replaying the
// changes over it converges. A mark always precedes the records of its transaction.
class MigrationSource {
 public:
  MigrationSource(ShardContext& context, const Collection& collection, KeyInterval interval);

  void collect_changes(std::span<const Mutation> mutations);
  // True if changes were discarded for lack of memory, so that the migration must fail.
  bool has_overflowed() const { return has_overflowed_; }
  // Call once the fence is applied. Later marks concern only other ranges.
  void stop_collecting() { is_collecting_ = false; }

  // Fills all but is_final and logged_time_ms.
  Task<Result<messages::FetchChunkReply>> take_chunk(std::size_t max_bytes);
  // See CopyReader::wait_until_idle.
  Task<> wait_until_idle() { return reader_.wait_until_idle(); }

 private:
  bool is_transferred(std::string_view key, const std::string* value) const;
  Task<Status> copy_entries(std::size_t max_bytes, messages::FetchChunkReply& chunk);
  void take_changes(std::size_t max_bytes, messages::FetchChunkReply& chunk);

  ShardContext& context_;
  std::uint64_t key_version_;
  KeyInterval interval_;
  storage::KeyRange marks_;
  storage::KeyRange records_;
  storage::KeyRange documents_;
  CopyReader reader_;
  Overlay::Changes changes_;
  std::size_t change_bytes_ = 0;
  bool is_collecting_ = true;
  bool has_overflowed_ = false;
};

}  // namespace waybill::shard
