// waybill cluster set

#include <algorithm>

#include "backup/job.h"
#include "cli/cluster_commands.h"
#include "messages/settings_methods.h"
#include "node/setting_parser.h"

namespace waybill::cli {
namespace {

namespace methods = messages::settings_methods;
using cluster::Administrator;

constexpr Duration command_timeout = 30s;
// How long the command waits for the nodes to report the new values.
constexpr Duration adoption_timeout = 5s;
constexpr Duration poll_interval = 20ms;

// The result refers to `settings`.
Result<node::Setting> find_changeable_setting(node::Settings& settings, std::string_view name) {
  const std::vector<node::Setting> table =
      node::list_changeable_settings(node::get_all_options(settings));
  const auto found = std::ranges::find(table, name, &node::Setting::name);
  if (found != table.end()) return *found;
  return make_error(ErrorCode::invalid_options,
                    "'{}' is no setting that can change on running nodes; 'waybill settings' marks "
                    "those that can",
                    name);
}

Result<messages::ChangeSettingsRequest> make_request(const ClusterArguments& arguments) {
  node::Settings scratch;
  messages::ChangeSettingsRequest request;
  for (const std::string& assignment : arguments.names) {
    const std::size_t separator = assignment.find('=');
    if (separator == std::string::npos)
      return make_error(ErrorCode::invalid_options, "expected NAME=VALUE, got '{}'", assignment);
    const std::string name = assignment.substr(0, separator);
    ASSIGN_OR_RETURN(const node::Setting setting, find_changeable_setting(scratch, name));
    RETURN_IF_ERROR(node::apply_setting(setting, assignment.substr(separator + 1)));
    messages::SettingValue& value = *request.add_values();
    value.set_name(name);
    value.set_value(node::format_setting(setting));
  }
  for (const std::string& name : arguments.unset_names) {
    RETURN_IF_ERROR(find_changeable_setting(scratch, name));
    if (std::ranges::count(request.values(), name, &messages::SettingValue::name) > 0)
      return make_error(ErrorCode::invalid_options, "'{}' has both a value and --unset", name);
    request.add_removed_names(name);
  }
  return request;
}

// Returns the nodes that still report an earlier version after adoption_timeout.
Task<std::vector<std::string>> wait_for_nodes(Administrator& administrator, std::uint64_t version) {
  Runtime& runtime = administrator.get_runtime();
  const MonotonicTime deadline = runtime.get_deadline_after(adoption_timeout);
  const messages::ListSettingsRequest request;
  std::vector<std::string> late_names;
  while (runtime.get_monotonic_time() < deadline) {
    const auto list =
        co_await administrator.get_observer().get_config_client().call_primary_idempotent(
            methods::list_settings, request, deadline);
    if (!list.ok()) break;
    late_names.clear();
    for (const messages::NodeSettings& node : list->nodes()) {
      if (node.version() < version) late_names.push_back(node.node_name());
    }
    if (late_names.empty()) break;
    co_await sleep_for(runtime, poll_interval);
  }
  co_return late_names;
}

Status change_settings(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(const messages::ChangeSettingsRequest request, make_request(arguments));
  return run_on_cluster(arguments.target, [&](Administrator& administrator) -> Status {
    RealRuntime& runtime = administrator.get_runtime();
    const auto settings = runtime.run_task(
        backup::call_with_retries(runtime, administrator.get_observer().get_config_client(),
                                  methods::change_settings, request, command_timeout));
    if (!settings.ok() && settings.error().code == ErrorCode::command_not_found) {
      return make_error(ErrorCode::illegal_operation,
                        "'cluster set' requires 'waybill cluster finalize-upgrade'");
    }
    RETURN_IF_ERROR(settings);
    for (const messages::SettingValue& setting : settings->values())
      fmt::print("{}={}\n", setting.name(), setting.value());
    const std::vector<std::string> late_names =
        runtime.run_task(wait_for_nodes(administrator, settings->version()));
    if (!late_names.empty()) {
      fmt::print(stderr, "These nodes get the values when they reach the config service: {}\n",
                 fmt::join(late_names, ", "));
    }
    return {};
  });
}

}  // namespace

void register_set_command(ClusterCommands& commands) {
  ClusterArguments& arguments = commands.get_arguments();
  CLI::App& command = commands.add_command(
      "set", "Change settings on all running and future nodes, and print the cluster's values",
      change_settings);
  add_target_options(command, arguments.target);
  command.add_option("assignments", arguments.names, "The new values")->type_name("NAME=VALUE");
  command.add_option("--unset", arguments.unset_names, "Return to each node's own value")
      ->type_name("NAME")
      ->allow_extra_args(false);
}

}  // namespace waybill::cli
