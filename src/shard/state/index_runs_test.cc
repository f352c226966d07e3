#include "shard/state/index_runs.h"

#include <gtest/gtest.h>

#include <map>

namespace waybill::shard {
namespace {

using Entries = std::map<std::string, std::string>;

std::string make_entry_key(std::uint64_t index_id, int number) {
  std::string key = make_key(index_tag, IncarnationId{1}, std::string(1, '\0'));
  append_big_endian(key, index_id);
  return key + std::to_string(number);
}

void add_packed_entries(std::string_view bytes, Entries& entries) {
  while (!bytes.empty()) {
    const storage::SortedRun::Entry entry = storage::SortedRun::load_entry(bytes.data());
    entries[std::string(entry.key)] = entry.value;
    bytes.remove_prefix(storage::SortedRun::get_encoded_size(entry));
  }
}

TEST(IndexRunsTest, MergesEachIndexAndKeepsTheLastChangeOfAKey) {
  constexpr int document_count = 5000;
  const storage::Value value = storage::make_value("value");
  std::vector<Mutation> mutations;
  Entries expected;
  for (int number = 0; number < document_count; ++number) {
    mutations.push_back({MutationKind::put_uncached, make_entry_key(2, number), value});
    mutations.push_back({MutationKind::put_uncached, make_entry_key(3, number), value});
    mutations.push_back({MutationKind::remove, make_entry_key(2, number / 2)});
    mutations.push_back({.key = make_key(document_tag, IncarnationId{1}, std::to_string(number)),
                         .value = value,
                         .change_record = "record"});
    expected[make_entry_key(2, number)] = expected[make_entry_key(3, number)] = *value;
    expected[make_entry_key(2, number / 2)] = "";
  }
  merge_index_entries(mutations);

  ASSERT_EQ(mutations.size(), document_count + 2);
  Entries merged;
  for (const Mutation& run : std::span(mutations).last(2)) {
    ASSERT_TRUE(storage::SortedRun::is_well_formed(*run.value));
    add_packed_entries(*run.value, merged);
  }
  EXPECT_EQ(merged, expected);
  Entries own_entries;
  add_packed_entries(*mutations[10].index_entries, own_entries);
  EXPECT_EQ(own_entries, (Entries{{make_entry_key(2, 10), *value},
                                  {make_entry_key(3, 10), *value},
                                  {make_entry_key(2, 5), ""}}));
}

}  // namespace
}  // namespace waybill::shard
