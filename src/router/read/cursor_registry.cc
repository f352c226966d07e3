#include "router/read/cursor_registry.h"

#include <algorithm>

#include "base/check.h"

namespace waybill::router {
namespace {

constexpr int checks_per_timeout = 10;

Status check_session(std::int64_t id, const CursorOwner& owner, const CursorOwner& caller) {
  if (owner.session_id == caller.session_id) return {};
  if (owner.session_id.empty()) {
    return make_error(ErrorCode{50799}, "cursor id {} was not created in a session", id);
  }
  return make_error(ErrorCode{caller.session_id.empty() ? 50800 : 50801},
                    "getMore on cursor id {} must use the session that created it", id);
}

// Returns the value of `holders`, a map that is not empty, that has most of `resource`.
auto& find_largest(auto& holders, auto resource) {
  const auto get_amount = [resource](const auto& holder) { return holder.second.*resource; };
  return std::ranges::max_element(holders, {}, get_amount)->second;
}

std::size_t get_held_amount(const auto& holders, auto key, auto resource) {
  const auto found = holders.find(key);
  return found == holders.end() ? 0 : found->second.*resource;
}

}  // namespace

CursorRegistry::Checkout::~Checkout() {
  if (cursor_ == nullptr) return;
  const auto entry = registry_.entries_.find(id_);
  if (entry != registry_.entries_.end()) registry_.erase_entry(entry);
}

Status CursorRegistry::Checkout::check_in() {
  const auto entry = registry_.entries_.find(id_);
  if (entry == registry_.entries_.end()) {
    return make_error(ErrorCode::cursor_killed, "cursor id {} was killed", id_);
  }
  return cursor_->is_exhausted() ? Status() : registry_.store_cursor(entry, std::move(cursor_));
}

CursorRegistry::CursorRegistry(Runtime& runtime, const Options& options)
    : runtime_(runtime),
      options_(options),
      cursor_count_(runtime.get_metrics().get_gauge("waybill_open_cursors", "Open client cursors")),
      displaced_cursor_count_(runtime.get_metrics().get_counter(
          "waybill_displaced_cursors_total", "Idle cursors closed at the limit of open cursors")),
      tasks_(runtime) {}

Result<std::int64_t> CursorRegistry::add_cursor(std::unique_ptr<Cursor> cursor, CursorOwner owner,
                                                bool can_time_out) {
  if (!free_capacity(owner, &Usage::count, 1, options_.max_cursor_count)) {
    return make_error(ErrorCode::exceeded_memory_limit,
                      "the router has max_cursor_count={} open cursors, and this connection has "
                      "most of them; close unused ones",
                      options_.max_cursor_count);
  }
  std::int64_t id = 0;
  while (id == 0 || entries_.contains(id))
    id = static_cast<std::int64_t>(runtime_.generate_random() / 2);
  if (!can_time_out && !owner.session_id.empty()) {
    session_use_times_[owner.session_id] = runtime_.get_monotonic_time();
  }
  const auto entry = entries_.try_emplace(id).first;
  entry->second.id = id;
  entry->second.owner = std::move(owner);
  entry->second.can_time_out = can_time_out;
  add_usage(entry->second);
  RETURN_IF_ERROR(store_cursor(entry, std::move(cursor)));
  if (tasks_.get_task_count() == 0) tasks_.spawn(close_idle_cursors());
  return id;
}

Result<CursorRegistry::Checkout> CursorRegistry::check_out_cursor(std::int64_t id,
                                                                  const CursorOwner& caller) {
  const auto found = entries_.find(id);
  if (found == entries_.end() || found->second.owner.user_name != caller.user_name ||
      found->second.owner.user_id != caller.user_id) {
    return make_error(ErrorCode::cursor_not_found, "cursor id {} not found", id);
  }
  Entry& entry = found->second;
  if (entry.owner.collection_name != caller.collection_name) {
    return make_error(ErrorCode::unauthorized, "cursor id {} belongs to namespace '{}', not '{}'",
                      id, entry.owner.collection_name, caller.collection_name);
  }
  RETURN_IF_ERROR(check_session(id, entry.owner, caller));
  if (entry.cursor == nullptr) {
    return make_error(ErrorCode::cursor_in_use, "cursor id {} is already in use", id);
  }
  remove_usage(entry);
  entry.bytes = 0;
  add_usage(entry);
  return Checkout(*this, id, std::move(entry.cursor));
}

Status CursorRegistry::store_cursor(Entries::iterator position, std::unique_ptr<Cursor> cursor) {
  Entry& entry = position->second;
  CHECK(entry.cursor == nullptr && entry.bytes == 0, "cursor id={} is not checked out", entry.id);
  const std::size_t bytes = cursor->get_buffered_bytes();
  if (!free_capacity(entry.owner, &Usage::bytes, bytes, options_.max_cursor_bytes)) {
    erase_entry(position);
    // The client gets this batch. Its next getMore finds no cursor, on which drivers resume.
    if (cursor->is_tailable()) {
      displaced_cursor_count_.increment();
      return {};
    }
    return make_error(ErrorCode::exceeded_memory_limit,
                      "open cursors would hold more than max_cursor_bytes={}; close unused ones",
                      options_.max_cursor_bytes);
  }
  remove_usage(entry);
  entry.bytes = bytes;
  entry.cursor = std::move(cursor);
  entry.last_use_time = runtime_.get_monotonic_time();
  add_usage(entry);
  return {};
}

void CursorRegistry::add_usage(Entry& entry) {
  ClientUsage& client = clients_[entry.owner.client_id];
  ConnectionUsage& connection = client.connections[entry.owner.connection_id];
  for (Usage* usage : std::initializer_list<Usage*>{&total_, &client, &connection}) {
    ++usage->count;
    usage->bytes += entry.bytes;
  }
  connection.entries.push_back(entry);
  cursor_count_.set_value(static_cast<double>(total_.count));
}

void CursorRegistry::remove_usage(Entry& entry) {
  ClientUsage& client = clients_.at(entry.owner.client_id);
  ConnectionUsage& connection = client.connections.at(entry.owner.connection_id);
  for (Usage* usage : std::initializer_list<Usage*>{&total_, &client, &connection}) {
    CHECK(usage->count > 0 && usage->bytes >= entry.bytes, "count={} bytes={} lack cursor bytes={}",
          usage->count, usage->bytes, entry.bytes);
    --usage->count;
    usage->bytes -= entry.bytes;
  }
  entry.unlink();
  if (connection.count == 0) client.connections.erase(entry.owner.connection_id);
  if (client.count == 0) clients_.erase(entry.owner.client_id);
  cursor_count_.set_value(static_cast<double>(total_.count));
}

bool CursorRegistry::free_capacity(const CursorOwner& owner, Resource resource, std::size_t amount,
                                   std::size_t limit) {
  while (total_.*resource + amount > limit) {
    ConnectionUsage* holder = find_larger_holder(owner, resource, amount);
    if (holder == nullptr) return false;
    const auto idle = std::ranges::find_if(
        holder->entries, [](const Entry& entry) { return entry.cursor != nullptr; });
    if (idle == holder->entries.end()) return false;
    displaced_cursor_count_.increment();
    erase_entry(entries_.find(idle->id));
  }
  return true;
}

CursorRegistry::ConnectionUsage* CursorRegistry::find_larger_holder(const CursorOwner& owner,
                                                                    Resource resource,
                                                                    std::size_t amount) {
  if (clients_.empty()) return nullptr;
  ClientUsage& largest_client = find_largest(clients_, resource);
  if (largest_client.*resource >= get_held_amount(clients_, owner.client_id, resource) + amount) {
    return &find_largest(largest_client.connections, resource);
  }
  const auto own_client = clients_.find(owner.client_id);
  if (own_client == clients_.end()) return nullptr;
  auto& connections = own_client->second.connections;
  ConnectionUsage& largest = find_largest(connections, resource);
  const std::size_t own_amount = get_held_amount(connections, owner.connection_id, resource);
  return largest.*resource >= own_amount + amount ? &largest : nullptr;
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

void CursorRegistry::handle_closed_connection(std::uint64_t client_id, std::int64_t connection_id,
                                              bool kills_cursors) {
  const auto client = clients_.find(client_id);
  if (client == clients_.end()) return;
  const auto connection = client->second.connections.find(connection_id);
  if (connection == client->second.connections.end()) return;
  // Removing the last entry destroys the list.
  IntrusiveList<Entry>& entries = connection->second.entries;
  for (std::size_t count = connection->second.count; count > 0; --count) {
    Entry& entry = entries.front();
    if (kills_cursors) {
      erase_entry(entries_.find(entry.id));
      continue;
    }
    remove_usage(entry);
    entry.owner.connection_id = 0;
    add_usage(entry);
  }
}

void CursorRegistry::visit_idle_cursors(
    const std::function<void(std::int64_t, const CursorOwner&, const Cursor&)>& visit) const {
  for (const auto& [id, entry] : entries_) {
    if (entry.cursor != nullptr) visit(id, entry.owner, *entry.cursor);
  }
}

CursorRegistry::Entries::iterator CursorRegistry::erase_entry(Entries::iterator entry) {
  remove_usage(entry->second);
  return entries_.erase(entry);
}

Task<> CursorRegistry::close_idle_cursors() {
  const Duration session_timeout =
      std::max<Duration>(options_.cursor_timeout, logical_session_timeout);
  while (!entries_.empty()) {
    co_await sleep_for(runtime_, options_.cursor_timeout / checks_per_timeout);
    const MonotonicTime now = runtime_.get_monotonic_time();
    const auto session_use_times = std::exchange(session_use_times_, {});
    for (auto entry = entries_.begin(); entry != entries_.end();) {
      const Entry& state = entry->second;
      MonotonicTime use_time = state.last_use_time;
      const auto session = session_use_times.find(state.owner.session_id);
      if (!state.can_time_out && session != session_use_times.end()) {
        use_time = std::max(use_time, session->second);
        session_use_times_.insert(*session);
      }
      const Duration timeout = state.can_time_out ? options_.cursor_timeout : session_timeout;
      const bool is_expired = state.cursor != nullptr && now - use_time >= timeout;
      entry = is_expired ? erase_entry(entry) : std::next(entry);
    }
  }
  session_use_times_.clear();
}

}  // namespace waybill::router
