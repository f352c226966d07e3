// An entry is the document {_id: <string>, h: [{k: <document key>, v: <version>}, ...]}.

#pragma once

#include <span>
#include <vector>

#include "document/builder.h"
#include "messages/global_index.pb.h"

namespace waybill::shard {

// Calls `visit` with the document key and the version of each holder.
void visit_holders(std::string_view entry, const auto& visit) {
  for (const auto& [index, holder] : document::DocumentView(entry).get("h").as_document())
    visit(holder.as_document().get("k").as_binary(), holder.as_document().get("v").as_timestamp());
}

inline std::string encode_entry(std::string_view id,
                                std::span<const messages::EntryHolder> holders) {
  document::Builder entry;
  entry.append_string("_id", id).begin_array("h");
  for (const messages::EntryHolder& holder : holders) {
    entry.begin_document("")
        .append_binary("k", holder.document_key())
        .append_timestamp("v", holder.version())
        .end_nested();
  }
  return entry.end_nested().finish();
}

}  // namespace waybill::shard
