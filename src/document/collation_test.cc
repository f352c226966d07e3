#include "document/collation.h"

#include <gtest/gtest.h>
#include <unicode/ucol.h>
#include <unicode/unistr.h>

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

TEST(CollationTest, ComparisonsAgreeWithKeysAfterACommonPrefix) {
  const std::vector<std::string> pieces{
      "a",      "A",      "é",      "\u0301",     "\u0323",     "\u0308", "-",
      " ",      "\1",     "0",      "1",          "\u0660",     "\u0661", "\u0966",
      "\u0967", "\uFF10", "\uFF11", "c",          "h",          "l",      "\u00B7",
      "\u30AB", "\u30FC", "\u0E40", "\u0E01",     "\u0F71",     "\u0F72", "\u0F73",
      "\u0438", "\u0306", "\u200D", "\U0001D165", "\U0001D15E", "\u0344", "\U0001F600"};
  std::mt19937 random(1);
  const auto generate_text = [&] {
    std::string text;
    for (auto count = random() % 4; count > 0; --count) text += pieces[random() % pieces.size()];
    return text;
  };
  for (const char* locale : {"en", "ar", "hi", "zh", "ja", "th", "cs", "ru", "fr_CA", "da", "vi"}) {
    for (const char* option : {"'strength': 1", "'strength': 3", "'strength': 5",
                               "'numericOrdering': true", "'alternate': 'shifted'",
                               "'backwards': true", "'normalization': true", "'caseLevel': true"}) {
      const std::string json = make_document(fmt::format("{{'locale': '{}', {}}}", locale, option));
      const Result<Collation> collation = Collation::parse(DocumentView(json));
      for (int round = 0; collation.ok() && round < 3000; ++round) {
        const std::string prefix = generate_text();
        const std::string left = prefix + generate_text();
        const std::string right = prefix + generate_text();
        EXPECT_EQ(collation->make_sort_key(left) <=> collation->make_sort_key(right),
                  collation->compare_strings(left, right) <=> 0)
            << locale << option << ": " << to_hex(left) << " " << to_hex(right);
      }
    }
  }
}

// Indexes hold the keys that ICU computed from the unchanged text.
TEST(CollationTest, LongRunsOfMarksKeepTheirKeys) {
  const std::vector<std::string> marks{"\u0301", "\u0323", "\u0308", "\u0306", "\u0334",
                                       "\u0344", "\u0345", "\u05B0", "\u0F73", "\u0F72"};
  std::mt19937 random(1);
  for (int round = 0; round < 1000; ++round) {
    const char* const locale = std::array{"en", "ru", "de", "sv", "vi"}[random() % 5];
    const int strength = 1 + round % 5;
    const bool normalizes = random() % 2 == 0;
    std::string text;
    for (const char* letter : {"a", "\u0438", "ậ", "\uAC01"}) {
      text += letter;
      for (auto count = random() % 200; count > 0; --count) text += marks[random() % marks.size()];
    }
    UErrorCode status = U_ZERO_ERROR;
    const icu::LocalUCollatorPointer collator(ucol_open(locale, &status));
    ucol_setStrength(collator.getAlias(),
                     strength == 5 ? UCOL_IDENTICAL : UColAttributeValue(strength - 1));
    ucol_setAttribute(collator.getAlias(), UCOL_NORMALIZATION_MODE, normalizes ? UCOL_ON : UCOL_OFF,
                      &status);
    const auto characters = icu::UnicodeString::fromUTF8(text);
    std::string expected(16'384, '\0');
    ucol_getSortKey(collator.getAlias(), characters.getBuffer(), characters.length(),
                    reinterpret_cast<std::uint8_t*>(expected.data()),
                    static_cast<int>(expected.size()));
    expected.resize(expected.find('\0'));
    const Collation collation = parse_collation(fmt::format(
        "{{'locale': '{}', 'strength': {}, 'normalization': {}}}", locale, strength, normalizes));
    EXPECT_TRUE(collation.make_sort_key(text) == expected) << locale << strength << normalizes;
  }
}

// In quadratic time, each of these takes about a minute.
TEST(CollationTest, ProcessesLongRunsOfMarks) {
  for (const char* json : {"{'locale': 'en'}", "{'locale': 'bo', 'strength': 5}",
                           "{'locale': 'lt', 'normalization': true}"}) {
    for (const char* marks : {"\u0F71", "\u0F73", "\u0F7A", "\u0F7C", "\u0307", "\u0301\u0323"}) {
      std::string text;
      for (int count = 0; count < 100'000; ++count) text += marks;
      EXPECT_LT(parse_collation(json).compare_strings("a" + text, "b" + text), 0);
    }
  }
}

// ICU's own normalization never ends for the first.
TEST(CollationTest, NormalizesSupplementaryMarks) {
  const Collation collation = parse_collation("{'locale': 'ru', 'normalization': true}");
  for (const auto& [text, normal_form] :
       {std::pair{"\u0438\u0301\U0001D165\u0344", "\u0438\U0001D165\u0301\u0308\u0301"},
        {"\u0F71\U0001D165\u05B0", "\u05B0\u0F71\U0001D165"}}) {
    EXPECT_EQ(collation.make_sort_key(text), collation.make_sort_key(normal_form));
    EXPECT_EQ(collation.compare_strings(text, normal_form), 0);
  }
}

TEST(CollationTest, NormalizesAcrossTheEndOfACommonPrefix) {
  const Collation collation = parse_collation("{'locale': 'xh', 'normalization': true}");
  const std::string left = "\u0730 \u1DF8\u1DF8";
  const std::string right = "\u0730\u1DF8 \u0730";
  EXPECT_EQ(collation.make_sort_key(left) <=> collation.make_sort_key(right),
            collation.compare_strings(left, right) <=> 0);
  EXPECT_EQ(collation.compare_strings("\u0730\u1DF8", "\u1DF8\u0730"), 0);
}

TEST(CollationTest, ValidityOfALocaleDoesNotDependOnEarlierOnes) {
  const auto is_valid = [](std::string_view locale) {
    return Collation::parse(DocumentView(make_document(fmt::format("{{'locale': '{}'}}", locale))))
        .ok();
  };
  for (const char* locale : {"he_IL", "he", "nb", "no", "sr_Latn_BA", "sr_Latn", "zh_Hans", "zh",
                             "de_AT@collation=search", "de@collation=search", "@collation=emoji"})
    EXPECT_TRUE(is_valid(locale)) << locale;
  for (const char* locale :
       {"", "root", "xx", "de_", "de_XX", "iw", "DE", "de@collation=standard",
        "de@collation=pinyin", "xx@collation=search", "de@colStrength=primary"})
    EXPECT_FALSE(is_valid(locale)) << locale;
}

TEST(CollationTest, StoredLocaleOfAnotherVersionAlwaysLoads) {
  for (const char* locale : {"xx", "de_XX", "de@collation=removed"}) {
    const std::string bytes =
        make_document(fmt::format("{{'locale': '{}', 'version': '99.1'}}", locale));
    EXPECT_TRUE(Collation::parse(DocumentView(bytes)).ok()) << locale;
    EXPECT_FALSE(parse_current_collation(DocumentView(bytes)).ok()) << locale;
    EXPECT_FALSE(parse_new_collation(DocumentView(bytes)).ok()) << locale;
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
