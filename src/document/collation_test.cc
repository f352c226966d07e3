#include "document/collation.h"

#include <gtest/gtest.h>

#include <random>

#include "document/compare.h"
#include "document/json.h"
#include "document/key_encoding.h"

namespace waybill::document {
namespace {

Collation parse_collation(std::string_view json) {
  return Collation::parse(DocumentView(make_document(json))).value();
}

TEST(CollationTest, KeysHaveTheOrderOfComparisons) {
  // With ignorable, combining, expanding and malformed characters.
  const std::vector<std::string> pieces{"a", "A", "ä", "a\u0308", "ß",    "ss",       "ch",  " ",
                                        "-", "0", "9", "中",      "\xff", "\xe2\x82", {'\0'}};
  std::mt19937 random(1);
  const auto generate_string = [&] {
    std::string text;
    for (auto count = random() % 4; count > 0; --count) text += pieces[random() % pieces.size()];
    return Value::make_string(text);
  };
  for (const char* json :
       {"{'locale': 'de', 'strength': 1}", "{'locale': 'cs', 'numericOrdering': true}",
        "{'locale': 'fr_CA', 'strength': 5, 'alternate': 'shifted'}"}) {
    const Collation collation = parse_collation(json);
    for (int round = 0; round < 5000; ++round) {
      const Value left = generate_string();
      const Value right = generate_string();
      ASSERT_EQ(encode_key(left, collation) <=> encode_key(right, collation),
                compare_values(left, right, collation) <=> 0)
          << json << format_value(left) << format_value(right);
    }
  }
}

TEST(CollationTest, AppliesToNestedStringsButNotToFieldNames) {
  const auto are_equal = [](std::string_view left, std::string_view right) {
    return are_values_equal(DocumentView(make_document(left)).as_value(),
                            DocumentView(make_document(right)).as_value(),
                            parse_collation("{'locale': 'en', 'strength': 2}"));
  };
  EXPECT_TRUE(are_equal("{'a': ['x']}", "{'a': ['X']}"));
  EXPECT_FALSE(are_equal("{'a': ['x']}", "{'A': ['x']}"));
}

TEST(CollationTest, SpecificationStatesTheDefaultsOfItsLocale) {
  const Collation collation = parse_collation("{'locale': 'fr_CA'}");
  const std::string specification = collation.format_specification();
  EXPECT_TRUE(DocumentView(specification).get("backwards").as_boolean());
  EXPECT_EQ(parse_current_collation(DocumentView(specification)).value(), collation);
}

}  // namespace
}  // namespace waybill::document
