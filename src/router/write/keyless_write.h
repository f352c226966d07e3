#pragma once

#include "router/dispatch/dispatcher.h"
#include "router/write/conflict_ticket.h"
#include "router/write/write_command.h"

namespace waybill::router {

// True for an upsert on a sharded collection whose filter does not fix the shard key. Two of them
// could insert on different shards, so attempt_keyless_write refuses it.
bool is_keyless_upsert(const WriteStatement& statement, const CollectionView& view);

// What the attempts of one statement keep for the next.
struct KeylessState {
  // The part of the search that need not be repeated.
  struct Search {
    CollectionView view;
    IntervalSet searched_intervals;
    // The best match in searched_intervals.
    std::optional<messages::LocateReply> candidate;
  };

  void clear() {
    search.reset();
    ticket.reset();
    preemption_count = 0;
    poll_end_time = {};
  }

  // Set for the only attempt of a statement that runs beside others, which have the same number. It
  // waits in no queue.
  std::optional<std::uint64_t> shared_attempt;
  std::optional<Search> search;
  // Set once the statement has lost a document to another write, or has found its queue contended.
  std::optional<ConflictTicket> ticket;
  // How many attempts have met a higher one of another router or connection.
  int preemption_count = 0;
  // Until then, attempts only look for the record of that other one.
  MonotonicTime poll_end_time{};
};

// Returns an attempt number above all earlier ones of `command`.
Result<std::uint64_t> allocate_attempt(Context& context, WriteCommand& command);

// Makes one attempt at the single-document statement `index`, whose candidates span shards: looks
// the document up on the owners of its keys, then writes it by key (see LocateRequest in
// shard.proto). Sets the statement's result, or else leaves it to another attempt and records any
// failure in `dispatcher`.
Task<Status> attempt_keyless_write(Context& context, Dispatcher& dispatcher,
                                   const CollectionView& view, WriteCommand& command,
                                   std::size_t index, KeylessState& state);

}  // namespace waybill::router
