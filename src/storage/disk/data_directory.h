#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/file_system.h"
#include "storage/store/chunked_values.h"
#include "storage/values/options.h"

namespace waybill::storage {

class ValueFileEngine;

struct Checkpoint {
  std::string directory;
  AppliedPosition position;
  // Sorted by name.
  std::vector<EngineFile> files;
};

struct OpenedEngine {
  std::shared_ptr<Engine> engine;
  // The same object, or null if it did not open.
  std::shared_ptr<ValueFileEngine> value_files;
  std::shared_ptr<const EngineSnapshot> snapshot;
  std::shared_ptr<ChunkedValues> chunked_values = std::make_shared<ChunkedValues>();
  AppliedPosition position;
  std::uint64_t generation = 0;
  // If set, the engine did not open, and `engine` is a substitute whose operations fail.
  std::optional<Error> open_error;
  // An earlier process found damage in this generation.
  bool has_damage_marker = false;
  // Of the obsolete files, which only take space.
  Status removal_status;
};

// True for the failures that a store outlasts, because they may end without a restart.
inline bool is_recoverable(const Error& error) {
  return error.code == ErrorCode::corruption || error.code == ErrorCode::out_of_disk_space;
}

// Returns the value of the empty key: the format version and `position`.
std::string encode_metadata(const AppliedPosition& position, bool has_value_files = false);

// Succeeds if the caller's log can repeat every write after `position`. Blocks, on any thread.
using LogCheck = std::function<Status(const AppliedPosition& position)>;

// Returns an empty function if `check_log` is empty.
EngineResources::StateCheck make_state_check(LogCheck check_log, std::string path);

// The files of a Store. Every method but the getters blocks; most may not run concurrently.
//
//   engine-<generation>/   the highest generation is current, so a rename installs a checkpoint
//     EMPTY                marks an engine at index 0, which is created again if it does not open
//   staging/               a checkpoint that is being received
//   assembling/            see StateAssembler
//   discarded-<number>/    what could not be removed
//   installing/            a received checkpoint that is being verified
//   checkpoints/<number>/  checkpoints that are being sent
//   ballast                see Ballast
//   damaged-<generation>   marks a generation that must be verified before it is trusted
class DataDirectory {
 public:
  DataDirectory(FileSystem& file_system, std::string path, EngineFactory engine_factory,
                EngineResources resources, const ValueFileOptions& value_file_options = {});

  // Damage and a full disk are no failures: they set OpenedEngine::open_error.
  Result<OpenedEngine> open_current_engine();
  // Must succeed before each Engine::write that brings the current engine to `position`.
  Status prepare_write(const AppliedPosition& position);
  Result<Checkpoint> create_checkpoint(Engine& engine);
  std::string get_staging_path() const { return path_ + "/staging"; }
  std::string get_assembly_path() const { return path_ + "/assembling"; }
  std::string get_engine_path(std::uint64_t generation) const;
  const std::string& get_path() const { return path_; }
  // Reads a file of an engine or of a checkpoint, and verifies its checksums. Thread-safe.
  Status verify_file(const std::string& directory, const std::string& name, bool is_paced) const;
  // Moves the staged checkpoint to installing/ and checks that it opens at `position`.
  Status open_staged_checkpoint(const AppliedPosition& position);
  // Makes the verified checkpoint the current generation. After a failure, either may be current.
  Result<OpenedEngine> install_verified_checkpoint();
  // Tries each older generation and each discarded directory, and returns the last failure.
  Status remove_obsolete_files();
  // Creates an empty engine at get_assembly_path(), which must not exist. Thread-safe.
  Result<std::unique_ptr<ValueFileEngine>> open_assembly_engine() const;
  // Removes `path`, or renames it if it holds a file that cannot be removed. Thread-safe.
  Status discard_path(const std::string& path) const;
  // Creates or removes the damage marker of `generation`. Thread-safe.
  Status set_damage_marker(std::uint64_t generation, bool is_damaged) const;

 private:
  std::string get_damage_marker_path(std::uint64_t generation) const;
  std::string get_empty_marker_path() const;
  Result<OpenedEngine> open_generation();
  Result<OpenedEngine> open_engine(const std::string& path);
  Result<std::unique_ptr<ValueFileEngine>> open_value_files(const std::string& path,
                                                            const EngineResources& resources) const;

  FileSystem& file_system_;
  std::string path_;
  EngineFactory engine_factory_;
  EngineResources resources_;
  ValueFileOptions value_file_options_;
  // Gives each opened engine another random seed.
  mutable std::atomic<std::uint64_t> opening_count_ = 0;
  std::uint64_t generation_ = 1;
  std::uint64_t checkpoint_count_ = 0;
  bool is_empty_marker_removed_ = false;
};

}  // namespace waybill::storage
