#include "query/pipeline.h"

#include <gtest/gtest.h>

#include <span>

#include "document/builder.h"
#include "query/sort.h"
#include "query/test_support.h"

namespace waybill::query {
namespace {

using Documents = std::vector<std::string>;

Documents make_shipments() {
  Documents shipments;
  for (const char* json :
       {"{'_id': 1, 'lane': 'N', 'kg': null, 'tags': ['x', 'y']}",
        "{'_id': 2, 'lane': 'S', 'kg': 12, 'tags': 'x'}",
        "{'_id': 3, 'lane': 'N', 'kg': 2.5, 'tags': []}",
        "{'_id': 4, 'lane': 'S', 'kg': 2147483647, 'tags': [['z']]}", "{'_id': 5, 'lane': 'N'}"}) {
    shipments.push_back(document::make_document(json));
  }
  return shipments;
}

Result<Documents> run_stages(DocumentView stages, std::span<const std::string> input,
                             std::size_t memory_limit_bytes = default_pipeline_memory_bytes) {
  ASSIGN_OR_RETURN(Pipeline pipeline, Pipeline::compile(stages, {}, {memory_limit_bytes}));
  Documents output;
  for (const std::string& document : input)
    RETURN_IF_ERROR(pipeline.push(DocumentView(document), output));
  RETURN_IF_ERROR(pipeline.finish(output));
  return output;
}

TEST(PipelineTest, EachDocumentAfterABlockingStageHasItsOwnWorkLimits) {
  // Together, the documents exceed the limits on expression steps and on comparisons.
  constexpr int document_count = 120'000;
  Documents input;
  for (int id = 0; id < document_count; ++id) {
    document::Builder builder;
    builder.append_int32("_id", id);
    for (char name = 'A'; name <= 'z'; ++name) builder.append_null({&name, 1});
    input.push_back(builder.finish());
  }
  for (const std::string_view blocking_stages :
       {"{'$sort': {'_id': -1}}",
        "{'$group': {'_id': '$_id', 'all': {'$first': '$$ROOT'}}}, {'$replaceWith': '$all'}"}) {
    const std::string stages = fmt::format(
        "[{}, {{'$project': {{'sum': {{'$add': ['$x', '$y', '$z']}}}}}}]", blocking_stages);
    const Result<Documents> output = run_stages(Json(stages.c_str()), input);
    ASSERT_TRUE(output.ok()) << output.error().message;
    EXPECT_EQ(output->size(), document_count);
  }
}

// Runs a plan without a filter or a sort, dividing the documents into batches of `batch_size`.
std::string run_plan(const PipelinePlan& plan, std::size_t batch_size) {
  const Documents shipments = make_shipments();
  Documents partial_results;
  for (std::size_t start = 0; start < shipments.size(); start += batch_size) {
    const auto batch =
        std::span(shipments).subspan(start, std::min(batch_size, shipments.size() - start));
    std::ranges::move(run_stages(DocumentView(plan.shard_stages), batch).value(),
                      std::back_inserter(partial_results));
  }
  const Documents results = run_stages(DocumentView(plan.router_stages), partial_results).value();
  std::string text;
  for (const std::string& result : results) text += describe_result(result);
  return text;
}

void check_plan(const PipelinePlan& plan, const Json& expected_results) {
  std::string expected;
  for (const Field& result : DocumentView(expected_results)) {
    expected += describe_result(std::string(result.value.payload()));
  }
  for (const std::size_t batch_size : {1U, 2U, 5U}) EXPECT_EQ(run_plan(plan, batch_size), expected);
}

TEST(PipelineTest, IndexOfCodePointsAcceptsAMatchThatOnlyStartsWithinTheRange) {
  const std::string stages = document::make_document(
      "{'0': {'$project': {'_id': 0, 'starts': {'$indexOfCP': ['abcd', 'bcd', 0, 2]}, "
      "'follows': {'$indexOfCP': ['abcd', 'cd', 0, 2]}, "
      "'bytes': {'$indexOfBytes': ['abcd', 'bcd', 0, 2]}}}}");
  EXPECT_EQ(run_stages(DocumentView(stages), make_shipments()).value().front(),
            document::make_document("{'starts': 1, 'follows': -1, 'bytes': -1}"));
}

TEST(PipelineTest, LimitsTheWorkOfFindingAllMatches) {
  const auto find_all = [](std::size_t byte_count) {
    const Documents input{
        document::Builder().append_string("text", std::string(byte_count, 'a')).finish()};
    return run_stages(Json("[{'$project': {'n': {'$size': {'$regexFindAll': {'input': '$text', "
                           "'regex': 'a'}}}}}]"),
                      input);
  };
  EXPECT_EQ(find_all(50'000).value(), Documents{document::make_document("{'n': 50000}")});
  EXPECT_EQ(find_all(mebibyte).error().code, ErrorCode::operation_failed);
}

TEST(PipelineTest, GroupsDoNotDependOnBatches) {
  check_plan(
      *split_pipeline(Json("[{'$group': {'_id': '$lane', 'least': {'$min': '$kg'}, 'sum': "
                           "{'$sum': '$kg'}, 'mean': {'$avg': '$_id'}, 'all': {'$push': '$kg'}, "
                           "'spread': {'$stdDevSamp': '$_id'}}}, {'$limit': 1}]")),
      "[{'_id': 'N', 'least': 2.5, 'sum': 2.5, 'mean': 3.0, 'all': [null, 2.5], 'spread': 2.0}]");
  check_plan(
      *split_pipeline(Json("[{'$unwind': '$tags'}, {'$sortByCount': '$tags'}, {'$limit': 1}]")),
      "[{'_id': 'x', 'count': 2}]");
}

TEST(PipelineTest, LimitsDoNotDependOnBatches) {
  check_plan(*split_pipeline(Json("[{'$project': {'kg': 1}}, {'$sort': {'kg': -1}}, {'$skip': 1}, "
                                  "{'$limit': 2}]")),
             "[{'_id': 2, 'kg': 12}, {'_id': 3, 'kg': 2.5}]");
  check_plan(*split_pipeline(Json("[{'$sample': {'size': 3}}, {'$group': {'_id': '$_id'}}, "
                                  "{'$count': 'n'}]")),
             "[{'n': 3}]");
}

TEST(PipelineTest, TransformsOnlyTheDocumentsThatASkipKeeps) {
  const auto run_after_division = [](std::string_view later_stages) {
    const std::string stages =
        fmt::format("[{{'$set': {{'a': {{'$divide': [6, {{'$subtract': ['$_id', 1]}}]}}}}}}, {}]",
                    later_stages);
    return run_stages(Json(stages.c_str()), make_shipments());
  };
  const Result<Documents> output = run_after_division(
      "{'$limit': 4}, {'$project': {'a': 1}}, {'$skip': 1}, {'$unset': '_id'}, {'$skip': 1}");
  ASSERT_TRUE(output.ok()) << output.error().message;
  EXPECT_EQ(*output, (Documents{document::make_document("{'a': 3.0}"),
                                document::make_document("{'a': 2.0}")}));
  EXPECT_FALSE(run_after_division("{'$match': {'a': 3}}, {'$skip': 1}").ok());
}

TEST(PipelineTest, ShardsRunOnlyTransformationsThatCannotFailBeforeASkip) {
  const Result<PipelinePlan> plan = split_pipeline(
      Json("[{'$unset': 'tags'}, {'$project': {'a': {'$divide': [6, {'$subtract': ['$_id', 1]}]}}},"
           " {'$skip': 1}, {'$limit': 1}]"));
  check_plan(*plan, "[{'_id': 2, 'a': 6.0}]");
  EXPECT_EQ(DocumentView(plan->shard_stages).get_path("0.$unset").as_string(), "tags");
}

TEST(PipelineTest, PlansCountAndDistinct) {
  check_plan(plan_count({}), "[{'n': 5}]");
  EXPECT_FALSE(Pipeline::compile(DocumentView(plan_count({}).shard_stages))->reads_fields());
  check_plan(*plan_distinct({}, "tags"), "[{'_id': 'x'}, {'_id': 'y'}, {'_id': ['z']}]");
}

TEST(PipelineTest, MovesLeadingStagesIntoTheScan) {
  const PipelinePlan plan =
      split_pipeline(
          Json("[{'$match': {'a': 1}}, {'$sort': {'b': 1}}, {'$skip': 2}, {'$limit': 3}]"))
          .value();
  EXPECT_EQ(plan.filter, document::make_document("{'a': 1}"));
  EXPECT_EQ(plan.sort, document::make_document("{'b': 1}"));
  EXPECT_EQ(plan.limit, 5);
}

TEST(PipelineTest, LimitsTheExpansionOfOneDocument) {
  const Json stages(
      "[{'$set': {'a': {'$range': [0, 999]}}}, {'$set': {'b': '$a', 'c': '$a', 'd': '$a'}}, "
      "{'$unwind': '$a'}, {'$unwind': '$b'}, {'$count': 'n'}]");
  EXPECT_EQ(run_stages(stages, make_shipments()).error().code, ErrorCode::exceeded_memory_limit);
}

TEST(PipelineTest, SuspendedUnwindGivesTheSameResultsInBoundedSteps) {
  const std::string unwind =
      "{'$set': {'a': [1, 2, 3], 'b': [[], [4], [5, 6, 7]]}}, {'$unwind': '$a'}, "
      "{'$unwind': {'path': '$b', 'includeArrayIndex': 'i'}}, {'$unwind': '$b'}";
  for (const char* format :
       {"[{}]", "[{{'$limit': 2}}, {}]", "[{}, {{'$limit': 7}}]", "[{}, {{'$count': 'n'}}]",
        "[{0}, {{'$sort': {{'b': -1, 'a': 1, '_id': 1}}}}, {0}]"}) {
    const Json stages(fmt::format(fmt::runtime(format), unwind));
    Pipeline pipeline = Pipeline::compile(stages).value();
    pipeline.allow_suspension(1);
    const Documents input = make_shipments();
    Documents output;
    std::size_t input_index = 0;
    while (pipeline.is_suspended() || input_index < input.size() || pipeline.holds_documents()) {
      const std::size_t previous_count = output.size();
      if (pipeline.is_suspended()) {
        ASSERT_TRUE(pipeline.resume(output).ok());
      } else if (input_index < input.size()) {
        ASSERT_TRUE(pipeline.push(DocumentView(input[input_index++]), output).ok());
      } else {
        ASSERT_TRUE(pipeline.flush_document(output).ok());
      }
      ASSERT_LE(output.size(), previous_count + 1) << format;
    }
    EXPECT_FALSE(output.empty()) << format;
    EXPECT_EQ(output, run_stages(stages, input).value()) << format;
  }
}

TEST(PipelineTest, RefusesGeneratedStagesFromAClient) {
  const Result<PipelinePlan> plan = split_pipeline(Json("[{'$_distinctValues': 'tags'}]"));
  ASSERT_FALSE(plan.ok());
  EXPECT_EQ(plan.error().code, ErrorCode{40324});
}

TEST(PipelineTest, LimitsTheSortKeyOfOneDocument) {
  std::string document = fmt::format("'{}'", std::string(4 * mebibyte, 'x'));
  std::string path = "a";
  std::string fields = "'a': 1";
  for (int depth = 0; depth < 30; ++depth) {
    document = fmt::format("{{'a': {}}}", document);
    fields += fmt::format(", '{}': 1", path.append(".a"));
  }
  const Sort sort = Sort::compile(Json("{" + fields + "}")).value();
  const Result<std::string> key = sort.get_sort_key(Json(document));
  ASSERT_FALSE(key.ok());
  EXPECT_EQ(key.error().code, ErrorCode::query_memory_limit_exceeded);
}

TEST(PipelineTest, EnforcesTheMemoryLimitAndRefusesUnsupportedStages) {
  for (const char* stages :
       {"[{'$sort': {'kg': 1}}]", "[{'$group': {'_id': null, 'all': {'$push': '$$ROOT'}}}]"}) {
    EXPECT_EQ(run_stages(Json(stages), make_shipments(), 400).error().code,
              ErrorCode::query_memory_limit_exceeded);
  }
  EXPECT_TRUE(
      run_stages(Json("[{'$sort': {'kg': 1}}, {'$limit': 1}]"), make_shipments(), 400).ok());
  EXPECT_TRUE(split_pipeline(Json("[{'$fill': {}}]")).error().message.ends_with("'$fill'"));
}

TEST(PipelineTest, GroupsAMissingFieldWithNullInAKeyOfOneField) {
  check_plan(*split_pipeline(Json("[{'$group': {'_id': {'kg': '$kg'}, 'n': {'$sum': 1}}}, "
                                  "{'$limit': 1}]")),
             "[{'_id': {'kg': null}, 'n': 2}]");
  check_plan(*split_pipeline(Json("[{'$group': {'_id': {'kg': '$$REMOVE'}}}]")),
             "[{'_id': {'kg': null}}]");
  check_plan(*split_pipeline(Json("[{'$group': {'_id': {'a': '$a', 'b': '$b'}}}]")),
             "[{'_id': {}}]");
  EXPECT_EQ(split_pipeline(Json("[{'$group': {'_id': {'a': '$a', 'b': true}}}]")).error().code,
            ErrorCode{17390});
}

}  // namespace
}  // namespace waybill::query
