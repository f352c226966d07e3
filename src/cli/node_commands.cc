// waybill router|shard|config|spare|settings|generate-credentials|issue-credentials

#include <algorithm>
#include <map>
#include <memory>

#include "cli/allocator.h"
#include "cli/commands.h"
#include "cluster/node_process.h"
#include "node/setting_parser.h"

namespace waybill::cli {
namespace {

using node::Role;

struct NodeArguments {
  std::vector<std::string> settings_files;
  std::map<std::string, std::string> flag_values;
  std::vector<std::string> assignments;
  bool is_check_only = false;
};

bool is_flag_used(Role role, std::string_view setting_name) {
  if (setting_name == "shard" || setting_name == "members") return role == Role::shard;
  if (setting_name == "advertised_address") return role == Role::spare;
  return setting_name != "data_directory" || role != Role::router;
}

Status run_node_command(Role role, const NodeArguments& arguments) {
  ASSIGN_OR_RETURN(node::Settings settings, load_settings(role, arguments.settings_files));
  for (const auto& [name, value] : arguments.flag_values) {
    RETURN_IF_ERROR(node::apply_setting(settings, name, value));
  }
  for (const std::string& assignment : arguments.assignments) {
    RETURN_IF_ERROR(node::apply_assignment(settings, assignment));
  }
  if (arguments.is_check_only) return cluster::check_node_settings(std::move(settings));
  if (role != Role::router) max_resident_bytes = settings.storage.get_max_resident_bytes();
  return cluster::run_node(std::move(settings));
}

void register_role_command(CLI::App& app, int& exit_code, Role role,
                           const std::string& description) {
  CLI::App& command = *app.add_subcommand(std::string(node::get_role_name(role)), description);
  const auto arguments = std::make_shared<NodeArguments>();
  command
      .add_option("--settings", arguments->settings_files,
                  "TOML file of settings; later files, flags and --set override it")
      ->type_name("FILE")
      ->allow_extra_args(false);
  node::Settings scratch;
  for (const node::Setting& setting : node::list_identity_settings(scratch)) {
    if (!is_flag_used(role, setting.name)) continue;
    const std::string name(setting.name);
    std::string flag = "--" + name;
    std::ranges::replace(flag, '_', '-');
    command.add_option_function<std::string>(
        flag, [arguments, name](const std::string& value) { arguments->flag_values[name] = value; },
        std::string(setting.description));
  }
  add_set_option(command, arguments->assignments);
  command.add_flag("--check", arguments->is_check_only, "Validate the settings and exit");
  set_action(command, exit_code, [role, arguments] { return run_node_command(role, *arguments); });
}

Status print_settings() {
  ASSIGN_OR_RETURN(node::Settings defaults, load_settings(Role::shard, {}));
  const std::vector<node::Setting> changeable =
      node::list_changeable_settings(node::get_all_options(defaults));
  for (const auto list_settings : {node::list_identity_settings, node::list_tuning_settings}) {
    for (const node::Setting& setting : list_settings(defaults)) {
      const std::string value = node::format_setting(setting);
      const bool is_changeable =
          std::ranges::count(changeable, setting.name, &node::Setting::name) > 0;
      fmt::print("{}{}{}\n    {}{}\n", setting.name, value.empty() ? "" : " = ", value,
                 setting.description, is_changeable ? " ['cluster set' can change it]" : "");
    }
  }
  return {};
}

void register_credentials_command(CLI::App& app, int& exit_code) {
  CLI::App& command = *app.add_subcommand(
      "generate-credentials", "Create the certificates, keys and passwords of a cluster");
  const auto directory = std::make_shared<std::string>();
  const auto host_names = std::make_shared<std::vector<std::string>>();
  command.add_option("--directory", *directory, "Directory to create")
      ->type_name("DIRECTORY")
      ->required();
  command.add_option("--host", *host_names,
                     "Names or addresses at which clients and monitoring reach the nodes");
  set_action(command, exit_code, [directory, host_names]() -> Status {
    RealRuntime runtime;
    RETURN_IF_ERROR(security::generate_credentials(runtime, *directory, *host_names));
    fmt::print(
        "Created {0}. Copy it to every host, without authority-key.pem and root-password, and set "
        "credentials_directory on every node.\n"
        "Clients trust {0}/authority.pem. The password of user root is in {0}/root-password.\n",
        *directory);
    return {};
  });
}

void register_issue_command(CLI::App& app, int& exit_code) {
  struct Arguments {
    std::string source_directory;
    std::string directory;
    std::vector<std::string> host_names;
    bool is_read_only = false;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *app.add_subcommand(
      "issue-credentials", "Create credentials for a further host, or for backups and status");
  command.add_option("--from", arguments->source_directory, "Output of generate-credentials")
      ->type_name("DIRECTORY")
      ->required();
  command.add_option("--directory", arguments->directory, "Directory to create")
      ->type_name("DIRECTORY")
      ->required();
  CLI::App& kind = *command.add_option_group("kind", "Who uses them");
  kind.add_option("--host", arguments->host_names,
                  "Names or addresses at which clients and monitoring reach the host");
  kind.add_flag("--read-only", arguments->is_read_only,
                "For backup, archive, cluster status and cluster can-stop");
  kind.require_option(1, 2);
  set_action(command, exit_code, [arguments]() -> Status {
    RealRuntime runtime;
    RETURN_IF_ERROR(security::issue_credentials(runtime, arguments->source_directory,
                                                arguments->directory, arguments->host_names,
                                                arguments->is_read_only));
    fmt::print("Created {}. Use it as credentials_directory.\n", arguments->directory);
    return {};
  });
}

}  // namespace

void register_node_commands(CLI::App& app, int& exit_code) {
  register_role_command(app, exit_code, Role::router, "Run a router, which clients connect to");
  register_role_command(app, exit_code, Role::shard, "Run a member of a shard");
  register_role_command(app, exit_code, Role::config, "Run a member of the config service");
  register_role_command(app, exit_code, Role::spare,
                        "Run a node that waits to replace a dead member");
  set_action(*app.add_subcommand("settings", "List the nodes' settings with their defaults"),
             exit_code, print_settings);
  register_credentials_command(app, exit_code);
  register_issue_command(app, exit_code);
}

}  // namespace waybill::cli
