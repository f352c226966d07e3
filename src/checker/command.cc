#include "checker/command.h"

#include <CLI/CLI.hpp>
#include <fstream>
#include <sstream>

#include "checker/promises.h"

namespace waybill::checker {
namespace {

struct Arguments {
  std::string path;
  std::int64_t max_follower_lag_ms = 2000;
};

int check_history_file(const Arguments& arguments) {
  std::ostringstream text;
  text << std::ifstream(arguments.path).rdbuf();
  const Result<History> history = parse_history(text.view());
  if (!history.ok() || history->empty()) {
    fmt::print(stderr, "{}: {}\n", arguments.path,
               history.ok() ? "the history is empty or unreadable" : history.error().message);
    return 2;
  }
  const Violations violations = check_history(*history, arguments.max_follower_lag_ms * 1ms);
  for (const Violation& violation : violations) {
    fmt::print("{}: {}\n", violation.checker, violation.description);
  }
  fmt::print("{} operations, {} violations\n", history->size(), violations.size());
  return violations.empty() ? 0 : 1;
}

}  // namespace

void register_command(CLI::App& parent, int& exit_code) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = *parent.add_subcommand(
      "check-history", "Check a recorded client history against Waybill's promises");
  command.add_option("file", arguments->path, "One JSON operation per line")
      ->required()
      ->check(CLI::ExistingFile);
  command
      .add_option("--max-follower-lag-ms", arguments->max_follower_lag_ms,
                  "The staleness that a follower read may have")
      ->check(CLI::Range(0, 86'400'000))
      ->capture_default_str();
  command.callback([arguments, &exit_code] { exit_code = check_history_file(*arguments); });
}

}  // namespace waybill::checker
