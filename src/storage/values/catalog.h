#pragma once

// The list of value files lives in the key engine, so one batch commits it with the pointers:
//
//   0xFF 0xFF "vd" number  a dictionary
//   0xFF 0xFF "vf" number  u64 salt, u32 file bytes, u32 record count, u32 index bytes,
//                          u32 number of the dictionary or zero, u8 FileTier
//   0xFF 0xFF "vh"         u64 tag of the pointers, u8 needs_compaction, the conversion's cursor
//   0xFF 0xFF "w" number   the file's sample. See WrittenFile.
//
// Numbers in keys are big-endian u32, and all others little-endian.

#include <absl/container/btree_map.h>

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>

#include "storage/values/value_file_writer.h"

namespace waybill::storage {

// This key and all later ones belong to the catalog.
inline constexpr std::string_view first_catalog_key = "\xFF\xFFv";

// How far the large values that the key engine held before its first pointer have been moved to
// files. It affects only speed and space.
struct ConversionProgress {
  // The keys below it are converted.
  std::string cursor;
  // The key engine may still store the converted values, beneath their pointers.
  bool needs_compaction = false;

  bool is_scan_finished() const { return cursor == first_catalog_key; }
  bool operator==(const ConversionProgress&) const = default;
};

struct Catalog {
  // Nullopt removes the key.
  using Changes = std::map<std::string, std::optional<std::string>>;

  // Reads the catalog of `keys`. Blocks.
  static Result<Catalog> load(const ValueDirectory& directory, const EngineSnapshot& keys);
  static std::string make_sample_key(FileNumber number);

  // Fails with ErrorCode::corruption unless `sorted_names` has the name of each file.
  Status check_files_exist(const ValueDirectory& directory,
                           std::span<const std::string> sorted_names) const;
  // Returns the writes that turn `previous` into this catalog, whose new files are `added_files`.
  Changes encode_changes(const Catalog& previous, std::span<const WrittenFile> added_files) const;
  std::uint64_t sum_file_bytes() const;
  // Null if no file has one.
  std::shared_ptr<const Dictionary> find_newest_dictionary() const;

  // Zero until the store may have pointers.
  std::uint64_t pointer_tag = 0;
  ConversionProgress conversion;
  absl::btree_map<FileNumber, std::shared_ptr<const ValueFile>> files;
};

}  // namespace waybill::storage
