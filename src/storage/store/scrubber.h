#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "runtime/backoff.h"
#include "runtime/task_group.h"
#include "storage/disk/data_directory.h"

namespace waybill::storage {

// For repeating an operation that damage has failed, in case its cause was temporary.
inline Backoff make_damage_backoff() { return {1s, 1min}; }

// Verifies an engine's files in the background, and knows whether they are damaged.
//
// Damage begins with a failed read or verification, and a marker file carries it across restarts.
// It ends when a pass that began after the last failure has verified every file.
class Scrubber {
 public:
  // A periodic pass is spread over `interval`. `damage_changed` outlives the Scrubber.
  Scrubber(Runtime& runtime, std::shared_ptr<const DataDirectory> directory, Duration interval,
           Condition& damage_changed);

  // Forgets the previous engine and its damage.
  void watch_engine(const OpenedEngine& opened);

  const Error* find_damage() const { return damage_ ? &*damage_ : nullptr; }
  void report_damage(const Error& error);
  // Starts a pass without pauses.
  void request_pass();
  // Suspends until that pass has ended, or there is damage.
  Task<> wait_for_requested_pass();

  Task<Status> verify_file(std::string directory, std::string name, bool is_paced = true);

 private:
  Task<> run_passes();
  // Returns `cancelled` if a request interrupts a periodic pass.
  Task<Status> run_pass(bool is_requested);
  Task<std::vector<EngineFile>> list_files();
  Task<> update_marker();
  bool is_pass_requested() const { return finished_request_count_ < request_count_; }

  Runtime& runtime_;
  std::shared_ptr<const DataDirectory> directory_;
  Duration interval_;
  Condition& damage_changed_;
  std::shared_ptr<Engine> engine_;
  std::uint64_t generation_ = 0;
  std::optional<Error> damage_;
  // The file that failed its verification last. A requested pass starts with it.
  std::string damaged_name_;
  bool has_marker_ = false;
  std::uint64_t request_count_ = 0;
  std::uint64_t finished_request_count_ = 0;
  Condition pass_requested_;
  Counter& verified_bytes_;
  TaskGroup tasks_;
};

}  // namespace waybill::storage
