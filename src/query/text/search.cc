#include "query/text/search.h"

#include <absl/container/btree_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <span>

#include "document/json.h"
#include "query/pinned_variables.h"
#include "query/work_budget.h"

namespace waybill::query::text {
namespace {

constexpr std::size_t max_search_bytes = 64 * kibibyte;
// The analysis takes longer than a step for each byte, but every stored document must stay
// searchable, also by a query that computes its score.
constexpr std::size_t bytes_per_step = 4;
constexpr std::size_t attempt_steps_per_byte = 4;
constexpr std::size_t phrase_bytes_per_step = 64;

bool equals_ignoring_case(std::string_view text, std::string_view term) {
  return std::ranges::equal(text, term, {}, absl::ascii_tolower, absl::ascii_tolower);
}

// Divides a search into its words and phrases, each included or excluded.
struct SearchSyntax {
  explicit SearchSyntax(std::string_view search) {
    std::optional<std::size_t> phrase_start;
    bool is_excluded = false;
    for (std::size_t offset = 0; offset < search.size(); ++offset) {
      const char character = search[offset];
      // As in MongoDB, other white space neither begins nor ends an exclusion.
      const bool follows_space = offset == 0 || search[offset - 1] == ' ';
      if (!phrase_start && follows_space) is_excluded = character == '-';
      if (!is_excluded || !phrase_start)
        (is_excluded ? excluded_words : words).push_back(character);
      if (character != '"') continue;
      if (!phrase_start) {
        phrase_start = offset + 1;
        continue;
      }
      (is_excluded ? excluded_phrases : phrases)
          .push_back(search.substr(*phrase_start, offset - *phrase_start));
      phrase_start.reset();
      is_excluded = false;
    }
  }

