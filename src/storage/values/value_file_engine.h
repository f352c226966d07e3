#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "storage/values/garbage_estimator.h"
#include "storage/values/relocation.h"

namespace waybill::storage {

struct CollectionStep {
  enum class Next : std::uint8_t {
    // Another step has work to do.
    step,
    // Only a write can continue: any write, or one at once because more work waits behind it.
    write,
    urgent_write,
    nothing,
  };

  Next next = Next::nothing;
  // For the I/O budget.
  std::uint64_t io_bytes = 0;
};

struct ValueFileStatistics {
  std::uint64_t file_count = 0;
  std::uint64_t file_bytes = 0;
  // An estimate.
  std::uint64_t garbage_bytes = 0;
  // These two count from the engine's opening.
  std::uint64_t relocated_bytes = 0;
  std::uint64_t collected_file_count = 0;
  bool is_converting = false;
};

// An Engine that keeps large values in immutable files, so that compactions do not rewrite them.
// Another engine in the same directory, the *key engine*, holds the keys, the small values, the
// pointers and the Catalog. Its atomic batch is the only commit point. See journal/value_files.md.
//
// 1. A file and its name are synced before the batch that lists it.
// 2. Every pointer of a committed state names a file that this state lists.
// 3. A file is deleted only after the batch that removed it from the list has succeeded, and when
//    no snapshot of an earlier state remains.
// 4. Only write() changes pointers. A Relocation commits as a part of its next batch.
// 5. A delta keeps its key's record alive, so no batch that a Relocation's state lacks has a delta
//    on one of its victims.
//
// The methods block. Only run_collection_step and those that read may run beside another.
class ValueFileEngine final : public Engine {
 public:
  // Deletes the value files that an interrupted write left, but nothing if it fails or if a listed
  // file is missing. take_background_damage reports a missing or truncated file.
  static Result<std::unique_ptr<ValueFileEngine>> open(FileSystem& file_system,
                                                       const std::string& directory,
                                                       const EngineFactory& key_engine_factory,
                                                       const EngineResources& resources,
                                                       const ValueFileOptions& options);
  ~ValueFileEngine() override;

  // Until this is called, in this process or before an earlier write, the key engine holds every
  // value and nothing else.
  void enable_files();
  bool has_enabled_files() const { return pointer_tag_ != 0; }

  Status write(const EngineBatch& batch) override;
  std::unique_ptr<EngineSnapshot> create_snapshot() override;
  Status create_checkpoint(const std::string& directory) override;
  std::vector<EngineFile> list_files() override;
  Status verify_file_list() override { return key_engine_->verify_file_list(); }
  Duration get_read_stall() const override;
  EngineStatistics run_maintenance(bool is_disk_full) override;
  void request_full_compaction() override;
  Status take_background_damage() override;
  std::uint64_t get_excess_cache_bytes() const override;
  void stop_background_work() override;

  // Does a few milliseconds of garbage collection or conversion. A failure leaves the state as it
  // was. One caller at a time.
  Result<CollectionStep> run_collection_step(SpacePressure pressure);
  ValueFileStatistics get_statistics() const;

 private:
  class Commit;
  enum class RelocationPhase : std::uint8_t { running, finished, committing };
  struct EarlierState {
    std::weak_ptr<const ValueState> state;
    FileNumber last_file_number = 0;
    // While it lives, it keeps the victims of that collection on the disk.
    bool precedes_collection = false;
  };

  ValueFileEngine(FileSystem& file_system, const std::string& directory,
                  const EngineResources& resources, const ValueFileOptions& options);

  Status remove_unlisted_files();
  std::shared_ptr<const ValueState> get_state() const;
  std::shared_ptr<const ValueState> make_state(Catalog catalog) const;
  Result<std::unique_ptr<Commit>> prepare_commit(const EngineBatch& batch);
  std::vector<FileNumber> begin_deltas();
  void publish_commit(const EngineBatch& batch);
  void verify_file_sizes();
  void load_samples();
  void compact_converted_keys(bool is_compacting);

  // These are in garbage_collection.cc.
  Result<std::optional<std::uint64_t>> remove_retired_file();
  Status start_relocation(SpacePressure pressure);
  Result<std::uint64_t> advance_relocation(Relocation& relocation);
  void abandon_relocation(bool blames_victims);
  // These three require mutex_.
  CollectionStep::Next choose_next_step(SpacePressure pressure) const;
  // Call it before state_ is replaced.
  void record_earlier_state(bool commits_collection);
  // Returns the last file of the snapshots that have outlived a collection, or zero.
  FileNumber find_last_pinned_number() const;

  ValueDirectory directory_;
  std::unique_ptr<Engine> key_engine_;
  // Zero until the files are enabled. The catalog has it from the next write on.
  std::atomic<std::uint64_t> pointer_tag_ = 0;
  // Set from a write's preparation until it, or its repeat, has succeeded.
  std::unique_ptr<Commit> commit_;
  // Where verify_file_sizes and load_samples continue.
  FileNumber next_verified_number_ = 0;
  FileNumber next_sampled_number_ = 0;
  // Of the estimator and the relocation.
  std::atomic<std::uint64_t> memory_bytes_ = 0;

  // Held during a step. Guards is_stopped_, and precedes mutex_.
  std::mutex step_mutex_;
  bool is_stopped_ = false;

  // Guards the members below. It is not held during I/O.
  mutable std::mutex mutex_;
  std::shared_ptr<const ValueState> state_;
  GarbageEstimator estimator_;
  // While it is running, a step uses it without the mutex.
  std::unique_ptr<Relocation> relocation_;
  RelocationPhase relocation_phase_ = RelocationPhase::running;
  // From begin_deltas until that write has been published, or has failed before the key engine.
  bool is_writing_deltas_ = false;
  // The relocation was created meanwhile, so those deltas may name its victims. It takes no step.
  bool is_relocation_waiting_ = false;
  // The next write stores it. Its cursor passes a value only when that value's pointer is durable.
  ConversionProgress conversion_;
  // The converted keys below it have been given to Engine::request_compaction.
  std::string compacted_end_;
  // Files that state_ no longer lists, but that are still on the disk.
  std::vector<std::shared_ptr<const ValueFile>> retired_files_;
  std::vector<EarlierState> earlier_states_;
  std::uint64_t relocated_bytes_ = 0;
  std::uint64_t collected_file_count_ = 0;

  // The loop thread takes it, and must not wait for the estimator under mutex_. Guards damage_.
  std::mutex damage_mutex_;
  // For the next take_background_damage.
  Status damage_;
};

}  // namespace waybill::storage
