#pragma once

#include <memory>
#include <string>

#include "replication/core/types.h"
#include "replication/log/segment.h"
#include "replication/options.h"
#include "runtime/condition.h"
#include "storage/disk/ballast.h"

namespace waybill::replication {

// The file `vote` in the data directory. It has two slots, overwritten in turn, so a torn write
// leaves the previous state and a sync changes no file system metadata.
class HardStateFile {
 public:
  HardStateFile(Runtime& runtime, const Options& options, std::shared_ptr<storage::Ballast> ballast)
      : runtime_(runtime), options_(options), ballast_(std::move(ballast)), mutex_(runtime) {}

  // Creates the file if it is missing.
  Task<Status> open();
  const HardState& get_durable_state() const { return contents_.state; }
  // Waits while the disk is full.
  Task<Status> write_state(HardState state);
  // See TimeReservation.
  HybridTime get_reserved_time() const { return contents_.reserved_time; }
  Task<Status> raise_reserved_time(HybridTime time);

 private:
  struct Contents {
    std::shared_ptr<SynchronousFile> file;
    HardState state;
    HybridTime reserved_time{};
    std::size_t next_slot = 0;
  };

  static Result<Contents> read_contents(FileSystem& file_system, const std::string& directory,
                                        bool use_direct_io);
  // Requires mutex_.
  Task<Status> write_slot(HardState state, HybridTime reserved_time);

  Runtime& runtime_;
  const Options& options_;
  std::shared_ptr<storage::Ballast> ballast_;
  Contents contents_;
  Mutex mutex_;
};

}  // namespace waybill::replication
