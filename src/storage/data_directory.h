#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "runtime/file_system.h"
#include "storage/engine.h"

namespace waybill::storage {

struct Checkpoint {
  struct File {
    std::string name;
    std::uint64_t size = 0;
  };

  std::string directory;
  AppliedPosition position;
  // Sorted by name.
  std::vector<File> files;
};

struct OpenedEngine {
  std::shared_ptr<Engine> engine;
  std::shared_ptr<const EngineSnapshot> snapshot;
  AppliedPosition position;
  std::uint64_t generation = 0;
  bool was_reset_after_corruption = false;
};

// Returns the value of the empty key: the format version and `position`.
std::string encode_metadata(const AppliedPosition& position);

// Returns a snapshot that keeps `engine` open.
std::shared_ptr<const EngineSnapshot> create_owning_snapshot(const std::shared_ptr<Engine>& engine);

// The files of a Store. Every method but get_staging_path blocks; most may not run concurrently.
//
//   engine-<generation>/   the highest generation is current, so a rename installs a checkpoint
//   staging/               a checkpoint that is being received
//   installing/            a received checkpoint that is being verified
//   checkpoints/<number>/  checkpoints that are being sent
//   damaged-<generation>   marks a generation in which a read found corruption
//   corrupt/               the last corrupt generation, kept for the operator
class DataDirectory {
 public:
  DataDirectory(FileSystem& file_system, std::string path, EngineFactory engine_factory,
                std::uint64_t engine_cache_bytes);

  Result<OpenedEngine> open_current_engine();
  Result<Checkpoint> create_checkpoint(Engine& engine);
  std::string get_staging_path() const { return path_ + "/staging"; }
  // Moves the staged checkpoint to installing/ and checks that it opens.
  Status verify_staged_checkpoint();
  // Makes the verified checkpoint the current generation. After a failure, either may be current.
  Result<OpenedEngine> install_verified_checkpoint();
  Status remove_obsolete_generations();
  // Makes the next open_current_engine set `generation` aside, if it is still current. Thread-safe.
  Status mark_damaged(std::uint64_t generation) const;

 private:
  std::string get_engine_path() const;
  std::string get_damage_marker_path(std::uint64_t generation) const;
  Result<OpenedEngine> open_engine(const std::string& path);
  Status replace_corrupt_generation();

  FileSystem& file_system_;
  std::string path_;
  EngineFactory engine_factory_;
  std::uint64_t engine_cache_bytes_;
  std::uint64_t generation_ = 1;
  std::uint64_t checkpoint_count_ = 0;
};

}  // namespace waybill::storage
