#include "query/index_specification.h"

#include <gtest/gtest.h>

#include "query/test_support.h"

namespace waybill::query {
namespace {

IndexSpecification parse_index(const Json& json) { return IndexSpecification::parse(json).value(); }

TEST(IndexSpecificationTest, NormalizesOptions) {
  EXPECT_EQ(parse_index("{'name': 'a', 'key': {'a': 1}, 'unique': false, 'sparse': 1, 'ns': 'd.c'}")
                .document,
            document::make_document("{'v': 2, 'key': {'a': 1}, 'name': 'a', 'sparse': true}"));
}

TEST(IndexSpecificationTest, RefusesInvalidAndUnsupportedIndexes) {
  for (const auto& [options, code] : std::initializer_list<std::pair<const char*, int>>{
           {"'key': {'a': 0}", 67},
           {"'key': {'a': 'geoHaystack'}", 67},
           {"'key': {'a': 1, 'b': 1}, 'expireAfterSeconds': 1", 67},
           {"'key': {'a': 1}, 'partialFilterExpression': {'a': {'$ne': 1}}", 67},
           {"'key': {'a': 1}, 'collation': {}", 2},
           {"'key': {'a': 1}, 'unknown': 1", 197},
       }) {
    const Json specification(fmt::format("{{'name': 'i', {}}}", options));
    EXPECT_EQ(IndexSpecification::parse(specification).error().code, ErrorCode{code}) << options;
  }
}

TEST(IndexSpecificationTest, DetectsConflicts) {
  const std::vector existing{make_id_index(), parse_index("{'name': 'a', 'key': {'a': 1}}")};
  const auto check = [&](const Json& json) { return check_new_index(parse_index(json), existing); };
  EXPECT_FALSE(*check("{'name': 'a', 'key': {'a': 1.0}}"));
  EXPECT_TRUE(*check("{'name': 'b', 'key': {'a': 1}, 'unique': true}"));
  EXPECT_EQ(check("{'name': 'b', 'key': {'a': 1}}").error().code,
            ErrorCode::index_options_conflict);
  EXPECT_EQ(check("{'name': 'a', 'key': {'b': 1}}").error().code,
            ErrorCode::index_key_specs_conflict);
}

TEST(IndexSpecificationTest, ComparesPartialFiltersByTheirConditions) {
  const auto make_index = [](std::string_view name, std::string_view filter) {
    return parse_index(Json(fmt::format(
        "{{'name': '{}', 'key': {{'a': 1}}, 'partialFilterExpression': {}}}", name, filter)));
  };
  const std::vector existing{make_index("a", "{'b': {'$in': [1, 2]}, 'c': {'$gt': 1, '$lt': 5}}")};
  const char* equivalent =
      "{'$and': [{'c': {'$lt': 5.0}}, {'b': {'$in': [2, 1]}}], 'c': {'$gt': 1}}";
  EXPECT_FALSE(*check_new_index(make_index("a", equivalent), existing));
  EXPECT_FALSE(check_new_index(make_index("b", equivalent), existing).ok());
  EXPECT_TRUE(*check_new_index(make_index("b", equivalent), existing, /*is_restore=*/true));
  for (const char* other : {"{'b': {'$in': [1, 3]}, 'c': {'$gt': 1, '$lt': 5}}",
                            "{'b': {'$in': [1, 2]}, 'c': {'$gt': 5, '$lt': 1}}",
                            "{'$or': [{'b': {'$in': [1, 2]}}, {'c': {'$gt': 1, '$lt': 5}}]}"}) {
    EXPECT_TRUE(*check_new_index(make_index("b", other), existing)) << other;
  }
}

TEST(IndexSpecificationTest, RefusesANameThatIsTooLongOrNotUtf8) {
  IndexSpecification index = parse_index(Json(fmt::format(
      "{{'name': '{}', 'key': {{'a': 1}}}}", std::string(max_index_specification_bytes, 'n'))));
  EXPECT_EQ(check_new_index(index, {}).error().code, ErrorCode::cannot_create_index);
  index = parse_index("{'name': 'a', 'key': {'a': 1}}");
  index.name = "\xE5";
  EXPECT_EQ(check_new_index(index, {}).error().code, ErrorCode::cannot_create_index);
}

TEST(IndexSpecificationTest, EveryShardKeyHasAnIndex) {
  const auto pattern = document::ShardKeyPattern::parse(Json("{'a$**': 1}")).value();
  EXPECT_EQ(make_shard_key_index(pattern).name, "a$**_1");
}

TEST(IndexSpecificationTest, RelatesIndexesToTheShardKey) {
  const auto pattern = document::ShardKeyPattern::parse(Json("{'a': 1, 'b': 1}")).value();
  const IndexSpecification unique = parse_index("{'name': 'u', 'key': {'a': 1}, 'unique': true}");
  EXPECT_EQ(check_index_for_sharding(unique, pattern).error().code, ErrorCode::cannot_create_index);
  EXPECT_FALSE(needs_index_entries(parse_index("{'name': 'a', 'key': {'a': 1}}"), pattern));
  EXPECT_TRUE(needs_index_entries(make_id_index(), pattern));
}

}  // namespace
}  // namespace waybill::query
