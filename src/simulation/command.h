#pragma once

namespace CLI {
class App;
}

namespace waybill::simulation {

// Adds the subcommand simulate. Its callback sets `exit_code` to 0 only if every checker holds.
void register_command(CLI::App& parent, int& exit_code);

}  // namespace waybill::simulation
