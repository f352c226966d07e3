#pragma once

#include <string_view>

#include "base/result.h"

namespace waybill {

// Fails with bad_value if other programs would take `path` for a remote location or a standard
// stream: "s3://bucket/key", "host:/directory", "user@host:directory" or "-". The prefix "./" names
// such a local file.
inline Status validate_local_path(std::string_view path) {
  const std::string_view first_name = path.substr(0, path.find('/'));
  const bool is_remote = (first_name != path && first_name.ends_with(':')) ||
                         first_name.find(':', first_name.find('@')) != first_name.npos;
  if (!is_remote && path != "-") return {};
  return make_error(ErrorCode::bad_value, "expected a path in the local file system, got {} '{}'{}",
                    is_remote ? "the URL" : "the standard stream", path,
                    is_remote ? "; object storage and remote hosts are not supported" : "");
}

}  // namespace waybill
