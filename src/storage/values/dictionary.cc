#include "storage/values/dictionary.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <vector>

namespace waybill::storage {
namespace {

constexpr std::uint64_t replacement_divisor = 4;
// In file numbers per listed file.
constexpr std::uint64_t max_age_ratio = 16;
// Fewer bytes than this multiple of a dictionary save less than it takes.
constexpr std::size_t min_input_ratio = 8;
constexpr std::size_t min_sampled_value_count = 8;
// Damage to a dictionary fails the whole store, so one that saves little is not used.
constexpr double max_size_ratio = 0.95;

bool is_due_for_replacement(const Catalog& catalog, const Dictionary& dictionary) {
  std::uint64_t byte_count = 0;
  for (const auto& file : catalog.files | std::views::values) {
    if (file->get_dictionary().get() == &dictionary) byte_count += file->file_bytes;
  }
  return byte_count >= catalog.sum_file_bytes() / replacement_divisor;
}

bool has_expired(const Catalog& catalog, const Dictionary& dictionary) {
  return catalog.files.rbegin()->first - dictionary.number > max_age_ratio * catalog.files.size();
}

// A merged file may have come with the dictionary of another collection than the one being written.
std::shared_ptr<const Dictionary> find_current_dictionary(const Catalog& catalog) {
  std::shared_ptr<const Dictionary> newest;
  for (const auto& file : catalog.files | std::views::values) {
    const std::shared_ptr<const Dictionary>& dictionary = file->get_dictionary();
    if (file->tier == FileTier::merged || !dictionary) continue;
    if (!newest || dictionary->number > newest->number) newest = dictionary;
  }
  return newest ? newest : catalog.find_newest_dictionary();
}

std::size_t sum_sizes(std::span<const std::string_view> values) {
  std::size_t byte_count = 0;
  for (const std::string_view value : values) byte_count += value.size();
  return byte_count;
}

struct Sample {
  std::string dictionary;
  // Values that the dictionary does not contain.
  std::vector<std::string_view> test_values;
};

Sample sample_values(std::span<const std::string_view> values, std::size_t value_bytes,
                     std::size_t dictionary_bytes) {
  const std::size_t max_part_bytes = dictionary_bytes / min_sampled_value_count;
  const std::size_t part_bytes = std::min(value_bytes / values.size(), max_part_bytes);
  const std::size_t part_count = dictionary_bytes / std::max<std::size_t>(part_bytes, 1);
  const std::size_t stride = std::max<std::size_t>(values.size() / part_count, 2);
  Sample sample;
  for (std::size_t index = 0; index + 1 < values.size(); index += stride) {
    const std::size_t free_bytes = dictionary_bytes - sample.dictionary.size();
    sample.dictionary += values[index].substr(0, std::min(max_part_bytes, free_bytes));
    sample.test_values.push_back(values[index + 1].substr(0, dictionary_bytes));
  }
  return sample;
}

std::size_t measure_compressed_bytes(std::string_view dictionary,
                                     std::span<const std::string_view> values) {
  Lz4Encoder encoder(dictionary);
  std::string buffer;
  std::size_t byte_count = 0;
  for (const std::string_view value : values) {
    buffer.resize(Lz4Encoder::bound_compressed_bytes(value.size()));
    byte_count += encoder.compress_value(value, buffer.data());
  }
  return byte_count;
}

bool is_better(const Sample& sample, std::string_view other_dictionary) {
  return double(measure_compressed_bytes(sample.dictionary, sample.test_values)) <
         max_size_ratio * double(measure_compressed_bytes(other_dictionary, sample.test_values));
}

}  // namespace

std::shared_ptr<const Dictionary> find_main_dictionary(const Catalog& catalog,
                                                       std::span<const FileNumber> numbers) {
  std::map<FileNumber, std::uint64_t> byte_counts;
  std::shared_ptr<const Dictionary> main;
  for (const FileNumber number : numbers) {
    const ValueFile& file = *catalog.files.at(number);
    const std::shared_ptr<const Dictionary>& dictionary = file.get_dictionary();
    if (!dictionary) continue;
    byte_counts[dictionary->number] += file.file_bytes;
    if (!main || byte_counts[dictionary->number] > byte_counts[main->number]) main = dictionary;
  }
  return main;
}

std::string sample_dictionary(std::span<const std::string_view> values,
                              std::size_t dictionary_bytes) {
  if (dictionary_bytes < min_sampled_value_count || values.empty()) return {};
  Sample sample = sample_values(values, sum_sizes(values), dictionary_bytes);
  return is_better(sample, "") ? std::move(sample.dictionary) : std::string();
}

std::shared_ptr<const Dictionary> intern_dictionary(ValueDirectory& directory,
                                                    const Catalog& catalog,
                                                    std::string_view bytes) {
  if (bytes.empty()) return nullptr;
  for (const auto& file : catalog.files | std::views::values | std::views::reverse) {
    const std::shared_ptr<const Dictionary>& dictionary = file->get_dictionary();
    if (dictionary && dictionary->bytes == bytes) return dictionary;
  }
  return std::make_shared<Dictionary>(directory.allocate_id().number, std::string(bytes));
}

std::shared_ptr<const Dictionary> choose_dictionary(ValueDirectory& directory,
                                                    const Catalog& catalog,
                                                    std::span<const std::string_view> values) {
  std::shared_ptr<const Dictionary> current = find_current_dictionary(catalog);
  const std::size_t dictionary_bytes = directory.get_options().get_dictionary_bytes();
  if (dictionary_bytes < min_sampled_value_count ||
      sum_sizes(values) < min_input_ratio * dictionary_bytes ||
      (current && !is_due_for_replacement(catalog, *current))) {
    return current;
  }
  if (current && !has_expired(catalog, *current)) {
    const Sample sample = sample_values(values, sum_sizes(values), dictionary_bytes);
    if (!is_better(sample, current->bytes)) return current;
  }
  std::string bytes = sample_dictionary(values, dictionary_bytes);
  if (bytes.empty()) return nullptr;
  return std::make_shared<Dictionary>(directory.allocate_id().number, std::move(bytes));
}

}  // namespace waybill::storage
