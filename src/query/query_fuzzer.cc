// Decodes the input into BSON made of the query language's own words, and runs it as a filter, an
// update, a projection, a sort, a pipeline and an index specification.

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>

#include "document/builder.h"
#include "document/json.h"
#include "document/testing/input_decoder.h"
#include "document/validation.h"
#include "query/expression/operator.h"
#include "query/index_specification.h"
#include "query/key_selection.h"
#include "query/matcher.h"
#include "query/pipeline.h"
#include "query/projection.h"
#include "query/sort.h"
#include "query/update.h"

namespace waybill::query {
namespace {

constexpr const char* common_words = "a b _id a.b a.0 $a $b $a.b";
constexpr const char* other_words =
    "a.$ a.$[] a.$[x] a.$[x].b a.$.b b.7 x x.b $$ROOT $$this $$value $$REMOVE $$NOW $$x $expr $nor "
    "$nin $all $exists $elemMatch $regex $options $bitsAllSet $bitsAnyClear $comment $set $unset "
    "$inc $mul $rename $bit and xor $currentDate $setOnInsert $push $each $position $sort "
    "$addToSet $pop $pull $pullAll $match $project $addFields $replaceRoot newRoot $replaceWith "
    "$unwind path "
    "includeArrayIndex preserveNullAndEmptyArrays $group $count $sortByCount $skip $limit $sample "
    "size $stdDevPop $_mergeGroups $_mergeSamples $_distinctValues $literal $rand case then key "
    "name unique sparse hashed partialFilterExpression expireAfterSeconds k v i int string date "
    "decimal year week day hour mon +05:30 Europe/Warsaw %Y%j%V%z ^a (a+)+$ 2024-02-29 1e3";

// Operators with required named arguments, which random fields rarely supply.
constexpr auto valid_expressions = std::to_array<std::string_view>({
    "{'$map': {'input': '$a', 'as': 'x', 'in': {'$subtract': ['$$x', 1.5]}}}",
    "{'$filter': {'input': '$a', 'cond': {'$gt': ['$$this', 1]}, 'limit': 1}}",
    "{'$reduce': {'input': '$a', 'initialValue': 0, 'in': {'$add': ['$$value', '$$this']}}}",
    "{'$let': {'vars': {'x': '$b'}, 'in': {'$regexMatch': {'input': '$$x', 'regex': '^a'}}}}",
    "{'$switch': {'branches': [{'case': '$b', 'then': 1}], 'default': 2}}",
    "{'$convert': {'input': '$b', 'to': 'date', 'onError': 1}}",
    "{'$dateAdd': {'startDate': '$$NOW', 'unit': 'day', 'amount': 1, 'timezone': '+05:30'}}",
    "{'$dateSubtract': {'startDate': {'$toDate': '$b'}, 'unit': 'year', 'amount': 1}}",
    "{'$dateDiff': {'startDate': {'$toDate': '$b'}, 'endDate': '$$NOW', 'unit': 'week'}}",
    "{'$dateTrunc': {'date': {'$toDate': '$b'}, 'unit': 'week', 'binSize': 2}}",
    "{'$dateToString': {'date': '$$NOW', 'format': '%Y%j%V%z', 'timezone': 'Europe/Warsaw'}}",
    "{'$replaceAll': {'input': {'$trim': {'input': '$b'}}, 'find': '2', 'replacement': 'a'}}",
    "{'$setField': {'field': 'a', 'input': '$$ROOT', 'value': 1}}",
});

document::testing::Vocabulary make_vocabulary() {
  std::vector<std::string> words = absl::StrSplit(other_words, ' ');
  for (const Operator& definition : list_operators()) {
    words.emplace_back(definition.name);
    for (const Parameter& parameter : definition.parameters) {
      if (std::ranges::count(words, parameter.name) == 0) words.emplace_back(parameter.name);
    }
  }
  return {absl::StrSplit(common_words, ' '), std::move(words)};
}

void check_result(const Result<std::string>& result) {
  CHECK(!result.ok() || document::validate_document(*result).ok());
}

// The key selection must hold every matching document, and if it is exact no other.
void check_filter(DocumentView filter, DocumentView stored,
                  const document::ShardKeyPattern& pattern) {
  const KeySelection selection = select_keys(filter, pattern);
  const std::optional<PointKey> point = select_point_key(filter, pattern);
  const Result<Matcher> matcher = Matcher::compile(filter);
  CHECK(matcher.ok() || !(selection.is_exact || (point && point->is_exact)));
  if (!matcher.ok()) return;
  const Result<bool> is_match = matcher->matches(stored);
  const Result<std::string> key = pattern.extract_document_key(stored);
  if (!is_match.ok() || !key.ok()) return;
  const bool is_selected = document::interval_set_contains(selection.intervals, *key);
  CHECK(*is_match ? is_selected : !(is_selected && selection.is_exact));
  CHECK(!point || (*is_match ? key->starts_with(point->key)
                             : !(key->starts_with(point->key) && point->is_exact)));
}

void check_update(const UpdateStatement& statement, DocumentView stored) {
  const Result<Update> update = Update::compile(statement);
  if (!update.ok()) return;
  UpdateApplication application;
  check_result(update->apply(stored, document::ShardKeyPattern(), application));
  check_result(update->build_upsert(document::null_value, application));
}

std::vector<std::string> run_stages(std::string_view stages,
                                    const std::vector<std::string>& input) {
  std::vector<std::string> output;
  Pipeline pipeline = Pipeline::compile(DocumentView(stages), {}, {mebibyte}).value();
  for (const std::string& document : input) {
    if (!pipeline.push(DocumentView(document), output).ok()) return {};
  }
  if (!pipeline.finish(output).ok()) return {};
  for (const std::string& document : output) check_result(document);
  return output;
}

void check_mutated_expression(document::testing::InputDecoder& decoder) {
  const auto mutate_document = [&](std::string_view json) {
    return decoder.mutate_container(DocumentView(document::make_document(json)),
                                    BsonType::document);
  };
  const std::string expression =
      mutate_document(valid_expressions[decoder.consume_byte() % valid_expressions.size()]);
  const std::string stored = mutate_document("{'a': [1, 2.5], 'b': '2024-02-29'}");
  const std::string specification =
      document::Builder().append_document("x", DocumentView(expression)).finish();
  const auto projection = Projection::compile(DocumentView(specification));
  if (projection.ok()) check_result(projection->apply(DocumentView(stored)));
}

void check_input(std::string_view input) {
  static const document::testing::Vocabulary vocabulary = make_vocabulary();
  document::testing::InputDecoder decoder(input, vocabulary);
  const std::uint8_t mode = decoder.consume_byte();
  if (mode >= 216) {
    check_mutated_expression(decoder);
    return;
  }
  const std::string first = decoder.consume_container(BsonType::document);
  const std::string stored = document::move_id_first(
      DocumentView(decoder.consume_container(BsonType::document)), document::null_value);
  const std::string second = decoder.consume_container(BsonType::document);
  const std::string list = decoder.consume_container(BsonType::array);
  if (!document::validate_for_insert(DocumentView(stored)).ok()) return;
  if (mode % 6 == 0) {
    const auto pattern = document::ShardKeyPattern::parse(DocumentView(second));
    check_filter(DocumentView(first), DocumentView(stored),
                 pattern.ok() ? *pattern : document::ShardKeyPattern());
  } else if (mode % 6 == 1) {
    check_update({DocumentView(second), DocumentView(first), false, DocumentView(list)},
                 DocumentView(stored));
    check_update({DocumentView(second), DocumentView(list), true}, DocumentView(stored));
  } else if (mode % 6 == 2) {
    const auto projection = Projection::compile(DocumentView(first), DocumentView(second));
    if (projection.ok()) check_result(projection->apply(DocumentView(stored)));
  } else if (mode % 6 == 3) {
    const Result<Sort> sort = Sort::compile(DocumentView(first));
    if (sort.ok()) static_cast<void>(sort->get_sort_key(DocumentView(stored)).ok());
    const auto index = IndexSpecification::parse(DocumentView(first));
    CHECK(!index.ok() ||
          IndexSpecification::parse(DocumentView(index->document))->document == index->document);
  } else if (mode % 6 == 4) {
    const auto expression =
        parse_expression(DocumentView(first).as_value(), {DocumentView(second)});
    if (expression.ok())
      static_cast<void>(evaluate_condition(*expression, DocumentView(stored)).ok());
  } else {
    document::Builder stages = document::Builder::make_array();
    for (const Field& stage : DocumentView(first))
      stages.begin_document("").append_field(stage).end_nested();
    const Result<PipelinePlan> plan = split_pipeline(DocumentView(stages.finish()));
    if (plan.ok())
      run_stages(plan->router_stages, run_stages(plan->shard_stages, {stored, second, stored}));
  }
}

}  // namespace
}  // namespace waybill::query

// NOLINTNEXTLINE(readability-identifier-naming): libFuzzer's entry point.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  waybill::query::check_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
