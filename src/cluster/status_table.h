#pragma once

#include <string>
#include <vector>

#include "document/bson.h"

namespace waybill::cluster {

// Returns the text of `waybill cluster status` for the document that --json prints.
std::string format_status_table(document::DocumentView status);

// Returns the messages of the status's `problems` that have `severity`.
std::vector<std::string> list_problems(document::DocumentView status, std::string_view severity);

}  // namespace waybill::cluster
