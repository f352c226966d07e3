#include "replication/primary_wait.h"

#include "replication/leadership.h"

namespace waybill::replication {

bool PrimaryWait::await_ready() {
  if (!leadership_) return step_.await_ready();
  if (!leadership_->is_pending(event_, number_)) return true;
  wait_.emplace(leadership_->wait_for_event(event_, number_, deadline_));
  return false;
}

Status PrimaryWait::await_resume() {
  if (!leadership_) return step_.await_resume();
  return event_ == Event::commit ? leadership_->check_commit(number_)
                                 : leadership_->check_round(number_);
}

}  // namespace waybill::replication
