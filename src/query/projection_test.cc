#include "query/projection.h"

#include <gtest/gtest.h>

#include "query/test_support.h"

namespace waybill::query {
namespace {

Result<std::string> project(const std::string& specification) {
  const Json variables("{'limit': {'$add': [1, 2]}}");
  ASSIGN_OR_RETURN(const Projection projection,
                   Projection::compile(Json(specification), Json("{'n': 2}"), {variables}));
  return projection.apply(
      Json("{'_id': 1, 'a': [1, {'b': 2, 'c': 3}], 'n': [1, 2, 3], 's': 'é b'}"));
}

using Cases = std::initializer_list<std::pair<const char*, const char*>>;

TEST(ProjectionTest, GivesEachRandomExpressionItsOwnSequence) {
  const std::string result = project("{'x': {'$rand': {}}, 'y': {'$rand': {}}}").value();
  EXPECT_NE(DocumentView(result).get("x").to_double(), DocumentView(result).get("y").to_double());
}

TEST(ProjectionTest, SelectsFields) {
  for (const auto& [specification, expected] : Cases{
           {"{'s': 1, 'a.b': 1}", "{'_id': 1, 'a': [{'b': 2}], 's': 'é b'}"},
           {"{'a.b': 0, 'n': {'$slice': -1}, 's': 0, '_id': 0}", "{'a': [1, {'c': 3}], 'n': [3]}"},
           {"{'n': {'$elemMatch': {'$gt': 2}}}", "{'_id': 1, 'n': [3]}"},
           {"{'n.$': 1}", "{'_id': 1, 'n': [2]}"},
           {"{'a': 1, 's': 0}", "error 31254"},
           {"{'a': 1, 'a.b': 1}", "error 31249"},
       }) {
    EXPECT_EQ(describe_result(project(specification)), describe_expected(expected))
        << specification;
  }
}

TEST(ProjectionTest, EvaluatesExpressions) {
  for (const auto& [expression, expected] : Cases{
           {"'$a.b'", "{'r': [2]}"},
           {"{'$multiply': ['$$limit', 2147483647]}", "{'r': 6442450941}"},
           {"{'$round': [{'$avg': [1, 2, 2]}, 2]}", "{'r': 1.67}"},
           {"{'$substrCP': ['$s', 1, 2]}", "{'r': ' b'}"},
           {"{'$filter': {'input': '$n', 'cond': {'$lt': ['$$this', '$$limit']}}}",
            "{'r': [1, 2]}"},
           {"{'$dateToString': {'date': {'$toDate': '2024-02-29'}, 'format': '%j %H', 'timezone': "
            "'-01'}}",
            "{'r': '059 23'}"},
           {"{'$ifNull': ['$absent', '$$REMOVE']}", "{}"},
           {"{'$divide': ['$_id', 0]}", "error 2"},
           {"{'$range': [0, 2000000000]}", "error 146"},
           {"{'$map': {'input': {'$range': [0, 20000]}, 'in': {'$size': {'$range': [0, "
            "'$$this']}}}}",
            "error 96"},
           {"{'$let': {'vars': {'r': {'$range': [0, 9999]}}, 'in': {'$map': {'input': '$$r', 'in': "
            "{'$filter': {'input': '$$r', 'cond': false}}}}}}",
            "error 96"},
       }) {
    EXPECT_EQ(describe_result(project(fmt::format("{{'_id': 0, 'r': {}}}", expression))),
              describe_expected(expected))
        << expression;
  }
}

}  // namespace
}  // namespace waybill::query
