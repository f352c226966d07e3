#include "storage/values/garbage_estimator.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "storage/values/relocation.h"

namespace waybill::storage {
namespace {

// Of the files' bytes. See journal/value_files.md.
constexpr double max_garbage_share = 0.25;
constexpr double max_full_disk_garbage_share = 0.01;
// That share of a large store exceeds the growth at which DiskSpace refuses updates.
constexpr double max_full_disk_garbage_bytes = gibibyte;
// Removed ranges are freed at this share, because the garbage of a store with few updates would
// never grow further. That collects every file in which they have half of it.
constexpr double max_range_garbage_share = 0.05;
// It waits this many calls of advance_time for further ranges. A drain would otherwise rewrite the
// rest of the store after each such share.
constexpr std::uint64_t range_collection_delay = 120;
// Garbage below this part of a full file is never worth a collection.
constexpr std::uint64_t min_garbage_divisor = 64;
// A collection goes this far below the limit, so that the next one is not due at once.
constexpr double margin_share = 0.025;
// A file with this much garbage is cheap to collect, whatever the others have.
constexpr double nearly_empty_share = 0.9;
// The files of a collection have at least this part of the garbage share of its first.
constexpr double min_companion_ratio = 0.75;
// A file is small below this part of the limits of its size and of its index.
constexpr std::uint64_t small_file_divisor = 8;
constexpr std::size_t max_victim_count = 16;
// Merging only the smaller half rewrites a value about once for each factor of 16.
constexpr std::size_t max_small_file_count = 2 * max_victim_count;
// The newest live bytes, which may still be updated, are not merged while they are below this part.
constexpr std::uint64_t unmerged_divisor = 16;
// Files are interleaved if this part of their sampled keys follow a key of another.
constexpr std::uint64_t interleaving_divisor = 4;
// In calls of advance_time.
constexpr std::uint64_t retry_delay = 60;
// A node of the map that is half full, and the allocation of a key.
constexpr std::uint64_t sampled_key_overhead_bytes = 64;

}  // namespace

// Victims within the limits of one relocation.
class GarbageEstimator::Selection {
 public:
  Selection(const ValueFileOptions& options, std::uint64_t max_copied_bytes)
      : max_memory_bytes_(options.relocation_memory_bytes), max_copied_bytes_(max_copied_bytes) {}

  // Skips a file that does not fit.
  void add_file(const Usage& file) {
    const std::uint64_t memory_bytes = memory_bytes_ + Relocation::bound_memory_bytes(file);
    const bool is_suspect = file.retry_time != 0;
    if (copied_bytes_ + file.live_bytes > max_copied_bytes_) return;
    if (!numbers_.empty() && (is_closed_ || is_suspect || memory_bytes > max_memory_bytes_)) return;
    numbers_.push_back(file.id.number);
    lowest_tier_ = std::min(lowest_tier_, file.tier);
    memory_bytes_ = memory_bytes;
    copied_bytes_ += file.live_bytes;
    freed_bytes_ += file.get_garbage_bytes();
    is_closed_ = is_suspect || numbers_.size() == max_victim_count;
  }

  const std::vector<FileNumber>& get_numbers() const { return numbers_; }
  Victims make_victims(FileTier min_tier) const {
    return {numbers_, std::max(lowest_tier_, min_tier)};
  }
  std::uint64_t get_freed_bytes() const { return freed_bytes_; }

