#pragma once

#include <optional>
#include <string_view>

#include "node/http_server.h"

namespace waybill::node {

// Returns the status page's file at the URL `path`, if there is one.
std::optional<HttpResponse> find_page_file(std::string_view path);

}  // namespace waybill::node
