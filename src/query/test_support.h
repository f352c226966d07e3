#pragma once

// Lets tests state BSON as JSON with single quotes.

#include <string>
#include <string_view>

#include "base/result.h"
#include "document/json.h"
#include "query/query_context.h"

namespace waybill::query {

// BSON that converts to a view. The view is valid as long as this object.
class Json {
 public:
  Json(const char* text) : bytes_(document::make_document(text)) {}
  explicit Json(const std::string& text) : Json(text.c_str()) {}

  operator DocumentView() const { return DocumentView(bytes_); }

 private:
  std::string bytes_;
};

// Returns a result as Extended JSON followed by its size, which tells an int32 from an int64; or
// "error <code>".
inline std::string describe_result(const Result<std::string>& result) {
  if (!result.ok()) return fmt::format("error {}", static_cast<int>(result.error().code));
  return fmt::format("{} ({} bytes)", document::to_json(DocumentView(*result)), result->size());
}

// Converts JSON or "error <code>" to the form of describe_result.
inline std::string describe_expected(std::string_view expected) {
  if (expected.starts_with("error")) return std::string(expected);
  return describe_result(document::make_document(expected));
}

}  // namespace waybill::query
