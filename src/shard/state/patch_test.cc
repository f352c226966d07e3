#include "shard/state/patch.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/bytes.h"
#include "document/builder.h"
#include "document/json.h"
#include "shard/state/update_description.h"

namespace waybill::shard {
namespace {

using document::Builder;
using document::DocumentView;

// Appends similar fields to both builders. A field may be absent from either, or differ.
void generate_fields(Builder& old_fields, Builder& new_fields, int depth) {
  for (int index = *rc::gen::inRange(0, 6); index > 0; --index) {
    const std::string name(1, static_cast<char>('a' + index));
    const std::string text(*rc::gen::inRange<std::size_t>(0, 30), name.front());
    const int choice = *rc::gen::inRange(0, depth > 0 ? 10 : 7);
    if (choice >= 7) {
      for (Builder* fields : {&old_fields, &new_fields}) {
        choice == 7 ? fields->begin_array(name) : fields->begin_document(name);
      }
      generate_fields(old_fields, new_fields, depth - 1);
      old_fields.end_nested();
      new_fields.end_nested();
      continue;
    }
    if (choice != 0) old_fields.append_string(name, text);
    if (choice == 2) {
      new_fields.append_null(name);
    } else if (choice != 1) {
      new_fields.append_string(name, choice == 3 ? text + "changed" : text);
    }
  }
}

std::string encode_patch(const std::string& predecessor, const std::string& successor) {
  const auto update = describe_update(DocumentView(predecessor), DocumentView(successor));
  return PatchLayout(successor, update.value().common_spans).encode_patch(predecessor);
}

std::string make_shipment(int scan_count, const char* events) {
  return document::make_document(
      fmt::format("{{'_id': 1, 'notes': '{0}', 'scan_count': {1}, 'label': '{0}', 'events': {2}}}",
                  std::string(1000, 'x'), scan_count, events));
}

RC_GTEST_PROP(PatchTest, YieldsTheSuccessorAndHoldsEveryChangedValue, ()) {
  Builder old_fields;
  Builder new_fields;
  generate_fields(old_fields, new_fields, 3);
  const std::string predecessor = old_fields.finish();
  const std::string successor = new_fields.finish();
  const auto update = describe_update(DocumentView(predecessor), DocumentView(successor));
  RC_PRE(update.has_value());

  const PatchLayout layout(successor, update->common_spans);
  const std::string patch = layout.encode_patch(predecessor);
  RC_ASSERT(patch.size() == layout.get_patch_size());
  RC_ASSERT(apply_patch(predecessor, patch).value() == successor);
  for (const auto& [path, value] : update->fields) {
    if (value.is_missing()) continue;
    RC_ASSERT(patch.substr(layout.find_literal(value.payload()), value.payload().size()) ==
              value.payload());
  }
}

TEST(PatchTest, OmitsUnchangedFieldsAndElements) {
  const std::string event = fmt::format("'{}'", std::string(500, 'e'));
  EXPECT_LT(encode_patch(make_shipment(1, fmt::format("[{}]", event).c_str()),
                         make_shipment(2, fmt::format("[{}, 'new']", event).c_str()))
                .size(),
            120);
}

TEST(PatchTest, DoesNotCopyElementsWhoseIndexesWereRewritten) {
  const std::string successor = make_shipment(2, "['an element that is worth a copy']");
  std::string predecessor = make_shipment(1, "['an element that is worth a copy']");
  predecessor[predecessor.rfind('0')] = '7';
  EXPECT_EQ(apply_patch(predecessor, encode_patch(predecessor, successor)).value(), successor);
}

TEST(PatchTest, RefusesAnotherPredecessorAndTruncation) {
  std::string patch = encode_patch(make_shipment(1, "[]"), make_shipment(2, "[]"));
  EXPECT_EQ(apply_patch(make_shipment(3, "[]"), patch).error().code, ErrorCode::corruption);
  patch.pop_back();
  EXPECT_EQ(apply_patch(make_shipment(1, "[]"), patch).error().code, ErrorCode::corruption);
}

// Logs of format version 1 have patches whose copies are in any order, and may overlap.
TEST(PatchTest, AppliesCopiesInAnyOrder) {
  std::string patch;
  append_little_endian(patch, compute_checksum("abcdef"));
  for (const std::uint32_t field : {0, 3, 3, 0, 0, 4}) append_little_endian(patch, field);
  EXPECT_EQ(apply_patch("abcdef", patch).value(), "defabcd");
}

}  // namespace
}  // namespace waybill::shard
