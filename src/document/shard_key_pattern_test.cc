#include "document/shard_key_pattern.h"

#include <gtest/gtest.h>

#include "document/json.h"
#include "document/key_interval.h"

namespace waybill::document {
namespace {

Result<ShardKeyPattern> parse_pattern(std::string_view json) {
  return ShardKeyPattern::parse(DocumentView(make_document(json)));
}

TEST(ShardKeyPatternTest, RefusesInvalidPatterns) {
  for (const char* json : {"{}", "{'a': -1}", "{'a': 'hashed', 'b': 'hashed'}", "{'a..b': 1}"}) {
    EXPECT_FALSE(parse_pattern(json).ok()) << json;
  }
}

TEST(ShardKeyPatternTest, DocumentKeyExtendsShardKey) {
  const ShardKeyPattern pattern = parse_pattern("{'a.b': 1, 'c': 'hashed'}").value();
  const std::string document = make_document("{'_id': 7, 'a': {'b': 5}}");
  const std::string equal_document = make_document("{'a': {'b': 5.0}, 'c': null}");
  const std::string key = pattern.extract_document_key(DocumentView(document)).value();
  const std::string shard_key = pattern.extract_shard_key(DocumentView(equal_document)).value();
  EXPECT_EQ(pattern.get_shard_key(key), shard_key);
  EXPECT_TRUE(make_prefix_interval(shard_key).contains(key));
  EXPECT_EQ(pattern.extract_shard_key(DocumentView(make_document("{'a': []}"))).error().code,
            ErrorCode::shard_key_not_found);
}

TEST(ShardKeyPatternTest, BoundsRoundTrip) {
  const ShardKeyPattern pattern = parse_pattern("{'a': 'hashed', 'b': 1}").value();
  for (const char* json : {"{'a': {'$minKey': 1}, 'b': {'$minKey': 1}}",
                           "{'a': {'$numberLong': '4611686018427387905'}, 'b': 'x'}",
                           "{'a': {'$maxKey': 1}, 'b': {'$maxKey': 1}}"}) {
    const std::string bound = make_document(json);
    EXPECT_EQ(pattern.decode_bound(pattern.encode_bound(DocumentView(bound)).value()).value(),
              bound);
  }
  EXPECT_EQ(pattern.decode_bound(pattern.get_even_hash_bounds(4).at(1)).value(),
            make_document("{'a': {'$numberLong': '0'}, 'b': {'$minKey': 1}}"));
}

TEST(KeyIntervalTest, SetOperations) {
  using Intervals = std::vector<KeyInterval>;
  Intervals left{{"m", "p"}, {"a", "c"}, {"x", "x"}, {"c", "f"}};
  normalize_intervals(left);
  EXPECT_EQ(left, (Intervals{{"a", "f"}, {"m", "p"}}));
  const Intervals right{{"", "b"}, {"d", "n"}};
  EXPECT_EQ(intersect_interval_sets(left, right), (Intervals{{"a", "b"}, {"d", "f"}, {"m", "n"}}));
  EXPECT_EQ(subtract_interval_sets(left, right), (Intervals{{"b", "d"}, {"n", "p"}}));
  EXPECT_TRUE(interval_set_contains(left, "m"));
  EXPECT_FALSE(interval_set_contains(left, "f"));
}

}  // namespace
}  // namespace waybill::document
