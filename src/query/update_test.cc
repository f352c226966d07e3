#include "query/update.h"

#include <gtest/gtest.h>

#include "query/test_support.h"

namespace waybill::query {
namespace {

struct UpdateCase {
  // Null for an upsert.
  const char* document;
  const char* update;
  const char* expected;
  const char* filter = "{}";
  const char* array_filters = "[]";
};

Result<std::string> run_update(const UpdateCase& test) {
  ASSIGN_OR_RETURN(const Update update,
                   Update::compile({Json(test.filter), Json(test.update), test.update[0] == '[',
                                    Json(test.array_filters), test.document == nullptr}));
  UpdateApplication application;
  if (test.document == nullptr) return update.build_upsert(Value::make_int32(7), application);
  return update.apply(Json(test.document), *document::ShardKeyPattern::parse(Json("{'k': 1}")),
                      application);
}

void check_cases(std::initializer_list<UpdateCase> cases) {
  for (const UpdateCase& test : cases) {
    EXPECT_EQ(describe_result(run_update(test)), describe_expected(test.expected)) << test.update;
  }
}

TEST(UpdateTest, FieldOperators) {
  check_cases({
      {"{'w': 1}", "{'$set': {'z': 1, 'c.x': 2, 'w': 3}}", "{'w': 3, 'c': {'x': 2}, 'z': 1}"},
      {"{'a': [1]}", "{'$set': {'a.3': 2}, '$unset': {'a.0': 1}}", "{'a': [null, null, null, 2]}"},
      {"{'a': 2147483647}", "{'$inc': {'a': 1}}", "{'a': 2147483648}"},
      {"{'a': 9223372036854775807}", "{'$inc': {'a': 1}}", "error 2"},
      {"{'a': 'x'}", "{'$mul': {'a': 2}}", "error 14"},
      {"{'a': 5, 'b': 5}", "{'$min': {'a': null}, '$max': {'b': 1}}", "{'a': null, 'b': 5}"},
      {"{'a': {'b': 1}}", "{'$rename': {'a.b': 'c.d'}}", "{'a': {}, 'c': {'d': 1}}"},
      {"{'a': 1}", "{'$unset': {'a.b': 1, 'c.d': 1}}", "{'a': 1}"},
      {"{'a': 1}", "{'$set': {'a.b': 1}}", "error 28"},
      {"{}", "{'$setOnInsert': {'a': 1}, '$mul': {'a.b': 2}}", "error 40"},
  });
}

TEST(UpdateTest, ArrayOperators) {
  check_cases({
      {"{'a': [1, 2]}", "{'$push': {'a': {'$each': [3, 4], '$slice': -3}}}", "{'a': [2, 3, 4]}"},
      {"{'a': [1, 2]}", "{'$push': {'a': {'$each': [3], '$position': -1}}}", "{'a': [1, 3, 2]}"},
      {"{'a': [1]}", "{'$addToSet': {'a': {'$each': [1.0, 2, 2]}}}", "{'a': [1, 2]}"},
      {"{'a': [{'x': 1, 'y': 2}, 1]}", "{'$pull': {'a': {'x': 1}}}", "{'a': [1]}"},
      {"{'a': [1, 5, 7]}", "{'$inc': {'a.$': 1}}", "{'a': [1, 6, 7]}", "{'a': {'$gt': 2}}"},
      {"{'a': [1, 5]}", "{'$inc': {'a.$': 1}}", "error 2"},
      {"{'a': [[1, 5], [7]]}", "{'$set': {'a.$[].$[x]': 0}}", "{'a': [[1, 0], [0]]}", "{}",
       "[{'x': {'$gt': 2}}]"},
      {"{'a': [1]}", "{'$set': {'a.$[]': 0, 'a.$[x]': 2}}", "error 40", "{}", "[{'x': 1}]"},
  });
}

// Returns "'<prefix>N': <value>" for each N from `count` - 1 down to 0.
std::string list_fields(int count, std::string_view prefix, std::string_view value) {
  std::string fields;
  while (count-- > 0)
    fields += fmt::format("'{}{}': {}{}", prefix, count, value, count > 0 ? "," : "");
  return fields;
}

std::string describe_update(const std::string& document, const std::string& update) {
  return describe_result(run_update({document.c_str(), update.c_str(), ""}));
}

TEST(UpdateTest, OrdersAndChecksManyPaths) {
  constexpr int path_count = 200;
  std::string expected_fields = "'0': 1";
  for (int index = 1; index < path_count; ++index)
    expected_fields += fmt::format(", '{}': 1", index);
  const std::string paths = list_fields(path_count, "a.", "1");
  EXPECT_EQ(describe_update("{'a': {'0': 0}}", "{'$set': {" + paths + "}}"),
            describe_expected(("{'a': {" + expected_fields + "}}").c_str()));
  for (const char* conflicting_path : {"a.3", "a.3.b", "a.190"}) {
    EXPECT_EQ(describe_update("{}", fmt::format("{{'$set': {{{}}}, '$inc': {{'{}': 1}}}}", paths,
                                                conflicting_path)),
              "error 40");
  }
}

TEST(UpdateTest, LimitsTheWorkOfManyPathsOnALargeDocument) {
  const std::string wide_document = "{" + list_fields(20'000, "field_", "0") + "}";
  std::string renames = "'field_0': 'renamed_0'";
  for (int index = 1; index < 2000; ++index)
    renames += fmt::format(", 'field_{0}': 'renamed_{0}'", index);
  EXPECT_EQ(describe_update(wide_document, "{'$rename': {" + renames + "}}"), "error 96");
  EXPECT_EQ(
      describe_update(wide_document, "{'$unset': {" + list_fields(10'000, "field_", "1") + "}}")
          .find("error"),
      std::string::npos);

  std::string long_document = "{'a': [{}";
  for (int index = 0; index < 20'000; ++index) long_document += ", {}";
  long_document += "]}";
  EXPECT_EQ(
      describe_update(long_document, "{'$unset': {" + list_fields(2000, "a.$[].f", "1") + "}}"),
      "error 96");
  EXPECT_EQ(describe_update(long_document, "{'$push': {'a': {'$each': [], '$sort': {" +
                                               list_fields(2000, "f", "1") + "}}}}"),
            "error 96");
}

TEST(UpdateTest, KeysAreImmutable) {
  check_cases({
      {"{'_id': 1, 'k': 2, 'a': 3}", "{'b': 4, 'k': 2.0}", "{'_id': 1, 'b': 4, 'k': 2.0}"},
      {"{'_id': 1, 'k': 2}", "{'b': 4}", "error 66"},
      {"{'_id': 1, 'k': 2}", "{'$inc': {'k': 1}}", "error 66"},
      {"{'_id': 1}", "[{'$set': {'_id': 2}}]", "error 66"},
  });
}

TEST(UpdateTest, UpsertSeedsOnlyEqualities) {
  check_cases({
      {nullptr, "{'$setOnInsert': {'s': 1}}", "{'_id': 7, 'r': {'o': 1, 'd': 2}, 'i': 4, 's': 1}",
       "{'r.o': 1, 'r.d': {'$eq': 2}, 'w': {'$lt': 3}, 'i': {'$in': [4]}}"},
      {nullptr, "{'a': 1}", "{'_id': 3, 'a': 1}", "{'b': 2, '_id': 3}"},
      {nullptr, "{'$set': {'c': 1}}", "error 54", "{'a': 1, 'a.b': 2}"},
      {nullptr, "{'$set': {'c': 1}}", "error 224", "{'$or': [{'a': 1}, {'$expr': true}]}"},
  });
}

// The expected results are those of MongoDB 7.0, except for the conflict.
TEST(UpdateTest, NamesWithLeadingDigits) {
  check_cases({
      {"{}", "{'$set': {'10': 1, '9': 1, '1a': 1, '09': 1, '99': 1, '0': 1, '010': 1}}",
       "{'0': 1, '010': 1, '09': 1, '9': 1, '10': 1, '1a': 1, '99': 1}"},
      {"{'a': [0, 1, 2]}", "{'$set': {'a.02': 9, 'a.1': 5}}", "{'a': [0, 5, 9]}"},
      {"{'a': [0, 1, 2]}", "{'$unset': {'a.01': 1}}", "{'a': [0, null, 2]}"},
      {"{'a': [0, 1]}", "{'$rename': {'a.01': 'b'}}", "error 2"},
      {"{'a': [0, 1]}", "{'$inc': {'a.01': 9, 'a.1': 5}}", "error 40"},
  });
}

TEST(UpdateTest, PipelineFailsOnlyForAConstantThatItEvaluates) {
  check_cases({
      {"{}", "[{'$set': {'z': {'$cond': ['$h', {'$size': null}, 0]}}}]", "{'z': 0}"},
      {"{'h': 1}", "[{'$set': {'z': {'$cond': ['$h', {'$size': null}, 0]}}}]", "error 17124"},
  });
}

TEST(UpdateTest, ReportsTheContainersThatItAssignsWhole) {
  const Json stored("{'a': {'b': {'c': 1}}, 'd': [{'e': 1}, {'e': 2}], 'f': [1], 'g': 1}");
  const DocumentView document = stored;
  const Result<Update> update = Update::compile(
      {.update = Json("{'$set': {'a.b': {'c': 2}, 'd.1': {}, 'g': {}}, '$push': {'f': 2}}")});
  UpdateApplication application;
  ASSERT_TRUE(update->apply(document, {}, application).ok());
  const auto get_offset = [&](ValueView value) {
    return static_cast<std::size_t>(value.payload().data() - document.bytes().data());
  };
  EXPECT_EQ(application.offsets.assigned,
            (UpdateOffsets::List{get_offset(document.get_path("a.b")),
                                 get_offset(document.get("d").as_document().get("1"))}));
}

}  // namespace
}  // namespace waybill::query
