#include "replication/ballot.h"

#include "runtime/executor.h"

namespace waybill::replication {
namespace {

// The marker's body is term:8 vote_hash:8 entry_index:8 entry_term:8. The vote file's body is
// term:8 voted_name.
constexpr std::size_t marker_body_bytes = 32;

std::uint64_t hash_vote(const std::string& voted_name) {
  return voted_name.empty() ? 0 : compute_checksum(voted_name);
}

bool is_lost_file(const Error& error) {
  return error.code == ErrorCode::not_found || error.code == ErrorCode::corruption;
}

Result<std::string> read_sealed_file(FileSystem& file_system, const std::string& path,
                                     std::size_t min_body_bytes) {
  ASSIGN_OR_RETURN(const std::string bytes, read_file(file_system, path));
  ASSIGN_OR_RETURN(const std::string_view body, unseal_bytes(bytes));
  if (body.size() < min_body_bytes) return make_error(ErrorCode::corruption, "{} is short", path);
  return std::string(body);
}

}  // namespace

Ballot::Ballot(Runtime& runtime, const Options& options)
    : runtime_(runtime),
      vote_path_(options.directory + "/vote"),
      marker_path_(options.marker_path),
      vote_changed_(runtime),
      vote_written_(runtime),
      tasks_(runtime) {}

Task<Status> Ballot::open(const LogOutline& log, LogIndex applied_index) {
  CO_RETURN_IF_ERROR(co_await run_in_background(runtime_, Lane::log, [&] { return read_files(); }));
  current_ = durable_;
  durable_entry_ = log.get_last_id();
  tasks_.spawn(run_writer());

  const Status vouched = check_marker(log, applied_index);
  if (vouched.ok()) {
    WAYBILL_PROBE(runtime_, "restart_vouched_by_marker");
    end_recovery();
  } else if (vouched.error().code == ErrorCode::unsupported_format) {
    co_return vouched;
  } else {
    recovery_reason_ = vouched.error().message;
    WAYBILL_LOG(runtime_, info, "recovery_started", "{}", recovery_reason_);
  }
  // The vote file may be older than the log, or lost.
  if (durable_entry_.term > current_.term) set_vote(durable_entry_.term, {});
  co_return Status();
}

Status Ballot::read_files() {
  FileSystem& file_system = runtime_.get_file_system();
  const Result<std::string> body = read_sealed_file(file_system, vote_path_, sizeof(Term));
  if (body.ok()) {
    durable_ = {load_little_endian<Term>(body->data()), body->substr(sizeof(Term))};
    // A killed process may have renamed the file without syncing its directory.
    RETURN_IF_ERROR(file_system.sync_directory(vote_path_.substr(0, vote_path_.rfind('/'))));
  } else if (!is_lost_file(body.error())) {
    return body.error();
  }
  RETURN_IF_ERROR(file_system.create_directories(marker_path_.substr(0, marker_path_.rfind('/'))));
  ASSIGN_OR_RETURN(marker_file_, file_system.open_file(marker_path_, OpenMode::read_write));
  return {};
}

Status Ballot::check_marker(const LogOutline& log, LogIndex applied_index) {
  const Result<std::string> body =
      read_sealed_file(runtime_.get_file_system(), marker_path_, marker_body_bytes);
  if (!body.ok()) {
    if (!is_lost_file(body.error())) return body.error();
    return make_error(ErrorCode::recovering,
                      "there is no restart marker, as after a reboot or at the first start");
  }
  const auto term = load_little_endian<Term>(body->data());
  const auto vote_hash = load_little_endian<std::uint64_t>(body->data() + 8);
  const EntryId entry{load_little_endian<LogIndex>(body->data() + 16),
                      load_little_endian<Term>(body->data() + 24)};
  const bool has_vote = vote_hash == 0 || vote_hash == hash_vote(durable_.voted_name);
  if (durable_.term < term || (durable_.term == term && !has_vote)) {
    WAYBILL_PROBE(runtime_, "marker_detected_lost_vote");
    return make_error(ErrorCode::recovering, "the disk lacks this member's vote of term {}", term);
  }
  if (entry.index > applied_index && !log.contains(entry)) {
    WAYBILL_PROBE(runtime_, "marker_detected_lost_entry");
    return make_error(ErrorCode::recovering,
                      "the disk lacks the acknowledged entry of index {} and term {}", entry.index,
                      entry.term);
  }
  return {};
}

void Ballot::set_vote(Term term, std::string voted_name) {
  CHECK(term >= current_.term, "term={} is below the current term {}", term, current_.term);
  current_ = {term, std::move(voted_name)};
  vote_changed_.notify_all();
}

Task<> Ballot::wait_until_durable() {
  while (durable_ != current_) co_await vote_written_.wait();
}

void Ballot::end_recovery() {
  is_recovering_ = false;
  write_marker();
}

void Ballot::set_durable_entry(EntryId id) {
  if (std::exchange(durable_entry_, id) != id) write_marker();
}

void Ballot::write_marker() {
  if (is_recovering_) return;
  std::string body;
  body.reserve(marker_body_bytes);
  append_little_endian(body, durable_.term);
  append_little_endian(body, hash_vote(durable_.voted_name));
  append_little_endian(body, durable_entry_.index);
  append_little_endian(body, durable_entry_.term);
  const Status written = marker_file_->write_at(0, seal_bytes(body));
  if (!written.ok()) {
    runtime_.stop_on_fatal_error("cannot write the restart marker: " + written.error().message);
  }
}

Task<> Ballot::run_writer() {
  FileSystem& file_system = runtime_.get_file_system();
  while (true) {
    while (durable_ == current_) co_await vote_changed_.wait();
    const Vote vote = current_;
    std::string body;
    append_little_endian(body, vote.term);
    body.append(vote.voted_name);
    const Status written = co_await run_in_background(runtime_, Lane::log, [&] {
      return replace_file(file_system, vote_path_, seal_bytes(body));
    });
    if (!written.ok()) {
      runtime_.stop_on_fatal_error("cannot write the vote: " + written.error().message);
      co_return;
    }
    durable_ = vote;
    write_marker();
    vote_written_.notify_all();
  }
}

}  // namespace waybill::replication
