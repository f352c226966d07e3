#include "document/collation.h"

#include <unicode/ucol.h>
#include <unicode/ures.h>
#include <unicode/ustring.h>

#include <algorithm>
#include <array>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "base/check.h"
#include "document/builder.h"
#include "document/combining_marks.h"
#include "document/json.h"
#include "document/value.h"

namespace waybill::document {
namespace {

constexpr std::string_view mongodb_collation_version = "57.1";
constexpr std::string_view simple_locale = "simple";

struct CollatorCloser {
  void operator()(UCollator* collator) const { ucol_close(collator); }
};
using CollatorPointer = std::unique_ptr<UCollator, CollatorCloser>;

// One field of a specification. Its bits in a Collation hold an index of `values`.
struct Option {
  std::string_view name;
  BsonType type;
  // maxVariable has functions of its own; see max_variable_attribute.
  UColAttribute attribute;
  int shift;
  int width;
  std::array<int, 5> values;
  // For a string.
  std::array<std::string_view, 3> value_names{};

  std::size_t get_index(std::uint16_t bits) const { return bits >> shift & ((1U << width) - 1); }
  void set_index(std::uint16_t& bits, std::size_t index) const {
    bits = static_cast<std::uint16_t>((bits & ~(((1U << width) - 1) << shift)) | index << shift);
  }
};

constexpr auto max_variable_attribute = static_cast<UColAttribute>(UCOL_NUMERIC_COLLATION + 1);
constexpr std::array<int, 5> switch_values{UCOL_OFF, UCOL_ON};

constexpr Option case_level{"caseLevel", BsonType::boolean, UCOL_CASE_LEVEL, 0, 1, switch_values};
constexpr Option case_first{"caseFirst",
                            BsonType::string,
                            UCOL_CASE_FIRST,
                            1,
                            2,
                            {UCOL_OFF, UCOL_UPPER_FIRST, UCOL_LOWER_FIRST},
                            {"off", "upper", "lower"}};
constexpr Option strength{
    "strength",
    BsonType::int32,
    UCOL_STRENGTH,
    3,
    3,
    {UCOL_PRIMARY, UCOL_SECONDARY, UCOL_TERTIARY, UCOL_QUATERNARY, UCOL_IDENTICAL}};
constexpr Option numeric_ordering{
    "numericOrdering", BsonType::boolean, UCOL_NUMERIC_COLLATION, 6, 1, switch_values};
constexpr Option alternate{"alternate",
                           BsonType::string,
                           UCOL_ALTERNATE_HANDLING,
                           7,
                           1,
                           {UCOL_NON_IGNORABLE, UCOL_SHIFTED},
                           {"non-ignorable", "shifted"}};
constexpr Option normalization{"normalization", BsonType::boolean, UCOL_NORMALIZATION_MODE, 9, 1,
                               switch_values};
constexpr Option backwards{"backwards", BsonType::boolean, UCOL_FRENCH_COLLATION, 10,
                           1,           switch_values};

// In MongoDB's order.
constexpr auto options = std::to_array<Option>({
    case_level,
    case_first,
    strength,
    numeric_ordering,
    alternate,
    {"maxVariable",
     BsonType::string,
     max_variable_attribute,
     8,
     1,
     {UCOL_REORDER_CODE_PUNCTUATION, UCOL_REORDER_CODE_SPACE},
     {"punct", "space"}},
    normalization,
    backwards,
});

struct Locale {
  std::string name;
  CollatorPointer collator;
  std::uint16_t default_bits = 0;
};

std::uint16_t read_option_bits(const UCollator* collator) {
  std::uint16_t bits = 0;
  for (const Option& option : options) {
    UErrorCode status = U_ZERO_ERROR;
    const int value = option.attribute == max_variable_attribute
                          ? static_cast<int>(ucol_getMaxVariable(collator))
                          : ucol_getAttribute(collator, option.attribute, &status);
    const auto* const found = std::ranges::find(option.values, value);
    CHECK(found != option.values.end(), "the default {}={} is unknown", option.name, value);
    option.set_index(bits, static_cast<std::size_t>(found - option.values.begin()));
  }
  return bits;
}

// Returns the most specific of `name` and its parents for which ICU has collation data, or "" for
// the root. A collator's ULOC_VALID_LOCALE cannot tell: it is the name of whichever locale first
// opened the same data in this process.
std::string find_nearest_locale(std::string_view name) {
  if (name.size() >= ULOC_FULLNAME_CAPACITY) return {};
  const std::string requested(name.substr(0, name.find('@')));
  UErrorCode status = U_ZERO_ERROR;
  const icu::LocalUResourceBundlePointer bundle(
      ures_open(U_ICUDATA_NAME "-coll", requested.c_str(), &status));
  std::string nearest;
  // With this warning, the bundle is the root or that of the process's environment.
  if (U_SUCCESS(status) && status != U_USING_DEFAULT_WARNING)
    nearest = ures_getLocaleByType(bundle.getAlias(), ULOC_ACTUAL_LOCALE, &status);
  if (nearest == "root") nearest.clear();
  // Such a bundle is only the parent of an alias, as `de_` is of `de__PHONEBOOK`.
  if (nearest.ends_with('_')) nearest.pop_back();
  status = U_ZERO_ERROR;
  const icu::LocalUEnumerationPointer types(
      ucol_getKeywordValuesForLocale("collation", nearest.c_str(), /*commonlyUsed=*/0, &status));
  // The first type is the default, which the name omits.
  uenum_next(types.getAlias(), nullptr, &status);
  while (const char* const type = uenum_next(types.getAlias(), nullptr, &status)) {
    const std::string suffix = fmt::format("@collation={}", type);
    if (name.substr(requested.size()) == suffix) return nearest + suffix;
  }
  return nearest;
}

// Holds each locale under its one valid name, so ICU's data bounds its size.
class LocaleTable {
 public:
  Result<std::uint16_t> find_number(std::string_view name) {
    const std::scoped_lock lock(mutex_);
    auto locale = std::ranges::find(locales_, name, &Locale::name);
    if (locale == locales_.end()) {
      ASSIGN_OR_RETURN(Locale opened, open_locale(std::string(name)));
      locale = locales_.insert(locale, std::move(opened));
    }
    return static_cast<std::uint16_t>(locale - locales_.begin() + 1);
  }

