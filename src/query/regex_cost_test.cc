#include "query/regex_cost.h"

#include <gtest/gtest.h>

#include "document/builder.h"
#include "query/validation/collection_options.h"
#include "query/work_budget.h"

namespace waybill::query {
namespace {

TEST(RegexCostTest, CountsEverySpellingOfAWideCaseInsensitiveRange) {
  for (const std::string_view pattern :
       {"[a-\U0010ffff]", "[a-\\\U0010ffff]", R"([\x{100}-\x{0010ffff}])", R"([a-\o{4177777}])",
        R"([a-\N{U+10ffff}])", "[a-\\E\\Q\U0010ffff\\E]", R"((?xx)[a - \x{10ffff}])",
        R"([\Q\x{10fff0}\E-\x{10ffff}])", R"([\c\-\x{10ffff}])", R"([\\x{10fff0}-\x{10ffff}])"}) {
    EXPECT_GT(estimate_regex_compilation_steps(pattern, "i"), 1'000'000) << pattern;
    EXPECT_GT(estimate_regex_compilation_steps("(?^si)" + std::string(pattern), ""), 1'000'000);
    EXPECT_LT(estimate_regex_compilation_steps(pattern, ""), 1000) << pattern;
  }
  EXPECT_LT(estimate_regex_compilation_steps(R"([\x{1F600}-\x{1F64F}])", "i"), 1000);
}

TEST(RegexCostTest, AStoredValidatorAboveTheLimitWorksOutsideAttempts) {
  std::string pattern = "(?i)";
  for (int count = 0; count < 240; ++count) pattern += "[\u0100-\U0010ffff]?";
  document::Builder builder;
  builder.begin_document("validator").begin_document("name").append_string("$regex", pattern);
  const std::string options = builder.end_nested().end_nested().finish();
  const std::string valid = document::Builder().append_string("name", "a").finish();
  ASSERT_FALSE(Validator::compile(DocumentView(options)).ok());

  const auto validator = Validator::load(DocumentView(options), {});
  {
    const WorkBudget attempt(std::chrono::milliseconds(1));
    EXPECT_FALSE(validator->check_write(nullptr, DocumentView(valid)).ok());
    EXPECT_TRUE(WorkBudget::is_exhausted());
  }
  EXPECT_TRUE(validator->check_write(nullptr, DocumentView(valid)).ok());
  EXPECT_EQ(validator->check_write(nullptr, DocumentView()).error().code,
            document_validation_failure);
}

}  // namespace
}  // namespace waybill::query