  std::string words;
  std::string excluded_words;
  std::vector<std::string_view> phrases;
  std::vector<std::string_view> excluded_phrases;
};

bool has_term(std::span<const TextIndex::IndexedString> strings,
              const absl::flat_hash_set<std::string>& terms, Sensitivity sensitivity) {
  return !terms.empty() &&
         std::ranges::any_of(strings, [&](const TextIndex::IndexedString& string) {
           return std::ranges::any_of(
               list_terms(string.text, *string.language, sensitivity),
               [&](const std::string& term) { return terms.contains(term); });
         });
}

Status check_argument(const Field& argument) {
  const auto& [name, value] = argument;
  const bool is_text = name == "$search" || name == "$language";
  if (!is_text && name != "$caseSensitive" && name != "$diacriticSensitive")
    return make_error(ErrorCode::bad_value, "{} is not an argument of $text", name);
  if (is_text ? value.is_string() : value.is_boolean()) return {};
  return make_error(ErrorCode::type_mismatch, "{} must be a {}", name,
                    is_text ? "string" : "boolean");
}

}  // namespace

Result<Search> Search::parse(ValueView operand, const QueryContext* context) {
  if (!operand.is_document()) return make_error(ErrorCode::bad_value, "$text requires an object");
  const DocumentView arguments = operand.as_document();
  for (const Field& argument : arguments) RETURN_IF_ERROR(check_argument(argument));
  const ValueView words = arguments.get("$search");
  if (words.is_missing()) return make_error(ErrorCode::no_such_key, "$text requires $search");
  if (words.as_string().size() > max_search_bytes)
    return make_error(ErrorCode::bad_value, "$search exceeds {} bytes", max_search_bytes);
  const ValueView language_name = arguments.get("$language");
  const Language* const language =
      language_name.is_string() ? find_language(language_name.as_string()) : nullptr;
  if (language_name.is_string() && language == nullptr)
    return make_error(ErrorCode::bad_value, "$language={} is not supported",
                      document::format_value(language_name));
  Search search;
  search.sensitivity_ = {arguments.get("$caseSensitive").is_truthy(),
                         arguments.get("$diacriticSensitive").is_truthy()};
  const DocumentView index =
      context != nullptr ? get_pinned_text_index(context->let_variables) : DocumentView();
  if (index.empty()) return search;
  ASSIGN_OR_RETURN(search.index_, TextIndex::parse(index));
  if (WorkBudget::charge_attempt(words.as_string().size() * attempt_steps_per_byte))
    search.parse_words(words.as_string(),
                       language != nullptr ? *language : search.index_->get_default_language());
  return search;
}

void Search::parse_words(std::string_view words, const Language& language) {
  const SearchSyntax syntax(words);
  for (std::string& term : list_index_terms(syntax.words, language))
    index_terms_.insert(std::move(term));
  for (std::string& term : list_terms(syntax.words, language))
    folded_terms_.insert(std::move(term));
  for (std::string& term : list_terms(syntax.words, language, sensitivity_))
    terms_.insert(std::move(term));
  for (std::string& term : list_terms(syntax.excluded_words, language, sensitivity_))
    excluded_terms_.insert(std::move(term));
  for (const std::string_view phrase : syntax.phrases)
    phrases_.push_back(fold_text(phrase, language, sensitivity_));
  for (const std::string_view phrase : syntax.excluded_phrases)
    excluded_phrases_.push_back(fold_text(phrase, language, sensitivity_));
}

Result<Search::Strings> Search::list_strings(DocumentView document) const {
  if (!index_) return make_missing_index_error();
  ASSIGN_OR_RETURN(Strings strings, index_->list_strings(document));
  for (const TextIndex::IndexedString& string : strings) {
    WorkBudget::charge_attempt(string.text.size() * attempt_steps_per_byte);
    RETURN_IF_ERROR(WorkBudget::charge_match_steps(string.text.size() / bytes_per_step));
  }
  return strings;
}

bool Search::is_indexed() const {
  return index_ &&
         !(index_->has_language_field() && std::ranges::any_of(index_terms_, is_language_term));
}

Result<bool> Search::matches(DocumentView document) const {
  ASSIGN_OR_RETURN(const Strings strings, list_strings(document));
  if (!has_term(strings, folded_terms_, {})) return false;
  return matches_restrictions(strings);
}

Result<bool> Search::matches_restrictions(const Strings& strings) const {
  const bool is_sensitive = sensitivity_.to_case || sensitivity_.to_diacritics;
  // A term of the search can be a stop word in the document's language.
  Sensitivity sensitivity = sensitivity_;
  sensitivity.to_stop_words = true;
  if ((is_sensitive && !has_term(strings, terms_, sensitivity)) ||
      has_term(strings, excluded_terms_, sensitivity)) {
    return false;
  }
  return matches_phrases(strings);
}

Result<bool> Search::matches_phrases(const Strings& strings) const {
  const std::size_t phrase_count = phrases_.size() + excluded_phrases_.size();
  if (phrase_count == 0) return true;
  std::vector<std::string> texts;
  for (const TextIndex::IndexedString& string : strings) {
    RETURN_IF_ERROR(WorkBudget::charge_match_steps(
        phrase_count * (1 + string.text.size() / phrase_bytes_per_step)));
    texts.push_back(fold_text(string.text, *string.language, sensitivity_));
  }
  const auto has_phrase = [&](const std::string& phrase) {
    // Unlike string::find, it takes linear time.
    return std::ranges::any_of(texts, [&](const std::string& text) {
      return memmem(text.data(), text.size(), phrase.data(), phrase.size()) != nullptr;
    });
  };
  return std::ranges::all_of(phrases_, has_phrase) &&
         std::ranges::none_of(excluded_phrases_, has_phrase);
}

// MongoDB's formula. Each repetition of a term in a string adds half as much as the one before.
Result<std::optional<double>> Search::compute_score(DocumentView document) const {
  ASSIGN_OR_RETURN(const Strings strings, list_strings(document));
  double score = 0;
  for (const auto& [text, weight, language, has_entries] : strings) {
    const std::vector<std::string> terms = list_terms(text, *language);
    absl::btree_map<std::string, int> counts;
    for (const std::string& term : terms) {
      if (folded_terms_.contains(term)) ++counts[term];
    }
    for (const auto& [term, count] : counts) {
      const double frequency = 2 - std::ldexp(1, 1 - count);
      const double share = 0.5 * count / static_cast<double>(terms.size()) + 0.5;
      score += weight * frequency * share * (equals_ignoring_case(text, term) ? 1.1 : 1);
    }
  }
  if (score == 0) return std::nullopt;
  ASSIGN_OR_RETURN(const bool is_match, matches_restrictions(strings));
  return is_match ? std::optional(score) : std::nullopt;
}

Error make_missing_index_error() {
  return make_error(ErrorCode::index_not_found, "text index required for $text query");
}

ValueView find_text_operand(DocumentView filter) {
  for (const auto& [name, value] : filter) {
    if (!name.starts_with('$')) continue;
    if (name == "$text") return value;
    if ((name != "$and" && name != "$or") || !value.is_array()) continue;
    for (const auto& [index, clause] : value.as_document()) {
      const ValueView operand =
          clause.is_document() ? find_text_operand(clause.as_document()) : ValueView();
      if (!operand.is_missing()) return operand;
    }
  }
  return {};
}

}  // namespace waybill::query::text
