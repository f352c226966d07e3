#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "shard/read/document_cursor.h"
#include "shard/write/compiled_statement.h"

namespace waybill::shard {

// The cursor that finds the documents of an update or a delete. If its plan is large or slow, the
// cursor is planned, read and destroyed in the background.
class StatementCursor {
 public:
  enum class Order : std::uint8_t { planned, by_key };

  // Requires a compiled `statement`.
  StatementCursor(StoreContext& context, std::shared_ptr<const CompiledStatement> statement)
      : context_(context), statement_(std::move(statement)) {}
  StatementCursor(const StatementCursor&) = delete;
  StatementCursor& operator=(const StatementCursor&) = delete;
  ~StatementCursor() { close(); }

  // Within a step. Replaces the cursor; after a success, either is_open or is_deferred is true.
  Status open(const Collection& collection, std::vector<KeyInterval> intervals, Order order);
  bool is_deferred() const { return deferred_ || unselected_cursor_; }
  // Completes a deferred `open`. A step must precede the first batch, to check the ownership and
  // the schema again.
  Task<Status> open_in_background();

  bool is_open() const { return cursor_.has_value(); }
  bool is_open_for(const Collection& collection) const {
    return cursor_ && cursor_->get_schema() == collection.schema;
  }
  // These require is_open.
  DocumentCursor& operator*() { return *cursor_; }
  const DocumentCursor* operator->() const { return &*cursor_; }

 private:
  struct DeferredOpen {
    Collection collection;
    std::vector<KeyInterval> intervals;
    Order order;
  };

  // Sets unselected_cursor_.
  Task<Status> plan_in_background();
  void close();

  StoreContext& context_;
  std::shared_ptr<const CompiledStatement> statement_;
  std::optional<DeferredOpen> deferred_;
  // Its plan is yet to be selected.
  std::optional<DocumentCursor> unselected_cursor_;
  std::optional<DocumentCursor> cursor_;
  bool is_slow_ = false;
};

}  // namespace waybill::shard
