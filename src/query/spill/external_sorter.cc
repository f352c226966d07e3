#include "query/spill/external_sorter.h"

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "query/cancellation_scope.h"

namespace waybill::query {
namespace {

constexpr std::size_t max_block_bytes = 256 * kibibyte;
// One merge reads at least this many runs of small records.
constexpr std::size_t min_merged_run_count = 128;

std::size_t sum_block_bytes(std::span<const SortedRun> runs) {
  std::size_t byte_count = 0;
  for (const SortedRun& run : runs) byte_count += run.max_block_bytes;
  return byte_count;
}

}  // namespace

Error make_memory_error(std::string_view stage_name, std::size_t limit_bytes) {
  return make_error(ErrorCode::query_memory_limit_exceeded,
                    "{} exceeded the memory limit of {} bytes", stage_name, limit_bytes);
}

std::size_t ExternalSorter::Entry::get_memory_bytes() const {
  // A vector's spare capacity, and the buffer of a stable sort.
  return 2 * sizeof(Entry) + key_size + value_size;
}

Status ExternalSorter::add_record(std::string_view key, std::string_view value) {
  if (is_discarded(key)) return {};
  std::array<char, sizeof(std::uint64_t)> prefix{};
  key.copy(prefix.data(), prefix.size());
  const Entry& entry = entries_.emplace_back(
      load_big_endian<std::uint64_t>(prefix.data()), static_cast<std::uint32_t>(key.size()),
      static_cast<std::uint32_t>(value.size()),
      // NOLINTNEXTLINE(modernize-avoid-c-arrays): see Entry::bytes.
      std::make_unique_for_overwrite<char[]>(key.size() + value.size()));
  std::ranges::copy(value, std::ranges::copy(key, entry.bytes.get()).out);
  memory_bytes_ += entry.get_memory_bytes();
  const std::size_t limit_bytes = resources_.memory_limit_bytes;
  if (entries_.size() / 2 < needed_count_ && memory_bytes_ <= limit_bytes) return {};
  if (entries_.size() > needed_count_) sort_entries();
  // Without a margin, each further record would cause a sort.
  const std::size_t margin_bytes = resources_.spill_space ? limit_bytes / 8 : 0;
  return memory_bytes_ + margin_bytes <= limit_bytes ? Status() : spill_records();
}

void ExternalSorter::sort_entries() {
  std::ranges::stable_sort(entries_, [](const Entry& left, const Entry& right) {
    return left.key_prefix != right.key_prefix ? left.key_prefix < right.key_prefix
                                               : left.get_key() < right.get_key();
  });
  if (entries_.size() < needed_count_ || entries_.empty()) return;
  for (; entries_.size() > needed_count_; entries_.pop_back())
    memory_bytes_ -= entries_.back().get_memory_bytes();
  cutoff_key_ = entries_.back().get_key();
}

Result<RunWriter> ExternalSorter::create_writer() const {
  if (!resources_.spill_space) {
    Error error = make_memory_error(name_, resources_.memory_limit_bytes);
    error.message += ", and may not use the disk (allowDiskUse)";
    return error;
  }
  ASSIGN_OR_RETURN(std::unique_ptr<SpillFile> file, resources_.spill_space->create_file());
  return RunWriter(std::move(file), std::min(max_block_bytes, resources_.memory_limit_bytes /
                                                                  (2 * min_merged_run_count)));
}

Status ExternalSorter::spill_records() {
  if (entries_.empty()) return {};
  if (!writer_) {
    ASSIGN_OR_RETURN(writer_, create_writer());
  }
  sort_entries();
  for (const Entry& entry : std::exchange(entries_, {}))
    RETURN_IF_ERROR(writer_->add_record(entry.get_record()));
  memory_bytes_ = 0;
  return writer_->finish_run();
}

Status ExternalSorter::reduce_run_count() {
  ASSIGN_OR_RETURN(RunWriter output, create_writer());
  for (std::span runs = writer_->get_runs(); !runs.empty();) {
    std::size_t count = std::min<std::size_t>(2, runs.size());
    for (std::size_t byte_count = sum_block_bytes(runs.first(count)); count < runs.size();
         ++count) {
      byte_count += runs[count].max_block_bytes;
      if (byte_count > resources_.memory_limit_bytes) break;
    }
    ASSIGN_OR_RETURN(RunMerger merger, RunMerger::open(writer_->get_file(), runs.first(count)));
    while (!merger.empty()) {
      RETURN_IF_ERROR(CancellationScope::check_cancellation());
      RETURN_IF_ERROR(output.add_record(merger.get_record()));
      RETURN_IF_ERROR(merger.pop_record());
    }
    RETURN_IF_ERROR(output.finish_run());
    runs = runs.subspan(count);
  }
  writer_ = std::move(output);
  return {};
}

Status ExternalSorter::begin_output() {
  if (!writer_) {
    sort_entries();
    std::ranges::reverse(entries_);
    return {};
  }
  RETURN_IF_ERROR(spill_records());
  while (writer_->get_runs().size() > 2 &&
         sum_block_bytes(writer_->get_runs()) > resources_.memory_limit_bytes) {
    RETURN_IF_ERROR(reduce_run_count());
  }
  memory_bytes_ = sum_block_bytes(writer_->get_runs());
  ASSIGN_OR_RETURN(merger_, RunMerger::open(writer_->get_file(), writer_->get_runs()));
  return {};
}

Result<SortRecord> ExternalSorter::peek_record() {
  if (!std::exchange(has_begun_output_, true)) RETURN_IF_ERROR(begin_output());
  return merger_ ? merger_->get_record() : entries_.back().get_record();
}

Status ExternalSorter::pop_record() {
  if (merger_) {
    RETURN_IF_ERROR(merger_->pop_record());
  } else {
    memory_bytes_ -= entries_.back().get_memory_bytes();
    entries_.pop_back();
  }
  if (!empty()) return {};
  // Each of a pipeline's stages may hold up to the limit, so a finished one must hold nothing.
  merger_.reset();
  writer_.reset();
  entries_.shrink_to_fit();
  memory_bytes_ = 0;
  return {};
}

}  // namespace waybill::query
