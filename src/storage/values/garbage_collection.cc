// The steps in which a ValueFileEngine collects garbage and converts old values.

#include <algorithm>

#include "storage/values/value_file_engine.h"

namespace waybill::storage {
namespace {

// A collection's files take at most this part of the usable space. The write-back that commits them
// needs room too, and the estimate of the live bytes can be low.
constexpr std::uint64_t usable_space_divisor = 3;

}  // namespace

Result<CollectionStep> ValueFileEngine::run_collection_step(SpacePressure pressure) {
  const std::scoped_lock step_lock(step_mutex_);
  if (is_stopped_) return CollectionStep();
  ASSIGN_OR_RETURN(const std::optional<std::uint64_t> removed_bytes, remove_retired_file());
  if (removed_bytes) {
    return CollectionStep{CollectionStep::Next::step, *removed_bytes / deletion_cost_divisor};
  }
  if (pressure == SpacePressure::exhausted) {
    abandon_relocation(/*blames_victims=*/false);
    return CollectionStep();
  }
  RETURN_IF_ERROR(start_relocation(pressure));

  std::unique_lock lock(mutex_);
  memory_bytes_ =
      estimator_.get_memory_bytes() + (relocation_ ? relocation_->get_memory_bytes() : 0);
  if (!relocation_ || relocation_phase_ != RelocationPhase::running || is_relocation_waiting_) {
    return CollectionStep{choose_next_step(pressure)};
  }
  Relocation& relocation = *relocation_;
  lock.unlock();
  const Result<std::uint64_t> io_bytes = advance_relocation(relocation);
  if (io_bytes.ok()) return CollectionStep{CollectionStep::Next::step, *io_bytes};
  abandon_relocation(/*blames_victims=*/io_bytes.error().code == ErrorCode::corruption);
  return io_bytes.error();
}

// Returns the size of the file, if one could be removed.
Result<std::optional<std::uint64_t>> ValueFileEngine::remove_retired_file() {
  std::unique_lock lock(mutex_);
  // Only a state that lists the file can give out another reference.
  const auto unused =
      std::ranges::find_if(retired_files_, [](const auto& file) { return file.use_count() == 1; });
  if (unused == retired_files_.end()) return std::nullopt;
  std::shared_ptr<const ValueFile> file = std::move(*unused);
  retired_files_.erase(unused);
  lock.unlock();
  const ValueFileProperties properties = *file;
  file.reset();
  RETURN_IF_ERROR(directory_.remove_file(properties.id));
  return properties.file_bytes;
}

Status ValueFileEngine::start_relocation(SpacePressure pressure) {
  if (const std::scoped_lock lock(mutex_); relocation_ || !has_enabled_files()) return {};
  ASSIGN_OR_RETURN(const std::uint64_t usable_bytes, directory_.measure_usable_bytes());
  const std::scoped_lock lock(mutex_);
  // Copies from a file that an old snapshot keeps would only take space.
  const FileNumber last_pinned_number =
      pressure == SpacePressure::full ? find_last_pinned_number() : 0;
  auto [victims, tier] =
      estimator_.choose_victims(pressure, usable_bytes / usable_space_divisor, last_pinned_number);
  // The estimator knows the files of a write before state_ does.
  std::erase_if(victims,
                [&](FileNumber number) { return !state_->catalog.files.contains(number); });
  // The converted values take space twice until they are compacted.
  const bool may_convert = pressure == SpacePressure::none &&
                           (!conversion_.needs_compaction || compacted_end_ == conversion_.cursor);
  if (!victims.empty()) {
    // An operator's request also removes the samples of deleted values from old dictionaries.
    const bool keeps_dictionary = !estimator_.is_requested(victims.front());
    relocation_ =
        std::make_unique<Relocation>(directory_, std::move(victims), tier, keeps_dictionary);
    is_relocation_waiting_ = is_writing_deltas_;
  } else if (!conversion_.is_scan_finished() && may_convert) {
    relocation_ = std::make_unique<Relocation>(directory_, conversion_.cursor);
  }
  return {};
}

void ValueFileEngine::record_earlier_state(bool commits_collection) {
  std::erase_if(earlier_states_, [](const auto& earlier) { return earlier.state.expired(); });
  const auto& files = state_->catalog.files;
  earlier_states_.push_back({state_, files.empty() ? 0 : files.rbegin()->first});
  for (EarlierState& earlier : earlier_states_) earlier.precedes_collection |= commits_collection;
}

FileNumber ValueFileEngine::find_last_pinned_number() const {
  FileNumber number = 0;
  for (const EarlierState& earlier : earlier_states_) {
    if (earlier.precedes_collection && !earlier.state.expired())
      number = std::max(number, earlier.last_file_number);
  }
  return number;
}

Result<std::uint64_t> ValueFileEngine::advance_relocation(Relocation& relocation) {
  if (!relocation.is_gathering()) {
    ASSIGN_OR_RETURN(const std::uint64_t io_bytes, relocation.copy_values());
    const std::scoped_lock lock(mutex_);
    if (!relocation.is_copying()) relocation_phase_ = RelocationPhase::finished;
    return io_bytes;
  }
  ASSIGN_OR_RETURN(const std::uint64_t io_bytes, relocation.gather_keys(*get_state()));
  if (relocation.is_gathering()) return io_bytes;
  const std::scoped_lock lock(mutex_);
  if (relocation.has_keys()) {
    relocation.start_copying(state_);
  } else {
    // Every file has a record, so this is a conversion. It needs no write of its own.
    if (!conversion_.needs_compaction) compacted_end_ = relocation.get_cursor().value();
    conversion_.cursor = relocation.get_cursor().value();
    relocation_.reset();
  }
  return io_bytes;
}

void ValueFileEngine::abandon_relocation(bool blames_victims) {
  std::unique_lock lock(mutex_);
  if (!relocation_ || relocation_phase_ == RelocationPhase::committing) return;
  const std::unique_ptr<Relocation> relocation = std::move(relocation_);
  relocation_phase_ = RelocationPhase::running;
  if (blames_victims) estimator_.record_failure(relocation->get_victims());
  lock.unlock();
  relocation->remove_files();
}

CollectionStep::Next ValueFileEngine::choose_next_step(SpacePressure pressure) const {
  using Next = CollectionStep::Next;
  if (!relocation_ || relocation_phase_ != RelocationPhase::finished) return Next::nothing;
  const bool has_backlog = pressure == SpacePressure::full || relocation_->get_cursor() ||
                           estimator_.has_backlog(relocation_->get_victims());
  return has_backlog ? Next::urgent_write : Next::write;
}

}  // namespace waybill::storage
