#include "replication/control/restart_marker.h"

#include <algorithm>

#include "base/bytes.h"

namespace waybill::replication {
namespace {

// The body is term:8 vote_hash:8 entry_index:8 entry_term:8 commit_index:8 disk_epoch:8, and then
// name_hash:8 disk_epoch:8 for each witnessed member.
constexpr std::size_t own_field_count = 6;
constexpr std::size_t body_bytes = 8 * (own_field_count + 2 * std::size_t{max_member_count});
// A marker of release b21c06d ends after entry_term.
constexpr std::size_t first_body_bytes = 32;
// Of a second sealed record, reserved_time:8, which earlier releases neither read nor write.
constexpr std::size_t time_record_offset = sealed_header_bytes + body_bytes;
// Of a third sealed record, which ends with the file: a MarkerDepositList.
constexpr std::size_t deposit_record_offset =
    time_record_offset + sealed_header_bytes + sizeof(HybridTime);

std::uint64_t hash_vote(const std::string& voted_name) {
  return voted_name.empty() ? 0 : compute_checksum(voted_name);
}

}  // namespace

Status RestartMarker::open(const std::string& path) {
  FileSystem& file_system = runtime_.get_file_system();
  RETURN_IF_ERROR(file_system.create_directories(path.substr(0, path.rfind('/'))));
  ASSIGN_OR_RETURN(file_, file_system.open_file(path, OpenMode::read_write));
  return {};
}

Result<DiskState> RestartMarker::validate_disk(const HardState& hard_state, const TermIndex& log,
                                               LogIndex applied_index) {
  ASSIGN_OR_RETURN(const std::string bytes, file_->read_at(0, sealed_header_bytes + body_bytes));
  const Result<std::string_view> body = unseal_bytes(bytes);
  if (!body.ok() && body.error().code != ErrorCode::corruption) return body.error();

  DiskState disk;
  disk.recovery_reason = "there is no restart marker, as after a reboot or at the first start";
  if (!body.ok() || (body->size() != body_bytes && body->size() != first_body_bytes)) return disk;
  const auto load_field = [&](std::size_t index) {
    return load_little_endian<std::uint64_t>(body->data() + index * sizeof(std::uint64_t));
  };
  const Term term{load_field(0)};
  const bool has_vote = load_field(1) == 0 || load_field(1) == hash_vote(hard_state.voted_name);
  const EntryId entry{load_field(2), Term{load_field(3)}};
  disk.marker.set_entry_index(entry.index);
  disk.marker.set_entry_term(to_underlying(entry.term));
  disk.recovery_reason = "the restart marker is from an earlier release and has no disk epoch";
  if (body->size() == first_body_bytes) return disk;

  disk.marker.set_commit_index(load_field(4));
  disk.epoch = load_field(5);
  for (std::size_t index = own_field_count; MemberEpoch & witnessed : disk.witnessed_epochs) {
    witnessed = {load_field(index), load_field(index + 1)};
    index += 2;
  }
  if (hard_state.term < term || (hard_state.term == term && !has_vote)) {
    WAYBILL_PROBE(runtime_, "marker_detected_lost_vote");
    disk.recovery_reason = fmt::format("the disk lacks this member's vote of term {}", term);
  } else if (entry.index > applied_index && !log.contains(entry)) {
    WAYBILL_PROBE(runtime_, "marker_detected_lost_entry");
    disk.recovery_reason = fmt::format(
        "the disk lacks the acknowledged entry of index {} and term {}", entry.index, entry.term);
  } else {
    WAYBILL_PROBE(runtime_, "restart_validated_by_marker");
    inherited_commit_index_ = disk.inherited_commit_index = disk.marker.commit_index();
    disk.is_recovering = false;
    disk.marker.Clear();
    RETURN_IF_ERROR(restore_clock());
  }
  return disk;
}

Status RestartMarker::restore_clock() {
  ASSIGN_OR_RETURN(const std::string bytes,
                   file_->read_at(time_record_offset, sealed_header_bytes + sizeof(HybridTime)));
  const Result<std::string_view> body = unseal_bytes(bytes);
  if (body.ok() && body->size() == sizeof(HybridTime)) {
    runtime_.get_hybrid_clock().observe_time(
        HybridTime{load_little_endian<std::uint64_t>(body->data())});
  }
  return {};
}

// The reservation limits this to about one write per second.
void RestartMarker::reserve_time() {
  const HybridTime time = runtime_.get_hybrid_clock().get_time();
  if (time <= reserved_time_) return;
  reserved_time_ = get_reservation_end({.time = time});
  std::string body;
  append_little_endian(body, reserved_time_);
  write_record(time_record_offset, body);
}

void RestartMarker::update(const HardState& durable_state, EntryId durable_entry,
                           LogIndex commit_index, const DiskState& disk) {
  reserve_time();
  Contents contents{durable_state, durable_entry, disk.epoch, disk.witnessed_epochs};
  if (written_ == contents) return;
  if (written_ && written_->disk_epoch != disk.epoch) inherited_commit_index_ = 0;
  written_ = std::move(contents);
  std::string body;
  body.reserve(body_bytes);
  append_little_endian(body, durable_state.term);
  append_little_endian(body, hash_vote(durable_state.voted_name));
  append_little_endian(body, durable_entry.index);
  append_little_endian(body, durable_entry.term);
  append_little_endian(body, std::max(commit_index, inherited_commit_index_));
  append_little_endian(body, disk.epoch);
  for (const MemberEpoch& witnessed : disk.witnessed_epochs) {
    append_little_endian(body, witnessed.name_hash);
    append_little_endian(body, witnessed.disk_epoch);
  }
  write_record(0, body);
}

Result<std::string> RestartMarker::remove_own_records() {
  reserve_time();
  ASSIGN_OR_RETURN(std::string records, file_->read_at(0, deposit_record_offset));
  RETURN_IF_ERROR(file_->write_at(0, std::string(deposit_record_offset, '\0')));
  return records;
}

void RestartMarker::write_own_records(std::string_view records) {
  written_.reset();
  reserved_time_ = {};
  check_write(file_->write_at(0, records.substr(0, deposit_record_offset)));
}

Result<std::string> RestartMarker::read_deposits() {
  ASSIGN_OR_RETURN(const std::uint64_t file_bytes, file_->get_size());
  if (file_bytes <= deposit_record_offset) return std::string();
  ASSIGN_OR_RETURN(const std::string bytes,
                   file_->read_at(deposit_record_offset, file_bytes - deposit_record_offset));
  const Result<std::string_view> body = unseal_bytes(bytes);
  return body.ok() ? std::string(*body) : std::string();
}

// A crash between the two calls leaves an invalid record, which only loses the deposits.
void RestartMarker::write_deposits(std::string_view body) {
  write_record(deposit_record_offset, body);
  check_write(file_->truncate(deposit_record_offset + sealed_header_bytes + body.size()));
}

void RestartMarker::write_record(std::uint64_t offset, std::string_view body) {
  check_write(file_->write_at(offset, seal_bytes(body)));
}

void RestartMarker::check_write(const Status& status) {
  if (!status.ok()) {
    runtime_.stop_on_fatal_error("cannot write the restart marker: " + status.error().message);
  }
}

}  // namespace waybill::replication
