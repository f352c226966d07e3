#include "checker/isolation/version_order.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <utility>

namespace waybill::checker {
namespace {

struct Append {
  TransactionIndex writer = 0;
  // The same transaction's preceding append to the key.
  std::optional<Event> previous_event;
  bool is_intermediate = false;
};

struct Read {
  TransactionIndex reader = 0;
  // Without the reader's own appends.
  std::span<const Event> events;
  bool has_reader_appended = false;
};

struct KeyHistory {
  std::map<Event, Append> appends;
  std::vector<Read> reads;
};

// The steps of one transaction on one key.
struct KeyAccess {
  std::vector<Event> appended_events;
  std::optional<std::span<const Event>> external_events;
};

// Maps each event of a list to its index.
using EventIndexes = std::map<Event, std::size_t>;

class OrderInference {
 public:
  OrderInference(const TransactionHistory& history, AnomalyReport& report)
      : history_(history), report_(report), is_committed_(history.size()) {}

  Status add_transaction(TransactionIndex index) {
    is_committed_[index] = history_[index].outcome == Outcome::completed;
    std::map<ListKey, KeyAccess> accesses;
    for (const Step& step : history_[index].steps) {
      if (step.appended_event) {
        RETURN_IF_ERROR(add_append(index, step, accesses[step.key]));
      } else {
        add_read(index, step, accesses[step.key]);
      }
    }
    for (const auto& [key, access] : accesses) {
      if (!access.external_events) continue;
      keys_[key].reads.push_back({index, *access.external_events, !access.appended_events.empty()});
    }
    return {};
  }

  // Requires that every transaction was added.
  std::vector<VersionOrder> infer_orders() {
    for (const auto& [key, key_history] : keys_) mark_observed_writers(key_history);
    std::vector<VersionOrder> orders;
    for (const auto& [key, key_history] : keys_) {
      if (std::optional<VersionOrder> order = infer_order(key, key_history)) {
        orders.push_back(*std::move(order));
      }
    }
    return orders;
  }

 private:
  Status add_append(TransactionIndex writer, const Step& step, KeyAccess& access) {
    std::map<Event, Append>& appends = keys_[step.key].appends;
    const auto [entry, is_new] =
        appends.try_emplace(*step.appended_event, Append{.writer = writer});
    if (!is_new) {
      return make_error(ErrorCode::bad_value, "T{} and T{} both append event {} to key {}",
                        entry->second.writer, writer, entry->first, step.key);
    }
    if (!access.appended_events.empty()) {
      entry->second.previous_event = access.appended_events.back();
      appends[access.appended_events.back()].is_intermediate = true;
    }
    access.appended_events.push_back(entry->first);
    return {};
  }

  void add_read(TransactionIndex reader, const Step& step, KeyAccess& access) {
    const std::span<const Event> events = step.read_events;
    const std::size_t own_count = std::min(access.appended_events.size(), events.size());
    const std::span<const Event> external_events = events.first(events.size() - own_count);
    if (!std::ranges::equal(events.last(own_count), access.appended_events)) {
      report_.add_anomaly(
          AnomalyType::internal_inconsistency,
          fmt::format("T{} read {} at key {}, which does not end with its own appends {}", reader,
                      format_events(events), step.key, format_events(access.appended_events)),
          {reader});
    } else if (!access.external_events) {
      access.external_events = external_events;
    } else if (!std::ranges::equal(external_events, *access.external_events)) {
      report_.add_anomaly(
          AnomalyType::internal_inconsistency,
          fmt::format("the snapshot of T{} changed at key {} from {} to {}", reader, step.key,
                      format_events(*access.external_events), format_events(external_events)),
          {reader});
    }
  }

  static Read find_longest_read(const KeyHistory& key_history) {
    if (key_history.reads.empty()) return {};
    return std::ranges::max(key_history.reads, {},
                            [](const Read& read) { return read.events.size(); });
  }

  void mark_observed_writers(const KeyHistory& key_history) {
    for (const Event event : find_longest_read(key_history).events) {
      const auto append = key_history.appends.find(event);
      if (append == key_history.appends.end()) continue;
      const TransactionIndex writer = append->second.writer;
      if (history_[writer].outcome == Outcome::unknown) is_committed_[writer] = true;
    }
  }

  // Returns nothing if `read` has an event that cannot be in the list.
  std::optional<EventIndexes> validate_events(ListKey key, const KeyHistory& key_history,
                                              const Read& read) {
    EventIndexes indexes;
    bool is_valid = true;
    for (const Event event : read.events) {
      const auto report_event = [&](AnomalyType type, std::string_view reason,
                                    TransactionIndex writer) {
        report_.add_anomaly(
            type, fmt::format("T{} read event {} at key {}{}", read.reader, event, key, reason),
            {read.reader, writer});
        is_valid = false;
      };
      const auto entry = key_history.appends.find(event);
      if (entry == key_history.appends.end()) {
        report_event(AnomalyType::unknown_event, ", to which it was not appended", read.reader);
        continue;
      }
      const Append& append = entry->second;
      if (!indexes.try_emplace(event, indexes.size()).second) {
        report_event(AnomalyType::duplicate_event, " twice", append.writer);
      } else if (history_[append.writer].outcome == Outcome::refused) {
        report_event(AnomalyType::g1a, ", whose writer aborted", append.writer);
      } else if (append.previous_event && !indexes.contains(*append.previous_event)) {
        report_event(AnomalyType::internal_inconsistency,
                     ", not preceded by its writer's earlier append", append.writer);
      }
    }
    return is_valid ? std::optional(std::move(indexes)) : std::nullopt;
  }

