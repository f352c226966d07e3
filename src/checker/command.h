#pragma once

namespace CLI {
class App;
}

namespace waybill::checker {

// Adds the subcommand check-history, which runs the checkers on a recorded history. Its callback
// sets `exit_code`: 0 if every checker holds, 1 on a violation, 2 on unreadable input.
void register_command(CLI::App& parent, int& exit_code);

}  // namespace waybill::checker
