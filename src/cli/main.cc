#include "base/local_path.h"
#include "bench/command.h"
#include "checker/command.h"
#include "cli/allocator.h"
#include "cli/commands.h"
#include "node/version.h"
#include "simulation/command.h"

namespace {

// Makes every option refuse an empty value, which an unset shell variable produces, and every
// option of the type DIRECTORY or FILE a value that is not a local path.
void add_value_checks(CLI::App& command) {
  for (CLI::Option* option : command.get_options()) {
    option->check(
        [](const std::string& value) { return value.empty() ? "the value is empty" : ""; });
    const std::string type = option->get_type_name();
    if (!type.starts_with("DIRECTORY") && !type.starts_with("FILE")) continue;
    option->check([](const std::string& path) {
      const waybill::Status status = waybill::validate_local_path(path);
      return status.ok() ? "" : status.error().message;
    });
  }
  for (CLI::App* subcommand : command.get_subcommands({})) add_value_checks(*subcommand);
}

}  // namespace

// Exit status: 0 on success, 1 if the command failed, 2 if the command line is invalid.
int main(int argc, char** argv) {
  using namespace waybill;
#ifdef WAYBILL_USES_JEMALLOC
  cli::configure_allocator();
#endif
  CLI::App app("Waybill: a sharded document store that speaks the MongoDB wire protocol.",
               "waybill");
  app.set_version_flag("--version", fmt::format("waybill {}", node::get_product_version()));
  app.footer("Start a local cluster with: waybill cluster start --directory DIRECTORY");
  app.require_subcommand(1);

  int exit_code = 0;
  cli::register_cluster_commands(app, exit_code);
  cli::register_node_commands(app, exit_code);
  cli::register_backup_commands(app, exit_code);
  cli::register_archive_commands(app, exit_code);
  bench::register_command(app, exit_code);
  simulation::register_command(app, exit_code);
  checker::register_command(app, exit_code);
  add_value_checks(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  } catch (const std::exception& error) {
    // For example, a failed write to standard output.
    std::cerr << "waybill: " << error.what() << '\n';
    return 1;
  }
  return exit_code;
}