  std::optional<VersionOrder> infer_order(ListKey key, const KeyHistory& key_history) {
    const Read longest = find_longest_read(key_history);
    const std::optional<EventIndexes> indexes = validate_events(key, key_history, longest);
    std::vector<Read> compatible_reads;
    for (const Read& read : key_history.reads) {
      if (check_prefix(key, read, longest)) {
        compatible_reads.push_back(read);
      } else {
        validate_events(key, key_history, read);
      }
    }
    if (!indexes) return std::nullopt;

    VersionOrder order{.key = key, .writers = std::vector<TransactionIndex>(indexes->size())};
    for (const auto& [event, append] : key_history.appends) {
      if (const auto entry = indexes->find(event); entry != indexes->end()) {
        order.writers[entry->second] = append.writer;
      } else if (is_committed_[append.writer] && !append.is_intermediate) {
        order.unobserved_writers.push_back(append.writer);
      }
    }
    for (const Read& read : compatible_reads) {
      check_last_event(key, key_history, read);
      if (check_own_events_absent(order, read))
        order.reads.push_back({read.reader, read.events.size()});
    }
    check_lost_updates(order, compatible_reads);
    check_lost_writes(order);
    return order;
  }

  bool check_prefix(ListKey key, const Read& read, const Read& longest) {
    const auto [event, other_event] = std::ranges::mismatch(read.events, longest.events);
    if (event == read.events.end()) return true;
    report_.add_anomaly(
        AnomalyType::incompatible_order,
        fmt::format("at index {} of key {}, T{} read event {} and T{} read event {}",
                    event - read.events.begin(), key, read.reader, *event, longest.reader,
                    *other_event),
        {read.reader, longest.reader});
    return false;
  }

  void check_last_event(ListKey key, const KeyHistory& key_history, const Read& read) {
    if (read.events.empty()) return;
    const Append& append = key_history.appends.at(read.events.back());
    if (!append.is_intermediate) return;
    report_.add_anomaly(
        AnomalyType::g1b,
        fmt::format("T{} read key {} up to event {}, which is not the last that T{} appended",
                    read.reader, key, read.events.back(), append.writer),
        {read.reader, append.writer});
  }

  bool check_own_events_absent(const VersionOrder& order, const Read& read) {
    const auto writers = std::span(order.writers).first(read.events.size());
    if (std::ranges::find(writers, read.reader) == writers.end()) return true;
    report_.add_anomaly(AnomalyType::internal_inconsistency,
                        fmt::format("the snapshot of T{} already has its own append to key {}",
                                    read.reader, order.key),
                        {read.reader});
    return false;
  }

  // Only one transaction can append the successor of a version.
  void check_lost_updates(const VersionOrder& order, const std::vector<Read>& reads) {
    std::vector<TransactionIndex> writers = order.writers;
    for (const Read& read : reads) {
      if (!read.has_reader_appended || !is_committed_[read.reader]) continue;
      if (read.events.size() == writers.size()) writers.push_back(read.reader);
      const TransactionIndex next_writer = writers[read.events.size()];
      if (next_writer == read.reader) continue;
      report_.add_anomaly(
          AnomalyType::lost_update,
          fmt::format("T{} and T{} both committed an append to version {} of key {}", read.reader,
                      next_writer, format_events(read.events), order.key),
          {read.reader, next_writer});
    }
  }

  // The real-time graph has these too, but as cycles that do not name the cause.
  void check_lost_writes(const VersionOrder& order) {
    if (order.writers.empty()) return;
    const TransactionIndex last_writer = order.writers.back();
    for (const TransactionIndex writer : order.unobserved_writers) {
      if (history_[writer].outcome != Outcome::completed) continue;
      if (history_[writer].end_time >= history_[last_writer].start_time) continue;
      report_.add_anomaly(
          AnomalyType::lost_write,
          fmt::format("key {} has the append of T{}, but not the earlier one of T{}", order.key,
                      last_writer, writer),
          {writer, last_writer});
    }
  }

  const TransactionHistory& history_;
  AnomalyReport& report_;
  std::vector<bool> is_committed_;
  std::map<ListKey, KeyHistory> keys_;
};

}  // namespace

Result<std::vector<VersionOrder>> infer_version_orders(const TransactionHistory& history,
                                                       AnomalyReport& report) {
  OrderInference inference(history, report);
  for (TransactionIndex index = 0; index < history.size(); ++index) {
    RETURN_IF_ERROR(inference.add_transaction(index));
  }
  return inference.infer_orders();
}

}  // namespace waybill::checker
