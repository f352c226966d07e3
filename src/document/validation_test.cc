#include "document/validation.h"

#include <gtest/gtest.h>

#include "document/builder.h"
#include "document/json.h"

namespace waybill::document {
namespace {

std::string make_nested_document(int depth) {
  Builder builder;
  for (int level = 1; level < depth; ++level) builder.begin_document("");
  for (int level = 1; level < depth; ++level) builder.end_nested();
  return builder.finish();
}

TEST(ValidationTest, BuilderOutputEqualsParsedJson) {
  Builder builder;
  builder.append_integer("n", 1).begin_array("a").append_string("", "x").begin_document("");
  builder.append_boolean("b", true).end_nested().end_nested().append_value("absent", {});
  EXPECT_EQ(builder.finish(), make_document("{'n': 1, 'a': ['x', {'b': true}]}"));
}

TEST(ValidationTest, RefusesEveryTruncation) {
  const std::string document = make_document("{'s': 'text', 'a': [1.5, {'b': null}], 't': true}");
  EXPECT_TRUE(validate_document(document).ok());
  for (std::size_t size = 0; size < document.size(); ++size) {
    EXPECT_FALSE(validate_document(document.substr(0, size)).ok()) << size;
  }
}

TEST(ValidationTest, RefusesNestedLengthBeyondParent) {
  std::string document = make_document("{'a': {'b': 1}}");
  ++document[7];
  EXPECT_EQ(validate_document(document).error().code, ErrorCode::invalid_bson);
}

TEST(ValidationTest, LimitsNestingDepth) {
  EXPECT_TRUE(validate_for_insert(DocumentView(make_nested_document(max_stored_depth))).ok());
  EXPECT_FALSE(validate_for_insert(DocumentView(make_nested_document(max_stored_depth + 1))).ok());
  EXPECT_EQ(validate_document(make_nested_document(100'000)).error().code, ErrorCode::overflow);
}

TEST(ValidationTest, RefusesInvalidIds) {
  EXPECT_EQ(validate_for_insert(DocumentView(make_document("{'_id': [1]}"))).error().code,
            ErrorCode::invalid_id_field);
  EXPECT_EQ(validate_for_insert(DocumentView(make_document("{'_id': {'$a': 1}}"))).error().code,
            ErrorCode::dollar_prefixed_field_name);
}

TEST(ValidationTest, MovesIdFirst) {
  EXPECT_EQ(move_id_first(DocumentView(make_document("{'a': 1, '_id': 2}")), null_value),
            make_document("{'_id': 2, 'a': 1}"));
  EXPECT_EQ(move_id_first(DocumentView(make_document("{'a': 1}")), null_value),
            make_document("{'_id': null, 'a': 1}"));
}

}  // namespace
}  // namespace waybill::document
