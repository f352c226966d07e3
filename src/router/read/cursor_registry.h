#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "router/options.h"
#include "router/read/cursor.h"
#include "runtime/task_group.h"

namespace waybill::router {

// Who opened a cursor, and on what.
struct CursorOwner {
  std::string collection_name;
  std::string user_name;
  std::string session_id;
};

// The open cursors of one router. An idle cursor is closed after cursor_timeout.
class CursorRegistry {
 public:
  CursorRegistry(Runtime& runtime, const Options& options);

  // Returns the new cursor's identifier. Fails if the cursors are at their limit of count or
  // memory.
  Result<std::int64_t> add_cursor(std::unique_ptr<Cursor> cursor, CursorOwner owner,
                                  bool can_time_out);

  // Takes the cursor for one getMore. Another user's cursor is reported as not found.
  Result<std::unique_ptr<Cursor>> check_out_cursor(std::int64_t id, std::string_view user_name,
                                                   std::string_view collection_name);
  // Returns a cursor that was checked out, or closes it if `cursor` is null. Fails, and closes it,
  // if it was killed meanwhile or exceeds the memory limit.
  Status check_in_cursor(std::int64_t id, std::unique_ptr<Cursor> cursor);

  // Returns false if that user has no such cursor on the collection.
  bool kill_cursor(std::int64_t id, std::string_view user_name, std::string_view collection_name);
  void kill_cursors(const std::function<bool(const CursorOwner&)>& predicate);

  std::size_t get_cursor_count() const { return entries_.size(); }

 private:
  struct Entry {
    CursorOwner owner;
    // Null while checked out.
    std::unique_ptr<Cursor> cursor;
    bool can_time_out = true;
    MonotonicTime last_use_time;
    std::size_t bytes = 0;
  };
  using Entries = std::map<std::int64_t, Entry>;

  Status store_cursor(Entries::iterator entry, std::unique_ptr<Cursor> cursor);
  Entries::iterator erase_entry(Entries::iterator entry);
  Task<> close_idle_cursors();

  Runtime& runtime_;
  const Options& options_;
  Gauge& cursor_count_;
  Entries entries_;
  std::size_t total_bytes_ = 0;
  // Runs close_idle_cursors while any cursor is open.
  TaskGroup tasks_;
};

}  // namespace waybill::router
