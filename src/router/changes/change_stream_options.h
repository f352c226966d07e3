#pragma once

#include <optional>
#include <string>

#include "router/changes/resume_token.h"
#include "router/context.h"

namespace waybill::router {

struct ChangeStreamOptions {
  // ChangesRequest.scope.
  std::string scope;
  // The stream returns what follows this position. Nullopt: it starts now.
  std::optional<ResumeToken> start;
  // `start` is the token of an earlier stream.
  bool is_resumed = false;
  bool looks_up_updates = false;
};

// Validates and authorizes the arguments of open_change_stream.
Result<ChangeStreamOptions> read_change_stream_options(Context& context, ValueView options,
                                                       bool has_collection);

// Refuses the valid stages that may not follow $changeStream.
Status check_change_stream_stages(DocumentView stages);

}  // namespace waybill::router
