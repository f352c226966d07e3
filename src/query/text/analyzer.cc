#include "query/text/analyzer.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <libstemmer.h>
#include <unicode/normalizer2.h>
#include <unicode/uchar.h>
#include <unicode/utf8.h>

#include <algorithm>
#include <array>
#include <memory>

#include "base/check.h"

namespace waybill::query::text {

struct Language {
  std::string_view code;
  const char* name;
  // Separated by spaces.
  std::string_view stop_words;
};

namespace {

// An index cuts a longer word, so that its term fits in a key.
constexpr std::size_t max_word_bytes = 256;

constexpr auto languages = std::to_array<Language>({
    {"none", "none", ""},
#include "query/text/languages.inc"
});

std::size_t get_index(const Language& language) {
  return static_cast<std::size_t>(&language - languages.data());
}

bool is_stop_word(std::string_view word, const Language& language) {
  using WordSet = absl::flat_hash_set<std::string>;
  // Never destroyed, because background threads can outlive main.
  static const auto* const sets = [] {
    auto* const result = new std::array<WordSet, languages.size()>;
    for (const Language& each : languages)
      (*result)[get_index(each)] =
          absl::StrSplit(std::string(each.stop_words), ' ', absl::SkipEmpty());
    return result;
  }();
  return (*sets)[get_index(language)].contains(std::string(word));
}

std::string stem_word(std::string word, const Language& language) {
  if (language.code == "none") return word;
  // Some stemmers take quadratic time. Folding never makes the word of an index this long.
  constexpr std::size_t max_stemmed_bytes = 4 * max_word_bytes;
  if (word.size() > max_stemmed_bytes) {
    std::size_t offset = word.size() - max_stemmed_bytes;
    while (U8_IS_TRAIL(word[offset])) ++offset;
    return word.substr(0, offset) + stem_word(word.substr(offset), language);
  }
  using Stemmer =
      std::unique_ptr<sb_stemmer, decltype([](sb_stemmer* owned) { sb_stemmer_delete(owned); })>;
  static thread_local std::array<Stemmer, languages.size()> stemmers;
  Stemmer& stemmer = stemmers[get_index(language)];
  if (!stemmer) stemmer.reset(sb_stemmer_new(language.name, "UTF_8"));
  CHECK(stemmer != nullptr, "libstemmer lacks the language {}", language.name);
  const sb_symbol* const stem =
      sb_stemmer_stem(stemmer.get(), reinterpret_cast<const sb_symbol*>(word.data()),
                      static_cast<int>(word.size()));
  CHECK(stem != nullptr, "no memory for the stem of {} bytes", word.size());
  return {reinterpret_cast<const char*>(stem),
          static_cast<std::size_t>(sb_stemmer_length(stemmer.get()))};
}

bool is_ascii(std::string_view text) { return std::ranges::all_of(text, absl::ascii_isascii); }

// `character` is negative for a malformed sequence.
bool is_delimiter(UChar32 character, const Language& language) {
  if (character <= 0) return true;
  if (character < 0x80 && absl::ascii_isalnum(static_cast<unsigned char>(character))) return false;
  if (character == '\'') return language.code != "en";
  constexpr std::array properties{UCHAR_WHITE_SPACE,    UCHAR_PATTERN_SYNTAX,
                                  UCHAR_DASH,           UCHAR_HYPHEN,
                                  UCHAR_QUOTATION_MARK, UCHAR_TERMINAL_PUNCTUATION};
  return std::ranges::any_of(properties, [&](UProperty property) {
    return u_hasBinaryProperty(character, property) != 0;
  });
}

// Replaces each character by the result of `convert`, or removes it if that is negative.
icu::UnicodeString convert_characters(const icu::UnicodeString& text, const auto& convert) {
  icu::UnicodeString result;
  for (std::int32_t index = 0; index < text.length(); index = text.moveIndex32(index, 1)) {
    if (const UChar32 character = convert(text.char32At(index)); character >= 0)
      result.append(character);
  }
  return result;
}

std::string encode_utf8(const icu::UnicodeString& text) {
  std::string bytes;
  return text.toUTF8String(bytes);
}

std::string fold_case(std::string_view text, const Language& language) {
  const bool is_turkish = language.code == "tr";
  if (!is_turkish && is_ascii(text)) {
    std::string result(text);
    absl::AsciiStrToLower(&result);
    return result;
  }
  return encode_utf8(convert_characters(icu::UnicodeString::fromUTF8(text), [&](UChar32 character) {
    return u_foldCase(character, is_turkish ? U_FOLD_CASE_EXCLUDE_SPECIAL_I : U_FOLD_CASE_DEFAULT);
  }));
}

std::string remove_diacritics(std::string text) {
  if (is_ascii(text)) return text;
  UErrorCode status = U_ZERO_ERROR;
  const icu::Normalizer2& decomposer = *icu::Normalizer2::getNFDInstance(status);
  // Character by character, since the reordering of a long run of marks takes quadratic time.
  const icu::UnicodeString plain =
      convert_characters(icu::UnicodeString::fromUTF8(text), [&](UChar32 character) {
        icu::UnicodeString parts;
        const bool has_marks =
            decomposer.getDecomposition(character, parts) != 0 &&
            u_hasBinaryProperty(parts.char32At(parts.length() - 1), UCHAR_DIACRITIC) != 0;
        const UChar32 base = has_marks ? parts.char32At(0) : character;
        return base >= 0x80 && u_hasBinaryProperty(base, UCHAR_DIACRITIC) != 0 ? -1 : base;
      });
  return encode_utf8(plain);
}

void add_term(std::string_view word, const Language& language, Sensitivity sensitivity,
              std::vector<std::string>& terms) {
  std::string folded = fold_case(word, language);
  if (!sensitivity.to_stop_words && is_stop_word(folded, language)) return;
  std::string term =
      stem_word(sensitivity.to_case ? std::string(word) : std::move(folded), language);
  terms.push_back(sensitivity.to_diacritics ? std::move(term) : remove_diacritics(std::move(term)));
}

std::vector<std::string> analyze_text(std::string_view text, const Language& language,
                                      Sensitivity sensitivity, std::size_t word_byte_limit) {
  std::vector<std::string> terms;
  const auto* const bytes = reinterpret_cast<const std::uint8_t*>(text.data());
  std::size_t word_start = 0;
  std::size_t word_end = 0;
  const auto end_word = [&](std::size_t next_start) {
    if (word_end > word_start)
      add_term(text.substr(word_start, word_end - word_start), language, sensitivity, terms);
    word_start = word_end = next_start;
  };
  for (std::size_t offset = 0; offset < text.size();) {
    UChar32 character = 0;
    // NOLINTNEXTLINE(bugprone-inc-dec-in-conditions): in the macro of ICU.
    U8_NEXT(bytes, offset, text.size(), character);
    if (is_delimiter(character, language)) {
      end_word(offset);
    } else if (offset - word_start <= word_byte_limit) {
      word_end = offset;
    }
  }
  end_word(text.size());
  return terms;
}

}  // namespace

const Language* find_language(std::string_view name) {
  const std::string lower_name = absl::AsciiStrToLower(std::string(name.substr(0, max_word_bytes)));
  const auto* const language = std::ranges::find_if(languages, [&](const Language& each) {
    return lower_name == each.code || lower_name == each.name;
  });
  return language == languages.end() ? nullptr : language;
}

std::vector<std::string> list_terms(std::string_view text, const Language& language,
                                    Sensitivity sensitivity) {
  return analyze_text(text, language, sensitivity, text.size());
}

std::vector<std::string> list_index_terms(std::string_view text, const Language& language) {
  return analyze_text(text, language, {}, max_word_bytes);
}

bool is_language_term(const std::string& term) {
  // Never destroyed, because background threads can outlive main.
  static const auto* const terms = [] {
    auto* const result = new absl::flat_hash_set<std::string>;
    for (const Language& language : languages) {
      const std::string names = fmt::format("{} {}", language.name, language.code);
      for (const std::string& form : {names, absl::AsciiStrToUpper(names)}) {
        for (std::string& each : list_index_terms(form, language)) result->insert(std::move(each));
      }
    }
    return result;
  }();
  return terms->contains(term);
}

std::string fold_text(std::string_view text, const Language& language, Sensitivity sensitivity) {
  std::string result = sensitivity.to_case ? std::string(text) : fold_case(text, language);
  return sensitivity.to_diacritics ? result : remove_diacritics(std::move(result));
}

}  // namespace waybill::query::text
