#include "bench/history_file.h"

#include <filesystem>

#include "base/bytes.h"

namespace waybill::bench {
namespace {

// Layout: this line, a line of data options, u64 checksum of the rest, u64 deleted count, records.
constexpr std::string_view format_line = "waybill bench history 1\n";
constexpr std::size_t number_bytes = sizeof(std::uint64_t);

std::string format_data_options(const Options& options) {
  return fmt::format(
      "--database {} --collection {} --seed {} --documents {} --document-bytes {} --shard-key {}{} "
      "--generator-index {} --generator-count {}",
      options.database, options.collection, options.seed, options.document_count,
      options.document_bytes, options.shard_key, options.has_increasing_keys ? " --increasing" : "",
      options.generator_index, options.generator_count);
}

}  // namespace

Result<bool> read_history_file(FileSystem& file_system, Workload& workload) {
  const std::string& path = workload.options.history_path;
  if (path.empty()) return false;
  ASSIGN_OR_RETURN(const bool exists, file_system.path_exists(path));
  if (!exists) return false;
  ASSIGN_OR_RETURN(const std::string content, read_file(file_system, path));
  if (!content.starts_with(format_line)) {
    return make_error(ErrorCode::unsupported_format, "--history {} is not a history of format 1",
                      path);
  }
  if (!workload.options.skips_load) return false;
  std::string_view bytes = std::string_view(content).substr(format_line.size());
  const std::string_view stored_options = bytes.substr(0, bytes.find('\n'));
  if (const std::string options = format_data_options(workload.options);
      stored_options != options) {
    return make_error(ErrorCode::bad_value, "--history {} was written with {}, but this run has {}",
                      path, stored_options, options);
  }
  bytes.remove_prefix(std::min(bytes.size(), stored_options.size() + 1));
  const bool is_intact = bytes.size() >= 2 * number_bytes &&
                         load_little_endian<std::uint64_t>(bytes.data()) ==
                             compute_checksum(bytes.substr(number_bytes)) &&
                         workload.history.decode_records(bytes.substr(2 * number_bytes));
  if (!is_intact) {
    return make_error(ErrorCode::corruption,
                      "--history {} is damaged; delete it to read the shipments' state instead",
                      path);
  }
  workload.imported_count = load_little_endian<std::uint64_t>(bytes.data()) | 1;
  workload.deleted_count = load_little_endian<std::uint64_t>(bytes.data() + number_bytes);
  return true;
}

Status write_history_file(FileSystem& file_system, Workload& workload) {
  const std::string& path = workload.options.history_path;
  if (path.empty()) return {};
  std::string body;
  append_little_endian(body, workload.deleted_count.load());
  body += workload.history.encode_records();
  std::string content = fmt::format("{}{}\n", format_line, format_data_options(workload.options));
  append_little_endian(content, compute_checksum(body));
  return replace_file(file_system, std::filesystem::absolute(path), content + body);
}

}  // namespace waybill::bench