 private:
  std::uint64_t max_memory_bytes_;
  std::uint64_t max_copied_bytes_;
  std::vector<FileNumber> numbers_;
  FileTier lowest_tier_ = FileTier::merged;
  std::uint64_t memory_bytes_ = 0;
  std::uint64_t copied_bytes_ = 0;
  std::uint64_t freed_bytes_ = 0;
  bool is_closed_ = false;
};

void GarbageEstimator::add_file(const ValueFileProperties& file,
                                std::span<const SizedKey> live_sample) {
  Usage usage{file};
  for (const auto& [key, byte_count] : live_sample) {
    const bool is_new = keys_.try_emplace(std::string(key), file.id.number, byte_count).second;
    CHECK(is_new, "the key 0x{} is live in file {} and in another", to_hex(key), file.id.number);
    usage.live_bytes += byte_count;
    memory_bytes_ += key.size() + sampled_key_overhead_bytes;
  }
  CHECK(files_.emplace(file.id.number, usage).second, "file {} is added twice", file.id.number);
}

void GarbageEstimator::remove_file(FileNumber number) {
  const Usage& file = files_.at(number);
  CHECK(file.live_bytes == 0, "{} is about to be deleted, but pointers to about {} bytes name it",
        file.id.format_name(), file.live_bytes);
  files_.erase(number);
}

GarbageEstimator::SampledKeys::iterator GarbageEstimator::remove_key(SampledKeys::iterator key) {
  files_.at(key->second.file_number).live_bytes -= key->second.byte_count;
  memory_bytes_ -= key->first.size() + sampled_key_overhead_bytes;
  return keys_.erase(key);
}

void GarbageEstimator::record_batch(const EngineBatch& batch, std::uint64_t pointer_tag) {
  for (const KeyRange& range : batch.removed_ranges) {
    auto next = keys_.lower_bound(range.begin);
    while (next != keys_.end() && range.is_below_end(next->first)) {
      files_.at(next->second.file_number).range_garbage_bytes += next->second.byte_count;
      last_range_removal_time_ = time_;
      next = remove_key(next);
    }
  }
  auto next = keys_.begin();
  for (const EngineBatch::Entry& entry : batch.entries) {
    if (next != keys_.end() && next->first < entry.key) {
      next = keys_.lower_bound(absl::string_view(entry.key.data(), entry.key.size()));
    }
    if (next == keys_.end()) break;
    if (next->first != entry.key) continue;
    const auto pointer = ValuePointer::decode(pointer_tag, entry.value.value_or(""));
    if (!pointer || pointer->file_number != next->second.file_number) next = remove_key(next);
  }
}

void GarbageEstimator::record_failure(std::span<const FileNumber> numbers) {
  for (const FileNumber number : numbers) files_.at(number).retry_time = time_ + retry_delay;
}

double GarbageEstimator::measure_excess(bool is_disk_full,
                                        std::span<const FileNumber> excluded_numbers) const {
  std::uint64_t file_bytes = 0;
  std::uint64_t garbage_bytes = 0;
  for (const auto& [number, file] : files_) {
    const bool is_excluded = std::ranges::count(excluded_numbers, number) > 0;
    file_bytes += is_excluded ? file.live_bytes : file.file_bytes;
    garbage_bytes += is_excluded ? 0 : file.get_garbage_bytes();
  }
  const double limit_bytes =
      is_disk_full
          ? std::min(max_full_disk_garbage_share * double(file_bytes), max_full_disk_garbage_bytes)
          : max_garbage_share * double(file_bytes);
  const std::uint64_t min_garbage_bytes = options_.max_file_bytes / min_garbage_divisor;
  return double(garbage_bytes) - std::max(limit_bytes, double(min_garbage_bytes));
}

bool GarbageEstimator::has_backlog(std::span<const FileNumber> victims) const {
  return victims.size() == max_victim_count ||
         (!victims.empty() && victims.front() <= last_requested_number_) ||
         measure_excess(/*is_disk_full=*/false, victims) > 0;
}

bool GarbageEstimator::is_small(const Usage& file) const {
  return file.file_bytes < options_.max_file_bytes / small_file_divisor &&
         file.index_bytes < options_.get_max_index_bytes() / small_file_divisor;
}

GarbageEstimator::Victims GarbageEstimator::choose_victims(SpacePressure pressure,
                                                           std::uint64_t max_copied_bytes,
                                                           FileNumber last_pinned_number) {
  Candidates files;
  for (const Usage& file : files_ | std::views::values) {
    if (file.id.number <= last_pinned_number && file.live_bytes > 0) continue;
    if (file.retry_time <= time_ && file.live_bytes <= max_copied_bytes) files.push_back(&file);
  }
  if (files.empty()) return {};
  const Selection selection(options_, max_copied_bytes);
  Victims victims = choose_emptiest_files(files, selection, pressure == SpacePressure::full);
  if (victims.numbers.empty()) victims = choose_requested_files(files, selection);
  if (victims.numbers.empty()) victims = choose_files_of_removed_ranges(files, selection);
  if (victims.numbers.empty() && pressure < SpacePressure::full)
    victims = choose_small_files(files, selection);
  if (victims.numbers.empty() && pressure == SpacePressure::none)
    victims = choose_scattered_files(files, selection);
  return victims;
}

GarbageEstimator::Victims GarbageEstimator::choose_emptiest_files(Candidates files,
                                                                  Selection selection,
                                                                  bool is_disk_full) const {
  double file_bytes = 0;
  for (const Usage* file : files) file_bytes += file->file_bytes;
  std::ranges::stable_sort(files, std::greater(), &Usage::get_garbage_share);
  const Usage& emptiest = *files.front();
  const double excess_bytes = measure_excess(is_disk_full, {});
  const double goal_bytes = excess_bytes > 0 ? excess_bytes + margin_share * file_bytes : 0;
  for (const Usage* file : files) {
    const double share = file->get_garbage_share();
    const bool is_needed = double(selection.get_freed_bytes()) < goal_bytes && share > 0 &&
                           share >= min_companion_ratio * emptiest.get_garbage_share();
    // Values of one age tend to expire together, so the survivors of different tiers stay apart.
    const bool is_same_age = file->tier == emptiest.tier || file->live_bytes == 0;
    if (is_same_age && (is_needed || share >= nearly_empty_share)) selection.add_file(*file);
  }
  const bool is_worthwhile = excess_bytes > 0 || selection.get_freed_bytes() >=
                                                     options_.max_file_bytes / min_garbage_divisor;
  return is_worthwhile ? selection.make_victims(FileTier::cold) : Victims();
}

GarbageEstimator::Victims GarbageEstimator::choose_files_of_removed_ranges(const Candidates& files,
                                                                           Selection selection) {
  if (time_ < last_range_removal_time_ + range_collection_delay) return {};
  std::uint64_t file_bytes = 0;
  std::uint64_t garbage_bytes = 0;
  for (const Usage* file : files) {
    file_bytes += file->file_bytes;
    garbage_bytes += file->range_garbage_bytes;
  }
  is_freeing_ranges_ |= double(garbage_bytes) >= max_range_garbage_share * double(file_bytes) &&
                        garbage_bytes >= options_.max_file_bytes / min_garbage_divisor;
  if (!is_freeing_ranges_) return {};
  for (const Usage* file : files) {
    if (double(file->range_garbage_bytes) >= max_range_garbage_share / 2 * file->file_bytes) {
      selection.add_file(*file);
    }
  }
  is_freeing_ranges_ = !selection.get_numbers().empty();
  return selection.make_victims(FileTier::cold);
}

GarbageEstimator::Victims GarbageEstimator::choose_requested_files(const Candidates& files,
                                                                   Selection selection) const {
  for (const Usage* file : files) {
    if (file->id.number <= last_requested_number_) selection.add_file(*file);
  }
  return selection.make_victims(FileTier::merged);
}

// A file of a write-back has keys from everywhere, so a range has few of its documents in each. A
// merge of the oldest files puts them together, once in a document's life.
GarbageEstimator::Victims GarbageEstimator::choose_scattered_files(const Candidates& files,
                                                                   Selection selection) {
  std::uint64_t live_bytes = 0;
  std::uint64_t newer_bytes = 0;
  std::size_t file_count = 0;
  for (const Usage* file : files) {
    live_bytes += file->live_bytes;
    if (file->tier == FileTier::merged || file->retry_time != 0 || is_small(*file)) continue;
    if (++file_count <= max_victim_count) {
      selection.add_file(*file);
    } else {
      newer_bytes += file->live_bytes;
    }
  }
  if (newer_bytes <= live_bytes / unmerged_divisor) return {};
  if (are_interleaved(selection.get_numbers())) return selection.make_victims(FileTier::merged);
  // They were written in key order. The next start finds that again.
  for (const FileNumber number : selection.get_numbers()) files_.at(number).tier = FileTier::merged;
  return {};
}

bool GarbageEstimator::are_interleaved(std::span<const FileNumber> numbers) const {
  std::uint64_t key_count = 0;
  std::uint64_t change_count = 0;
  FileNumber previous_number = 0;
  for (const SampledKey& key : keys_ | std::views::values) {
    if (!std::ranges::binary_search(numbers, key.file_number)) continue;
    ++key_count;
    if (std::exchange(previous_number, key.file_number) != key.file_number) ++change_count;
  }
  return change_count > std::max<std::uint64_t>(key_count / interleaving_divisor, numbers.size());
}

GarbageEstimator::Victims GarbageEstimator::choose_small_files(Candidates files,
                                                               Selection selection) const {
  std::erase_if(files,
                [&](const Usage* file) { return !is_small(*file) || file->retry_time != 0; });
  if (files.size() < max_small_file_count) return {};
  std::ranges::stable_sort(files, {}, &Usage::live_bytes);
  for (const Usage* file : files) selection.add_file(*file);
  // Rewriting one file alone would repeat without end.
  return selection.get_numbers().size() > 1 ? selection.make_victims(FileTier::cold) : Victims();
}

std::uint64_t GarbageEstimator::sum_garbage_bytes() const {
  std::uint64_t byte_count = 0;
  for (const Usage& file : files_ | std::views::values) byte_count += file.get_garbage_bytes();
  return byte_count;
}

}  // namespace waybill::storage
