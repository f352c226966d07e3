#include "document/key_encoding.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "document/builder.h"
#include "document/compare.h"
#include "document/decimal.h"
#include "document/json.h"
#include "document/rounded_decimals.h"

namespace waybill::document {
namespace {

// Groups of equal values, in MongoDB's ascending order.
constexpr std::string_view ordered_groups = R"([
  [{"$minKey": 1}], [{"$undefined": true}], [null],
  [{"$numberDouble": "NaN"}, {"$numberDecimal": "NaN"}],
  [{"$numberDouble": "-Infinity"}, {"$numberDecimal": "-Infinity"}],
  [{"$numberDecimal": "-2E+6000"}], [{"$numberDecimal": "-1E+6000"}], [-1e300],
  [{"$numberLong": "-9223372036854775808"}, -9223372036854775808.0],
  [{"$numberLong": "-9223372036854775807"}, {"$numberDecimal": "-9223372036854775807.0"}],
  [-1], [{"$numberDecimal": "-1E-6176"}], [0, -0.0, {"$numberDecimal": "-0E+20"}],
  [{"$numberDecimal": "1E-6176"}], [{"$numberDecimal": "0.1"}],
  [{"$numberDecimal": "0.1000000000000000055511151231257827"}], [0.1],
  [{"$numberDecimal": "0.1000000000000000055511151231257828"}],
  [5, 5.0, {"$numberLong": "5"}, {"$numberDecimal": "5.000"}], [9007199254740992.0],
  [{"$numberDecimal": "9007199254740992.5"}],
  [{"$numberLong": "9007199254740993"}, {"$numberDecimal": "9007199254740993"}],
  [{"$numberLong": "9223372036854775807"}], [9223372036854775808.0], [{"$numberDecimal": "1E+6144"}],
  [{"$numberDouble": "Infinity"}],
  [""], ["a", {"$symbol": "a"}], ["a\u0000"], ["a\u0001"], ["a\u0002"], ["ab"], ["\u00e9"],
  [{}], [{"b": null}], [{"a": 1}, {"a": 1.0}], [{"a": 1, "b": 1}], [{"b": 0}], [{"a": "x"}],
  [[]], [[1], [1.0]], [[1, 2]], [[2]], [["a"]],
  [{"$binary": {"base64": "/w==", "subType": "00"}}],
  [{"$binary": {"base64": "AA==", "subType": "05"}}],
  [{"$binary": {"base64": "AAA=", "subType": "00"}}],
  [{"$oid": "000000000000000000000001"}], [{"$oid": "ff0000000000000000000000"}], [false], [true],
  [{"$date": {"$numberLong": "-1"}}], [{"$date": {"$numberLong": "1"}}],
  [{"$timestamp": {"t": 1, "i": 9}}], [{"$timestamp": {"t": 4000000000, "i": 0}}],
  [{"$regularExpression": {"pattern": "a", "options": "i"}}],
  [{"$regularExpression": {"pattern": "ab", "options": ""}}],
  [{"$code": "f"}], [{"$code": "f", "$scope": {"a": 1}}], [{"$maxKey": 1}]])";

int get_sign(auto order) { return static_cast<int>(order > 0) - static_cast<int>(order < 0); }

void expect_order(ValueView left, ValueView right, int expected) {
  SCOPED_TRACE(format_value(left) + " against " + format_value(right));
  EXPECT_EQ(compare_values(left, right), expected);
  EXPECT_EQ(get_sign(encode_key(left) <=> encode_key(right)), expected);
  EXPECT_EQ(encode_key(left).starts_with(encode_key(right)), expected == 0);
  // A rounded decimal has the hash of its double.
  const auto get_format_1_key = [](ValueView value) {
    const std::string wrapped = Builder().append_value("", value).finish();
    return encode_key(
        DocumentView(replace_rounded_decimals(DocumentView(wrapped)).value_or(wrapped)).get(""));
  };
  EXPECT_EQ(hash_value(left) == hash_value(right),
            get_format_1_key(left) == get_format_1_key(right));
  std::string left_key;
  std::string right_key;
  append_key(left_key, left, Direction::descending);
  append_key(right_key, right, Direction::descending);
  EXPECT_EQ(get_sign(left_key <=> right_key), -expected);
}

std::vector<std::pair<std::size_t, Value>> get_ranked_values() {
  const std::string groups = make_document(ordered_groups);
  std::vector<std::pair<std::size_t, Value>> values;
  for (const auto& [index, group] : DocumentView(groups)) {
    for (const Field& member : group.as_document()) {
      values.emplace_back(std::stoul(std::string(index)), Value(member.value));
    }
  }
  return values;
}

TEST(KeyEncodingTest, KeysAndComparisonFollowMongoDbOrder) {
  const auto values = get_ranked_values();
  for (const auto& [left_rank, left] : values) {
    for (const auto& [right_rank, right] : values) {
      expect_order(left, right, get_sign(left_rank <=> right_rank));
    }
  }
}

TEST(KeyEncodingTest, DecodingGivesAnEqualValueAndRefusesTruncatedKeys) {
  for (const auto& [rank, value] : get_ranked_values()) {
    const std::string key = encode_key(value);
    std::string_view remaining = key;
    EXPECT_EQ(compare_values(consume_key(remaining).value(), value), 0) << format_value(value);
    EXPECT_TRUE(remaining.empty());
    remaining = std::string_view(key).substr(0, key.size() - 1);
    EXPECT_FALSE(consume_key(remaining).ok()) << format_value(value);
  }
}

RC_GTEST_PROP(KeyEncodingTest, NearbyNumbersOfEveryTypeAgree, (std::int64_t integer, int shift)) {
  integer >>= static_cast<unsigned>(shift) % 40;
  const Decimal decimal = Decimal::from_int64(integer);
  const std::array values{Value::make_int64(integer), Value::make_int64(integer ^ 1),
                          Value::make_double(static_cast<double>(integer)), decimal.to_value(),
                          (decimal + Decimal({false, 5, -1})).to_value()};
  for (const Value& left : values) {
    for (const Value& right : values) {
      RC_ASSERT(get_sign(encode_key(left) <=> encode_key(right)) == compare_values(left, right));
    }
  }
}

}  // namespace
}  // namespace waybill::document
