#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>

#include "document/bson.h"
#include "query/update.h"
#include "shard/state/patch.h"

namespace waybill::shard {

struct FieldChange {
  // Dotted, as in MongoDB's updateDescription.
  std::string path;
  // A view into the new document. Missing if the field was removed.
  document::ValueView value;
};
using FieldChanges = absl::InlinedVector<FieldChange, 8>;

struct UpdateDescription {
  // The changes that turn the old document into the new one.
  FieldChanges fields;
  // The elements that did not change. None overlaps a value in `fields`.
  CommonSpans common_spans;
};

// Returns nullopt if top-level fields were reordered or cannot be named by a path, or if the
// changes are too many to be a summary. Of the optional `offsets`, assigned containers are reported
// whole, and so are rewritten arrays if more than one of their elements changed. Modified values
// are reported even if they are identical.
std::optional<UpdateDescription> describe_update(document::DocumentView old_document,
                                                 document::DocumentView new_document,
                                                 const query::UpdateOffsets* offsets = nullptr);

}  // namespace waybill::shard
