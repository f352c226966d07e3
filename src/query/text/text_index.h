#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

#include "document/builder.h"
#include "query/query_context.h"
#include "query/text/analyzer.h"

namespace waybill::query::text {

// In a normalized key pattern, these two fields stand for all fields of the type "text".
inline constexpr std::string_view term_field = "_fts";
inline constexpr std::string_view weight_field = "_ftsx";

// Which strings of a document a text index holds.
class TextIndex {
 public:
  struct IndexedString {
    std::string_view text;
    double weight = 1;
    const Language* language = nullptr;
    // False for the field that names the language. It has no entries, since release 0.3.0 gave it
    // none.
    bool has_entries = true;
  };

  // `specification` is that of a whole index, normalized or not.
  static Result<TextIndex> parse(DocumentView specification);

  // Appends the options in their normalized form.
  void append_options(document::Builder& specification) const;
  const Language& get_default_language() const { return *default_language_; }
  // True if a string can lack entries.
  bool has_language_field() const;
  // Fails if the document names an unknown language.
  Result<std::vector<IndexedString>> list_strings(DocumentView document) const;

  bool operator==(const TextIndex&) const = default;

 private:
  Status parse_weights(ValueView weights);
  Status add_fields(DocumentView fields, const std::string& prefix, const Language* language,
                    std::vector<IndexedString>& strings) const;
  Status add_value(ValueView value, const std::string& path, const Language* language,
                   std::vector<IndexedString>& strings) const;

  // By path. "$**" selects every string.
  absl::btree_map<std::string, std::int32_t> weights_;
  std::string default_language_name_ = "english";
  const Language* default_language_ = nullptr;
  std::string language_field_ = "language";
};

bool is_text_option(std::string_view name);
bool has_text_field(DocumentView key_pattern);
// Requires has_text_field(key_pattern).
Result<std::string> normalize_key_pattern(DocumentView key_pattern);

}  // namespace waybill::query::text
