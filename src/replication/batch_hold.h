#pragma once

#include <memory>

#include "base/time.h"

namespace waybill::replication {

class Leadership;

// While it lives, the primary's next log batch waits for further entries, unless it is urgent or
// full. If it ends after get_due_time(), the entries so far are released at the end of the turn.
class BatchHold {
 public:
  // A null `leadership` holds nothing.
  explicit BatchHold(std::shared_ptr<Leadership> leadership);
  BatchHold(const BatchHold&) = delete;
  BatchHold& operator=(const BatchHold&) = delete;
  ~BatchHold();

  // When the batch would have been released.
  MonotonicTime get_due_time() const { return due_time_; }

 private:
  std::shared_ptr<Leadership> leadership_;
  MonotonicTime due_time_ = MonotonicTime::min();
};

}  // namespace waybill::replication
