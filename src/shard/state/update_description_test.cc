#include "shard/state/update_description.h"

#include <gtest/gtest.h>

#include "document/builder.h"
#include "document/json.h"

namespace waybill::shard {
namespace {

std::string describe(const char* old_json, const char* new_json) {
  const std::string old_document = document::make_document(old_json);
  const std::string new_document = document::make_document(new_json);
  const std::optional<UpdateDescription> update =
      describe_update(document::DocumentView(old_document), document::DocumentView(new_document));
  if (!update) return "replacement";
  std::string text;
  for (const auto& [path, value] : update->fields) {
    text += (value.is_missing() ? "-" : "+") + path;
  }
  return text;
}

TEST(UpdateDescriptionTest, NamesChangedRemovedAndAddedFields) {
  EXPECT_EQ(describe("{'a': 1, 'b': 1, 'c': {'d': 1, 'e': 1}}",
                     "{'a': 2, 'c': {'d': 1, 'e': 2}, 'f': 1}"),
            "+a-b+c.e+f");
  EXPECT_EQ(describe("{'a': 1}", "{'a': 1.0}"), "+a");
}

TEST(UpdateDescriptionTest, NamesArrayElementsUnlessTheArrayShrinks) {
  EXPECT_EQ(describe("{'a': [1]}", "{'a': [1, 2, 3]}"), "+a.1+a.2");
  EXPECT_EQ(describe("{'a': [1, {'b': 1}]}", "{'a': [1, {'b': 2}]}"), "+a.1.b");
  EXPECT_EQ(describe("{'a': [1, 2]}", "{'a': [2, 3]}"), "+a.0+a.1");
  EXPECT_EQ(describe("{'a': [1, 2]}", "{'a': [1]}"), "+a");
}

TEST(UpdateDescriptionTest, NamesAtMostOneChangedElementOfARewrittenArray) {
  const std::string old_document = document::make_document("{'a': [1, 2]}");
  const document::DocumentView old_view(old_document);
  const query::UpdateOffsets offsets{
      .rewritten = {
          static_cast<std::size_t>(old_view.get("a").payload().data() - old_document.data())}};
  const auto get_first_path = [&](const char* new_json) {
    const std::string new_document = document::make_document(new_json);
    return describe_update(old_view, document::DocumentView(new_document), &offsets)
        ->fields.front()
        .path;
  };
  EXPECT_EQ(get_first_path("{'a': [1, 3]}"), "a.1");
  EXPECT_EQ(get_first_path("{'a': [2, 3]}"), "a");
}

TEST(UpdateDescriptionTest, CopiedRunsDoNotChangeTheDescription) {
  const auto pattern = document::ShardKeyPattern::parse(
      document::DocumentView(document::make_document("{'_id': 1}")));
  const auto format = [](const std::optional<UpdateDescription>& update) {
    std::string text;
    for (const FieldChange& field : update ? update->fields : FieldChanges())
      text += field.path + " ";
    for (const CommonSpan& span : update ? update->common_spans : CommonSpans())
      text += fmt::format("{}+{}>{} ", span.predecessor_offset, span.size, span.successor_offset);
    return text;
  };
  // The builder accepts a repeated name.
  const std::string old_document =
      document::Builder()
          .append_int32("_id", 1)
          .append_int32("a", 1)
          .append_int32("a", 2)
          .append_int32("a", 3)
          .append_fields(document::DocumentView(
              document::make_document("{'b': {'c': 1, 'd': 1}, 'e': 'text', 'f': [1], 'g': 1}")))
          .finish();
  const document::DocumentView old_view(old_document);
  for (const char* json :
       {"{'$inc': {'b.c': 1, 'g': 1}}", "{'$unset': {'a': 1}}",
        "{'$unset': {'e': 1}, '$push': {'f': 2}}", "{'$set': {'h': 1, 'a': 1}}"}) {
    const std::string operators = document::make_document(json);
    query::UpdateApplication application;
    const std::string new_document =
        *query::Update::compile({.update = document::DocumentView(operators)})
             ->apply(old_view, *pattern, application);
    const document::DocumentView new_view(new_document);
    ASSERT_FALSE(application.offsets.copied_runs.empty());
    const std::string with_runs = format(describe_update(old_view, new_view, &application.offsets));
    application.offsets.copied_runs.clear();
    EXPECT_EQ(with_runs, format(describe_update(old_view, new_view, &application.offsets))) << json;
  }
}

TEST(UpdateDescriptionTest, NamesManyAppendedElementsOnlyOfALargeArray) {
  const auto make_version = [](int element_count) {
    document::Builder builder;
    builder.begin_array("a");
    for (int index = 0; index < element_count; ++index) builder.append_int32("", index);
    return builder.end_nested().finish();
  };
  const auto count_changes = [&](int old_count, int new_count) {
    const std::string old_document = make_version(old_count);
    const std::string new_document = make_version(new_count);
    return describe_update(document::DocumentView(old_document),
                           document::DocumentView(new_document))
        ->fields.size();
  };
  EXPECT_EQ(count_changes(1000, 2000), 1);
  EXPECT_EQ(count_changes(30'000, 31'000), 1000);
}

TEST(UpdateDescriptionTest, NamesManyChangedElementsUnlessTheyAreMostOfTheArray) {
  const auto make_version = [](int changed_count) {
    document::Builder builder;
    builder.begin_array("a");
    for (int index = 0; index < 1000; ++index)
      builder.append_string("", std::string(500, index < changed_count ? 'y' : 'x'));
    return builder.end_nested().finish();
  };
  const std::string old_document = make_version(0);
  const auto count_changes = [&](int changed_count) {
    const std::string new_document = make_version(changed_count);
    return describe_update(document::DocumentView(old_document),
                           document::DocumentView(new_document))
        ->fields.size();
  };
  EXPECT_EQ(count_changes(400), 400);
  EXPECT_EQ(count_changes(1000), 1);
}

TEST(UpdateDescriptionTest, ReportsAContainerWholeIfPathsCannotDescribeIt) {
  EXPECT_EQ(describe("{'a': {'b.c': 1}}", "{'a': {'b.c': 2}}"), "+a");
  EXPECT_EQ(describe("{'a': {'b': 1, 'c': 1}}", "{'a': {'c': 1, 'b': 1}}"), "+a");
  EXPECT_EQ(describe("{'a.b': 1}", "{'a.b': 2}"), "replacement");
  EXPECT_EQ(describe("{'a': 1, 'b': 1}", "{'b': 1, 'a': 1}"), "replacement");
}

}  // namespace
}  // namespace waybill::shard
