#include <map>

#include "query/expression/operator.h"

namespace waybill::query {
namespace {

// Collects fields in the order in which their names first appear; the last value of a name wins.
class FieldList {
 public:
  void set_field(const Field& field) {
    const auto [entry, is_new] = positions_.try_emplace(field.name, fields_.size());
    if (is_new) fields_.emplace_back();
    fields_[entry->second] = field;
  }

  void set_fields(DocumentView document) {
    for (const Field& field : document) set_field(field);
  }

  Result<Value> build_document() const {
    document::Builder builder;
    for (const Field& field : fields_) {
      RETURN_IF_ERROR(check_value_size(builder.append_field(field).size()));
    }
    return finish_container(builder, BsonType::document);
  }

 private:
  std::vector<Field> fields_;
  std::map<std::string_view, std::size_t> positions_;
};

bool is_field_name(ValueView value) {
  return value.is_string() && value.as_string().find('\0') == std::string_view::npos;
}

Result<Value> compute_merge(const Arguments& arguments) {
  std::vector<ValueView> documents(arguments.begin(), arguments.end());
  if (arguments.size() == 1 && arguments[0].is_array()) {
    documents.clear();
    for (const Field& element : arguments[0].as_document()) documents.push_back(element.value);
  }
  return merge_documents(documents);
}

Result<Value> compute_object_to_array(const Arguments& arguments) {
  if (arguments.has_nullish()) return Value::make_null();
  if (!arguments[0].is_document())
    return arguments.make_argument_error(40390, "a document", arguments[0]);
  document::Builder pairs = document::Builder::make_array();
  for (const auto& [name, value] : arguments[0].as_document()) {
    pairs.begin_document("").append_string("k", name).append_value("v", value).end_nested();
  }
  RETURN_IF_ERROR(check_value_size(pairs.size()));
  return finish_container(pairs, BsonType::array);
}

// Reads [name, value] or {k: name, v: value}.
Result<Field> get_pair(const Arguments& arguments, ValueView pair) {
  const DocumentView parts = pair.as_document();
  const bool is_array = pair.is_array();
  if (parts.count_fields() != 2)
    return arguments.make_argument_error(is_array ? 40397 : 40392, "pairs", pair);
  const ValueView name = parts.get(is_array ? "0" : "k");
  const ValueView value = parts.get(is_array ? "1" : "v");
  if (name.is_missing() || value.is_missing())
    return arguments.make_argument_error(40393, "'k' and 'v'", pair);
  if (!name.is_string())
    return arguments.make_argument_error(is_array ? 40395 : 40394, "string keys", name);
  if (!is_field_name(name)) {
    return arguments.make_argument_error(is_array ? 4940400 : 4940401, "keys without null bytes",
                                         name);
  }
  return Field{name.as_string(), value};
}

Result<Value> compute_array_to_object(const Arguments& arguments) {
  if (arguments.has_nullish()) return Value::make_null();
  if (!arguments[0].is_array())
    return arguments.make_argument_error(40386, "an array", arguments[0]);
  const ValueView first = arguments[0].as_document().get_first_field().value;
  FieldList fields;
  for (const auto& [index, pair] : arguments[0].as_document()) {
    if (!pair.is_container() && pair.type() == first.type()) {
      return arguments.make_argument_error(40398, "arrays or documents as elements", pair);
    }
    if (pair.type() != first.type()) {
      return arguments.make_argument_error(first.is_array() ? 40396 : 40391, "elements of one form",
                                           pair);
    }
    ASSIGN_OR_RETURN(const Field field, get_pair(arguments, pair));
    fields.set_field(field);
  }
  return fields.build_document();
}

Result<Value> compute_get_field(const Arguments& arguments) {
  if (!arguments[0].is_string())
    return arguments.make_argument_error(5654602, "a string as field", arguments[0]);
  if (arguments[1].is_document())
    return Value(arguments[1].as_document().get(arguments[0].as_string()));
  return arguments[1].is_nullish() && !arguments[1].is_missing() ? Value::make_null() : Value();
}

// $setField, or without a value $unsetField.
Result<Value> compute_set_field(const Arguments& arguments) {
  if (!is_field_name(arguments[0]))
    return arguments.make_argument_error(arguments[0].is_string() ? 9534700 : 4161107,
                                         "a field name", arguments[0]);
  if (arguments[1].is_nullish()) return Value::make_null();
  if (!arguments[1].is_document())
    return arguments.make_argument_error(4161105, "a document", arguments[1]);
  FieldList fields;
  fields.set_fields(arguments[1].as_document());
  fields.set_field({arguments[0].as_string(), arguments.is_given(2) ? arguments[2] : ValueView()});
  return fields.build_document();
}

Result<Value> compute_bson_size(const Arguments& arguments) {
  if (arguments.has_nullish()) return Value::make_null();
  if (!arguments[0].is_document())
    return arguments.make_argument_error(31393, "a document", arguments[0]);
  return Value::make_int32(static_cast<std::int32_t>(arguments[0].payload().size()));
}

constexpr auto operators = std::to_array<Operator>({
    define_operator("$mergeObjects", compute_merge, 0, Operator::any_count),
    define_operator("$objectToArray", compute_object_to_array, 1, 1),
    define_operator("$arrayToObject", compute_array_to_object, 1, 1),
    define_operator("$bsonSize", compute_bson_size, 1, 1),
    {.name = "$getField",
     .compute = compute_get_field,
     .min_count = 1,
     .max_count = 1,
     .parameters = {{{"field", 3041702}, {"input", 3041703}}},
     .unknown_parameter_code = 3041701},
    define_named_operator("$setField", compute_set_field,
                          {{{"field", 4161102}, {"input", 4161109}, {"value", 4161103}}}, 4161100,
                          4161101),
    define_named_operator("$unsetField", compute_set_field,
                          {{{"field", 4161102}, {"input", 4161109}}}, 4161100, 4161101),
});

}  // namespace

std::span<const Operator> get_object_operators() { return operators; }

Result<Value> merge_documents(std::span<const ValueView> documents) {
  FieldList fields;
  for (const ValueView value : documents) {
    if (value.is_nullish()) continue;
    if (!value.is_document()) {
      return make_error(ErrorCode{40400}, "$mergeObjects requires objects, found type {}",
                        document::get_type_name(value.type()));
    }
    fields.set_fields(value.as_document());
  }
  return fields.build_document();
}

}  // namespace waybill::query
