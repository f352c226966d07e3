#include "shard/index/index_set.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <random>
#include <set>

#include "document/json.h"
#include "query/matcher.h"
#include "query/sort.h"
#include "shard/index/array_comparison.h"
#include "shard/index/key_predicates.h"
#include "shard/index/merged_entries.h"

namespace waybill::shard {
namespace {

using document::DocumentView;
using document::make_document;

IndexSet compile_indexes(const std::vector<std::string>& specifications) {
  routing::CollectionMetadata metadata;
  metadata.set_shard_key(make_document("{'_id': 1}"));
  for (const std::string& specification : specifications) {
    routing::IndexDefinition& definition = *metadata.add_indexes();
    definition.set_id(64 + static_cast<std::uint64_t>(metadata.indexes_size()));
    definition.set_specification(make_document(specification));
  }
  return IndexSet::compile(metadata).value();
}

std::string get_chosen_name(const IndexSet& indexes, std::string_view filter,
                            std::string_view sort = "{}") {
  const ScanPlan plan =
      indexes.list_plans({DocumentView(make_document(filter)), DocumentView(make_document(sort))})
          ->front();
  return plan.index == nullptr ? "none" : plan.index->get_specification().name;
}

TEST(IndexSetTest, ChoosesByBoundsThenBySort) {
  const IndexSet indexes = compile_indexes(
      {"{'key': {'a': 1}, 'name': 'a'}", "{'key': {'a': 1, 'b': -1}, 'name': 'ab'}",
       "{'key': {'s': 1}, 'name': 'sparse', 'sparse': true}",
       "{'key': {'p': 1}, 'name': 'partial', 'partialFilterExpression': {'q': {'$gt': 5}}}"});
  EXPECT_EQ(get_chosen_name(indexes, "{'a': 1}"), "a");
  EXPECT_EQ(get_chosen_name(indexes, "{'a': 1}", "{'b': 1}"), "ab");
  EXPECT_EQ(get_chosen_name(indexes, "{'a': 1, 'b': {'$lt': 3}}"), "ab");
  EXPECT_EQ(get_chosen_name(indexes, "{'$or': [{'a': 1}, {'a': {'$gt': 7}}]}"), "a");
  EXPECT_EQ(get_chosen_name(indexes, "{'a': 1, '_id': 3}"), "none");
  EXPECT_EQ(get_chosen_name(indexes, "{'s': 1}"), "sparse");
  EXPECT_EQ(get_chosen_name(indexes, "{'s': null}"), "none");
  EXPECT_EQ(get_chosen_name(indexes, "{'p': 1, 'q': 6}"), "partial");
  EXPECT_EQ(get_chosen_name(indexes, "{'p': 1, 'q': {'$gte': 5}}"), "none");
}

TEST(IndexSetTest, ComparesStringsOnlyInAnIndexOfTheSameCollation) {
  const IndexSet indexes =
      compile_indexes({"{'key': {'a': 1}, 'name': 'simple'}",
                       "{'key': {'b': 1}, 'name': 'french', 'collation': {'locale': 'fr'}}"});
  const auto get_french_choice = [&](std::string_view filter, std::string_view sort = "{}") {
    const auto french = document::Collation::parse(DocumentView(make_document("{'locale': 'fr'}")));
    const ScanPlan plan = indexes
                              .list_plans({.filter = DocumentView(make_document(filter)),
                                           .sort = DocumentView(make_document(sort)),
                                           .collation = french.value()})
                              ->front();
    return plan.index == nullptr ? "none" : plan.index->get_specification().name;
  };
  EXPECT_EQ(get_french_choice("{'a': 'x'}"), "none");
  EXPECT_EQ(get_french_choice("{'a': {'$in': [1, {'b': 'x'}]}}"), "none");
  EXPECT_EQ(get_french_choice("{}", "{'a': 1}"), "none");
  EXPECT_EQ(get_french_choice("{'a': 1}"), "simple");
  EXPECT_EQ(get_french_choice("{'b': 'x'}"), "french");
  EXPECT_EQ(get_french_choice("{}", "{'b': 1}"), "french");
  EXPECT_EQ(get_chosen_name(indexes, "{'b': 'x'}"), "none");
  EXPECT_EQ(get_chosen_name(indexes, "{'b': 1}"), "french");
}

TEST(IndexSetTest, NeitherReadsNorWritesKeysOfAnotherIcuVersion) {
  const IndexSet indexes = compile_indexes(
      {"{'key': {'a': 1}, 'name': 'a', 'collation': {'locale': 'fr', 'version': '70.1'}}"});
  EXPECT_EQ(get_chosen_name(indexes, "{'a': 1}"), "none");
  const auto keys = indexes.get_indexes().front().get_keys(DocumentView(make_document("{'a': 1}")));
  EXPECT_EQ(keys.error().code, document::incompatible_collation_version);
}

TEST(IndexSetTest, ListsOnlyPlansThatCanBeTheCheapest) {
  const IndexSet indexes =
      compile_indexes({"{'key': {'a': 1}, 'name': 'a'}", "{'key': {'b': 1}, 'name': 'b'}",
                       "{'key': {'c': 1, 'b': 1}, 'name': 'cb'}"});
  const auto list_names = [&](std::string_view filter, std::string_view sort, std::uint64_t limit) {
    std::vector<std::string> names;
    const std::vector<ScanPlan> plans =
        indexes
            .list_plans({.filter = DocumentView(make_document(filter)),
                         .sort = DocumentView(make_document(sort)),
                         .merge_policy = MergePolicy::all,
                         .limit = limit})
            .value();
    for (const ScanPlan& plan : plans) {
      names.push_back(plan.index != nullptr ? plan.index->get_specification().name
                                            : fmt::format("keys{}", plan.branches.size()));
      if (plan.is_merged) names.back() += "+merge";
    }
    return fmt::to_string(fmt::join(names, " "));
  };
  EXPECT_EQ(list_names("{'a': 1, 'b': {'$gt': 1}}", "{}", 0), "a b");
  EXPECT_EQ(list_names("{'a': 1, '_id': 1}", "{}", 0), "keys0");
  EXPECT_EQ(list_names("{'a': 1}", "{'b': 1}", 0), "a");
  EXPECT_EQ(list_names("{'a': 1}", "{'b': 1}", 5), "a b");
  EXPECT_EQ(list_names("{'a': 1}", "{'_id': 1}", 5), "a keys0");
  EXPECT_EQ(list_names("{'c': {'$in': [1, 2]}}", "{'b': -1}", 5), "cb+merge");
  EXPECT_EQ(list_names("{'$or': [{'b': {'$lt': 1}}, {'b': 1}]}", "{'b': -1}", 5), "b+merge");
  EXPECT_EQ(list_names("{'c': 1, '$or': [{'a': 1}, {'b': 1}]}", "{}", 0), "cb keys2");
}

TEST(IndexSetTest, PlansAnOrOnlyIfEveryBranchHasBounds) {
  const IndexSet indexes = compile_indexes(
      {"{'key': {'a': 1}, 'name': 'a'}", "{'key': {'s': 1}, 'name': 's', 'sparse': true}"});
  const auto count_branches = [&](std::string_view filter) {
    return indexes.list_plans({DocumentView(make_document(filter))})->front().branches.size();
  };
  EXPECT_EQ(count_branches("{'$or': [{'_id': 1}, {'a': 1}, {'s': 1}], 'b': 1}"), 3);
  EXPECT_EQ(count_branches("{'$or': [{'_id': 1}, {'b': 1}]}"), 0);
  EXPECT_EQ(count_branches("{'$or': [{'a': 1}, {'s': null}]}"), 0);
}

TEST(IndexSetTest, DoesNotRepeatALongValueInManyIntervals) {
  const IndexSet indexes = compile_indexes({"{'key': {'a': 1, 'b': 1}, 'name': 'ab'}"});
  std::vector<int> values(20'000);
  std::iota(values.begin(), values.end(), 0);
  const auto count_intervals = [&](std::size_t text_bytes) {
    const std::string filter =
        make_document(fmt::format("{{'a': '{}', 'b': {{'$in': [{}]}}}}",
                                  std::string(text_bytes, 'x'), fmt::join(values, ",")));
    return indexes.list_plans({DocumentView(filter)})->front().intervals.size();
  };
  EXPECT_EQ(count_intervals(40), values.size());
  EXPECT_EQ(count_intervals(10'000), 1);
}

TEST(IndexSetTest, LimitsTheProofThatAPartialIndexIsComplete) {
  // Only the last alternative of the index follows from the last condition of the filter.
  const auto choose_index = [](std::size_t count) {
    const IndexSet indexes =
        compile_indexes({fmt::format("{{'key': {{'z': 1}}, 'name': 'z', 'partialFilterExpression': "
                                     "{{'$or': [{}, {{'z': 1}}]}}}}",
                                     fmt::join(std::vector<std::string>(count, "{'p': 1}"), ","))});
    return get_chosen_name(
        indexes, fmt::format("{{'$and': [{}], 'z': 1}}",
                             fmt::join(std::vector<std::string>(count, "{'q': 1}"), ",")));
  };
  EXPECT_EQ(choose_index(1000), "z");
  EXPECT_EQ(choose_index(4000), "none");
}

TEST(IndexSetTest, RefusesParallelArraysAndDescribesDuplicates) {
  const IndexSet indexes =
      compile_indexes({"{'key': {'a': -1, 'b': 1}, 'name': 'ab', 'unique': true}"});
  const Index& index = indexes.get_indexes().front();
  EXPECT_EQ(
      index.get_keys(DocumentView(make_document("{'_id': 1, 'a': [1], 'b': [2]}"))).error().code,
      ErrorCode::cannot_index_parallel_arrays);
  const std::string document = make_document("{'_id': 1, 'a': 'x'}");
  const auto keys = index.get_keys(DocumentView(document)).value();
  EXPECT_EQ(index.describe_duplicate("db.c", keys.at(0), DocumentView(document)).detail,
            make_document("{'keyPattern': {'a': -1, 'b': 1}, 'keyValue': {'a': 'x', 'b': null}}"));
}

TEST(IndexSetTest, HashedIndexExpiresNothing) {
  const IndexSet indexes =
      compile_indexes({"{'key': {'t': 'hashed'}, 'name': 't', 'expireAfterSeconds': 2}"});
  EXPECT_TRUE(indexes.get_expiry_filters(3000).empty());
}

TEST(IndexSetTest, ExpiryFilterSelectsOldDatesOfThePartialIndex) {
  const IndexSet indexes =
      compile_indexes({"{'key': {'t': 1}, 'name': 't', 'expireAfterSeconds': 2, "
                       "'partialFilterExpression': {'p': 1}}"});
  const auto matcher =
      query::Matcher::compile(DocumentView(indexes.get_expiry_filters(3000).at(0).filter)).value();
  const auto is_expired = [&](std::string_view json) {
    return matcher.matches(DocumentView(make_document(json))).value();
  };
  EXPECT_TRUE(is_expired("{'t': {'$date': 1000}, 'p': 1}"));
  EXPECT_FALSE(is_expired("{'t': {'$date': 1001}, 'p': 1}"));
  EXPECT_FALSE(is_expired("{'t': {'$date': 1000}, 'p': 2}"));
  EXPECT_FALSE(is_expired("{'t': 5, 'p': 1}"));
}

// Returns false if `index` leaves the pair of documents to get_keys.
bool check_array_keys(const Index& index, const std::string& old_document,
                      const std::string& new_document, ArrayComparisonCache& cache) {
  const std::optional<KeyDifference> difference =
      index.compare_array_keys(DocumentView(old_document), DocumentView(new_document), cache);
  if (!difference) return false;
  const std::vector<std::string> old_keys = index.get_keys(DocumentView(old_document)).value();
  const std::vector<std::string> new_keys = index.get_keys(DocumentView(new_document)).value();
  KeyDifference expected{.new_key_count = new_keys.size()};
  for (const std::string& key : new_keys) expected.new_key_bytes += key.size();
  std::ranges::set_difference(old_keys, new_keys, std::back_inserter(expected.removed_keys));
  std::ranges::set_difference(new_keys, old_keys, std::back_inserter(expected.added_keys));
  EXPECT_EQ(difference->removed_keys, expected.removed_keys);
  EXPECT_EQ(difference->added_keys, expected.added_keys);
  EXPECT_EQ(difference->new_key_count, expected.new_key_count);
  EXPECT_EQ(difference->new_key_bytes, expected.new_key_bytes);
  return true;
}

TEST(IndexSetTest, ComparesArraysOnlyWithinTheLimitsOfKeys) {
  const IndexSet indexes = compile_indexes({"{'key': {'a': 1, 'b': 1}, 'name': 'ab'}"});
  const auto make_version = [](std::size_t element_count, std::size_t text_bytes) {
    return make_document(fmt::format("{{'_id': 1, 'a': [{}], 'b': '{}'}}",
                                     fmt::join(std::vector(element_count, 0), ","),
                                     std::string(text_bytes, 'x')));
  };
  const auto is_compared = [&](const std::string& old_document, const std::string& new_document) {
    ArrayComparisonCache cache;
    return check_array_keys(indexes.get_indexes().front(), old_document, new_document, cache);
  };
  const std::string valid = make_version(1000, 16'000);
  EXPECT_TRUE(is_compared(make_version(1, 1), valid));
  for (const std::string& invalid : {make_version(1100, 16'000), make_version(1, 16'383)}) {
    EXPECT_FALSE(is_compared(valid, invalid));
    EXPECT_FALSE(is_compared(invalid, valid));
  }
}

// Compares index scans of generated documents with evaluating the filter on every document.
class IndexScanTest : public testing::TestWithParam<const char*> {
 protected:
  std::string choose(const std::vector<std::string>& options) {
    return options[random_() % options.size()];
  }

  std::string generate_value(bool allows_arrays, int depth = 0) {
    const auto form = depth > 1 ? 9 : random_() % 6;
    const auto nested = [&] { return generate_value(allows_arrays, depth + 1); };
    if (form == 0)
      return fmt::format("{{'x': {}, '{}': {}}}", nested(), choose({"y", "0"}), nested());
    if (form == 1 && allows_arrays)
      return choose({"[]", fmt::format("[{}, {}]", nested(), nested())});
    return choose({"1", "2", "2.0", "3", "null", "'a'", "'ab'", "{'$minKey': 1}", "{'$maxKey': 1}",
                   "{'$numberDouble': 'NaN'}", "{}"});
  }

  std::string generate_predicate(int depth = 0) {
    const std::string path = choose({"a", "a", "b", "a.x", "a.y", "a.0"});
    const std::string comparison =
        fmt::format("'{}': {}", choose({"$eq", "$eq", "$gt", "$gte", "$lt", "$lte", "$ne"}),
                    generate_value(true, 1));
    if (depth < 2 && random_() % 4 == 0) {
      return fmt::format("{{'{}': [{}, {}]}}", choose({"$or", "$or", "$and"}),
                         generate_predicate(depth + 1), generate_predicate(depth + 1));
    }
    if (random_() % 6 == 0) {
      const std::string field = fmt::format("'${}'", path);
      const std::string value = generate_value(true, 1);
      return fmt::format("{{'$expr': {{'{}': [{}]}}}}",
                         choose({"$eq", "$gt", "$gte", "$lt", "$lte"}),
                         choose({field + ", " + value, value + ", " + field}));
    }
    const std::string condition = choose(
        {comparison, comparison, comparison, "'$exists': true", "'$in': [null, 2]",
         "'$in': [1, 'ab', 3]", "'$nin': [null, 2]", "'$mod': [2, 0]", "'$not': {'$regex': 'b$'}",
         "'$regex': '^a', '$options': ''", fmt::format("'$elemMatch': {{{}}}", comparison),
         fmt::format("'$elemMatch': {{'x': {{{}}}}}", comparison)});
    return fmt::format("{{'{}': {{{}}}}}", path, condition);
  }

  void generate_documents(const Index& index, bool allows_arrays) {
    documents_.clear();
    entries_.clear();
    for (int id = 0; id < 150; ++id) {
      const std::string document = make_document(fmt::format(
          "{{'_id': {}, '{}': {}, '{}': {}}}", id, choose({"a", "a", "a", "c"}),
          generate_value(allows_arrays), choose({"b", "b", "d"}), generate_value(allows_arrays)));
      const Result<std::vector<std::string>> keys = index.get_keys(DocumentView(document));
      if (!keys.ok()) continue;
      for (const std::string& key : *keys) {
        entries_.emplace(key + document::encode_key(DocumentView(document).get("_id")),
                         documents_.size());
      }
      documents_.push_back(document);
    }
  }

  // Returns the positions of the scanned documents, each at its first entry.
  std::vector<std::size_t> scan_entries(const ScanPlan& plan, bool is_multikey) const {
    std::vector<std::pair<std::string, std::size_t>> entries;
    for (const auto& [key, position] : entries_) {
      if (is_multikey || *match_key_predicates(plan, key))
        entries.emplace_back(get_merged_entry(plan, key), position);
    }
    std::ranges::sort(entries);
    if (plan.direction == document::Direction::descending) std::ranges::reverse(entries);
    std::vector<std::size_t> positions;
    for (const auto& [key, position] : entries) {
      if (document::interval_set_contains(is_multikey ? plan.multikey_intervals : plan.intervals,
                                          key) &&
          std::ranges::count(positions, position) == 0) {
        positions.push_back(position);
      }
    }
    return positions;
  }

  void check_plan(const ScanPlan& plan, DocumentView filter,
                  DocumentView sort_specification) const {
    const query::Matcher matcher = query::Matcher::compile(filter).value();
    const query::Sort sort = query::Sort::compile(sort_specification).value();
    const auto is_match = [&](const std::string& bytes) {
      return *matcher.matches(DocumentView(bytes));
    };
    const bool is_multikey = entries_.rbegin()->first.starts_with(multikey_marker_prefix);
    std::vector<std::string> sort_keys;
    for (const std::size_t position : scan_entries(plan, is_multikey)) {
      ASSERT_TRUE(is_match(documents_[position]) || is_multikey || !plan.is_exact);
      if (!is_match(documents_[position])) continue;
      sort_keys.push_back(plan.is_sorted ? *sort.get_sort_key(DocumentView(documents_[position]))
                                         : "");
    }
    ASSERT_EQ(sort_keys.size(), std::ranges::count_if(documents_, is_match));
    ASSERT_TRUE(std::ranges::is_sorted(sort_keys));
  }

  std::mt19937 random_{1};
  std::vector<std::string> documents_;
  std::map<std::string, std::size_t> entries_;
};

TEST_P(IndexScanTest, FindsEveryMatchInOrder) {
  const IndexSet indexes = compile_indexes({fmt::format("{{'name': 'i', 'key': {}}}", GetParam())});
  int index_scan_count = 0;
  for (int round = 0; round < 6000; ++round) {
    if (round % 100 == 0) generate_documents(indexes.get_indexes().front(), round % 200 == 0);
    const std::string json = fmt::format("{{'$and': [{}, {}]}}", generate_predicate(),
                                         choose({"{}", generate_predicate()}));
    const std::string sort_json = choose({"{}", "{'a': 1}", "{'a': -1}", "{'b': 1}",
                                          "{'a': -1, 'b': 1}", "{'a.x': 1}", "{'a.y': -1}"});
    SCOPED_TRACE(fmt::format("{} sorted by {}", json, sort_json));
    const std::string filter = make_document(json);
    const std::string sort = make_document(sort_json);
    const query::Matcher matcher = query::Matcher::compile(DocumentView(filter)).value();
    const std::vector<ScanPlan> plans = indexes
                                            .list_plans({.filter = DocumentView(filter),
                                                         .sort = DocumentView(sort),
                                                         .merge_policy = MergePolicy::all,
                                                         .compiled_filter = matcher.find_root(),
                                                         .limit = 1})
                                            .value();
    for (const ScanPlan& plan : plans) {
      if (plan.index == nullptr) continue;
      ++index_scan_count;
      ASSERT_NO_FATAL_FAILURE(check_plan(plan, DocumentView(filter), DocumentView(sort)));
    }
  }
  EXPECT_GT(index_scan_count, 50);
}

TEST_P(IndexScanTest, ComparisonOfArraysAgreesWithAllKeys) {
  // The other indexes share the cache.
  const IndexSet indexes = compile_indexes(
      {"{'name': 'a', 'key': {'b': 1, 'a': -1}}", "{'name': 'x', 'key': {'a.x': 1}}",
       "{'name': 's', 'key': {'a.x.x': 1, 'b': 1, 'a.0.y': -1}, 'sparse': true}",
       fmt::format("{{'name': 'i', 'key': {}}}", GetParam())});
  const auto generate_elements = [&] {
    std::string elements = generate_value(true);
    while (random_() % 3 != 0) elements += ", " + generate_value(true);
    return elements;
  };
  const auto generate_version = [&](const std::string& common_elements) {
    const std::string array = choose(
        {common_elements, generate_elements(), common_elements + ", " + generate_elements(), ""});
    const std::string field = choose({"'b': 1", "'b': 1.0", "'b': null", "'d': 1", "'b': [1]"});
    return make_document(random_() % 5 == 0
                             ? fmt::format("{{'_id': 1, 'a': {{'x': [{}]}}, {}}}", array, field)
                             : fmt::format("{{'_id': 1, 'a': [{}], {}}}", array, field));
  };
  int comparison_count = 0;
  for (int round = 0; round < 3000 && !HasFailure(); ++round) {
    const std::string common_elements = generate_elements();
    const std::string old_document = generate_version(common_elements);
    const std::string new_document = generate_version(common_elements);
    SCOPED_TRACE(document::to_json(DocumentView(old_document)) +
                 document::to_json(DocumentView(new_document)));
    ArrayComparisonCache cache;
    for (const Index& index : indexes.get_indexes())
      comparison_count += check_array_keys(index, old_document, new_document, cache) ? 1 : 0;
  }
  EXPECT_GT(comparison_count, 2000);
}

INSTANTIATE_TEST_SUITE_P(
    KeyPatterns, IndexScanTest,
    testing::Values("{'a': 1}", "{'a': -1}", "{'a': 1, 'b': -1}", "{'a.x': 1, 'a.y': 1}",
                    "{'a.0': 1}", "{'a.x': -1, 'b': 1}", "{'a': 'hashed', 'b': 1}",
                    "{'a': 1, 'b': 1}, 'sparse': true", "{'a.x': 1}, 'sparse': true",
                    "{'a': 1}, 'partialFilterExpression': {'a': {'$gte': 2}}",
                    "{'a': 1}, 'partialFilterExpression': {'a.x': {'$exists': true}}"));

}  // namespace
}  // namespace waybill::shard
