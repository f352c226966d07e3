#pragma once

#include <optional>
#include <string>
#include <vector>

#include "backup/manifest.pb.h"
#include "base/hybrid_clock.h"
#include "runtime/file_system.h"

// Combines a backup with an archive, without a cluster. Every function blocks.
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

Result<ArchiveSummary> summarize_archive(FileSystem& file_system, const Manifest& manifest,
                                         const std::string& archive);

struct RollForwardOptions {
  std::string backup_directory;
  std::string archive;
  // An empty or missing directory.
  std::string output_directory;
  // The result holds exactly the changes up to this time.
  HybridTime end_time{};
  // If not empty, the result holds only the collection that has this name at `end_time`.
  std::string collection;
  // About this much memory holds the documents that are replayed at once.
  std::uint64_t partition_bytes = 256 << 20;
  // A random number; see DirectoryClaim.
  std::uint64_t nonce = 0;
};

// Writes the backup that would have been taken at options.end_time. Fails if the archive has a gap.
Result<Manifest> roll_forward(FileSystem& file_system, const Manifest& manifest,
                              const RollForwardOptions& options);

}  // namespace waybill::backup
