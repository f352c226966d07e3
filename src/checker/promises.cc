#include "checker/promises.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "checker/linearizability.h"

namespace waybill::checker {
namespace {

using DocumentId = std::pair<std::string, std::int64_t>;
using Operations = std::vector<const Operation*>;

// Returns each document's operations, including the drops of its collection, in history order.
std::map<DocumentId, Operations> group_by_document(const History& history) {
  std::map<DocumentId, Operations> groups;
  for (const Operation& operation : history) {
    if (operation.action != Action::drop) groups.try_emplace({operation.collection, operation.key});
  }
  for (const Operation& operation : history) {
    if (operation.action != Action::drop) {
      groups[{operation.collection, operation.key}].push_back(&operation);
      continue;
    }
    for (auto& [id, operations] : groups) {
      if (id.first == operation.collection) operations.push_back(&operation);
    }
  }
  return groups;
}

std::map<Event, const Operation*> index_writes(const Operations& operations) {
  std::map<Event, const Operation*> writes;
  for (const Operation* operation : operations) {
    if (operation->is_adding_event()) writes[operation->event] = operation;
  }
  return writes;
}

const Operation* find_primary_violation(Operations operations) {
  std::erase_if(operations, [](const Operation* operation) { return operation->is_follower_read; });
  return find_unlinearizable_operation(operations, 0ns);
}

std::string describe_unlinearizable(const Operation& violating_operation, Operations operations) {
  constexpr std::size_t max_context_count = 12;
  std::erase_if(operations, [&](const Operation* operation) {
    return operation == &violating_operation ||
           operation->start_time > violating_operation.end_time ||
           (operation->action == Action::read && operation->outcome != Outcome::completed);
  });
  std::ranges::stable_sort(operations, {}, &Operation::end_time);
  std::string text = "no order of operations explains\n    " +
                     format_operation(violating_operation) +
                     "\n  after these operations on the document:";
  const std::size_t context_count = std::min(max_context_count, operations.size());
  for (const Operation* operation : std::span(operations).last(context_count)) {
    text += "\n    " + format_operation(*operation);
  }
  return text;
}

// Returns a description of the first anomaly in the document that `operation` returned.
std::optional<std::string> find_duplication(const Operation& operation,
                                            const std::map<Event, const Operation*>& writes,
                                            std::map<Event, const Operation*>& applied_writes) {
  if (operation.copy_count > 1) return "one scan returned the document more than once";
  const std::vector<Event>& events = operation.document->events;
  if (operation.document->event_count != std::ssize(events)) {
    return "event_count differs from the number of events";
  }
  if (std::set(events.begin(), events.end()).size() != events.size()) {
    return "a write was applied twice";
  }
  for (const Event event : events) {
    const auto write = writes.find(event);
    if (write == writes.end()) return fmt::format("event {} was not written to it", event);
    if (write->second->is_multi_document) continue;
    const Operation* first_write = applied_writes.emplace(event, write->second).first->second;
    if (first_write != write->second) {
      return fmt::format("event {} was also applied to key {}", event, first_write->key);
    }
  }
  return std::nullopt;
}

bool is_permitted_error(std::int32_t code) {
  // A lost cursor, an expired maxTimeMS, a dropped collection, and an expired retry record.
  constexpr std::array final_codes = {43, 50, 175, 217, 225};
  return code == 0 || is_retryable_code(code) || std::ranges::count(final_codes, code) > 0;
}

std::optional<std::string> find_invalid_refusal(const Operations& operations) {
  const std::map<Event, const Operation*> writes = index_writes(operations);
  for (const Operation* operation : operations) {
    if (!is_permitted_error(operation->error_code)) {
      return "the error is not retryable:\n    " + format_operation(*operation);
    }
    if (!operation->document) continue;
    for (const Event event : operation->document->events) {
      const auto write = writes.find(event);
      if (write != writes.end() && write->second->outcome == Outcome::refused) {
        return fmt::format("a refused write was applied:\n    {}\n    {}",
                           format_operation(*write->second), format_operation(*operation));
      }
    }
  }
  return std::nullopt;
}

}  // namespace

bool is_retryable_code(std::int32_t error_code) {
  constexpr std::array codes = {6,   7,    89,    91,    134,   189,   262,
                                462, 9001, 10107, 11600, 11602, 13435, 13436};
  return std::ranges::count(codes, error_code) > 0;
}

Violations check_saved_means_majority(const History& history) {
  Violations violations;
  for (const auto& [id, operations] : group_by_document(history)) {
    if (const Operation* violating_operation = find_primary_violation(operations)) {
      violations.push_back(
          {"saved_means_majority", describe_unlinearizable(*violating_operation, operations)});
    }
  }
  return violations;
}

Violations check_single_owner(const History& history) {
  Violations violations;
  std::map<Event, const Operation*> applied_writes;
  for (const auto& [id, operations] : group_by_document(history)) {
    const std::map<Event, const Operation*> writes = index_writes(operations);
    for (const Operation* operation : operations) {
      if (!operation->document) continue;
      if (const auto anomaly = find_duplication(*operation, writes, applied_writes)) {
        violations.push_back({"single_owner", *anomaly + ":\n    " + format_operation(*operation)});
        break;
      }
    }
  }
  return violations;
}

Violations check_idempotent_replay(const std::vector<ReplicaDigest>& digests) {
  Violations violations;
  std::map<std::pair<std::string, std::uint64_t>, const ReplicaDigest*> first_digests;
  std::set<std::string> diverged_sets;
  for (const ReplicaDigest& digest : digests) {
    const ReplicaDigest& first =
        *first_digests.try_emplace({digest.replica_set, digest.applied_index}, &digest)
             .first->second;
    if (first.digest != digest.digest && diverged_sets.insert(digest.replica_set).second) {
      violations.push_back(
          {"idempotent_replay", fmt::format("at applied_index={}, {} has digest {:016x} and {} has "
                                            "digest {:016x}",
                                            digest.applied_index, first.source, first.digest,
                                            digest.source, digest.digest)});
    }
  }
  return violations;
}

Violations check_bounded_follower_reads(const History& history, Duration max_follower_lag) {
  Violations violations;
  for (const auto& [id, operations] : group_by_document(history)) {
    const Operation* violating_operation =
        find_unlinearizable_operation(operations, max_follower_lag);
    if (violating_operation != nullptr && find_primary_violation(operations) == nullptr) {
      violations.push_back(
          {"bounded_follower_reads", describe_unlinearizable(*violating_operation, operations)});
    }
  }
  return violations;
}

Violations check_refuse_dont_guess(const History& history) {
  Violations violations;
  for (const auto& [id, operations] : group_by_document(history)) {
    if (auto anomaly = find_invalid_refusal(operations))
      violations.push_back({"refuse_dont_guess", *anomaly});
  }
  return violations;
}

Violations check_history(const History& history, Duration max_follower_lag) {
  Violations violations;
  for (const Violations& found : {check_single_owner(history), check_refuse_dont_guess(history),
                                  check_saved_means_majority(history),
                                  check_bounded_follower_reads(history, max_follower_lag)}) {
    violations.insert(violations.end(), found.begin(), found.end());
  }
  return violations;
}

}  // namespace waybill::checker
