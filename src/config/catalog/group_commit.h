#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "config/context.h"
#include "runtime/task_group.h"

namespace waybill::config {

// Commits the edits of many tasks in shared log entries. Every entry takes time in proportion to
// the catalog, so one entry per collection would make the drop of a large database quadratic. Only
// for the primary's own tasks.
class GroupCommit {
 public:
  // Adds to the change, which may hold other edits. Returns false, with the change unmodified, to
  // wait for the next one; it must accept an empty change. It may be called again.
  using Edit = std::function<bool(CatalogChange&)>;

  explicit GroupCommit(const Context& context) : context_(context), tasks_(context.runtime) {}

  // `edit` is not called after a cancellation.
  Task<> commit_edit(Edit edit);

 private:
  struct Request {
    Edit edit;
    Condition committed;
    bool is_committed = false;
  };

  Task<> run_commits();

  const Context& context_;
  std::deque<std::weak_ptr<Request>> requests_;
  bool is_running_ = false;
  TaskGroup tasks_;
};

}  // namespace waybill::config
