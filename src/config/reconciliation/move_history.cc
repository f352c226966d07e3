#include "config/reconciliation/move_history.h"

#include <algorithm>

namespace waybill::config {
namespace {

// These bound the size of a collection's record, which every change of the collection logs.
constexpr int max_departure_count = 4;
constexpr std::size_t max_bound_bytes = 32;

void store_history(const MoveHistory& history, CollectionRecord& record) {
  auto& stored = *record.mutable_move_histories();
  const auto found = std::ranges::find(stored, history.shard_name(), &MoveHistory::shard_name);
  (found == stored.end() ? *stored.Add() : *found) = history;
}

// Returns a short bound that is not below `max`.
std::string shorten_upper_bound(const std::string& max) {
  if (max.size() <= max_bound_bytes) return max;
  std::string bound = max.substr(0, max.find_last_not_of('\xff', max_bound_bytes - 1) + 1);
  ++bound.back();
  return bound;
}

void add_departure(MoveHistory& history, const std::string& min, const std::string& max,
                   std::uint64_t version) {
  auto& departures = *history.mutable_departures();
  if (departures.size() == max_departure_count) {
    departures[1].set_min(std::min(departures[0].min(), departures[1].min()));
    departures[1].set_max(std::max(departures[0].max(), departures[1].max()));
    departures.erase(departures.begin());
  }
  MoveHistory::Departure& added = *departures.Add();
  added.set_min(min.substr(0, max_bound_bytes));
  added.set_max(shorten_upper_bound(max));
  added.set_version(version);
}

void add_unknown_moves(MoveHistory& history, std::uint64_t max_version) {
  const document::KeyInterval all_keys;
  history.set_last_arrival_version(max_version);
  add_departure(history, all_keys.min, all_keys.max, max_version);
}

}  // namespace

MoveHistory get_move_history(const Collection& collection, const messages::ShardRecord& shard) {
  const auto& stored = collection.record.move_histories();
  const auto found = std::ranges::find(stored, shard.name(), &MoveHistory::shard_name);
  MoveHistory history = found != stored.end() ? *found : make_unknown_history(shard.name(), 0);
  std::uint64_t recorded_version =
      std::max(collection.record.metadata().key_version(), history.last_arrival_version());
  for (const MoveHistory::Departure& departure : history.departures())
    recorded_version = std::max(recorded_version, departure.version());
  // Release 0.2.0 keeps a stored history without adding its moves, but they raise the shard
  // version.
  const std::uint64_t version =
      to_underlying(collection.get_table().get_shard_version(ShardId{shard.id()}));
  if (version > recorded_version) add_unknown_moves(history, version);
  return history;
}

void record_move(const Collection& collection, const messages::MigrationDescription& move,
                 std::uint64_t routing_version, CollectionRecord& record) {
  MoveHistory donor = get_move_history(collection, move.donor());
  add_departure(donor, move.min(), move.max(), routing_version);
  store_history(donor, record);
  MoveHistory recipient = get_move_history(collection, move.recipient());
  recipient.set_last_arrival_version(routing_version);
  if (collection.get_table().get_range_count(ShardId{move.recipient().id()}) == 0) {
    recipient.set_last_empty_version(routing_version - 1);
    recipient.set_first_arrival_id(move.id());
  }
  store_history(recipient, record);
}

MoveHistory make_unknown_history(const std::string& shard_name, std::uint64_t max_version) {
  MoveHistory history;
  history.set_shard_name(shard_name);
  if (max_version != 0) add_unknown_moves(history, max_version);
  return history;
}

}  // namespace waybill::config
