#include "query/spill/external_sorter.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "document/builder.h"
#include "query/pipeline.h"
#include "query/test_support.h"

namespace waybill::query {
namespace {

class MemorySpace final : public SpillSpace {
 public:
  Result<std::unique_ptr<SpillFile>> create_file() override {
    return std::make_unique<MemoryFile>(files.emplace_back(std::make_shared<std::string>()));
  }

  std::vector<std::shared_ptr<std::string>> files;

 private:
  class MemoryFile final : public SpillFile {
   public:
    explicit MemoryFile(std::shared_ptr<std::string> content) : content_(std::move(content)) {}
    Status append_bytes(std::string_view bytes) override {
      content_->append(bytes);
      return {};
    }
    Result<std::string> read_bytes(std::uint64_t offset, std::size_t size) override {
      return content_->substr(offset, size);
    }

   private:
    std::shared_ptr<std::string> content_;
  };
};

using Records = std::vector<std::pair<std::string, std::string>>;

Result<Records> take_records(ExternalSorter& sorter, std::size_t max_count) {
  Records records;
  while (!sorter.empty() && records.size() < max_count) {
    ASSIGN_OR_RETURN(const SortRecord record, sorter.peek_record());
    records.emplace_back(record.key, record.value);
    RETURN_IF_ERROR(sorter.pop_record());
  }
  return records;
}

TEST(ExternalSorterTest, SortsStablyWithinItsMemory) {
  constexpr std::size_t limit_bytes = 4096;
  for (const std::size_t needed_count : {std::size_t{1}, std::size_t{500}, SIZE_MAX}) {
    const auto space = std::make_shared<MemorySpace>();
    ExternalSorter sorter("test", {limit_bytes, space}, needed_count);
    std::mt19937 random(1);
    Records expected;
    for (int index = 0; index < 20'000; ++index) {
      const auto& [key, value] = expected.emplace_back(
          std::string(random() % 12, '\0') + std::to_string(random() % 50),
          std::to_string(index) + std::string(random() % 100 == 0 ? 1000 : 0, 'x'));
      ASSERT_TRUE(sorter.add_record(key, value).ok());
      ASSERT_LE(sorter.get_memory_bytes(), limit_bytes);
    }
    std::ranges::stable_sort(expected, {}, &Records::value_type::first);
    expected.resize(std::min(expected.size(), needed_count));
    ASSERT_TRUE(sorter.peek_record().ok());
    EXPECT_LE(sorter.get_memory_bytes(), limit_bytes);
    EXPECT_EQ(take_records(sorter, needed_count).value(), expected);
    // A second file shows a merge in several passes.
    EXPECT_EQ(space->files.size() > 1, needed_count > 1);
  }
}

TEST(ExternalSorterTest, DetectsADamagedFile) {
  const auto space = std::make_shared<MemorySpace>();
  ExternalSorter sorter("test", {4096, space});
  for (int index = 0; index < 200; ++index)
    ASSERT_TRUE(sorter.add_record(std::to_string(index), "value").ok());
  (*space->files.at(0))[100] ^= 1;
  EXPECT_EQ(take_records(sorter, SIZE_MAX).error().code, ErrorCode::operation_failed);
}

TEST(ExternalSorterTest, StagesGiveTheSameResultsIfTheySpill) {
  const auto run_stages = [](const Json& stages, const StageResources& resources) {
    Pipeline pipeline = Pipeline::compile(stages, {}, resources).value();
    std::vector<std::string> output;
    for (int id = 0; id < 5000; ++id) {
      const std::string document =
          document::Builder().append_int32("_id", id).append_int32("k", id * 7 % 997).finish();
      EXPECT_TRUE(pipeline.push(DocumentView(document), output).ok());
    }
    while (pipeline.holds_documents() && pipeline.flush_document(output).ok()) {
    }
    EXPECT_FALSE(pipeline.holds_documents());
    return output;
  };
  for (const Json stages :
       {"[{'$sort': {'k': -1}}, {'$skip': 10}, {'$limit': 3000}]",
        "[{'$bucketAuto': {'groupBy': '$k', 'buckets': 7}}]",
        "[{'$group': {'_id': '$k', 'first': {'$first': '$_id'}, 'last': {'$last': '$_id'}, 'all': "
        "{'$push': '$_id'}, 'mean': {'$avg': '$_id'}, 'top': {'$topN': {'n': 2, 'sortBy': {'_id': "
        "-1}, 'output': '$_id'}}}}, {'$sort': {'_id': 1}}]"}) {
    const auto space = std::make_shared<MemorySpace>();
    EXPECT_EQ(run_stages(stages, {16 * kibibyte, space}), run_stages(stages, {}));
    EXPECT_FALSE(space->files.empty());
  }
}

}  // namespace
}  // namespace waybill::query
