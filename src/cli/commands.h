#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <string>
#include <vector>

#include "node/settings.h"

namespace waybill::cli {

// Each adds subcommands to `app`. The one that runs sets `exit_code`.
void register_node_commands(CLI::App& app, int& exit_code);
void register_cluster_commands(CLI::App& app, int& exit_code);
void register_backup_commands(CLI::App& app, int& exit_code);
void register_archive_commands(CLI::App& app, int& exit_code);

// Makes `action` the command's callback. If it fails, prints the error and sets `exit_code` to 1.
void set_action(CLI::App& command, int& exit_code, std::function<Status()> action);

// Adds the repeatable option --set NAME=VALUE.
void add_set_option(CLI::App& command, std::vector<std::string>& assignments);

// Applies the files in order to the defaults of `role`.
Result<node::Settings> load_settings(node::Role role, const std::vector<std::string>& paths);

}  // namespace waybill::cli
