#include "checker/command.h"

#include <CLI/CLI.hpp>
#include <fstream>
#include <sstream>

#include "checker/isolation/isolation.h"
#include "checker/promises.h"

namespace waybill::checker {
namespace {

struct Arguments {
  std::string path;
  std::int64_t max_follower_lag_ms = 2000;
  bool has_transactions = false;
};

struct Report {
  std::size_t record_count = 0;
  Violations violations;
};

Result<Report> check_operations(std::string_view text, Duration max_follower_lag) {
  ASSIGN_OR_RETURN(const History history, parse_history(text));
  return Report{history.size(), check_history(history, max_follower_lag)};
}

Result<Report> check_transactions(std::string_view text) {
  ASSIGN_OR_RETURN(const TransactionHistory history, parse_transaction_history(text));
  ASSIGN_OR_RETURN(Violations violations, check_isolation(history));
  return Report{history.size(), std::move(violations)};
}

int check_history_file(const Arguments& arguments) {
  std::ostringstream text;
  text << std::ifstream(arguments.path).rdbuf();
  const Result<Report> report =
      arguments.has_transactions
          ? check_transactions(text.view())
          : check_operations(text.view(), arguments.max_follower_lag_ms * 1ms);
  if (!report.ok() || report->record_count == 0) {
    fmt::print(stderr, "{}: {}\n", arguments.path,
               report.ok() ? "the history is empty or unreadable" : report.error().message);
    return 2;
  }
  for (const Violation& violation : report->violations) {
    fmt::print("{}: {}\n", violation.checker, violation.description);
  }
  fmt::print("{} operations, {} violations\n", report->record_count, report->violations.size());
  return report->violations.empty() ? 0 : 1;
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
  command
      .add_flag("--transactions", arguments->has_transactions,
                "The file has one transaction per line; check snapshot isolation")
      ->excludes("--max-follower-lag-ms");
  command.callback([arguments, &exit_code] { exit_code = check_history_file(*arguments); });
}

}  // namespace waybill::checker
