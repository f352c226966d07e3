#include "replication/ballot.h"

#include "runtime/executor.h"

namespace waybill::replication {
namespace {

// The marker's body is term:8 vote_hash:8 entry_index:8 entry_term:8 commit_index:8 disk_epoch:8.
constexpr std::size_t marker_body_bytes = 48;
// A marker of release b21c06d ends after entry_term.
constexpr std::size_t first_marker_body_bytes = 32;
// The vote file has two slots, overwritten in turn, so a torn write leaves the previous vote and a
// sync changes no file system metadata. A slot's body is term:8 voted_name, padded with zeros.
constexpr std::size_t slot_count = 2;
constexpr std::size_t slot_bytes = direct_io_alignment;

std::uint64_t hash_vote(const std::string& voted_name) {
  return voted_name.empty() ? 0 : compute_checksum(voted_name);
}

}  // namespace

Ballot::Ballot(Runtime& runtime, const Options& options)
    : runtime_(runtime),
      options_(options),
      vote_changed_(runtime),
      vote_written_(runtime),
      tasks_(runtime) {}

Task<Status> Ballot::open(const LogOutline& log, LogIndex applied_index) {
  CO_RETURN_IF_ERROR(co_await run_in_background(runtime_, Lane::log, [&] { return read_files(); }));
  current_ = durable_;
  durable_entry_ = log.get_last_id();
  tasks_.spawn(run_writer());

  const Status marker_status = check_marker(log, applied_index);
  if (marker_status.ok()) {
    WAYBILL_PROBE(runtime_, "restart_validated_by_marker");
    end_recovery();
  } else if (marker_status.error().code == ErrorCode::unsupported_format) {
    co_return marker_status;
  } else {
    begin_recovery(marker_status.error().message);
  }
  // The vote file may be older than the log, or lost.
  if (durable_entry_.term > current_.term) set_vote(durable_entry_.term, {});
  co_return Status();
}

Status Ballot::read_files() {
  FileSystem& file_system = runtime_.get_file_system();
  const std::string path = options_.directory + "/vote";
  // Creates the file, and syncs what a killed process left in the page cache.
  RETURN_IF_ERROR(truncate_file(file_system, path, slot_count * slot_bytes));
  RETURN_IF_ERROR(file_system.sync_directory(options_.directory));
  ASSIGN_OR_RETURN(const std::string bytes, read_file(file_system, path));
  for (std::size_t slot = 0; slot < slot_count; ++slot) {
    const auto body = unseal_bytes(std::string_view(bytes).substr(slot * slot_bytes, slot_bytes));
    if (!body.ok() && body.error().code != ErrorCode::corruption) return body.error();
    if (!body.ok()) continue;
    const std::string_view name = body->substr(sizeof(Term));
    const Vote vote{load_little_endian<Term>(body->data()),
                    std::string(name.substr(0, name.find('\0')))};
    if (vote > durable_) {
      durable_ = vote;
      next_slot_ = (slot + 1) % slot_count;
    }
  }
  ASSIGN_OR_RETURN(vote_file_, SynchronousFile::open(file_system, path, options_.use_direct_io));

  const std::string& marker_path = options_.marker_path;
  RETURN_IF_ERROR(file_system.create_directories(marker_path.substr(0, marker_path.rfind('/'))));
  ASSIGN_OR_RETURN(marker_file_, file_system.open_file(marker_path, OpenMode::read_write));
  return {};
}

Status Ballot::check_marker(const LogOutline& log, LogIndex applied_index) {
  ASSIGN_OR_RETURN(const std::string bytes,
                   marker_file_->read_at(0, sealed_header_bytes + marker_body_bytes));
  const Result<std::string_view> body = unseal_bytes(bytes);
  if (!body.ok() && body.error().code != ErrorCode::corruption) return body.error();
  if (!body.ok() ||
      (body->size() != marker_body_bytes && body->size() != first_marker_body_bytes)) {
    return make_error(ErrorCode::recovering,
                      "there is no restart marker, as after a reboot or at the first start");
  }
  const auto term = load_little_endian<Term>(body->data());
  const auto vote_hash = load_little_endian<std::uint64_t>(body->data() + 8);
  const EntryId entry{load_little_endian<LogIndex>(body->data() + 16),
                      load_little_endian<Term>(body->data() + 24)};
  marker_evidence_.set_entry_index(entry.index);
  marker_evidence_.set_entry_term(to_underlying(entry.term));
  if (body->size() == first_marker_body_bytes) {
    return make_error(ErrorCode::recovering,
                      "the restart marker is from an earlier release and has no disk epoch");
  }
  commit_index_ = load_little_endian<LogIndex>(body->data() + 32);
  disk_epoch_ = load_little_endian<std::uint64_t>(body->data() + 40);
  marker_evidence_.set_commit_index(commit_index_);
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

void Ballot::begin_recovery(std::string reason) {
  is_recovering_ = true;
  recovery_reason_ = std::move(reason);
  WAYBILL_LOG(runtime_, info, "recovery_started", "{}", recovery_reason_);
}

void Ballot::end_recovery() {
  is_recovering_ = false;
  marker_evidence_.Clear();
  write_marker();
}

void Ballot::trust_disk() {
  is_trusted_by_operator_ = true;
  commit_index_ = 0;
  ++disk_epoch_;
  end_recovery();
}

void Ballot::observe_disk_epoch(std::uint64_t disk_epoch) {
  if (disk_epoch == disk_epoch_) is_trusted_by_operator_ = false;
  if (disk_epoch <= disk_epoch_) return;
  const std::uint64_t own_epoch = std::exchange(disk_epoch_, disk_epoch);
  if (is_trusted_by_operator_) {
    trust_disk();
  } else if (!is_recovering_) {
    WAYBILL_PROBE(runtime_, "superseded_disk_refused");
    begin_recovery(fmt::format(
        "this disk has epoch {}, and the member has since run on another disk with epoch {}",
        own_epoch, disk_epoch));
  }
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
  append_little_endian(body, commit_index_);
  append_little_endian(body, disk_epoch_);
  const Status written = marker_file_->write_at(0, seal_bytes(body));
  if (!written.ok()) {
    runtime_.stop_on_fatal_error("cannot write the restart marker: " + written.error().message);
  }
}

Task<> Ballot::run_writer() {
  while (true) {
    while (durable_ == current_) co_await vote_changed_.wait();
    const Vote vote = current_;
    std::string body;
    append_little_endian(body, vote.term);
    body.append(vote.voted_name).resize(slot_bytes - sealed_header_bytes);
    AlignedBuffer buffer;
    buffer.reset(slot_bytes).append(seal_bytes(body));
    const Status written = co_await run_in_background(runtime_, Lane::log, [&] {
      return vote_file_->write_at(next_slot_ * slot_bytes, buffer.get_bytes());
    });
    if (!written.ok()) {
      runtime_.stop_on_fatal_error("cannot write the vote: " + written.error().message);
      co_return;
    }
    durable_ = vote;
    next_slot_ = (next_slot_ + 1) % slot_count;
    write_marker();
    vote_written_.notify_all();
  }
}

}  // namespace waybill::replication
