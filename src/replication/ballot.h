#pragma once

#include <memory>
#include <optional>
#include <string>

#include "replication/log/outline.h"
#include "replication/log/segment.h"
#include "replication/options.h"
#include "replication/protocol.pb.h"
#include "runtime/file_system.h"
#include "runtime/task_group.h"

namespace waybill::replication {

// A member's term and vote, and whether its disk can be trusted to hold what it acknowledged.
//
// The term and vote are stored in the data directory. The marker, a memory-backed file elsewhere,
// repeats them together with the last durable log entry. It is written after each sync and before
// the acknowledgement, and never while recovering, so a disk that holds all that the marker names
// has lost nothing, unless the member has since recovered on another host. The marker therefore
// also holds the disk epoch that the set assigned to this recovery. A failed write stops the node.
class Ballot {
 public:
  Ballot(Runtime& runtime, const Options& options);

  // Loads the term and vote, and ends the recovering state if the marker covers them and
  // `log`, all of which is durable. Entries through `applied_index` need not be in the log.
  Task<Status> open(const LogOutline& log, LogIndex applied_index);

  Term get_term() const { return current_.term; }
  // Empty if this member has not voted in the term.
  const std::string& get_voted_name() const { return current_.voted_name; }
  // Takes effect at once. Nothing may rely on it before wait_until_durable returns.
  void set_vote(Term term, std::string voted_name);
  Task<> wait_until_durable();

  bool is_recovering() const { return is_recovering_; }
  // Why the marker did not validate the disk.
  const std::string& get_recovery_reason() const { return recovery_reason_; }
  // Empty unless the member is recovering.
  const MarkerEvidence& get_marker_evidence() const { return marker_evidence_; }
  void end_recovery();
  // Ends the recovery under a new disk epoch, whatever the disk lacks.
  void trust_disk();
  // True from trust_disk until the set has recorded the new disk epoch.
  bool is_trusted_by_operator() const { return is_trusted_by_operator_; }

  // While recovering, the highest epoch that is known to have been assigned to this member.
  std::uint64_t get_disk_epoch() const { return disk_epoch_; }
  // Takes note of this member's epoch in some log. A higher one starts a recovery.
  void observe_disk_epoch(std::uint64_t disk_epoch);
  // The next marker records `index`.
  void set_commit_index(LogIndex index) { commit_index_ = index; }
  // Call whenever the log's durable entry changes, before acknowledging or truncating it.
  void set_durable_entry(EntryId id);

 private:
  struct Vote {
    Term term{};
    std::string voted_name;

    // A later vote compares greater.
    auto operator<=>(const Vote&) const = default;
  };

  Status read_files();
  Status check_marker(const LogOutline& log, LogIndex applied_index);
  void begin_recovery(std::string reason);
  void write_marker();
  Task<> run_writer();

  Runtime& runtime_;
  const Options& options_;
  std::optional<SynchronousFile> vote_file_;
  std::size_t next_slot_ = 0;
  std::unique_ptr<File> marker_file_;
  Vote current_;
  Vote durable_;
  EntryId durable_entry_;
  LogIndex commit_index_ = 0;
  std::uint64_t disk_epoch_ = 0;
  MarkerEvidence marker_evidence_;
  bool is_trusted_by_operator_ = false;
  bool is_recovering_ = true;
  std::string recovery_reason_ = "the member is starting";
  Condition vote_changed_;
  Condition vote_written_;
  TaskGroup tasks_;
};

}  // namespace waybill::replication
