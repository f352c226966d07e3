#include "document/rounded_decimals.h"

#include <algorithm>

#include "document/builder.h"
#include "document/decimal.h"

namespace waybill::document {
namespace {

bool is_rounded_decimal(ValueView value) {
  if (value.type() != BsonType::decimal128) return false;
  const Decimal decimal = Decimal::from_number(value);
  return decimal.is_finite() && !decimal.is_exact_double() &&
         Decimal::from_double(decimal.to_double()) == decimal;
}

bool has_rounded_decimal(DocumentView document) {
  return std::ranges::any_of(document, [](const Field& field) {
    return field.value.is_container() ? has_rounded_decimal(field.value.as_document())
                                      : is_rounded_decimal(field.value);
  });
}

void append_replaced_fields(Builder& builder, DocumentView document) {
  for (const auto& [name, value] : document) {
    if (value.is_container()) {
      append_replaced_fields(builder.begin_nested(name, value.type()), value.as_document());
      builder.end_nested();
    } else if (is_rounded_decimal(value)) {
      builder.append_double(name, Decimal::from_number(value).to_double());
    } else {
      builder.append_value(name, value);
    }
  }
}

}  // namespace

bool has_rounded_double(DocumentView document) {
  return std::ranges::any_of(document, [](const Field& field) {
    if (field.value.is_container()) return has_rounded_double(field.value.as_document());
    if (!field.value.is_number()) return false;
    const Decimal decimal = Decimal::from_double(field.value.to_double());
    return decimal.is_finite() && !decimal.is_exact_double();
  });
}

std::optional<std::string> replace_rounded_decimals(DocumentView document) {
  if (!has_rounded_decimal(document)) return std::nullopt;
  Builder builder;
  append_replaced_fields(builder, document);
  return builder.finish();
}

}  // namespace waybill::document
