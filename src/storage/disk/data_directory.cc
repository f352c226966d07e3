#include "storage/disk/data_directory.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <optional>

#include "base/bytes.h"
#include "storage/values/value_file_engine.h"

namespace waybill::storage {
namespace {

// Metadata layout, little-endian: u32 format version, u64 index, u64 term, u64 hybrid time.
// Version 2 added ChunkedValues, so a store of version 1 is a valid one of version 2. Version 3
// added value files, and is written only by a store that may have them.
constexpr std::uint32_t oldest_format_version = 1;
constexpr std::uint32_t format_version_without_value_files = 2;
constexpr std::uint32_t format_version = 3;
constexpr std::size_t metadata_bytes = 28;
constexpr std::string_view engine_prefix = "engine-";
constexpr std::string_view discarded_prefix = "discarded-";

Result<AppliedPosition> decode_metadata(std::string_view bytes, const std::string& path) {
  const auto version =
      bytes.size() >= 4 ? load_little_endian<std::uint32_t>(bytes.data()) : format_version;
  if (version < oldest_format_version || version > format_version) {
    return make_error(ErrorCode::unsupported_format,
                      "{} has storage format version {}, but this release reads versions {} to {}",
                      path, version, oldest_format_version, format_version);
  }
  if (bytes.size() != metadata_bytes) {
    return make_error(ErrorCode::corruption, "metadata of {} has {} bytes, expected {}", path,
                      bytes.size(), metadata_bytes);
  }
  return AppliedPosition{load_little_endian<std::uint64_t>(&bytes[4]),
                         load_little_endian<std::uint64_t>(&bytes[12]),
                         load_little_endian<HybridTime>(&bytes[20])};
}

Result<AppliedPosition> read_position(const EngineSnapshot& state, const std::string& path) {
  ASSIGN_OR_RETURN(const Value metadata, state.get("", ReadMode::blocking, CachePolicy::bypass));
  return metadata ? decode_metadata(*metadata, path) : AppliedPosition();
}

std::optional<std::uint64_t> parse_generation(const std::string& name) {
  std::uint64_t generation = 0;
  if (!name.starts_with(engine_prefix)) return std::nullopt;
  if (!absl::SimpleAtoi(name.substr(engine_prefix.size()), &generation)) return std::nullopt;
  return generation;
}

class FailedEngine final : public Engine, public EngineSnapshot {
 public:
  explicit FailedEngine(Error error) : error_(std::move(error)) {}

  Result<Value> get(std::string_view /*key*/, ReadMode /*mode*/,
                    CachePolicy /*policy*/) const override {
    return error_;
  }
  Status visit_range(const KeyRange& /*range*/, Direction /*direction*/, ReadMode /*mode*/,
                     const Visitor& /*visitor*/) const override {
    return error_;
  }
  Status write(const EngineBatch& /*batch*/) override { return error_; }
  std::unique_ptr<EngineSnapshot> create_snapshot() override {
    return std::make_unique<FailedEngine>(error_);
  }
  Status create_checkpoint(const std::string& /*directory*/) override { return error_; }
  std::vector<EngineFile> list_files() override { return {}; }
  void stop_background_work() override {}

 private:
  Error error_;
};

}  // namespace

std::string encode_metadata(const AppliedPosition& position, bool has_value_files) {
  std::string bytes;
  append_little_endian(bytes,
                       has_value_files ? format_version : format_version_without_value_files);
  append_little_endian(bytes, position.index);
  append_little_endian(bytes, position.term);
  append_little_endian(bytes, position.time);
  return bytes;
}

EngineResources::StateCheck make_state_check(LogCheck check_log, std::string path) {
  if (!check_log) return {};
  return [check_log = std::move(check_log),
          path = std::move(path)](const EngineSnapshot& state) -> Status {
    ASSIGN_OR_RETURN(const AppliedPosition position, read_position(state, path));
    return check_log(position);
  };
}

DataDirectory::DataDirectory(FileSystem& file_system, std::string path,
                             EngineFactory engine_factory, EngineResources resources,
                             const ValueFileOptions& value_file_options)
    : file_system_(file_system),
      path_(std::move(path)),
      engine_factory_(std::move(engine_factory)),
      resources_(std::move(resources)),
      value_file_options_(value_file_options) {
  value_file_options_.may_sleep = engine_factory_.has_real_threads;
}

Result<OpenedEngine> DataDirectory::open_current_engine() {
  RETURN_IF_ERROR(file_system_.create_directories(path_));
  // The previous process may have died between a rename and its sync.
  RETURN_IF_ERROR(file_system_.sync_directory(path_));
  RETURN_IF_ERROR(discard_path(path_ + "/checkpoints"));
  RETURN_IF_ERROR(discard_path(path_ + "/installing"));
  ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(path_));
  for (const std::string& name : names) {
    generation_ = std::max(generation_, parse_generation(name).value_or(0));
  }
  const Status removed = remove_obsolete_files();

