#pragma once

#include <memory>
#include <string>

#include "base/result.h"
#include "query/query_context.h"

namespace waybill::query {

struct ProjectionProgram;

// A compiled projection of find or findAndModify.
class Projection {
 public:
  // Returns documents unchanged.
  Projection() = default;
  // `filter` is used only by the positional operator `$`.
  static Result<Projection> compile(DocumentView specification, DocumentView filter = {},
                                    const QueryContext& context = {});

  Result<std::string> apply(DocumentView document) const;

 private:
  std::shared_ptr<const ProjectionProgram> program_;
};

// True if the projection has the operator `$`, which reads the filter.
bool has_positional_field(DocumentView projection);

}  // namespace waybill::query
