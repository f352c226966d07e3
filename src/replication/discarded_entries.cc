#include "replication/discarded_entries.h"

#include <algorithm>

#include "replication/core/election.h"
#include "runtime/executor.h"

namespace waybill::replication {
namespace {

constexpr std::size_t max_file_bytes = 16 * mebibyte;
constexpr Duration listing_interval = 2s;

// Returns the entries of one file. A read ends with its segment.
Task<Result<std::vector<EntryPointer>>> read_file_entries(Log& log, LogIndex first_index) {
  std::vector<EntryPointer> entries;
  std::size_t byte_count = 0;
  while (byte_count < max_file_bytes && first_index + entries.size() <= log.get_last_index()) {
    CO_ASSIGN_OR_RETURN(const std::vector<EntryPointer> part,
                        co_await log.read_entries(first_index + entries.size(),
                                                  log.get_last_index(), max_file_bytes));
    for (const EntryPointer& entry : part)
      byte_count += get_record_size(*entries.emplace_back(entry));
  }
  co_return entries;
}

// Returns a log segment that holds `entries`, which follow `previous`.
std::string encode_segment(EntryId previous, const std::vector<EntryPointer>& entries) {
  std::string bytes = encode_segment_header({network_salt, previous});
  for (const EntryPointer& entry : entries) append_record(bytes, *entry, network_salt);
  return bytes;
}

}  // namespace

// An entry that does not outrank the winner's last is either in the winner's log or was never
// committed, as in an ordinary election.
std::optional<LogIndex> find_given_up_index(const TermIndex& log, const ReplicaSet& members) {
  const auto recovery = std::ranges::find_if(members.recoveries(), [&](const Recovery& each) {
    return Term{each.term()} > log.get_last_id().term;
  });
  if (recovery == members.recoveries().end()) return std::nullopt;
  const EntryId survivor{recovery->last_index(), Term{recovery->last_term()}};
  LogIndex first_index = log.get_base_index();
  for (const EntryId& term_end : log.get_term_ends()) {
    if (!is_log_current(survivor, term_end)) {
      return term_end.term == survivor.term ? std::max(first_index, survivor.index + 1)
                                            : first_index;
    }
    first_index = term_end.index + 1;
  }
  return std::nullopt;
}

DiscardedEntries::DiscardedEntries(MemberContext& context)
    : context_(context),
      directory_(context.options.directory + "/discarded-entries"),
      file_count_(context.runtime.get_metrics().get_gauge(
          "waybill_discarded_entry_files",
          "Files of entries that a recovery has given up, until an operator deletes them")),
      saved_(context.runtime),
      tasks_(context.runtime, WorkClass::point) {}

void DiscardedEntries::start() { tasks_.spawn(watch_files()); }

Task<Result<std::size_t>> DiscardedEntries::save_entries(std::shared_ptr<Log> log,
                                                         LogIndex first_index) {
  Runtime& runtime = context_.runtime;
  const EntryId last = to_entry_id(log->get_last_position());
  std::size_t command_count = 0;
  for (LogIndex index = first_index; index <= last.index;) {
    const std::optional<Term> previous_term = log->get_term_index().find_term(index - 1);
    if (!previous_term || index > log->get_last_index())
      co_return make_error(ErrorCode::log_trimmed, "the log no longer holds index {}", index);
    const EntryId previous{index - 1, *previous_term};
    std::string path = fmt::format("{}/{}-{}.segment", directory_, last.term, index);
    CO_ASSIGN_OR_RETURN(std::vector<EntryPointer> entries, co_await read_file_entries(*log, index));
    index += entries.size();
    command_count += std::ranges::count(entries, EntryKind::command, &Entry::kind);
    if (command_count == 0) continue;
    auto write = [&file_system = runtime.get_file_system(), directory = directory_,
                  path = std::move(path), previous, entries = std::move(entries)]() -> Status {
      RETURN_IF_ERROR(file_system.create_directories(directory));
      return replace_file(file_system, path, encode_segment(previous, entries));
    };
    CO_RETURN_IF_ERROR(co_await run_in_background(runtime, ThreadPool::bulk, std::move(write)));
  }
  if (command_count == 0) co_return command_count;
  WAYBILL_LOG(runtime, error, "entries_discarded",
              "a recovery has given up the entries from {} to {}, of which {} are writes that may "
              "have been acknowledged; they are saved in {}",
              first_index, last.index, command_count, directory_);
  co_await list_files();
  saved_.notify_all();
  co_return command_count;
}

Task<> DiscardedEntries::list_files() {
  auto list = [&file_system = context_.runtime.get_file_system(), directory = directory_] {
    return file_system.list_directory(directory);
  };
  const Result<std::vector<std::string>> names =
      co_await run_in_background(context_.runtime, ThreadPool::bulk, std::move(list));
  if (!names.ok() && names.error().code != ErrorCode::not_found) co_return;
  paths_.clear();
  if (names.ok()) {
    for (const std::string& name : *names) paths_.push_back(directory_ + "/" + name);
  }
  file_count_.set_value(double(paths_.size()));
}

Task<> DiscardedEntries::watch_files() {
  while (true) {
    co_await list_files();
    co_await saved_.wait(paths_.empty() ? no_deadline
                                        : context_.runtime.get_deadline_after(listing_interval));
  }
}

}  // namespace waybill::replication
