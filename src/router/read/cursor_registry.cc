#include "router/read/cursor_registry.h"

namespace waybill::router {
namespace {

constexpr int checks_per_timeout = 10;

}  // namespace

CursorRegistry::CursorRegistry(Runtime& runtime, const Options& options)
    : runtime_(runtime),
      options_(options),
      cursor_count_(runtime.get_metrics().get_gauge("waybill_open_cursors", "Open client cursors")),
      tasks_(runtime) {}

Result<std::int64_t> CursorRegistry::add_cursor(std::unique_ptr<Cursor> cursor, CursorOwner owner,
                                                bool can_time_out) {
  if (entries_.size() >= options_.max_cursor_count) {
    return make_error(ErrorCode::exceeded_memory_limit,
                      "the router has max_cursor_count={} open cursors; close unused ones",
                      options_.max_cursor_count);
  }
  std::int64_t id = 0;
  while (id == 0 || entries_.contains(id))
    id = static_cast<std::int64_t>(runtime_.generate_random() / 2);
  const auto entry = entries_.emplace(id, Entry{std::move(owner), nullptr, can_time_out}).first;
  cursor_count_.add_value(1);
  RETURN_IF_ERROR(store_cursor(entry, std::move(cursor)));
  if (tasks_.get_task_count() == 0) tasks_.spawn(close_idle_cursors());
  return id;
}

Result<std::unique_ptr<Cursor>> CursorRegistry::check_out_cursor(std::int64_t id,
                                                                 std::string_view user_name,
                                                                 std::string_view collection_name) {
  const auto found = entries_.find(id);
  if (found == entries_.end() || found->second.owner.user_name != user_name) {
    return make_error(ErrorCode::cursor_not_found, "cursor id {} not found", id);
  }
  Entry& entry = found->second;
  if (entry.owner.collection_name != collection_name) {
    return make_error(ErrorCode::unauthorized, "cursor id {} belongs to namespace '{}', not '{}'",
                      id, entry.owner.collection_name, collection_name);
  }
  if (entry.cursor == nullptr) {
    return make_error(ErrorCode::cursor_in_use, "cursor id {} is already in use", id);
  }
  total_bytes_ -= std::exchange(entry.bytes, 0);
  return std::move(entry.cursor);
}

Status CursorRegistry::check_in_cursor(std::int64_t id, std::unique_ptr<Cursor> cursor) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end()) {
    return make_error(ErrorCode::cursor_killed, "cursor id {} was killed", id);
  }
  if (cursor != nullptr) return store_cursor(entry, std::move(cursor));
  erase_entry(entry);
  return {};
}

Status CursorRegistry::store_cursor(Entries::iterator entry, std::unique_ptr<Cursor> cursor) {
  const std::size_t bytes = cursor->get_buffered_bytes();
  if (total_bytes_ + bytes > options_.max_cursor_bytes) {
    erase_entry(entry);
    return make_error(ErrorCode::exceeded_memory_limit,
                      "open cursors would hold more than max_cursor_bytes={}; close unused ones",
                      options_.max_cursor_bytes);
  }
  total_bytes_ += bytes;
  entry->second.bytes = bytes;
  entry->second.cursor = std::move(cursor);
  entry->second.last_use_time = runtime_.get_monotonic_time();
  return {};
}

bool CursorRegistry::kill_cursor(std::int64_t id, std::string_view user_name,
                                 std::string_view collection_name) {
  const auto entry = entries_.find(id);
  if (entry == entries_.end() || entry->second.owner.user_name != user_name ||
      entry->second.owner.collection_name != collection_name) {
    return false;
  }
  erase_entry(entry);
  return true;
}

void CursorRegistry::kill_cursors(const std::function<bool(const CursorOwner&)>& predicate) {
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    entry = predicate(entry->second.owner) ? erase_entry(entry) : std::next(entry);
  }
}

CursorRegistry::Entries::iterator CursorRegistry::erase_entry(Entries::iterator entry) {
  total_bytes_ -= entry->second.bytes;
  cursor_count_.add_value(-1);
  return entries_.erase(entry);
}

Task<> CursorRegistry::close_idle_cursors() {
  // noCursorTimeout still ends with the session's lifetime, so no cursor stays open for good.
  const Duration session_timeout =
      std::max<Duration>(options_.cursor_timeout, logical_session_timeout);
  while (!entries_.empty()) {
    co_await sleep_for(runtime_, options_.cursor_timeout / checks_per_timeout);
    const MonotonicTime now = runtime_.get_monotonic_time();
    for (auto entry = entries_.begin(); entry != entries_.end();) {
      const Entry& state = entry->second;
      const Duration timeout = state.can_time_out ? options_.cursor_timeout : session_timeout;
      const bool is_expired = state.cursor != nullptr && now - state.last_use_time >= timeout;
      entry = is_expired ? erase_entry(entry) : std::next(entry);
    }
  }
}

}  // namespace waybill::router
