#include "storage/rocksdb/table_set_checks.h"

#include <rocksdb/file_system.h>
#include <rocksdb/sst_file_reader.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <boost/crc.hpp>
#include <set>

#include "base/bytes.h"
#include "runtime/real/posix.h"
#include "storage/rocksdb/rocksdb_status.h"
#include "storage/rocksdb/table_file.h"
#include "storage/rocksdb/table_file_system.h"

namespace waybill::storage {
namespace {

// A MANIFEST is a sequence of blocks. A fragment of a record has checksum:4 length:2 type:1 and its
// bytes, and does not cross a block's end. Padding fills an end that has no room for a header.
constexpr std::size_t manifest_block_bytes = 32 * kibibyte;
constexpr std::size_t fragment_header_bytes = 7;
// The types between these two are the first and a middle fragment of a record.
constexpr char whole_fragment_type = 1;
constexpr char last_fragment_type = 4;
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
    if (block[6] < whole_fragment_type || block[6] > last_fragment_type || size > block.size()) {
      return false;
    }
    block.remove_prefix(size);
  }
  return block.size() <= max_padding_bytes;
}

using Crc32c = boost::crc_optimal<32, 0x1edc6f41, UINT32_MAX, UINT32_MAX, true, true>;

// RocksDB stores a rotation of the CRC-32C of the type and the bytes, plus a constant.
std::uint32_t get_stored_checksum(std::string_view fragment) {
  constexpr std::uint32_t mask_addend = 0xa282ead8;
  return std::rotl(load_little_endian<std::uint32_t>(fragment.data()) - mask_addend, 15);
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

struct ManifestContent {
  std::string path;
  std::string bytes;
};

// Reads the MANIFEST that CURRENT names. The result is empty if CURRENT names none.
Result<ManifestContent> read_manifest(rocksdb::Env& environment, const std::string& directory) {
  ManifestContent manifest;
  std::string name;
  const rocksdb::Status has_name = rocksdb::ReadFileToString(
      &environment, fmt::format("{}/{}", directory, current_file_name), &name);
  // RocksDB creates a database, or reports the file's damage.
  if (has_name.IsPathNotFound() || (has_name.ok() && !name.ends_with('\n'))) return manifest;
  RETURN_IF_ERROR(convert_status(has_name));
  manifest.path = fmt::format("{}/{}", directory, name.substr(0, name.size() - 1));
  RETURN_IF_ERROR(
      convert_status(rocksdb::ReadFileToString(&environment, manifest.path, &manifest.bytes)));
  return manifest;
}

// Returns the size of the whole records before the first fragment that fails its checksum.
std::size_t measure_intact_records(std::string_view content) {
  std::size_t intact_bytes = 0;
  for (std::size_t offset = 0; offset < content.size(); offset += manifest_block_bytes) {
    std::string_view block = content.substr(offset, manifest_block_bytes);
    while (block.size() >= fragment_header_bytes) {
      const std::size_t size = get_fragment_bytes(block);
      if (size > block.size()) return intact_bytes;
      const char type = block[6];
      Crc32c checksum;
      checksum.process_block(block.data() + 6, block.data() + size);
      if (checksum.checksum() != get_stored_checksum(block)) return intact_bytes;
      block.remove_prefix(size);
      if (type == whole_fragment_type || type == last_fragment_type) {
        intact_bytes = block.data() - content.data();
      }
    }
  }
  return intact_bytes;
}

// Sequential reads of the file at `path` end after `size` bytes.
class PrefixFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  PrefixFileSystem(const std::shared_ptr<rocksdb::FileSystem>& base, std::string path,
                   std::size_t size)
      : FileSystemWrapper(base), path_(std::move(path)), size_(size) {}

  const char* Name() const override { return "PrefixFileSystem"; }

  rocksdb::IOStatus NewSequentialFile(const std::string& path, const rocksdb::FileOptions& options,
                                      std::unique_ptr<rocksdb::FSSequentialFile>* result,
                                      rocksdb::IODebugContext* context) override {
    rocksdb::IOStatus status = target()->NewSequentialFile(path, options, result, context);
    if (status.ok() && path == path_) *result = std::make_unique<File>(std::move(*result), size_);
    return status;
  }

 private:
  class File final : public rocksdb::FSSequentialFileOwnerWrapper {
   public:
    File(std::unique_ptr<rocksdb::FSSequentialFile> file, std::size_t size)
        : FSSequentialFileOwnerWrapper(std::move(file)), remaining_bytes_(size) {}

    rocksdb::IOStatus Read(std::size_t size, const rocksdb::IOOptions& options,
                           rocksdb::Slice* result, char* buffer,
                           rocksdb::IODebugContext* context) override {
      rocksdb::IOStatus status =
          target()->Read(std::min(size, remaining_bytes_), options, result, buffer, context);
      remaining_bytes_ -= result->size();
      return status;
    }

   private:
    std::size_t remaining_bytes_;
  };

  std::string path_;
  std::size_t size_;
};

