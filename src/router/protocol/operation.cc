#include "router/protocol/operation.h"

namespace waybill::router {

Task<Status> run_operation(Operation& operation) {
  Status task_status;
  while (true) {
    Progress progress = operation.run_step(std::exchange(task_status, {}));
    if (progress.is_done()) co_return progress.take_status();
    if (Condition* condition = progress.get_condition()) {
      co_await condition->wait(progress.get_deadline());
    } else {
      task_status = co_await progress.take_task();
    }
  }
}

Task<Status> add_status(Task<> task) {
  co_await task;
  co_return {};
}

}  // namespace waybill::router
