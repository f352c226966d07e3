#pragma once

#include <functional>
#include <map>
#include <string>
#include <variant>

#include "base/hybrid_clock.h"
#include "base/result.h"
#include "document/shard_key_pattern.h"
#include "messages/changes.pb.h"

namespace waybill::backup {

// Reads a change again.
using ChangeLoader = std::function<Result<messages::Change>()>;

// Computes documents of one collection from their changes, which may be added in any order. It
// keeps only each document's latest whole value and the patches after that one.
class DocumentReplay {
 public:
  // Before `rekey_time`, the collection was keyed by _id alone, and not by `pattern`.
  DocumentReplay(document::ShardKeyPattern pattern, HybridTime rekey_time)
      : pattern_(std::move(pattern)), rekey_time_(rekey_time) {}

  // A document of the backup is an INSERT at time zero, without a document_key. With `load`, a
  // patch is not kept in memory, and `finish` reads it again.
  void add_change(messages::Change change, ChangeLoader load = {});
  // Returns the documents by their document keys. Fails if a patch lacks its predecessor.
  Result<std::map<std::string, std::string>> finish();

 private:
  using Position = std::pair<std::uint64_t, std::uint32_t>;
  struct History {
    Position position;
    // No bytes if the document is absent at `position`.
    std::string document;
    std::map<Position, std::variant<std::string, ChangeLoader>> patches;
  };

  std::string make_identity(const messages::Change& change, bool is_rekeyed) const;
  static Result<std::string> resolve_history(History history);

  document::ShardKeyPattern pattern_;
  HybridTime rekey_time_;
  // By make_identity, before and after the re-keying.
  std::map<std::string, History> early_histories_;
  std::map<std::string, History> histories_;
};

// Returns the _id of the changed document.
document::ValueView get_changed_id(const messages::Change& change);

}  // namespace waybill::backup
