#pragma once

// The options of a collection, which the catalog stores as the BSON that listCollections returns:
// validator, validationLevel and validationAction, each if it was given. A view has viewOn and
// pipeline instead.

#include <memory>
#include <string>

#include "base/result.h"
#include "query/query_context.h"

namespace waybill::query {

// The options travel with every copy of a collection's metadata.
inline constexpr std::size_t max_collection_options_bytes = 256 * kibibyte;

inline constexpr ErrorCode document_validation_failure{121};

inline bool are_view_options(DocumentView options) { return !options.get("viewOn").is_missing(); }

// Returns `options` with the fields of `change`, as collMod sets them.
std::string apply_options_change(DocumentView options, DocumentView change);

// True if both have the same effect.
bool are_options_equivalent(DocumentView left, DocumentView right);

// Any thread may call its methods.
class Validator {
 public:
  // Fails if `options` are invalid. Returns null if they accept every document.
  static Result<std::shared_ptr<const Validator>> compile(DocumentView options,
                                                          Collation collation = {});
  // For options that `compile` has accepted, perhaps in another release or on another host. The
  // first check_write outside an attempt (see WorkBudget) compiles them. If that fails, for example
  // because this host lacks a time zone, every check_write fails.
  static std::shared_ptr<const Validator> load(DocumentView options, Collation collation);
  virtual ~Validator() = default;

  // False if a failure of check_write is only to be logged.
  virtual bool refuses_writes() const = 0;
  // Fails with document_validation_failure, whose Error::detail is BSON with `errInfo`, or because
  // of a work limit. `old_document` is null for an insert.
  virtual Status check_write(const std::string* old_document, DocumentView new_document) const = 0;
};

}  // namespace waybill::query
