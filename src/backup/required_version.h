#pragma once

#include <optional>
#include <string>

#include "backup/manifest.pb.h"

namespace waybill::backup {

// Describes the first part of `manifest` that release 0.2.0 would ignore or fail to parse, such as
// "the collation of shop.users".
std::optional<std::string> find_release_0_3_feature(const Manifest& manifest);

}  // namespace waybill::backup
