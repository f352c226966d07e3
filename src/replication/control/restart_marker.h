#pragma once

#include <memory>
#include <optional>
#include <string>

#include "replication/core/types.h"
#include "replication/log/term_index.h"
#include "runtime/file_system.h"
#include "runtime/runtime.h"

namespace waybill::replication {

// A memory-backed file outside the data directory that names what the member has acknowledged. It
// is written after each sync and before the acknowledgement, and never while recovering. So a disk
// that holds all that the marker names has lost nothing, unless the member has since recovered on
// another host: the marker's disk epoch lets the other members detect that.
class RestartMarker {
 public:
  explicit RestartMarker(Runtime& runtime) : runtime_(runtime) {}

  Status open(const std::string& path);
  // Compares the marker with the disk, all of which is durable. Entries through `applied_index`
  // need not be in `log`.
  Result<DiskState> validate_disk(const HardState& hard_state, const TermIndex& log,
                                  LogIndex applied_index);
  // Writes the marker unless only `commit_index` has changed. Also records a time that the hybrid
  // clock has not passed, from which validate_disk continues it. A failed write stops the node.
  void update(const HardState& durable_state, EntryId durable_entry, LogIndex commit_index,
              const DiskState& disk);

  // For MarkerDeposits. After remove_own_records, the file validates no disk.
  Result<std::string> remove_own_records();
  void write_own_records(std::string_view records);
  // Returns the body of the last write_deposits to this file, or an empty string.
  Result<std::string> read_deposits();
  void write_deposits(std::string_view body);

 private:
  struct Contents {
    HardState hard_state;
    EntryId entry;
    std::uint64_t disk_epoch = 0;
    MemberEpochs witnessed_epochs;

    bool operator==(const Contents&) const = default;
  };

  Status restore_clock();
  void reserve_time();
  void write_record(std::uint64_t offset, std::string_view body);
  void check_write(const Status& status);

  Runtime& runtime_;
  std::unique_ptr<File> file_;
  std::optional<Contents> written_;
  // From a marker that validated the disk. It may exceed what this process knows to be committed.
  LogIndex inherited_commit_index_ = 0;
  // A primary's read covers a time that is in no entry, but in the clocks of a quorum.
  HybridTime reserved_time_{};
};

}  // namespace waybill::replication
