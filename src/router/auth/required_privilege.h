#pragma once

#include <absl/container/inlined_vector.h>

#include <string>

#include "security/user.h"

namespace waybill::router::auth {

struct RequiredPrivilege {
  security::Privilege privilege;
  std::string database;
};

// What one command was authorized for.
using RequiredPrivileges = absl::InlinedVector<RequiredPrivilege, 2>;

}  // namespace waybill::router::auth
