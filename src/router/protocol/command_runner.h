#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/scoped_count.h"
#include "router/context.h"
#include "router/protocol/operation_storage.h"
#include "wire/message.h"

namespace waybill::router {

struct CommandOutcome {
  // The whole reply. Empty if the client expects none.
  std::string frame;
  // The reply has moreToCome set: run the command again.
  bool should_repeat = false;
  bool should_close = false;
  // The router has refused the command for an overloaded shard.
  bool is_shed = false;
};

// Parses, admits and executes one request at a time, and encodes its reply or error:
//
//   Progress progress = runner.start_command(...);
//   while (!progress.is_done()) { ... wait ...; progress = runner.resume_command(task_status); }
//   outcome = runner.finish_command(progress.take_status());
//
// Destroying it cancels its command.
class CommandRunner {
 public:
  explicit CommandRunner(Services& services) : services_(services) {}

  // `message` must stay valid until finish_command.
  Progress start_command(ConnectionState& connection, const wire::Message& message,
                         std::int32_t reply_id);
  // A task must be awaited with this as its interruption, and is then destroyed without a result.
  WaitAwaiter wait_for_interruption() { return context_->interrupted.wait(); }
  // `task_status` is as in Operation::run_step, or empty if the task was interrupted.
  Progress resume_command(std::optional<Status> task_status);
  CommandOutcome finish_command(Status status);

  // Starts to load the memory of a point command, in two steps of which the second reads that of
  // the first.
  void prefetch_fields() const;
  void prefetch_messages() const;

  // False if the last command may have left large buffers in this runner.
  bool is_reusable() const { return is_reusable_; }

 private:
  enum class Stage : std::uint8_t { checking_times, injecting_fault, running };

  // Shows a command to currentOp and killOp while it lives.
  class RunningCommand {
   public:
    explicit RunningCommand(Context& context);
    RunningCommand(const RunningCommand&) = delete;
    RunningCommand& operator=(const RunningCommand&) = delete;
    ~RunningCommand() { connection_.running_command = nullptr; }

   private:
    ConnectionState& connection_;
    ScopedCount count_;
  };

  Progress check_fail_point();
  Progress start_operation();
  Progress run_operation_step(Status task_status);
  CommandOutcome make_outcome(Status status);

  Services& services_;
  const wire::Message* message_ = nullptr;
  Operation* operation_ = nullptr;
  std::int32_t reply_id_ = 0;
  Stage stage_ = Stage::checking_times;
  bool is_reusable_ = true;
  // The memory of Request::collection_name between commands.
  std::string name_buffer_;
  std::unique_ptr<InjectedFault> fault_;
  std::optional<Context> context_;
  std::optional<RunningCommand> running_;
  OperationStorage storage_;
};

// Returns the start of a reply to `message`, up to its body, in the memory of the empty `buffer`.
std::string begin_reply_frame(const wire::Message& message, std::int32_t reply_id,
                              std::string buffer = {});

}  // namespace waybill::router