  const Locale& get_locale(std::uint16_t number) {
    const std::scoped_lock lock(mutex_);
    return locales_[number - 1];
  }

 private:
  static Result<Locale> open_locale(std::string name) {
    if (const std::string nearest = find_nearest_locale(name); name.empty() || name != nearest) {
      return make_error(ErrorCode::bad_value, "collation.locale={} is unknown{}",
                        format_value(Value::make_string(name)),
                        nearest.empty() ? "" : fmt::format("; the nearest is '{}'", nearest));
    }
    UErrorCode status = U_ZERO_ERROR;
    CollatorPointer collator(ucol_open(name.c_str(), &status));
    CHECK(U_SUCCESS(status), "cannot open the locale {}: {}", name, u_errorName(status));
    const std::uint16_t default_bits = read_option_bits(collator.get());
    return Locale{std::move(name), std::move(collator), default_bits};
  }

  std::mutex mutex_;
  std::deque<Locale> locales_;
};

LocaleTable& get_locale_table() {
  // Never destroyed, because background threads can outlive main.
  static auto* const table = new LocaleTable;
  return *table;
}

Error make_type_error(std::string_view name, BsonType type) {
  return make_error(ErrorCode::type_mismatch, "collation.{} must have the type {}", name,
                    get_type_name(type));
}

// Returns an index of option.values.
Result<std::size_t> parse_option(const Option& option, ValueView value) {
  if (option.type == BsonType::int32) {
    if (!value.is_number()) return make_type_error(option.name, option.type);
    const std::int64_t level = value.to_int64();
    if (level >= 1 && level <= std::ssize(option.values))
      return static_cast<std::size_t>(level - 1);
    return make_error(level == 0 ? ErrorCode::bad_value : ErrorCode{51024},
                      "collation.strength={} is not between 1 and 5", format_value(value));
  }
  if (value.type() != option.type) return make_type_error(option.name, option.type);
  if (value.is_boolean()) return value.as_boolean() ? 1U : 0U;
  const auto* const found = std::ranges::find(option.value_names, value.as_string());
  if (found != option.value_names.end() && !found->empty())
    return static_cast<std::size_t>(found - option.value_names.begin());
  return make_error(ErrorCode::bad_value, "collation.{}={} is not valid", option.name,
                    format_value(value));
}

// Sets the bits of the options that `specification` has.
Status parse_options(DocumentView specification, std::uint16_t& bits) {
  for (const auto& [name, value] : specification) {
    const auto* const option = std::ranges::find(options, name, &Option::name);
    if (option != options.end()) {
      // As in MongoDB, null means the default of every option but one.
      if (value.is_null() && name != "backwards") continue;
      ASSIGN_OR_RETURN(const std::size_t index, parse_option(*option, value));
      option->set_index(bits, index);
    } else if (name != "locale" && name != "version") {
      return make_error(ErrorCode{40415}, "collation.{} is an unknown field", name);
    } else if (!value.is_string() && !value.is_null()) {
      return make_type_error(name, BsonType::string);
    }
  }
  return {};
}

Status check_option_combination(std::uint16_t bits) {
  if (backwards.get_index(bits) != 0 && strength.get_index(bits) == 0)
    return make_error(ErrorCode::bad_value, "collation.backwards requires a strength above 1");
  if (case_first.get_index(bits) != 0 && case_level.get_index(bits) == 0 &&
      strength.get_index(bits) <= 1) {
    return make_error(ErrorCode::bad_value,
                      "collation.caseFirst requires caseLevel or a strength above 2");
  }
  return {};
}

bool is_ascii(std::string_view text) {
  return std::ranges::all_of(text, [](unsigned char byte) { return byte < 0x80; });
}

// True if ICU must not see `text` as it is.
bool needs_conversion(std::string_view text, std::uint16_t option_bits) {
  return has_long_mark_run(text) ||
         (normalization.get_index(option_bits) != 0 && has_supplementary_mark(text));
}

std::u16string convert_to_utf16(std::string_view text) {
  constexpr UChar32 replacement_character = 0xFFFD;
  std::u16string characters(text.size() + 1, u'\0');
  std::int32_t length = 0;
  UErrorCode status = U_ZERO_ERROR;
  u_strFromUTF8WithSub(characters.data(), static_cast<std::int32_t>(characters.size()), &length,
                       text.data(), static_cast<std::int32_t>(text.size()), replacement_character,
                       nullptr, &status);
  CHECK(U_SUCCESS(status), "cannot convert {} bytes: {}", text.size(), u_errorName(status));
  characters.resize(static_cast<std::size_t>(length));
  return characters;
}

std::string compute_sort_key(const UCollator* collator, std::u16string_view text) {
  std::string key(4 * text.size() + sizeof(std::uint64_t), '\0');
  while (true) {
    const auto size = static_cast<std::size_t>(ucol_getSortKey(
        collator, text.data(), static_cast<std::int32_t>(text.size()),
        reinterpret_cast<std::uint8_t*>(key.data()), static_cast<std::int32_t>(key.size())));
    CHECK(size > 0, "no sort key for {} characters", text.size());
    const bool is_complete = size <= key.size();
    // `size` includes a terminating zero.
    key.resize(is_complete ? size - 1 : size);
    if (is_complete) return key;
  }
}

}  // namespace

// The collators that one thread has used last.
class CollatorCache {
 public:
  static const UCollator* get_collator(Collation collation) {
    constexpr std::size_t max_entry_count = 16;
    static thread_local std::vector<std::pair<Collation, CollatorPointer>> entries;
    for (const auto& [cached, collator] : entries) {
      if (cached == collation) return collator.get();
    }
    if (entries.size() == max_entry_count) entries.erase(entries.begin());
    return entries.emplace_back(collation, create_collator(collation)).second.get();
  }

