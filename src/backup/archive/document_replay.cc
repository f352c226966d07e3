#include "backup/archive/document_replay.h"

#include "document/key_encoding.h"
#include "shard/state/patch.h"

namespace waybill::backup {

using document::DocumentView;
using document::ValueView;
using messages::Change;

ValueView get_changed_id(const Change& change) {
  return DocumentView(change.document_key().empty() ? change.document() : change.document_key())
      .get("_id");
}

std::string DocumentReplay::make_identity(const Change& change, bool is_rekeyed) const {
  std::string identity = document::encode_key(get_changed_id(change));
  if (!is_rekeyed) return identity;
  for (const auto& field : pattern_.get_fields()) {
    const ValueView value = change.document_key().empty()
                                ? DocumentView(change.document()).get_path(field.path)
                                : DocumentView(change.document_key()).get(field.path);
    document::append_key(identity, value.is_nullish() ? document::null_value : value);
  }
  return identity;
}

void DocumentReplay::add_change(Change change, ChangeLoader load) {
  const bool is_rekeyed = HybridTime{change.time()} >= rekey_time_;
  History& history =
      (is_rekeyed ? histories_ : early_histories_)[make_identity(change, is_rekeyed)];
  const Position position{change.time(), change.ordinal()};
  if (position < history.position) return;
  if (!change.patch().empty()) {
    if (load) {
      history.patches.emplace(position, std::move(load));
    } else {
      history.patches.emplace(position, std::move(*change.mutable_patch()));
    }
    return;
  }
  history.position = position;
  history.document = std::move(*change.mutable_document());
  history.patches.erase(history.patches.begin(), history.patches.upper_bound(position));
}

Result<std::string> DocumentReplay::resolve_history(History history) {
  for (auto& [position, patch] : history.patches) {
    Change change;
    if (const auto* load = std::get_if<ChangeLoader>(&patch)) {
      ASSIGN_OR_RETURN(change, (*load)());
    } else {
      change.set_patch(std::get<std::string>(std::move(patch)));
    }
    ASSIGN_OR_RETURN(history.document, shard::apply_patch(history.document, change.patch()));
  }
  return std::move(history.document);
}

Result<std::map<std::string, std::string>> DocumentReplay::finish() {
  rekey_time_ = {};
  for (auto& [identity, history] : early_histories_) {
    Change change;
    ASSIGN_OR_RETURN(*change.mutable_document(), resolve_history(std::move(history)));
    if (!change.document().empty()) add_change(std::move(change));
  }
  std::map<std::string, std::string> documents;
  for (auto& [identity, history] : histories_) {
    ASSIGN_OR_RETURN(std::string document, resolve_history(std::move(history)));
    if (document.empty()) continue;
    ASSIGN_OR_RETURN(std::string key, pattern_.extract_document_key(DocumentView(document)));
    documents.emplace(std::move(key), std::move(document));
  }
  return documents;
}

}  // namespace waybill::backup
