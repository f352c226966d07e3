#pragma once

// $text. It is a function of a document and of the collection's text index, whose specification the
// router adds to the command's variables.

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>
#include <vector>

#include "query/text/text_index.h"

namespace waybill::query::text {

class Search {
 public:
  // Without an index in `context`, it only checks the syntax, and its other methods fail.
  static Result<Search> parse(ValueView operand, const QueryContext* context);

  const std::optional<TextIndex>& get_index() const { return index_; }
  // If is_indexed(), the index has one of these for each match.
  const absl::flat_hash_set<std::string>& get_index_terms() const { return index_terms_; }
  bool is_indexed() const;

  // These charge match steps.
  Result<bool> matches(DocumentView document) const;
  // Returns nullopt unless the document matches.
  Result<std::optional<double>> compute_score(DocumentView document) const;

 private:
  using Strings = std::vector<TextIndex::IndexedString>;

  void parse_words(std::string_view words, const Language& language);
  Result<Strings> list_strings(DocumentView document) const;
  // Requires strings with one of `folded_terms_`.
  Result<bool> matches_restrictions(const Strings& strings) const;
  Result<bool> matches_phrases(const Strings& strings) const;

  std::optional<TextIndex> index_;
  Sensitivity sensitivity_;
  absl::flat_hash_set<std::string> index_terms_;
  absl::flat_hash_set<std::string> folded_terms_;
  // With `sensitivity_`.
  absl::flat_hash_set<std::string> terms_;
  absl::flat_hash_set<std::string> excluded_terms_;
  // Folded.
  std::vector<std::string> phrases_;
  std::vector<std::string> excluded_phrases_;
};

Error make_missing_index_error();

// Returns the operand of the filter's $text, or a missing value.
ValueView find_text_operand(DocumentView filter);

}  // namespace waybill::query::text
