#pragma once

#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "base/work_sizes.h"
#include "document/builder.h"
#include "query/work_budget.h"
#include "runtime/condition.h"
#include "runtime/executor.h"
#include "runtime/prefault.h"

// Keeps work whose size a client chooses from holding up the event loop.
namespace waybill::router {

// A larger request is validated and parsed in the background, and a larger document is copied in
// slices of this size.
inline constexpr std::size_t max_inline_bytes = work_sizes::piece_bytes;

// Returns `function()`, which compiles or plans `byte_count` bytes of a query. It runs on the loop
// if it ends within a quantum, and is otherwise repeated in the background. So it must own its data
// and have no effect.
template <typename Function>
Task<std::invoke_result_t<Function&>> run_query_step(Runtime& runtime, std::size_t byte_count,
                                                     Function function) {
  // Of a list of keys, which is the slowest input.
  constexpr Duration duration_per_byte = 64ns;
  if (byte_count * duration_per_byte <= Scheduler::get_quantum()) {
    const query::WorkBudget budget(Scheduler::get_quantum());
    auto result = function();
    if (!query::WorkBudget::is_exhausted()) co_return std::move(result);
  }
  set_work_class(runtime, WorkClass::bulk);
  co_return co_await run_in_background(runtime, ThreadPool::compute, std::move(function));
}

// The copy has room for `spare_bytes` more.
inline Task<std::string> copy_in_slices(Runtime& runtime, std::string_view bytes,
                                        std::size_t spare_bytes = 0) {
  std::string copy = co_await allocate_resident_string(runtime, bytes.size() + spare_bytes);
  while (copy.size() < bytes.size()) {
    copy.append(bytes.substr(copy.size(), max_inline_bytes));
    co_await yield_if_needed(runtime, count_work_units(max_inline_bytes));
  }
  co_return copy;
}

// Like Builder::append_document, for a document above max_inline_bytes.
inline Task<> append_large_document(Runtime& runtime, document::Builder& builder,
                                    std::string_view name, std::string_view document) {
  // With room for the rest of a reply, so that nothing is copied again.
  builder.reserve(builder.size() + document.size() + max_inline_bytes);
  builder.append_value(name, document::ValueView(document::BsonType::document,
                                                 document.substr(0, max_inline_bytes)));
  for (std::size_t offset = max_inline_bytes; offset < document.size();
       offset += max_inline_bytes) {
    co_await yield_if_needed(runtime, count_work_units(max_inline_bytes));
    builder.append_element_bytes(document.substr(offset, max_inline_bytes));
  }
}

}  // namespace waybill::router
