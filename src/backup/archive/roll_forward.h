#pragma once

#include <optional>
#include <string>
#include <vector>

#include "backup/job.h"
#include "base/hybrid_clock.h"
#include "runtime/file_system.h"

// Combines a backup with an archive, without a cluster.
namespace waybill::backup {

// What an archive allows for one backup.
struct ArchiveSummary {
  struct Drop {
    std::string name;
    HybridTime time;
  };

  // The latest time up to which every replica set has been archived. There may be gaps before it.
  HybridTime end_time{};
  // The set whose changes end first.
  std::string limiting_set_name;
  std::vector<Drop> drops;
};

// Blocks.
Result<ArchiveSummary> summarize_archive(FileSystem& file_system, const Manifest& manifest,
                                         const std::string& archive);

struct RollForwardOptions {
  std::string backup_directory;
  std::string archive;
  // An empty or missing directory.
  std::string output_directory;
  // The result holds exactly the changes up to this time.
  HybridTime end_time{};
  // Accepts the lack of a collection whose drop began before the backup and ends after `end_time`.
  // The result's unfinished_drops then names it.
  bool accepts_unfinished_drop = true;
  // If not empty, the result holds only the collection that has this name at `end_time`.
  std::string collection;
  // How many shards, files or partitions are processed at once.
  std::size_t thread_count = 1;
  // About this much memory holds the documents that are replayed at once, unless the partitions'
  // buffers would then take more.
  std::uint64_t replay_bytes = 256 << 20;
  // Continues an interrupted roll-forward in output_directory, and records this one's progress.
  bool is_resumable = false;
  // The least time between two records. Each syncs the temporary files.
  Duration checkpoint_interval = 30s;
};

// Returns the end_time of the interrupted roll-forward in `output_directory`, if any. Blocks.
Result<std::optional<HybridTime>> find_interrupted_end_time(FileSystem& file_system,
                                                            const std::string& output_directory);

// Writes the backup that would have been taken at options.end_time. Fails if the archive has a gap.
Task<Result<Manifest>> roll_forward(Runtime& runtime, Manifest manifest,
                                    RollForwardOptions options);

// Fails if the result of a roll-forward lacks a collection that still existed at its time.
Status check_no_unfinished_drop(const Manifest& manifest);

// Deletes the files of `archive` that no roll-forward of this backup, or of a later one, needs.
// Returns their number. Blocks.
Result<std::size_t> prune_archive(FileSystem& file_system, const Manifest& manifest,
                                  const std::string& archive);

}  // namespace waybill::backup
