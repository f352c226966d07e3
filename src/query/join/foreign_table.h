#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "document/builder.h"
#include "query/join/join.h"

namespace waybill::query {

// The documents of another collection that one batch of a join has asked for. Equalities on one
// field share a query, and equal requests are answered once.
class ForeignTable {
 public:
  // A row is valid until clear().
  using Rows = std::span<const std::string_view>;

  // `path` is the field of request_value, and `filter` restricts all of its documents.
  ForeignTable(const QueryContext& context, std::string_view path, DocumentView filter = {});

  // Asks for the documents that match {path: {$eq: value}}. Returns false if it already has.
  bool request_value(ValueView value);
  Rows get_value_rows(ValueView value) const;
  // Returns the documents that match any of the requested `values`. Each appears as often as the
  // collection has it, which for a view can be more than once.
  std::vector<std::string_view> list_matching_rows(std::span<const ValueView> values) const;

  // Asks for the results of a pipeline with these variables besides those of the context, and
  // returns their identifier. With `is_repeatable`, equal requests share them.
  Result<std::size_t> request_pipeline(std::string stages, DocumentView variables,
                                       bool is_repeatable);
  Rows get_rows(std::size_t list_id) const { return lists_[list_id]; }

  // See Join.
  Result<std::optional<Subquery>> take_subquery();
  // Returns the stored copy.
  Result<DocumentView> add_result(std::size_t subquery_id, DocumentView document);
  std::size_t get_subquery_count() const { return requests_.size(); }
  std::size_t get_memory_bytes() const { return memory_bytes_; }

  // Keeps the requests.
  void clear_rows();
  void clear();

 private:
  struct Request {
    // Both are moved to the subquery.
    std::string stages;
    std::string let_variables;
    // Of a request for one list. Absent for values, among which the results are divided.
    std::optional<std::size_t> list_id;
    // Of a request for values, as a document with one field. Its stages and variables repeat those
    // of all others, so they are built with its subquery.
    std::string condition;
  };

  struct ValueEntry {
    std::size_t list_id;
    std::size_t subquery_id;
  };

  std::size_t add_list();
  std::string make_match_stages(DocumentView condition) const;
  void close_value_request();

  std::string let_variables_;
  bool has_literal_variables_ = false;
  QueryContext context_;
  std::string path_;
  std::string filter_;
  std::vector<Request> requests_;
  std::size_t taken_count_ = 0;
  // The request that still accepts values, and their array.
  std::optional<std::size_t> open_request_id_;
  document::Builder open_values_;
  absl::flat_hash_map<std::string, ValueEntry> values_;
  absl::flat_hash_map<std::string, std::size_t> pipeline_lists_;
  std::deque<std::string> documents_;
  std::vector<std::vector<std::string_view>> lists_;
  std::size_t row_bytes_ = 0;
  std::size_t memory_bytes_ = 0;
};

// Returns `input` with the array of `rows` at `path`. Fails with `code` if it is too large.
Result<std::string> attach_rows(DocumentView input, std::string_view path, ForeignTable::Rows rows,
                                ErrorCode code);

// False if $in would take `value` for a pattern or an operator.
bool is_in_operand(ValueView value);

// Appends a definition in the form of `let`. `value` may be missing.
void append_constant_variable(document::Builder& variables, std::string_view name, ValueView value);

}  // namespace waybill::query