 private:
  static CollatorPointer create_collator(Collation collation) {
    CHECK(!collation.is_simple(), "the simple collation has no collator");
    UErrorCode status = U_ZERO_ERROR;
    CollatorPointer collator(ucol_clone(
        get_locale_table().get_locale(collation.locale_number_).collator.get(), &status));
    for (const Option& option : options) {
      const int value = option.values[option.get_index(collation.option_bits_)];
      if (option.attribute == max_variable_attribute) {
        ucol_setMaxVariable(collator.get(), static_cast<UColReorderCode>(value), &status);
      } else {
        ucol_setAttribute(collator.get(), option.attribute, static_cast<UColAttributeValue>(value),
                          &status);
      }
    }
    CHECK(U_SUCCESS(status), "cannot create a collator: {}", u_errorName(status));
    return collator;
  }
};

Result<Collation> Collation::parse(DocumentView specification) {
  Collation collation;
  if (specification.empty()) return collation;
  std::uint16_t ignored_bits = 0;
  RETURN_IF_ERROR(parse_options(specification, ignored_bits));
  const ValueView locale = specification.get("locale");
  if (locale.is_nullish()) return make_error(ErrorCode{40414}, "collation.locale is required");
  if (locale.as_string() == simple_locale) return collation;
  std::string name(locale.as_string());
  if (!check_collation_version(specification).ok()) name = find_nearest_locale(name);
  // English has the order of the root.
  if (name.empty() && !locale.as_string().empty()) name = "en";
  ASSIGN_OR_RETURN(collation.locale_number_, get_locale_table().find_number(name));
  collation.option_bits_ = get_locale_table().get_locale(collation.locale_number_).default_bits;
  RETURN_IF_ERROR(parse_options(specification, collation.option_bits_));
  RETURN_IF_ERROR(check_option_combination(collation.option_bits_));
  return collation;
}

std::string Collation::format_specification() const {
  if (is_simple()) return {};
  Builder specification;
  specification.append_string("locale", get_locale_table().get_locale(locale_number_).name);
  for (const Option& option : options) {
    const std::size_t index = option.get_index(option_bits_);
    if (option.type == BsonType::boolean) specification.append_boolean(option.name, index != 0);
    if (option.type == BsonType::int32)
      specification.append_int32(option.name, static_cast<std::int32_t>(index + 1));
    if (option.type == BsonType::string)
      specification.append_string(option.name, option.value_names[index]);
  }
  return specification.append_string("version", U_ICU_VERSION).finish();
}

int Collation::compare_strings(std::string_view left, std::string_view right) const {
  if (left == right) return 0;
  // ICU skips a common prefix. Under these options, what it skips can affect the order of the rest.
  const bool depends_on_prefix =
      numeric_ordering.get_index(option_bits_) != 0 || alternate.get_index(option_bits_) != 0 ||
      backwards.get_index(option_bits_) != 0 || normalization.get_index(option_bits_) != 0 ||
      strength.values[strength.get_index(option_bits_)] == UCOL_IDENTICAL;
  if ((depends_on_prefix && !(is_ascii(left) && is_ascii(right))) ||
      needs_conversion(left, option_bits_) || needs_conversion(right, option_bits_)) {
    return std::clamp(make_sort_key(left).compare(make_sort_key(right)), -1, 1);
  }
  UErrorCode status = U_ZERO_ERROR;
  const int order = ucol_strcollUTF8(CollatorCache::get_collator(*this), left.data(),
                                     static_cast<std::int32_t>(left.size()), right.data(),
                                     static_cast<std::int32_t>(right.size()), &status);
  CHECK(U_SUCCESS(status), "cannot compare strings of {} and {} bytes: {}", left.size(),
        right.size(), u_errorName(status));
  return order;
}

std::string Collation::make_sort_key(std::string_view text) const {
  const std::u16string characters = convert_to_utf16(text);
  if (!needs_conversion(text, option_bits_))
    return compute_sort_key(CollatorCache::get_collator(*this), characters);
  const auto compute_key = [](Collation collation, std::u16string_view form) {
    normalization.set_index(collation.option_bits_, 0);
    return compute_sort_key(CollatorCache::get_collator(collation), split_mark_runs(form));
  };
  if (normalization.get_index(option_bits_) != 0)
    return compute_key(*this, order_marks(characters));
  const std::size_t strength_index = strength.get_index(option_bits_);
  if (strength.values[strength_index] != UCOL_IDENTICAL) return compute_key(*this, characters);
  // Only the last level of such a key is that of the ordered text.
  constexpr char level_separator = '\1';
  Collation quaternary = *this;
  strength.set_index(quaternary.option_bits_, strength_index - 1);
  const std::string ordered_key = compute_key(*this, order_marks(characters));
  return compute_key(quaternary, characters) +
         ordered_key.substr(ordered_key.rfind(level_separator));
}

bool Collation::affects_value(ValueView value) {
  if (!value.is_container()) return value.is_string() || value.type() == BsonType::symbol;
  return std::ranges::any_of(value.as_document(), affects_value, &Field::value);
}

Status check_collation_version(DocumentView specification) {
  const ValueView version = specification.get("version");
  if (!version.is_string() || version.as_string() == U_ICU_VERSION ||
      version.as_string() == mongodb_collation_version) {
    return {};
  }
  return make_error(incompatible_collation_version,
                    "collation.version={} differs from this node's ICU " U_ICU_VERSION,
                    format_value(version));
}

Result<Collation> parse_current_collation(DocumentView specification) {
  ASSIGN_OR_RETURN(const Collation collation, Collation::parse(specification));
  RETURN_IF_ERROR(check_collation_version(specification));
  return collation;
}

Result<Collation> parse_new_collation(DocumentView specification) {
  const ValueView version = specification.get("version");
  const bool names_icu_version =
      version.is_string() && !version.as_string().empty() &&
      version.as_string().find_first_not_of("0123456789.") == std::string_view::npos;
  if (!names_icu_version) return parse_current_collation(specification);
  Builder current;
  for (const Field& field : specification) {
    if (field.name != "version") current.append_field(field);
  }
  return Collation::parse(DocumentView(current.append_string("version", U_ICU_VERSION).finish()));
}

}  // namespace waybill::document
