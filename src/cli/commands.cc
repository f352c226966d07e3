#include "cli/commands.h"

#include <filesystem>
#include <fstream>

#include "cluster/host_limits.h"
#include "node/setting_parser.h"
#include "runtime/real/posix_file_system.h"

namespace waybill::cli {

void set_action(CLI::App& command, int& exit_code, std::function<Status()> action) {
  command.callback([&exit_code, action = std::move(action)] {
    const Status status = action();
    if (status.ok()) return;
    fmt::print(stderr, "waybill: {}\n", status.error().message);
    exit_code = 1;
  });
}

void add_set_option(CLI::App& command, std::vector<std::string>& assignments) {
  command.add_option("--set", assignments, "Change a setting; 'waybill settings' lists them")
      ->type_name("NAME=VALUE")
      ->allow_extra_args(false);
}

namespace {

Result<std::string> read_settings_file(const std::string& path) {
  std::error_code error;
  if (!std::filesystem::is_other(path, error)) {
    PosixFileSystem file_system;
    return read_file(file_system, path);
  }
  // A pipe has no size.
  std::ifstream stream(path);
  std::string text;
  for (std::string line; std::getline(stream, line);) text.append(line).push_back('\n');
  if (stream.eof() && !stream.bad()) return text;
  return make_error(ErrorCode::io_error, "cannot read the settings file {}", path);
}

}  // namespace

Result<node::Settings> load_settings(node::Role role, const std::vector<std::string>& paths) {
  node::Settings settings = cluster::make_default_settings(role);
  for (const std::string& path : paths) {
    ASSIGN_OR_RETURN(const std::string text, read_settings_file(path));
    RETURN_IF_ERROR(node::apply_settings_text(settings, text, path));
  }
  return settings;
}

}  // namespace waybill::cli
