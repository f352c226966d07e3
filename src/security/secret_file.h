#pragma once

#include <string>

#include "base/result.h"

namespace waybill::security {

// Fails with bad_value if the modes of the file and of its directory let other users read or write
// it. The group may read a file that root owns, which is how container platforms mount secrets.
// Succeeds if the file is missing. Blocks.
Status check_secret_file(const std::string& path);

}  // namespace waybill::security
