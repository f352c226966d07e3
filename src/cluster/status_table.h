#pragma once

#include <string>

#include "document/bson.h"

namespace waybill::cluster {

// Returns the text of `waybill cluster status` for the document that --json prints.
std::string format_status_table(document::DocumentView status);

}  // namespace waybill::cluster