  Result<OpenedEngine> opened = open_generation();
  if (opened.ok()) opened->removal_status = removed;
  if (opened.ok() || !is_recoverable(opened.error())) return opened;
  const auto engine = std::make_shared<FailedEngine>(opened.error());
  return OpenedEngine{.engine = engine,
                      .snapshot = engine->create_snapshot(),
                      .generation = generation_,
                      .open_error = opened.error()};
}

Result<OpenedEngine> DataDirectory::open_generation() {
  const std::string path = get_engine_path(generation_);
  RETURN_IF_ERROR(file_system_.create_directories(path));
  Result<OpenedEngine> opened = open_engine(path);
  // Before the set's first election, no peer could show that an empty replacement loses nothing.
  if (!opened.ok() && opened.error().code == ErrorCode::corruption) {
    const Result<bool> is_empty = file_system_.path_exists(get_empty_marker_path());
    if (!is_empty.ok() || !*is_empty) return opened;
    RETURN_IF_ERROR(discard_path(path));
    RETURN_IF_ERROR(file_system_.create_directories(path));
    opened = open_engine(path);
  }
  if (!opened.ok() || opened->position.index > 0) return opened;
  is_empty_marker_removed_ = false;
  RETURN_IF_ERROR(file_system_.open_file(get_empty_marker_path(), OpenMode::read_write));
  RETURN_IF_ERROR(file_system_.sync_directory(path));
  return opened;
}

Status DataDirectory::prepare_write(const AppliedPosition& position) {
  if (is_empty_marker_removed_ || position.index == 0) return {};
  RETURN_IF_ERROR(file_system_.remove_path(get_empty_marker_path()));
  RETURN_IF_ERROR(file_system_.sync_directory(get_engine_path(generation_)));
  is_empty_marker_removed_ = true;
  return {};
}

Result<Checkpoint> DataDirectory::create_checkpoint(Engine& engine) {
  Checkpoint checkpoint;
  checkpoint.directory = fmt::format("{}/checkpoints/{}", path_, ++checkpoint_count_);
  RETURN_IF_ERROR(file_system_.create_directories(path_ + "/checkpoints"));
  // Links would keep the space of removed data. The next open repeats a failed removal.
  absl::Cleanup remove_files = [this, directory = checkpoint.directory] {
    std::ignore = file_system_.remove_path(directory);
  };
  RETURN_IF_ERROR(engine.create_checkpoint(checkpoint.directory));
  ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(checkpoint.directory));
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const auto file, file_system_.open_file(checkpoint.directory + "/" + name,
                                                             OpenMode::read_only));
    ASSIGN_OR_RETURN(const std::uint64_t size, file->get_size());
    checkpoint.files.push_back({name, size});
  }
  std::move(remove_files).Cancel();
  return checkpoint;
}

Status DataDirectory::verify_file(const std::string& directory, const std::string& name,
                                  bool is_paced) const {
  EngineResources resources = resources_;
  if (!is_paced) resources.limiter = std::make_shared<RateLimiter>();
  const std::optional<ValueFileId> id = ValueFileId::parse_name(name);
  if (!id) return engine_factory_.verify_file(directory, name, resources);
  return verify_value_file({file_system_, directory, resources, value_file_options_}, *id);
}

