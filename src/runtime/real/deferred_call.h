#pragma once

#include <atomic>

namespace waybill {

// A function that an event loop calls once, in its next turn. It is set by code that may neither
// allocate nor block, such as an allocator's hook.
inline std::atomic<void (*)()> deferred_call;

inline void run_deferred_call() {
  if (deferred_call.load(std::memory_order_relaxed) == nullptr) return;
  if (const auto function = deferred_call.exchange(nullptr)) function();
}

}  // namespace waybill