// Opens the database without changing a file, and passes it to `check_state`.
Status inspect_database(const rocksdb::Options& engine_options, const std::string& directory,
                        const std::function<Status(rocksdb::DB&)>& check_state) {
  rocksdb::Options options = make_uncached_options(engine_options);
  options.sst_file_manager = nullptr;
  options.listeners.clear();
  rocksdb::DB* opened = nullptr;
  RETURN_IF_ERROR(convert_status(rocksdb::DB::OpenForReadOnly(options, directory, &opened)));
  return check_state(*std::unique_ptr<rocksdb::DB>(opened));
}

// Calls `check_state` with the state that the first `size` bytes of the MANIFEST describe. Fails if
// they name a missing file. Changes no file.
Status check_manifest_prefix(rocksdb::Options options, const std::string& directory,
                             const std::string& manifest_path, std::size_t size,
                             const std::function<Status(rocksdb::DB&)>& check_state) {
  const auto environment = rocksdb::NewCompositeEnv(
      std::make_shared<PrefixFileSystem>(options.env->GetFileSystem(), manifest_path, size));
  options.env = environment.get();
  return inspect_database(options, directory, check_state);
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

Status truncate_torn_manifest_end(const rocksdb::Options& engine_options,
                                  const std::string& directory,
                                  const std::function<Status(rocksdb::DB&)>& check_state) {
  ASSIGN_OR_RETURN(const ManifestContent manifest, read_manifest(*engine_options.env, directory));
  const std::size_t intact_bytes = measure_intact_records(manifest.bytes);
  if (intact_bytes == manifest.bytes.size()) return {};
  const Status checked =
      check_manifest_prefix(engine_options, directory, manifest.path, intact_bytes, check_state);
  if (!checked.ok()) {
    return make_error(ErrorCode::corruption,
                      "{} is damaged at offset {}, and the earlier state is unusable: {}",
                      manifest.path, intact_bytes, checked.error().message);
  }
  // It needs no sync: RocksDB writes a new MANIFEST before it deletes a file.
  if (truncate(manifest.path.c_str(), off_t(intact_bytes)) != 0) {
    return make_system_error("truncate", manifest.path);
  }
  rocksdb::Warn(engine_options.info_log, "truncated %zu torn bytes at offset %zu of %s",
                manifest.bytes.size() - intact_bytes, intact_bytes, manifest.path.c_str());
  return {};
}

Status check_manifest_is_current(const rocksdb::Options& engine_options,
                                 const std::string& directory) {
  std::vector<std::string> names;
  RETURN_IF_ERROR(convert_status(engine_options.env->GetChildren(directory, &names)));
  std::set<std::string> unlisted_names;
  for (const std::string& name : names) {
    if (name.ends_with(".sst")) unlisted_names.insert(name);
  }
  const auto compare_names = [&](rocksdb::DB& database) -> Status {
    std::vector<rocksdb::LiveFileMetaData> files;
    database.GetLiveFilesMetaData(&files);
    std::string missing_name;
    for (const rocksdb::LiveFileMetaData& file : files) {
      if (unlisted_names.erase(file.relative_filename) == 0) missing_name = file.relative_filename;
    }
    if (missing_name.empty() || unlisted_names.empty()) return {};
    return make_error(ErrorCode::corruption, "{} lacks {}, and its MANIFEST does not name {}",
                      directory, missing_name, *unlisted_names.begin());
  };
  return inspect_database(engine_options, directory, compare_names);
}

Status open_level0_files(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  std::string largest_key;
  for (const rocksdb::LiveFileMetaData& file : files) {
    largest_key = std::max(largest_key, file.largestkey);
  }
  rocksdb::ReadOptions options;
  options.ignore_range_deletions = true;
  // An iterator opens every file of level 0, and a deeper one only for a key within its range.
  const std::unique_ptr<rocksdb::Iterator> iterator(database.NewIterator(options));
  iterator->Seek(largest_key + '\0');
  return convert_status(iterator->status());
}

Status verify_key_ranges(rocksdb::DB& database) {
  std::vector<rocksdb::LiveFileMetaData> files;
  database.GetLiveFilesMetaData(&files);
  rocksdb::TablePropertiesCollection tables;
  const bool has_properties = database.GetPropertiesOfAllTables(&tables).ok();
  const rocksdb::Options options = make_uncached_options(database.GetOptions());
  for (const rocksdb::LiveFileMetaData& file : files) {
    const std::string path = fmt::format("{}/{}", file.directory, file.relative_filename);
    const auto table = tables.find(path);
    const bool may_be_ingested =
        !has_properties ||
        (table != tables.end() &&
         table->second->user_collected_properties.contains(ingested_file_property));
    if (may_be_ingested && has_key_outside_range(options, path, file)) {
      return make_error(ErrorCode::corruption, "{} has keys outside its recorded range", path);
    }
  }
  return {};
}

}  // namespace waybill::storage
