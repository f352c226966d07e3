// Validates arbitrary bytes, then runs every reader on those that pass.

#include "base/check.h"
#include "document/builder.h"
#include "document/compare.h"
#include "document/json.h"
#include "document/key_encoding.h"
#include "document/shard_key_pattern.h"
#include "document/validation.h"

namespace waybill::document {
namespace {

void check_fields(DocumentView document) {
  ValueView previous = null_value;
  Builder copy;
  for (const Field& field : document) {
    const std::string key = encode_key(field.value);
    const int order = compare_values(field.value, previous);
    CHECK((key <=> encode_key(previous)) == (order <=> 0), "key order differs from order={}",
          order);
    std::string_view remaining = key;
    CHECK(are_values_equal(consume_key(remaining).value(), field.value) && remaining.empty());
    CHECK(!format_value(field.value).empty());
    copy.append_field(field);
    previous = field.value;
  }
  CHECK(copy.finish() == document.bytes());
}

void check_input(std::string_view bytes) {
  std::string_view key = bytes;
  static_cast<void>(consume_key(key).ok());
  const Result<DocumentView> document = parse_document_prefix(bytes);
  if (!document.ok()) return;
  check_fields(*document);
  static_cast<void>(validate_for_insert(*document).ok());
  const std::string stored = move_id_first(*document, null_value);
  CHECK(validate_document(stored).ok());
  const Result<ShardKeyPattern> pattern = ShardKeyPattern::parse(*document);
  if (!pattern.ok()) return;
  const Result<std::string> document_key = pattern->extract_document_key(DocumentView(stored));
  CHECK(!document_key.ok() || pattern->decode_bound(*document_key).ok());
}

}  // namespace
}  // namespace waybill::document

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's entry point.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  waybill::document::check_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
