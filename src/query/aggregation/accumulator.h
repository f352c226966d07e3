#pragma once

#include <memory>
#include <string_view>

#include "base/result.h"
#include "query/query_context.h"

namespace waybill::query {

// The state of one $group accumulator for one group.
class Accumulator {
 public:
  virtual ~Accumulator() = default;

  virtual Status add_value(ValueView value) = 0;
  // `value` is the operand's for `document`.
  virtual Status add_document(DocumentView /*document*/, ValueView value) {
    return add_value(value);
  }
  // True if no further value can change the result, so that its operand is not evaluated.
  virtual bool is_saturated() const { return false; }
  virtual Value get_result() const = 0;
  // The state that a shard sends, and how the router combines such states. By default the state is
  // the result, and it is added like a value.
  virtual Value get_state() const { return get_result(); }
  virtual Status merge_state(ValueView state) { return add_value(state); }
  virtual std::size_t get_memory_bytes() const = 0;
};

inline Error make_state_error() {
  return make_error(ErrorCode::bad_value, "malformed accumulator state");
}

using AccumulatorFactory = std::unique_ptr<Accumulator> (*)(Collation);

// Returns null if there is no accumulator called `name` that has a single operand.
AccumulatorFactory find_accumulator(std::string_view name);

}  // namespace waybill::query
