#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "document/bson.h"

namespace waybill::document {

// An order of strings. The default, MongoDB's `simple` locale, compares their bytes. Any other is
// ICU's. A value is valid only in the process that parsed it, and any thread may use it.
class Collation {
 public:
  constexpr Collation() = default;
  // The empty document is the simple collation. `version` is not compared; see
  // check_collation_version. If it is another, and this ICU lacks the locale, the result has the
  // nearest locale, so that a member can always load its stored metadata.
  static Result<Collation> parse(DocumentView specification);

  bool is_simple() const { return locale_number_ == 0; }
  // Returns BSON with every option and this binary's version, or no bytes if is_simple().
  std::string format_specification() const;

  // These require !is_simple(). The bytewise order of sort keys is that of compare_strings.
  int compare_strings(std::string_view left, std::string_view right) const;
  std::string make_sort_key(std::string_view text) const;

  // False if the result of a comparison with `value` is the same under every collation.
  static bool affects_value(ValueView value);

  bool operator==(const Collation&) const = default;

 private:
  friend class CollatorCache;

  // One more than an index of the locales that this process has opened.
  std::uint16_t locale_number_ = 0;
  std::uint16_t option_bits_ = 0;
};

inline constexpr ErrorCode incompatible_collation_version{161};

// Another version of ICU can give other sort keys. Fails if `specification` names one, so that keys
// of two versions are never compared. MongoDB's own version counts as absent: it can only come from
// a client or a dump, which hold no keys.
Status check_collation_version(DocumentView specification);

// Collation::parse after check_collation_version.
Result<Collation> parse_current_collation(DocumentView specification);

// For a collection, view or index that has no keys yet, so it can name any version of ICU.
Result<Collation> parse_new_collation(DocumentView specification);

}  // namespace waybill::document
