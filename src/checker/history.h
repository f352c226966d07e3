#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace waybill::checker {

// The checked workloads store a list of events in each document. Every write adds an event that no
// other write uses, so a read reveals each lost, repeated or reordered write.
using Event = std::int64_t;

enum class Action : std::uint8_t {
  insert,  // Creates the document with the event, unless it exists.
  append,  // Adds the event, if the document exists.
  upsert,  // Adds the event, creating the document if necessary.
  remove,
  read,
  miss,  // A query for the event that did not return the document.
  drop,  // Removes every document of the collection; `key` is ignored.
};

enum class Outcome : std::uint8_t {
  completed,
  refused,  // Every attempt was reported as not applied.
  unknown,  // May take effect at most once, at any time after its start.
};

struct DocumentState {
  std::vector<Event> events;
  // Incremented by each write, so it must equal the number of events.
  std::int64_t event_count = 0;
};

// What a client sent and received for one document, over all its attempts. A command that covers
// several documents is recorded as one operation per document.
struct Operation {
  bool is_adding_event() const { return action <= Action::upsert; }

  std::int64_t session = 0;
  std::string collection;
  std::int64_t key = 0;
  Action action = Action::read;
  Event event = 0;
  Duration start_time{};
  Duration end_time{};
  Outcome outcome = Outcome::completed;
  // The error that ended an operation that did not complete; 0 for a network error or timeout.
  std::int32_t error_code = 0;
  // Whether the document existed when the operation took effect, if the reply says so.
  std::optional<bool> existed;
  // The returned document: after the write that added an event, otherwise before the operation.
  std::optional<DocumentState> document;
  // How often one scan returned the document.
  std::int64_t copy_count = 1;
  // A read with read preference secondary, in a causally consistent session.
  bool is_follower_read = false;
  // How much older than the lag bound its state may be, because a follower's clock was stopped.
  Duration lag_allowance{};
  // Part of an updateMany, so other documents may hold the same event.
  bool is_multi_document = false;
};

// A session's operations on one document appear in the order in which it issued them.
using History = std::vector<Operation>;

// Returns one line of JSON. docs/testing.md describes the fields.
std::string format_operation(const Operation& operation);

// Parses lines in the format of format_operation.
Result<History> parse_history(std::string_view text);

}  // namespace waybill::checker
