#include "messages/change_tail.h"

#include <algorithm>
#include <vector>

#include "base/bytes.h"

namespace waybill::messages {
namespace {

using replication::LogIndex;

// Between two readings of a busy log.
constexpr Duration scan_interval = 25ms;
// Of one wait_for_changes.
constexpr Duration max_wait = 10s;
// An idle reader asks once a second, so this covers a log of up to as many entries per second.
constexpr std::size_t max_summary_count = 1 << 16;
constexpr std::size_t max_read_bytes = 256 * kibibyte;

// A collision only makes a reader decode entries in vain.
std::uint32_t hash_scope(std::string_view scope) {
  return static_cast<std::uint32_t>(compute_checksum(scope));
}

bool is_document_change(const Change& change) { return change.kind() <= Change::DELETE; }

}  // namespace

// The scopes of one request.
class ChangeTail::Selector {
 public:
  explicit Selector(const ChangesRequest& request) {
    for (const std::string& scope : request.scopes()) checksums_.push_back(hash_scope(scope));
    if (checksums_.empty() && !request.scope().empty())
      checksums_.push_back(hash_scope(request.scope()));
    std::ranges::sort(checksums_);
  }

  bool may_select(const Summary& summary) const {
    if (summary.kind != Summary::Kind::one_collection) return summary.kind == Summary::Kind::other;
    return checksums_.empty() ||
           std::ranges::binary_search(checksums_, summary.collection_checksum) ||
           std::ranges::binary_search(checksums_, summary.database_checksum);
  }

 private:
  // Sorted. Empty if every collection is selected.
  std::vector<std::uint32_t> checksums_;
};

ChangeTail::ChangeTail(Runtime& runtime, replication::Replica& replica, std::string member_name,
                       ChangeDecoder decode)
    : runtime_(runtime),
      replica_(replica),
      member_name_(std::move(member_name)),
      decode_(decode),
      extended_(runtime),
      tasks_(runtime, WorkClass::bulk) {}

std::optional<HybridTime> ChangeTail::find_time(LogIndex index) const {
  if (index < first_index_ || index >= get_end_index()) return std::nullopt;
  return summaries_[index - first_index_].time;
}

LogIndex ChangeTail::skip_entries(const ChangesRequest& request, LogIndex index) const {
  if (!find_time(index) || get_end_index() > replica_.get_applied_index() + 1) return index;
  const LogIndex next_index = skip_entries(Selector(request), index);
  if (next_index > index) WAYBILL_PROBE(runtime_, "change_tail_skipped_entries");
  return next_index;
}

LogIndex ChangeTail::skip_entries(const Selector& selector, LogIndex index) const {
  if (!find_time(index)) return index;
  const auto found = std::find_if(
      summaries_.begin() + static_cast<std::ptrdiff_t>(index - first_index_), summaries_.end(),
      [&](const Summary& summary) { return selector.may_select(summary); });
  return first_index_ + (found - summaries_.begin());
}

Task<Result<WaitForChangesReply>> ChangeTail::wait_for_changes(const ChangesRequest& request) {
  CO_RETURN_IF_ERROR(replica_.check_primary());
  const MonotonicTime deadline = runtime_.get_deadline_after(max_wait);
  stop_time_ = deadline + max_wait / 2;
  if (first_index_ == 0) {
    first_index_ = replica_.get_applied_index() + 1;
    tasks_.spawn(follow_log());
  }
  const Selector selector(request);
  WaitForChangesReply reply;
  LogIndex index = request.next_index();
  do {
    index = skip_entries(selector, index);
    reply.set_has_changes(first_index_ == 0 || index < get_end_index());
    if (reply.has_changes()) break;
    co_await extended_.wait(deadline);
  } while (runtime_.get_monotonic_time() < deadline);
  reply.set_next_index(index);
  co_return reply;
}

Task<> ChangeTail::follow_log() {
  Status status;
  while (status.ok() && runtime_.get_monotonic_time() < stop_time_) {
    const Status applied = co_await replica_.wait_for_applied(get_end_index(), stop_time_);
    if (!applied.ok() && applied.error().code != ErrorCode::timeout) break;
    const LogIndex last_index = replica_.get_applied_index();
    while (status.ok() && get_end_index() <= last_index) status = co_await summarize_next_entries();
    extended_.notify_all();
    co_await sleep_for(runtime_, scan_interval);
  }
  first_index_ = 0;
  summaries_ = {};
  extended_.notify_all();
}

Task<Status> ChangeTail::summarize_next_entries() {
  CO_ASSIGN_OR_RETURN(const std::vector<replication::EntryPointer> entries,
                      co_await replica_.read_applied_entries(get_end_index(), max_read_bytes));
  for (const replication::EntryPointer& entry : entries) {
    const Summary summary = co_await summarize_entry(*entry);
    summaries_.push_back(summary);
    if (summaries_.size() > max_summary_count) {
      summaries_.pop_front();
      ++first_index_;
    }
    co_await yield_if_needed(runtime_, count_work_units(entry->payload.size()));
  }
  co_return Status();
}

Task<ChangeTail::Summary> ChangeTail::summarize_entry(const replication::Entry& entry) {
  Summary summary{entry.position.time};
  if (entry.kind == replication::EntryKind::no_op) co_return summary;
  summary.kind = Summary::Kind::other;
  if (entry.kind != replication::EntryKind::command) co_return summary;
  const ChangeSource source{runtime_, replica_, ChangesRequest::default_instance()};
  ChangesReply reply;
  const Status decoded = co_await decode_(source, entry.payload, reply);
  if (!decoded.ok()) co_return summary;
  if (reply.changes().empty()) co_return Summary{entry.position.time};
  const std::string& name = reply.changes(0).name();
  const auto changes_collection = [&](const Change& change) {
    return is_document_change(change) && change.name() == name;
  };
  if (!std::ranges::all_of(reply.changes(), changes_collection)) co_return summary;
  co_return Summary{entry.position.time, Summary::Kind::one_collection, hash_scope(name),
                    hash_scope(get_database_scope(name))};
}

}  // namespace waybill::messages
