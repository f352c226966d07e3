#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>

#include "document/bson.h"

namespace waybill::shard {

struct FieldChange {
  // Dotted, as in MongoDB's updateDescription.
  std::string path;
  // A view into the new document. Missing if the field was removed.
  document::ValueView value;
};
using FieldChanges = absl::InlinedVector<FieldChange, 4>;

// Returns changes that turn `old_document` into `new_document`. Returns nullopt if top-level fields
// were reordered or cannot be named by a path, or if the changes are too many to be a summary.
std::optional<FieldChanges> describe_update(document::DocumentView old_document,
                                            document::DocumentView new_document);

}  // namespace waybill::shard
