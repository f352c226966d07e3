#include "storage/table_set_checks.h"

#include <rocksdb/sst_file_reader.h>

#include <algorithm>
#include <bit>
#include <boost/crc.hpp>

#include "base/bytes.h"
#include "storage/rocksdb_status.h"
#include "storage/table_file.h"
#include "storage/table_file_system.h"

namespace waybill::storage {
namespace {

// A MANIFEST is a sequence of blocks. A fragment of a record has checksum:4 length:2 type:1 and its
// bytes, and does not cross a block's end. Padding fills an end that has no room for a header.
constexpr std::size_t manifest_block_bytes = 32 * kibibyte;
constexpr std::size_t fragment_header_bytes = 7;
constexpr char min_fragment_type = 1;
constexpr char max_fragment_type = 4;
constexpr const char* ingested_file_property = "rocksdb.external_sst_file.version";

// Requires a whole header at the start of `bytes`.
std::size_t get_fragment_bytes(std::string_view bytes) {
  return fragment_header_bytes + load_little_endian<std::uint16_t>(&bytes[4]);
}

// RocksDB verifies the checksums.
bool has_whole_fragments(std::string_view block) {
  const std::size_t max_padding_bytes =
      block.size() == manifest_block_bytes ? fragment_header_bytes - 1 : 0;
  while (block.size() >= fragment_header_bytes) {
    const std::size_t size = get_fragment_bytes(block);
    if (block[6] < min_fragment_type || block[6] > max_fragment_type || size > block.size()) {
      return false;
    }
    block.remove_prefix(size);
  }
  return block.size() <= max_padding_bytes;
}

// `fragment` begins with a header whose length exceeds it. A crash leaves a prefix of a fragment,
// and no part of that has the whole's checksum.
bool has_damaged_length(std::string_view fragment) {
  // RocksDB stores a rotation of the CRC-32C of the type and the bytes, plus a constant.
  constexpr std::uint32_t mask_addend = 0xa282ead8;
  const std::uint32_t expected_checksum =
      std::rotl(load_little_endian<std::uint32_t>(fragment.data()) - mask_addend, 15);
  boost::crc_optimal<32, 0x1edc6f41, UINT32_MAX, UINT32_MAX, true, true> checksum;
  return std::ranges::any_of(fragment.substr(fragment_header_bytes - 1), [&](char byte) {
    checksum.process_byte(static_cast<unsigned char>(byte));
    return checksum.checksum() == expected_checksum;
  });
}

struct ManifestFile {
  std::string path;
  // Zero after a failed switch to a new file.
  std::uint64_t committed_bytes = 0;
};

Result<ManifestFile> find_manifest(rocksdb::DB& database) {
  ManifestFile manifest;
  std::vector<std::string> names;
  RETURN_IF_ERROR(convert_status(
      database.GetLiveFiles(names, &manifest.committed_bytes, /*flush_memtable=*/false)));
  for (const std::string& name : names) {
    if (name.starts_with("/MANIFEST-")) manifest.path = database.GetName() + name;
  }
  return manifest;
}

Status verify_manifest(rocksdb::Env& environment, const ManifestFile& manifest) {
  std::string content;
  RETURN_IF_ERROR(convert_status(rocksdb::ReadFileToString(&environment, manifest.path, &content)));
  const bool is_truncated = content.size() < manifest.committed_bytes;
  content.resize(manifest.committed_bytes);
  for (std::size_t offset = 0; offset < content.size(); offset += manifest_block_bytes) {
    if (is_truncated ||
        !has_whole_fragments(std::string_view(content).substr(offset, manifest_block_bytes))) {
      return make_error(ErrorCode::corruption,
                        "{} is damaged: its first {} bytes are no whole records", manifest.path,
                        manifest.committed_bytes);
    }
  }
  return {};
}

bool has_key_outside_range(const rocksdb::Options& options, const std::string& path,
                           const rocksdb::LiveFileMetaData& file) {
  rocksdb::SstFileReader reader(options);
  if (!reader.Open(path).ok()) return false;
  rocksdb::ReadOptions read_options;
  read_options.fill_cache = false;
  // The iterator hides removed keys, and stops with Incomplete at a run of them.
  read_options.max_skippable_internal_keys = 1;
  const std::unique_ptr<rocksdb::Iterator> iterator(reader.NewIterator(read_options));
  iterator->SeekToFirst();
  if (iterator->Valid() && iterator->key().ToStringView() < file.smallestkey) return true;
  iterator->Seek(file.largestkey + '\0');
  return iterator->Valid() || iterator->status().IsIncomplete();
}

}  // namespace

Status verify_manifest_records(rocksdb::DB& database) {
  ASSIGN_OR_RETURN(const ManifestFile manifest, find_manifest(database));
  if (manifest.committed_bytes == 0) return {};
  Status verified = verify_manifest(*database.GetEnv(), manifest);
  // A new file may have replaced it meanwhile.
  ASSIGN_OR_RETURN(const ManifestFile latest, find_manifest(database));
  return latest.path == manifest.path ? verified : Status();
}

Status verify_manifest_end(rocksdb::Env& environment, const std::string& directory) {
  std::string name;
  const rocksdb::Status has_name = rocksdb::ReadFileToString(
      &environment, fmt::format("{}/{}", directory, current_file_name), &name);
  // RocksDB creates a database, or reports the file's damage.
  if (has_name.IsPathNotFound() || (has_name.ok() && !name.ends_with('\n'))) return {};
  RETURN_IF_ERROR(convert_status(has_name));
  const std::string path = fmt::format("{}/{}", directory, name.substr(0, name.size() - 1));
  std::string content;
  RETURN_IF_ERROR(convert_status(rocksdb::ReadFileToString(&environment, path, &content)));
  // RocksDB reports a wrong length in any earlier block.
  std::string_view block =
      std::string_view(content).substr(content.size() - content.size() % manifest_block_bytes);
  while (block.size() >= fragment_header_bytes && get_fragment_bytes(block) <= block.size()) {
    block.remove_prefix(get_fragment_bytes(block));
  }
  if (block.size() < fragment_header_bytes || !has_damaged_length(block)) return {};
  return make_error(ErrorCode::corruption,
                    "{} is damaged: the record at offset {} has a wrong length", path,
                    content.size() - block.size());
}

Status verify_key_ranges(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  rocksdb::TablePropertiesCollection tables;
  RETURN_IF_ERROR(convert_status(database.GetPropertiesOfAllTables(&tables)));
  const rocksdb::Options options = make_uncached_options(database.GetOptions());
  for (const rocksdb::LiveFileMetaData& file : files) {
    const std::string path = fmt::format("{}/{}", file.directory, file.relative_filename);
    const auto table = tables.find(path);
    if (table != tables.end() &&
        table->second->user_collected_properties.contains(ingested_file_property) &&
        has_key_outside_range(options, path, file)) {
      return make_error(ErrorCode::corruption, "{} has keys outside its recorded range", path);
    }
  }
  return {};
}

}  // namespace waybill::storage
