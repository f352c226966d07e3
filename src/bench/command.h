#pragma once

// NOLINTNEXTLINE(readability-identifier-naming)
namespace CLI {
class App;
}  // namespace CLI

namespace waybill::bench {

// Adds the subcommand "bench" to `parent`. When it runs, it sets `exit_code`: 0 if every check
// held, 1 if one failed, 2 if the benchmark could not run.
void register_command(CLI::App& parent, int& exit_code);

}  // namespace waybill::bench
