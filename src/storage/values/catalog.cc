#include "storage/values/catalog.h"

#include <algorithm>
#include <ranges>

namespace waybill::storage {
namespace {

constexpr std::string_view dictionary_prefix = "\xFF\xFFvd";
constexpr std::string_view file_prefix = "\xFF\xFFvf";
constexpr std::string_view header_key = "\xFF\xFFvh";
constexpr std::string_view sample_prefix = "\xFF\xFFw";
constexpr std::size_t file_entry_bytes = 25;
constexpr std::size_t min_header_bytes = 9;

using Dictionaries = std::map<FileNumber, std::shared_ptr<const Dictionary>>;

std::string make_key(std::string_view prefix, FileNumber number) {
  std::string key(prefix);
  append_big_endian(key, number);
  return key;
}

std::optional<FileNumber> parse_key(std::string_view prefix, std::string_view key) {
  if (!key.starts_with(prefix) || key.size() != prefix.size() + sizeof(FileNumber)) return {};
  return load_big_endian<FileNumber>(&key[prefix.size()]);
}

std::string encode_file_entry(const ValueFile& file) {
  std::string bytes;
  append_little_endian(bytes, file.id.salt);
  append_little_endian(bytes, file.file_bytes);
  append_little_endian(bytes, file.record_count);
  append_little_endian(bytes, file.index_bytes);
  append_little_endian(bytes,
                       file.get_dictionary() ? file.get_dictionary()->number : FileNumber{0});
  append_little_endian(bytes, file.tier);
  return bytes;
}

std::string encode_header(const Catalog& catalog) {
  std::string bytes;
  append_little_endian(bytes, catalog.pointer_tag);
  append_little_endian(bytes, std::uint8_t(catalog.conversion.needs_compaction));
  return bytes + catalog.conversion.cursor;
}

Dictionaries collect_dictionaries(const Catalog& catalog) {
  Dictionaries dictionaries;
  for (const auto& file : catalog.files | std::views::values) {
    const std::shared_ptr<const Dictionary>& dictionary = file->get_dictionary();
    if (dictionary) dictionaries.try_emplace(dictionary->number, dictionary);
  }
  return dictionaries;
}

// Receives the catalog's entries in key order, so a dictionary precedes its files.
class CatalogLoader {
 public:
  explicit CatalogLoader(const ValueDirectory& directory) : directory_(directory) {}

  Status add_entry(std::string_view key, std::string_view bytes) {
    if (const std::optional<FileNumber> number = parse_key(dictionary_prefix, key)) {
      dictionaries_[*number] = std::make_shared<Dictionary>(*number, std::string(bytes));
      return {};
    }
    if (key == header_key && bytes.size() >= min_header_bytes) {
      catalog_.pointer_tag = load_little_endian<std::uint64_t>(bytes.data());
      catalog_.conversion = {std::string(bytes.substr(min_header_bytes)), bytes[8] != 0};
      return {};
    }
    const std::optional<FileNumber> number = parse_key(file_prefix, key);
    if (!number || bytes.size() != file_entry_bytes) return make_entry_error(key);
    const auto dictionary = dictionaries_.find(load_little_endian<FileNumber>(&bytes[20]));
    if (dictionary == dictionaries_.end()) return make_entry_error(key);
    const ValueFileProperties properties{
        .id = {*number, load_little_endian<std::uint64_t>(bytes.data())},
        .file_bytes = load_little_endian<std::uint32_t>(&bytes[8]),
        .record_count = load_little_endian<std::uint32_t>(&bytes[12]),
        .index_bytes = load_little_endian<std::uint32_t>(&bytes[16]),
        .tier = load_little_endian<FileTier>(&bytes[24])};
    catalog_.files[*number] = std::make_shared<const ValueFile>(properties, dictionary->second);
    return {};
  }

  Result<Catalog> take_catalog() {
    if (catalog_.pointer_tag == 0 && !catalog_.files.empty()) return make_entry_error(header_key);
    return std::move(catalog_);
  }

 private:
  Error make_entry_error(std::string_view key) const {
    return make_error(ErrorCode::corruption, "the catalog entry 0x{} of {} is invalid", to_hex(key),
                      directory_.get_path());
  }

  const ValueDirectory& directory_;
  Dictionaries dictionaries_{{0, nullptr}};
  Catalog catalog_;
};

}  // namespace

Result<Catalog> Catalog::load(const ValueDirectory& directory, const EngineSnapshot& keys) {
  CatalogLoader loader(directory);
  Status status;
  const auto add_entry = [&](std::string_view key, std::string_view bytes) {
    status = loader.add_entry(key, bytes);
    return status.ok();
  };
  RETURN_IF_ERROR(keys.visit_range(make_prefix_range(first_catalog_key), Direction::ascending,
                                   ReadMode::blocking, add_entry));
  RETURN_IF_ERROR(status);
  return loader.take_catalog();
}

Status Catalog::check_files_exist(const ValueDirectory& directory,
                                  std::span<const std::string> sorted_names) const {
  for (const auto& file : files | std::views::values) {
    if (std::ranges::binary_search(sorted_names, file->id.format_name())) continue;
    return make_error(ErrorCode::corruption, "{} is missing", directory.get_file_path(file->id));
  }
  return {};
}

std::string Catalog::make_sample_key(FileNumber number) { return make_key(sample_prefix, number); }

Catalog::Changes Catalog::encode_changes(const Catalog& previous,
                                         std::span<const WrittenFile> added_files) const {
  Changes changes;
  if (pointer_tag != previous.pointer_tag || conversion != previous.conversion) {
    changes[std::string(header_key)] = encode_header(*this);
  }
  for (const auto& [file, sample] : added_files) {
    changes[make_key(file_prefix, file->id.number)] = encode_file_entry(*file);
    changes[make_sample_key(file->id.number)] = sample;
  }
  for (const FileNumber number : previous.files | std::views::keys) {
    if (files.contains(number)) continue;
    changes[make_key(file_prefix, number)] = changes[make_sample_key(number)] = std::nullopt;
  }
  Dictionaries unused_dictionaries = collect_dictionaries(previous);
  for (const auto& [number, dictionary] : collect_dictionaries(*this)) {
    if (unused_dictionaries.erase(number) == 0) {
      changes[make_key(dictionary_prefix, number)] = dictionary->bytes;
    }
  }
  for (const FileNumber number : unused_dictionaries | std::views::keys) {
    changes[make_key(dictionary_prefix, number)] = std::nullopt;
  }
  return changes;
}

std::uint64_t Catalog::sum_file_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& file : files | std::views::values) byte_count += file->file_bytes;
  return byte_count;
}

std::shared_ptr<const Dictionary> Catalog::find_newest_dictionary() const {
  const Dictionaries dictionaries = collect_dictionaries(*this);
  return dictionaries.empty() ? nullptr : dictionaries.rbegin()->second;
}

}  // namespace waybill::storage
