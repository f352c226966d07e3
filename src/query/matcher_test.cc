#include "query/matcher.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "query/key_selection.h"
#include "query/regex.h"
#include "query/sort.h"
#include "query/test_support.h"

namespace waybill::query {
namespace {

struct MatchCase {
  const char* filter;
  const char* document;
  bool is_match;
};

TEST(MatcherTest, FollowsMongoDbSemantics) {
  for (const auto& [filter, document, is_match] : std::initializer_list<MatchCase>{
           {"{'a': 5}", "{'a': [1, {'$numberDecimal': '5.0'}]}", true},
           {"{'a': 5}", "{'a': [[5]]}", false},
           {"{'a': null}", "{}", true},
           {"{'a': null}", "{'a': []}", false},
           {"{'a.b': null}", "{'a': [1]}", false},
           {"{'a.b.c': {'$in': [null, 2]}}", "{'a': [{'b': 'text'}]}", true},
           {"{'a.1.b': 2}", "{'a': [0, {'b': 2}]}", true},
           {"{'a': {'$gt': 1}}", "{'a': 'text'}", false},
           {"{'a': {'$lt': 1}}", "{'a': {'$numberDouble': 'NaN'}}", false},
           {"{'a': {'$gt': 5, '$lt': 3}}", "{'a': [1, 9]}", true},
           {"{'a': {'$elemMatch': {'$gt': 5, '$lt': 3}}}", "{'a': [1, 9]}", false},
           {"{'a': {'$ne': 1}}", "{'a': [1, 2]}", false},
           {"{'a': {'$all': [1, 2], '$size': 3}}", "{'a': [2, 3, 1]}", true},
           {"{'a': {'$all': []}}", "{'a': []}", false},
           {"{'a': {'$mod': [4, -1]}}", "{'a': -5.5}", true},
           {"{'a': {'$bitsAllSet': [0, 70]}}", "{'a': -1}", true},
           {"{'a': {'$bitsAllClear': [1, 9], '$bitsAnySet': 258}}", "{'a': 256}", true},
           {"{'a': {'$bitsAnyClear': [8, 64]}}", "{'a': -256}", false},
           {"{'a': {'$regex': '^A', '$options': 'i'}}", "{'a': ['x', 'ab']}", true},
           {"{'$nor': [{'a': {'$exists': true}}, {'b': 1}]}", "{'b': 2}", true},
           {"{'$expr': {'$lt': ['$a', '$b']}}", "{'a': 9, 'b': 'text'}", true},
       }) {
    EXPECT_EQ(*Matcher::compile(Json(filter))->matches(Json(document)), is_match) << filter;
  }
}

TEST(MatcherTest, RefusesMalformedAndUnsupportedOperators) {
  for (const char* filter : {"{'a': {'$in': 1}}", "{'$or': []}", "{'a': {'$unknown': 1}}",
                             "{'a': {'$mod': [0, 1]}}", "{'a': {'$elemMatch': {'$expr': 1}}}"}) {
    EXPECT_EQ(Matcher::compile(Json(filter)).error().code, ErrorCode::bad_value) << filter;
  }
  EXPECT_EQ(Matcher::compile(Json("{'$where': 'true'}")).error().message,
            "query operator $where is not supported");
}

TEST(MatcherTest, CountsTheOperandsOfAPredicate) {
  const std::string list = fmt::to_string(fmt::join(std::vector(10'000, 2), ","));
  const std::string document = fmt::format("{{'a': [{}]}}", list);
  const std::string filter = fmt::format("{{'a': {{'$bitsAnySet': [{}]}}}}", list);
  EXPECT_EQ(Matcher::compile(Json(filter))->matches(Json(document)).error().code,
            ErrorCode::operation_failed);
}

TEST(RegexTest, LimitsWork) {
  const std::string subject = std::string(5000, 'a') + "!b";
  // Exponential at one position, and quadratic over all positions.
  for (const char* pattern : {"^(a+)+$", "(?:a|c)*b!"}) {
    EXPECT_EQ(Regex::compile(pattern, "")->matches(subject).error().code, ErrorCode{51156})
        << pattern;
  }
  EXPECT_TRUE(*Regex::compile("a!b$", "")->matches(std::string(mebibyte, 'a') + "!b"));
}

TEST(RegexTest, MatchesLookaheadsInLongStrings) {
  const Regex words = Regex::compile("(?=.*parcel)(?=.*dolor)", "").value();
  const std::string filler(100 * kibibyte, 'x');
  EXPECT_FALSE(*words.matches(filler + "parcel"));
  EXPECT_FALSE(*words.matches("dolor\nparcel"));
  EXPECT_TRUE(*words.matches(filler + "\ndolor" + filler + "parcel"));
  // These can match in the middle of a line only.
  EXPECT_TRUE(*Regex::compile("(?=.*c)b", "")->matches("abc"));
  EXPECT_TRUE(*Regex::compile("(?=.*z|b)", "")->matches("abc"));
  EXPECT_FALSE(*Regex::compile("(?=.*parcel)x", "")->matches(filler.substr(0, 4000)));
}

TEST(RegexTest, FindsOnlyRequiredPrefixes) {
  EXPECT_EQ(get_regex_prefix("^RV-1[0-9]", ""), "RV-1");
  EXPECT_EQ(get_regex_prefix("^abé?", ""), "ab");
  EXPECT_EQ(get_regex_prefix(R"(^\+48\.5\d)", ""), "+48.5");
  EXPECT_EQ(get_regex_prefix(R"(^a\.*b)", ""), "a");
  EXPECT_EQ(get_regex_prefix("^a|b", ""), std::nullopt);
  EXPECT_EQ(get_regex_prefix("^a", "i"), std::nullopt);
}

TEST(KeySelectionTest, FindsPointKeys) {
  const auto pattern = document::ShardKeyPattern::parse(Json("{'k': 1}")).value();
  const std::optional<PointKey> point =
      select_point_key(Json("{'_id': {'$eq': 2}, 'k': 1.0}"), pattern);
  ASSERT_TRUE(point.has_value());
  EXPECT_EQ(point->key, *pattern.extract_document_key(Json("{'_id': 2, 'k': 1}")));
  EXPECT_TRUE(point->is_document_key && point->is_exact);
  EXPECT_FALSE(select_point_key(Json("{'k': 1, 'other': 2}"), pattern)->is_exact);
  EXPECT_FALSE(select_point_key(Json("{'k': {'$gt': 1}}"), pattern));
}

TEST(KeySelectionTest, ExactSelectionHoldsJustTheMatchingKeys) {
  const auto pattern = document::ShardKeyPattern::parse(Json("{'k': 1}")).value();
  for (const char* filter : {"{'k': {'$gt': 1, '$lte': 3}}", "{'k': {'$in': [null, 3]}, '_id': 1}",
                             "{'$or': [{'k': {'$lt': 2}}, {'k': 'a', '_id': {'$gte': 1}}]}"}) {
    const KeySelection selection = select_keys(Json(filter), pattern);
    EXPECT_TRUE(selection.is_exact) << filter;
    for (const char* key :
         {"null", "{'$numberDouble': 'NaN'}", "1", "1.5", "3", "4", "'a'", "true"}) {
      const Json document(fmt::format("{{'_id': 1, 'k': {}}}", key));
      EXPECT_EQ(document::interval_set_contains(selection.intervals,
                                                *pattern.extract_document_key(document)),
                *Matcher::compile(Json(filter))->matches(document))
          << filter << " on " << key;
    }
  }
}

TEST(SortTest, ArraySortsByItsFirstElementInTheSortOrder) {
  const auto precedes = [](const Json& specification, const Json& left, const Json& right) {
    const Sort sort = Sort::compile(specification).value();
    return *sort.get_sort_key(left) < *sort.get_sort_key(right);
  };
  EXPECT_TRUE(precedes("{'a': 1}", "{'a': [9, 1]}", "{'a': 5}"));
  EXPECT_TRUE(precedes("{'a': -1}", "{'a': [9, 1]}", "{'a': 5}"));
  EXPECT_TRUE(precedes("{'a': 1}", "{'a': []}", "{}"));
}

}  // namespace
}  // namespace waybill::query
