#include "query/key_groups.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "document/json.h"

namespace waybill::query {
namespace {

using document::make_document;
using Documents = std::vector<std::string>;

std::optional<KeyGroupPlan> plan_groups(const PipelinePlan& plan, std::string_view shard_key) {
  const auto pattern = document::ShardKeyPattern::parse(DocumentView(make_document(shard_key)));
  return plan_key_groups(DocumentView(plan.shard_stages), DocumentView(plan.router_stages),
                         *pattern);
}

std::string make_stages(std::string_view stages) {
  const std::string document = make_document(fmt::format("{{'stages': {}}}", stages));
  return std::string(DocumentView(document).get("stages").payload());
}

PipelinePlan split_stages(std::string_view stages) {
  return split_pipeline(DocumentView(make_stages(stages))).value();
}

// Returns the results as sorted text.
Documents run_stages(std::string_view stages, const Documents& input) {
  Pipeline pipeline = Pipeline::compile(DocumentView(stages)).value();
  Documents output;
  for (const std::string& document : input)
    EXPECT_TRUE(pipeline.push(DocumentView(document), output).ok());
  EXPECT_TRUE(pipeline.finish(output).ok());
  for (std::string& result : output)
    result = document::format_value(DocumentView(result).as_value());
  std::ranges::sort(output);
  return output;
}

// Returns what a shard sends for `input`, which is in the order of the field `k`.
Documents scan_batches(const PipelinePlan& plan, const KeyGroupPlan& groups,
                       std::span<const std::string> input, std::size_t batch_size) {
  Documents output;
  while (!input.empty()) {
    Pipeline stages = Pipeline::compile(DocumentView(plan.shard_stages)).value();
    GroupFinisher finisher(Pipeline::compile(DocumentView(groups.finishing_stages)).value());
    const auto batch = input.first(std::min(batch_size, input.size()));
    for (const std::string& bytes : batch) {
      const DocumentView document(bytes);
      EXPECT_TRUE(finisher.begin_document(document.get("k").payload(), stages, output).ok());
      EXPECT_TRUE(stages.push(document, output).ok());
    }
    EXPECT_TRUE(finisher.finish(output).ok());
    EXPECT_TRUE(stages.finish(output).ok());
    input = input.subspan(batch.size());
  }
  return output;
}

// The shard key 7 has more groups by `_id` than a shard finishes.
Documents make_input() {
  Documents input;
  for (int key = 0; key < 40; ++key) {
    for (int index = 0; index < (key == 7 ? 300 : 1 + key % 5); ++index) {
      input.push_back(make_document(
          fmt::format("{{'_id': {}, 'k': {}, 'x': {}}}", input.size(), key, index % 3)));
    }
  }
  return input;
}

TEST(KeyGroups, AnyBatchSizeGivesTheResultOfTheWholePipeline) {
  const Documents input = make_input();
  for (const std::string_view key :
       {"'$k'", "{'x': '$x', 'k': '$k'}", "{'k': '$k', 'i': '$_id'}"}) {
    for (const std::string_view rest :
         {"", ", {'$count': 'c'}", ", {'$match': {'n': {'$gt': 1}}}, {'$project': {'mean': 1}}",
          ", {'$sort': {'n': -1, '_id': 1}}, {'$skip': 1}, {'$limit': 5}", ", {'$unwind': '$all'}",
          ", {'$limit': 9}, {'$count': 'c'}", ", {'$sortByCount': '$n'}",
          ", {'$replaceWith': {'finished': '$$ROOT'}}"}) {
      const std::string stages = fmt::format(
          "[{{'$set': {{'y': 1}}}}, {{'$group': {{'_id': {}, 'n': {{'$sum': '$y'}}, "
          "'mean': {{'$avg': '$x'}}, 'all': {{'$push': '$x'}}}}}}{}]",
          key, rest);
      const PipelinePlan plan = split_stages(stages);
      const std::optional<KeyGroupPlan> groups = plan_groups(plan, "{'k': 'hashed'}");
      ASSERT_TRUE(groups) << stages;
      const Documents expected = run_stages(make_stages(stages), input);
      for (const std::size_t batch_size : {1, 2, 7, 23, 1000}) {
        EXPECT_EQ(run_stages(groups->router_stages, scan_batches(plan, *groups, input, batch_size)),
                  expected)
            << stages << " batch_size=" << batch_size;
      }
    }
  }
}

TEST(KeyGroups, ShardSendsOnlyTheFirstAndLastGroupAndACount) {
  const PipelinePlan plan = split_stages("[{'$group': {'_id': '$k'}}, {'$count': 'c'}]");
  EXPECT_EQ(scan_batches(plan, *plan_groups(plan, "{'k': 1}"), make_input(), 1000).size(), 3);
}

TEST(KeyGroups, KeyMustHoldTheStoredValueOfEveryShardKeyField) {
  for (const std::string_view stages :
       {"[{'$group': {'_id': '$k'}}]", "[{'$group': {'_id': {'$add': ['$k', '$x']}}}]",
        "[{'$group': {'_id': {'k': '$k', 'x': '$x.y'}}}]",
        "[{'$set': {'x': 1}}, {'$group': {'_id': {'k': '$k', 'x': '$x'}}}]",
        "[{'$replaceWith': '$d'}, {'$group': {'_id': {'k': '$k', 'x': '$x'}}}]"}) {
    EXPECT_FALSE(plan_groups(split_stages(stages), "{'k': 1, 'x': 1}")) << stages;
  }
}

}  // namespace
}  // namespace waybill::query
