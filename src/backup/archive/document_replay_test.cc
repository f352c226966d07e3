#include "backup/archive/document_replay.h"

#include <gtest/gtest.h>

#include "document/json.h"
#include "shard/state/patch.h"

namespace waybill::backup {
namespace {

using messages::Change;

std::string make_version(int version) {
  return document::make_document(
      fmt::format("{{'_id': 1, 'note': '{}', 'version': {}}}", std::string(500, 'x'), version));
}

Change make_change(std::uint64_t time, std::string document, std::string patch = {}) {
  Change change;
  change.set_time(time);
  change.set_document_key(document::make_document("{'_id': 1}"));
  change.set_document(std::move(document));
  change.set_patch(std::move(patch));
  return change;
}

Change make_patch(int version) {
  const std::string successor = make_version(version);
  const shard::PatchLayout layout(successor, {{.size = 500}});
  return make_change(version, "", layout.encode_patch(make_version(version - 1)));
}

TEST(DocumentReplayTest, EveryOrderOfChangesGivesTheLastVersion) {
  const std::vector<Change> changes{
      make_change(1, make_version(1)), make_patch(2), make_change(3, ""),
      make_change(4, make_version(4)), make_patch(5), make_patch(6)};
  std::vector<int> order{0, 1, 2, 3, 4, 5};
  do {
    DocumentReplay replay({}, {});
    for (const int index : order) replay.add_change(changes[index]);
    const auto documents = replay.finish().value();
    ASSERT_EQ(documents.size(), 1);
    ASSERT_EQ(documents.begin()->second, make_version(6));
  } while (std::ranges::next_permutation(order).found);
}

TEST(DocumentReplayTest, UndefinedAndNullShardKeysNameOneDocument) {
  const auto make_keyed_change = [](std::uint64_t time, std::string_view depot, bool is_delete) {
    const std::string key =
        document::make_document(fmt::format("{{'_id': 1, 'depot': {}}}", depot));
    Change change = make_change(time, is_delete ? "" : key);
    change.set_document_key(key);
    return change;
  };
  const std::string pattern = document::make_document("{'depot': 1}");
  DocumentReplay replay(document::ShardKeyPattern::parse(document::DocumentView(pattern)).value(),
                        {});
  replay.add_change(make_keyed_change(1, "{'$undefined': true}", false));
  replay.add_change(make_keyed_change(2, "null", false));
  replay.add_change(make_keyed_change(3, "null", true));
  EXPECT_TRUE(replay.finish().value().empty());
}

TEST(DocumentReplayTest, MissingPredecessorOfAPatchIsAnError) {
  DocumentReplay replay({}, {});
  replay.add_change(make_change(1, make_version(1)));
  replay.add_change(make_patch(3));
  EXPECT_EQ(replay.finish().error().code, ErrorCode::corruption);
}

}  // namespace
}  // namespace waybill::backup
