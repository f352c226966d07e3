#include "node/status_page/files.h"

namespace waybill::node {
namespace {

constexpr std::string_view html =
#include "node/index.html.inc"
    ;
constexpr std::string_view style =
#include "node/page.css.inc"
    ;
constexpr std::string_view script =
#include "node/page.js.inc"
    ;

}  // namespace

std::optional<HttpResponse> find_page_file(std::string_view path) {
  if (path == "/") return {{200, std::string(html), "text/html; charset=utf-8"}};
  if (path == "/page.css") return {{200, std::string(style), "text/css; charset=utf-8"}};
  if (path == "/page.js") return {{200, std::string(script), "text/javascript; charset=utf-8"}};
  if (path == "/favicon.ico") return {{204}};
  return std::nullopt;
}

}  // namespace waybill::node
