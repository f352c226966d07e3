#pragma once

#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "replication/entry.h"
#include "runtime/task.h"
#include "storage/store/snapshot.h"
#include "storage/store/write_batch.h"

namespace waybill::replication {

// A copy in memory of one key range of an earlier state, to which the later log entries are
// applied. It ignores changes of other keys.
class RangeReplay {
 public:
  using EntryReader = std::function<Task<Result<EntryPointer>>(LogIndex index)>;

  // `entries` are all that `range` holds. The range's end is lowered whenever its content, apart
  // from its first key, would exceed `max_bytes`.
  RangeReplay(storage::KeyRange range, std::vector<storage::KeyValue> entries,
              std::uint64_t max_bytes, EntryReader read_entry);

  const storage::KeyRange& get_range() const { return range_; }
  // Returns null if `key` is absent or outside the range.
  storage::Value find_value(std::string_view key) const;
  // Reads an entry that precedes the one being applied. Fails with log_trimmed.
  Task<Result<EntryPointer>> read_entry(LogIndex index) const { return read_entry_(index); }

  void apply_batch(storage::WriteBatch batch);
  // Returns the content in ascending order, and leaves none.
  std::vector<storage::KeyValue> take_entries();

 private:
  using Values = std::map<std::string, storage::Value, std::less<>>;

  // A null `value` removes the key.
  void put_value(std::string_view key, storage::Value value);
  Values::iterator erase_value(Values::iterator entry);

  storage::KeyRange range_;
  std::uint64_t max_bytes_;
  EntryReader read_entry_;
  Values values_;
  std::uint64_t byte_count_ = 0;
};

}  // namespace waybill::replication
