#pragma once

#include <absl/container/inlined_vector.h>

#include <string>

#include "runtime/network.h"

namespace waybill::rpc {

// A `bytes` field, or one element of a repeated one, that is sent from its own memory.
struct SharedField {
  int number;
  // The field is their concatenation.
  absl::InlinedVector<SharedBytes, 1> parts;

  // Adds nothing if `bytes` is empty.
  void add_part(std::string bytes) {
    if (!bytes.empty()) parts.push_back(std::make_shared<const std::string>(std::move(bytes)));
  }
  std::size_t get_size() const {
    std::size_t size = 0;
    for (const SharedBytes& part : parts) size += part->size();
    return size;
  }
};

// A reply whose large fields are not copied into its message. The caller receives `message` with
// `fields` merged into it, in order.
template <typename Message>
struct SharedReply {
  Message message;
  absl::InlinedVector<SharedField, 1> fields;

  // The result is valid until the next call.
  SharedField& add_field(int number) { return fields.emplace_back(SharedField{number}); }
};

}  // namespace waybill::rpc
