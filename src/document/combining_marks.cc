#include "document/combining_marks.h"

#include <unicode/normalizer2.h>
#include <unicode/uchar.h>
#include <unicode/utf8.h>

#include <algorithm>
#include <cstdint>
#include <vector>

namespace waybill::document {
namespace {

constexpr UChar32 first_mark = 0x300;

// These return the combining class of the first and of the last part of the decomposition.
int get_leading_class(UChar32 character) {
  return u_getIntPropertyValue(character, UCHAR_LEAD_CANONICAL_COMBINING_CLASS);
}
int get_trailing_class(UChar32 character) {
  return character < 0 ? 0
                       : u_getIntPropertyValue(character, UCHAR_TRAIL_CANONICAL_COMBINING_CLASS);
}

bool is_mark(UChar32 character) {
  return character >= first_mark && get_leading_class(character) != 0;
}

UChar32 read_character(std::u16string_view text, std::size_t& offset) {
  UChar32 character = 0;
  // NOLINTNEXTLINE(bugprone-inc-dec-in-conditions): in the macro of ICU.
  U16_NEXT(text.data(), offset, text.size(), character);
  return character;
}

bool starts_with_marks(std::string_view text, int mark_count) {
  const auto* const bytes = reinterpret_cast<const std::uint8_t*>(text.data());
  std::size_t offset = 0;
  while (offset < std::min<std::size_t>(text.size(), U8_MAX_LENGTH) && U8_IS_TRAIL(bytes[offset]))
    ++offset;
  for (; mark_count > 0 && offset < text.size(); --mark_count) {
    UChar32 character = 0;
    // NOLINTNEXTLINE(bugprone-inc-dec-in-conditions): in the macro of ICU.
    U8_NEXT(bytes, offset, text.size(), character);
    if (!is_mark(character)) return false;
  }
  return mark_count == 0;
}

// Requires that only the first character of `run` is no mark.
void append_decomposition(std::u16string_view run, std::u16string& output) {
  UErrorCode status = U_ZERO_ERROR;
  const icu::Normalizer2& decomposer = *icu::Normalizer2::getNFDInstance(status);
  std::vector<UChar32> characters;
  for (std::size_t offset = 0; offset < run.size();) {
    const UChar32 character = read_character(run, offset);
    icu::UnicodeString parts;
    if (decomposer.getDecomposition(character, parts) == 0) parts = character;
    for (std::int32_t index = 0; index < parts.length(); index = parts.moveIndex32(index, 1))
      characters.push_back(parts.char32At(index));
  }
  std::ranges::stable_sort(characters, {}, get_leading_class);
  const auto text = icu::UnicodeString::fromUTF32(characters.data(),
                                                  static_cast<std::int32_t>(characters.size()));
  output.append(text.getBuffer(), static_cast<std::size_t>(text.length()));
}

}  // namespace

bool has_long_mark_run(std::string_view text) {
  // A mark has at least two bytes.
  constexpr int probed_mark_count = 64;
  constexpr std::size_t probe_distance = std::size_t{2} * probed_mark_count;
  for (std::size_t offset = 0; offset + probe_distance <= text.size(); offset += probe_distance) {
    if (starts_with_marks(text.substr(offset), probed_mark_count)) return true;
  }
  return false;
}

bool has_supplementary_mark(std::string_view text) {
  // The first byte of every such character.
  constexpr char lead_byte = '\xF0';
  const auto* const bytes = reinterpret_cast<const std::uint8_t*>(text.data());
  for (std::size_t offset = text.find(lead_byte); offset < text.size();
       offset = text.find(lead_byte, offset)) {
    UChar32 character = 0;
    // NOLINTNEXTLINE(bugprone-inc-dec-in-conditions): in the macro of ICU.
    U8_NEXT(bytes, offset, text.size(), character);
    if (get_trailing_class(character) != 0) return true;
  }
  return false;
}

std::u16string order_marks(std::u16string_view text) {
  // ICU decomposes these Tibetan vowels wherever they are.
  constexpr std::u16string_view composite_vowels = u"\u0F73\u0F75\u0F81";
  std::u16string result;
  for (std::size_t start = 0, end = 0; start < text.size(); start = end) {
    int previous_class = get_trailing_class(read_character(text, end));
    bool is_ordered = true;
    for (std::size_t next = end; previous_class != 0 && end < text.size(); end = next) {
      const UChar32 character = read_character(text, next);
      if (!is_mark(character)) break;
      is_ordered &= previous_class <= get_leading_class(character);
      previous_class = get_trailing_class(character);
    }
    const std::u16string_view run = text.substr(start, end - start);
    if (is_ordered && run.find_first_of(composite_vowels) == std::u16string_view::npos) {
      result.append(run);
    } else {
      append_decomposition(run, result);
    }
  }
  return result;
}

std::u16string split_mark_runs(std::u16string_view text) {
  // In the root collation, in Tibetan and in Lithuanian.
  constexpr std::u16string_view contraction_starters = u"\u0F71\u0F7A\u0F7C\u0307";
  constexpr int max_starter_count = 64;
  std::u16string result;
  int starter_count = 0;
  for (std::size_t offset = 0; offset < text.size();) {
    const std::size_t start = offset;
    if (!is_mark(read_character(text, offset))) {
      starter_count = 0;
    } else if (contraction_starters.find(text[start]) != std::u16string_view::npos &&
               ++starter_count > max_starter_count) {
      result.push_back(u'\u034F');
      starter_count = 1;
    }
    result.append(text.substr(start, offset - start));
  }
  return result;
}

}  // namespace waybill::document