Status DataDirectory::open_staged_checkpoint(const AppliedPosition& position) {
  // Opening may rewrite files, so a resumed copy must not find them in the staging directory.
  const std::string path = path_ + "/installing";
  RETURN_IF_ERROR(discard_path(path));
  RETURN_IF_ERROR(file_system_.sync_directory(get_staging_path()));
  RETURN_IF_ERROR(file_system_.rename_path(get_staging_path(), path));
  RETURN_IF_ERROR(file_system_.sync_directory(path_));
  ASSIGN_OR_RETURN(const OpenedEngine opened, open_engine(path));
  RETURN_IF_ERROR(opened.engine->take_background_damage());
  ASSIGN_OR_RETURN(const Value metadata,
                   opened.snapshot->get({}, ReadMode::blocking, CachePolicy::bypass));
  if (!metadata) return make_error(ErrorCode::corruption, "checkpoint {} has no metadata", path);
  if (opened.position != position) {
    return make_error(ErrorCode::corruption, "checkpoint {} opens at index {}, expected {}", path,
                      opened.position.index, position.index);
  }
  return {};
}

Result<OpenedEngine> DataDirectory::install_verified_checkpoint() {
  ++generation_;
  RETURN_IF_ERROR(file_system_.rename_path(path_ + "/installing", get_engine_path(generation_)));
  RETURN_IF_ERROR(file_system_.sync_directory(path_));
  return open_generation();
}

Status DataDirectory::remove_obsolete_files() {
  ASSIGN_OR_RETURN(const auto names, file_system_.list_directory(path_));
  Status last_failure;
  for (const std::string& name : names) {
    const std::uint64_t generation = parse_generation(name).value_or(generation_);
    if (generation >= generation_ && !name.starts_with(discarded_prefix)) continue;
    // Only the current generation's marker has an effect.
    if (generation < generation_) std::ignore = set_damage_marker(generation, false);
    Status removed = file_system_.remove_path(path_ + "/" + name);
    if (!removed.ok()) last_failure = std::move(removed);
  }
  return last_failure;
}

Result<std::unique_ptr<ValueFileEngine>> DataDirectory::open_assembly_engine() const {
  RETURN_IF_ERROR(file_system_.create_directories(get_assembly_path()));
  // The ballast is for the current engine.
  EngineResources resources = resources_;
  resources.ballast = nullptr;
  resources.cache_bytes = 0;
  return open_value_files(get_assembly_path(), resources);
}

Status DataDirectory::discard_path(const std::string& path) const {
  if (file_system_.remove_path(path).ok()) return {};
  ASSIGN_OR_RETURN(const bool remains, file_system_.path_exists(path));
  for (int number = 1; remains; ++number) {
    const std::string new_path = fmt::format("{}/{}{}", path_, discarded_prefix, number);
    ASSIGN_OR_RETURN(const bool is_taken, file_system_.path_exists(new_path));
    if (!is_taken) return file_system_.rename_path(path, new_path);
  }
  return {};
}

Status DataDirectory::set_damage_marker(std::uint64_t generation, bool is_damaged) const {
  const std::string path = get_damage_marker_path(generation);
  return is_damaged ? replace_file(file_system_, path, "") : file_system_.remove_path(path);
}

std::string DataDirectory::get_engine_path(std::uint64_t generation) const {
  return fmt::format("{}/{}{}", path_, engine_prefix, generation);
}

std::string DataDirectory::get_empty_marker_path() const {
  return get_engine_path(generation_) + "/EMPTY";
}

std::string DataDirectory::get_damage_marker_path(std::uint64_t generation) const {
  return fmt::format("{}/damaged-{}", path_, generation);
}

Result<OpenedEngine> DataDirectory::open_engine(const std::string& path) {
  // If the look-up fails, a scrub decides whether the generation is damaged.
  const Result<bool> has_marker = file_system_.path_exists(get_damage_marker_path(generation_));
  OpenedEngine opened{.generation = generation_,
                      .has_damage_marker = !has_marker.ok() || *has_marker};
  ASSIGN_OR_RETURN(opened.value_files, open_value_files(path, resources_));
  opened.engine = opened.value_files;
  opened.snapshot = create_owning_snapshot(opened.engine);
  ASSIGN_OR_RETURN(opened.position, read_position(*opened.snapshot, path));
  ASSIGN_OR_RETURN(opened.chunked_values, ChunkedValues::load(*opened.engine));
  return opened;
}

Result<std::unique_ptr<ValueFileEngine>> DataDirectory::open_value_files(
    const std::string& path, const EngineResources& resources) const {
  ValueFileOptions options = value_file_options_;
  // File numbers, which are added to the seed, have 32 bits.
  options.random_seed += ++opening_count_ << 32;
  return ValueFileEngine::open(file_system_, path, engine_factory_, resources, options);
}

}  // namespace waybill::storage
