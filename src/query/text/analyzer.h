#pragma once

// Turns text into terms, as version 3 of MongoDB's text indexes does. The terms are stored, so a
// change of the stemmers, the stop words or these rules needs a new textIndexVersion.

#include <string>
#include <string_view>
#include <vector>

namespace waybill::query::text {

struct Language;

// Accepts an English name, a code of two letters, or "none". Returns null for anything else.
const Language* find_language(std::string_view name);

struct Sensitivity {
  bool to_case = false;
  bool to_diacritics = false;
  bool to_stop_words = false;
};

// Returns the stem of each word of `text`, in order.
std::vector<std::string> list_terms(std::string_view text, const Language& language,
                                    Sensitivity sensitivity = {});
// The same for an index, which holds the stem of only the first bytes of a long word.
std::vector<std::string> list_index_terms(std::string_view text, const Language& language);

// True for the index term of a language's name or code, in that language.
bool is_language_term(const std::string& term);

// Returns `text` without the differences that a search for a phrase ignores.
std::string fold_text(std::string_view text, const Language& language, Sensitivity sensitivity);

}  // namespace waybill::query::text
