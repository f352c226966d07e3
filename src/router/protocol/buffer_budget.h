#pragma once

#include <cstddef>

#include "base/check.h"
#include "runtime/scheduler.h"

namespace waybill::router {

// Bounds the memory of large requests and unsent replies. When it is exceeded, the holders that
// have held memory longest are evicted, so stalled clients lose their connections and others do
// not.
class BufferBudget {
 public:
  class Holder : public ListHook<BufferBudget> {
   public:
    // Must free the memory soon. The holder is no longer charged.
    virtual void handle_eviction() = 0;

   protected:
    ~Holder() = default;

   private:
    friend BufferBudget;
    std::size_t charged_bytes_ = 0;
  };

  explicit BufferBudget(std::size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // Replaces the charge of `holder`, which must be zero when it is destroyed.
  void set_charge(Holder& holder, std::size_t bytes) {
    CHECK(holder.charged_bytes_ <= total_bytes_, "charged_bytes={} exceeds total_bytes={}",
          holder.charged_bytes_, total_bytes_);
    total_bytes_ = total_bytes_ - holder.charged_bytes_ + bytes;
    holder.charged_bytes_ = bytes;
    if (bytes == 0) holder.unlink();
    if (bytes > 0 && !holder.is_linked()) holders_.push_back(holder);
    while (total_bytes_ > limit_bytes_) {
      Holder& oldest = holders_.front();
      holders_.pop_front();
      total_bytes_ -= oldest.charged_bytes_;
      oldest.charged_bytes_ = 0;
      oldest.handle_eviction();
    }
  }

 private:
  std::size_t limit_bytes_;
  std::size_t total_bytes_ = 0;
  IntrusiveList<Holder, BufferBudget> holders_;
};

}  // namespace waybill::router
