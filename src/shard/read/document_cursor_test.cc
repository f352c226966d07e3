#include "shard/read/document_cursor.h"

#include <gtest/gtest.h>

#include "document/json.h"
#include "shard/ownership/catalog.h"

namespace waybill::shard {
namespace {

using document::DocumentView;
using document::make_document;

// A write whose maxTimeMS expires abandons its background read, which owns the moved cursor. If the
// index is dropped meanwhile, that read frees it.
TEST(DocumentCursorTest, MovedCursorDoesNotAccessItsFormerIndex) {
  routing::CollectionMetadata metadata;
  metadata.set_shard_key(make_document("{'_id': 1}"));
  routing::IndexDefinition& definition = *metadata.add_indexes();
  definition.set_id(64);
  definition.set_specification(make_document("{'key': {'code': 1}, 'name': 'code'}"));
  const Collection collection{.schema = Schema::compile(metadata).value()};
  const std::string filter = make_document("{'code': 1}");
  Result<DocumentCursor> cursor = DocumentCursor::open(
      collection, {KeyInterval()}, query::Matcher::compile(DocumentView(filter)).value(),
      {.filter = DocumentView(filter)});
  const DocumentCursor background_cursor = std::move(cursor.value());
  const Index* index = background_cursor.get_plan().index;
  ASSERT_NE(index, nullptr);
  cursor->record_index_use();
  EXPECT_EQ(index->get_use_count(), 0);
  background_cursor.record_index_use();
  EXPECT_EQ(index->get_use_count(), 1);
}

}  // namespace
}  // namespace waybill::shard
