#include "checker/change_stream.h"

#include <fmt/ranges.h>

namespace waybill::checker {
namespace {

Status check_replay(const std::vector<StreamedChange>& changes) {
  std::map<std::string, std::map<std::int64_t, std::int64_t>> event_counts;
  for (const StreamedChange& change : changes) {
    if (change.action == Action::drop) {
      event_counts.erase(change.collection);
      continue;
    }
    std::int64_t& count = event_counts[change.collection][change.key];
    const bool is_removal = change.action == Action::remove;
    if ((count == 0) != (change.action == Action::insert) ||
        (!is_removal && change.event_count != count + 1)) {
      return make_error(ErrorCode::internal_error,
                        "the change of {} key {} to event_count={} follows event_count={}",
                        change.collection, change.key, change.event_count, count);
    }
    count = is_removal ? 0 : count + 1;
  }
  return {};
}

bool has_added_event(const Operation& write) {
  return write.outcome == Outcome::completed &&
         (write.action == Action::upsert || write.existed == (write.action == Action::append));
}

Status check_writes(const History& history, const std::vector<StreamedChange>& changes,
                    bool is_complete) {
  // By event and key: a write without a key is recorded once for each document that it may match.
  std::map<std::pair<Event, std::int64_t>, std::size_t> positions;
  for (std::size_t position = 0; position < changes.size(); ++position) {
    positions[{changes[position].event, changes[position].key}] = position;
  }
  // By session, the writes that the stream must have so far.
  std::map<std::int64_t, std::vector<const Operation*>> session_writes;
  for (const Operation& write : history) {
    if (!write.is_adding_event() || write.is_multi_document) continue;
    const auto found = positions.find({write.event, write.key});
    const auto fail = [&](std::string_view problem) {
      return make_error(ErrorCode::internal_error, "{}: {}", problem, format_operation(write));
    };
    if (found == positions.end()) {
      if (is_complete && has_added_event(write)) return fail("a completed write has no change");
    } else if (write.outcome == Outcome::refused) {
      return fail("a refused write has a change");
    } else {
      for (const Operation* earlier : session_writes[write.session]) {
        const auto earlier_found = positions.find({earlier->event, earlier->key});
        if (earlier->end_time <= write.start_time &&
            (earlier_found == positions.end() || earlier_found->second > found->second)) {
          return fail(fmt::format("event {} of the same session does not precede", earlier->event));
        }
      }
    }
    if (has_added_event(write)) session_writes[write.session].push_back(&write);
  }
  return {};
}

}  // namespace

Violations check_change_stream(const History& history, const std::vector<StreamedChange>& changes,
                               bool is_complete) {
  Violations violations;
  for (const Status& status :
       {check_replay(changes), check_writes(history, changes, is_complete)}) {
    if (!status.ok()) violations.push_back({"change_stream", status.error().message});
  }
  return violations;
}

Status check_restore(const std::vector<StreamedChange>& changes, HybridTime time,
                     std::map<std::string, CollectionState> restored) {
  std::map<std::string, CollectionState> expected;
  for (const StreamedChange& change : changes) {
    if (change.time > time) break;
    CollectionState& documents = expected[change.collection];
    if (change.action == Action::drop) {
      documents.clear();
    } else if (change.action == Action::remove) {
      documents.erase(change.key);
    } else {
      if (!documents.contains(change.key)) documents.insert({change.key, {}});
      documents.find(change.key)->second.push_back(change.event);
    }
  }
  for (const auto& [name, documents] : restored) expected[name];
  for (const auto& [name, documents] : expected) {
    if (documents == restored[name]) continue;
    return make_error(ErrorCode::internal_error, "{} is restored as {}, expected {}", name,
                      restored[name], documents);
  }
  return {};
}

}  // namespace waybill::checker
