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
  // ConnectionState::get_client_id.
  std::uint64_t client_id = 0;
  // Zero once the connection has closed.
  std::int64_t connection_id = 0;
  // security::User.id, which distinguishes a dropped user from a later one of the same name.
  std::string user_id;
};

// The open cursors of one router. An idle cursor is closed after cursor_timeout.
//
// At the limit of count or memory, a cursor displaces the least recently used ones of the client
// that holds most, and there of the connection that holds most. The closed connections of a client
// count as one. A connection that would itself hold most is refused.
class CursorRegistry {
 public:
  // A cursor that one getMore uses. Destroying it closes the cursor, unless it was checked in.
  class Checkout {
   public:
    Checkout(CursorRegistry& registry, std::int64_t id, std::unique_ptr<Cursor> cursor)
        : registry_(registry), id_(id), cursor_(std::move(cursor)) {}
    Checkout(Checkout&&) = default;
    ~Checkout();

    Cursor& get_cursor() { return *cursor_; }
    // Keeps the cursor open unless it is exhausted. Fails, and closes it, if it was killed
    // meanwhile or exceeds the memory limit.
    Status check_in();

   private:
    CursorRegistry& registry_;
    std::int64_t id_;
    std::unique_ptr<Cursor> cursor_;
  };

  CursorRegistry(Runtime& runtime, const Options& options);

  // Returns the new cursor's identifier.
  Result<std::int64_t> add_cursor(std::unique_ptr<Cursor> cursor, CursorOwner owner,
                                  bool can_time_out);
  // Requires the cursor's collection and session. Another user's cursor is reported as not found.
  Result<Checkout> check_out_cursor(std::int64_t id, const CursorOwner& caller);

  // Returns false if that user has no such cursor on the collection.
  bool kill_cursor(std::int64_t id, std::string_view user_name, std::string_view collection_name);
  void kill_cursors(const std::function<bool(const CursorOwner&)>& predicate);
  // Passes the connection's cursors to its client, or closes them.
  void handle_closed_connection(std::uint64_t client_id, std::int64_t connection_id,
                                bool kills_cursors);
  // A cursor with noCursorTimeout is closed when its session has not been used or refreshed for
  // logical_session_timeout.
  void refresh_session(std::string_view session_id) {
    if (session_use_times_.empty()) return;
    const auto found = session_use_times_.find(session_id);
    if (found != session_use_times_.end()) found->second = runtime_.get_monotonic_time();
  }

  void visit_idle_cursors(
      const std::function<void(std::int64_t id, const CursorOwner&, const Cursor&)>& visit) const;
  std::size_t get_cursor_count() const { return entries_.size(); }

 private:
  struct Entry : ListHook<> {
    std::int64_t id = 0;
    CursorOwner owner;
    // Null while checked out.
    std::unique_ptr<Cursor> cursor;
    bool can_time_out = true;
    MonotonicTime last_use_time;
    std::size_t bytes = 0;
  };
  using Entries = std::map<std::int64_t, Entry>;

  struct Usage {
    std::size_t count = 0;
    std::size_t bytes = 0;
  };
  using Resource = std::size_t Usage::*;
  struct ConnectionUsage : Usage {
    // Least recently used first.
    IntrusiveList<Entry> entries;
  };
  struct ClientUsage : Usage {
    std::map<std::int64_t, ConnectionUsage> connections;
  };

  void add_usage(Entry& entry);
  void remove_usage(Entry& entry);
  // Closes other cursors until `owner` can have `amount` more within `limit`, or returns false.
  bool free_capacity(const CursorOwner& owner, Resource resource, std::size_t amount,
                     std::size_t limit);
  ConnectionUsage* find_larger_holder(const CursorOwner& owner, Resource resource,
                                      std::size_t amount);
  Status store_cursor(Entries::iterator entry, std::unique_ptr<Cursor> cursor);
  Entries::iterator erase_entry(Entries::iterator entry);
  Task<> close_idle_cursors();

  Runtime& runtime_;
  const Options& options_;
  Gauge& cursor_count_;
  Counter& displaced_cursor_count_;
  Usage total_;
  std::map<std::uint64_t, ClientUsage> clients_;
  Entries entries_;
  // For the sessions of cursors with noCursorTimeout.
  std::map<std::string, MonotonicTime, std::less<>> session_use_times_;
  // Runs close_idle_cursors while any cursor is open.
  TaskGroup tasks_;
};

}  // namespace waybill::router
