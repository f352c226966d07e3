#pragma once

#include <memory>
#include <utility>

namespace waybill {

// Owns a T that an earlier owner on this thread may have used, so that its members' memory is not
// allocated again. Its value is unspecified. For short-lived objects: one is kept per thread.
template <typename T>
class Recycled {
 public:
  Recycled() : object_(spare_ ? std::move(spare_) : std::make_unique<T>()) {}
  Recycled(Recycled&&) noexcept = default;
  ~Recycled() {
    if (object_) spare_ = std::move(object_);
  }

  T& operator*() const { return *object_; }
  T* operator->() const { return object_.get(); }

 private:
  static inline thread_local std::unique_ptr<T> spare_;

  std::unique_ptr<T> object_;
};

}  // namespace waybill
