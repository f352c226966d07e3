#include "replication/batch_hold.h"

#include "replication/leadership.h"

namespace waybill::replication {

BatchHold::BatchHold(std::shared_ptr<Leadership> leadership) : leadership_(std::move(leadership)) {
  if (!leadership_) return;
  due_time_ = leadership_->get_group_commit().get_next_release_time();
  leadership_->get_group_commit().begin_hold();
}

BatchHold::~BatchHold() {
  if (leadership_) leadership_->get_group_commit().end_hold(due_time_);
}

}  // namespace waybill::replication
