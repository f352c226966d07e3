#pragma once

#include <absl/container/inlined_vector.h>

#include <string>

#include "runtime/network.h"

namespace waybill::rpc {

// A `bytes` field, or one element of a repeated one, that is sent from its own memory.
struct SharedField {
  int number;
  // Null means empty.
  SharedBytes bytes;

  std::size_t get_size() const { return bytes ? bytes->size() : 0; }
};

// A reply whose large fields are not copied into its message. The caller receives `message` with
// `fields` merged into it, in order.
template <typename Message>
struct SharedReply {
  Message message;
  absl::InlinedVector<SharedField, 1> fields;

  // Adds nothing if `bytes` is empty.
  void share_field(int number, std::string bytes) {
    if (bytes.empty()) return;
    fields.push_back({number, std::make_shared<const std::string>(std::move(bytes))});
  }
};

}  // namespace waybill::rpc
