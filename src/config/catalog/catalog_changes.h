#pragma once

#include <string_view>

#include "messages/change_reader.h"

namespace waybill::config {

// A messages::ChangeDecoder for the config service's log entries.
Task<Status> decode_changes(const messages::ChangeSource& source, std::string_view payload,
                            messages::ChangesReply& reply);

}  // namespace waybill::config
