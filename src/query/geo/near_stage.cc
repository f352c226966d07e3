#include "query/geo/near_stage.h"

#include "query/expression/operator.h"
#include "query/geo/proximity.h"

namespace waybill::query {
namespace {

// The arguments are a document, its condition as a document of one field, and whether to return the
// location instead of its distance.
Result<Value> compute_nearest(const Arguments& arguments) {
  const Field condition =
      arguments[1].is_document() ? arguments[1].as_document().get_first_field() : Field();
  if (!arguments[0].is_document() || !geo::has_near_operator(condition.value))
    return arguments.make_argument_error(2, "a document and a condition", arguments[1]);
  ASSIGN_OR_RETURN(const auto proximity, geo::Proximity::parse(condition.value.as_document()));
  const auto nearest = proximity.find_nearest(arguments[0].as_document(), condition.name);
  RETURN_IF_ERROR(WorkBudget::charge_match_steps(0));
  if (!nearest) return Value::make_null();
  return arguments[2].is_truthy() ? Value(nearest->value) : Value::make_double(nearest->distance);
}

constexpr std::array operators{define_operator("$_nearest", compute_nearest, 3, 3)};

}  // namespace

std::span<const Operator> get_geo_operators() { return operators; }

namespace geo {
namespace {

using document::Builder;

Status check_argument(const Field& argument) {
  const auto& [name, value] = argument;
  const auto require_type = [&](bool has_type, std::string_view description) -> Status {
    if (has_type) return {};
    return make_error(ErrorCode::type_mismatch, "$geoNear.{} must be {}", argument.name,
                      description);
  };
  if ((name == "distanceField" || name == "includeLocs") && !value.is_string())
    return make_error(ErrorCode{name == "distanceField" ? 16606 : 16607},
                      "$geoNear.{} must be a string", name);
  if (name == "distanceField" || name == "includeLocs" || name == "key") {
    RETURN_IF_ERROR(require_type(value.is_string(), "a string"));
    if (name == "key" && value.as_string().empty())
      return make_error(ErrorCode::bad_value, "$geoNear.key cannot be empty");
    return validate_field_path(value.as_string());
  }
  if (name == "maxDistance" || name == "minDistance" || name == "distanceMultiplier") {
    RETURN_IF_ERROR(require_type(value.is_number(), "a number"));
    return value.to_double() >= 0
               ? Status()
               : make_error(ErrorCode::bad_value, "$geoNear.{} is negative", name);
  }
  if (name == "query") return require_type(value.is_document(), "an object");
  if (name == "near" || name == "spherical" || name == "uniqueDocs") return {};
  return make_error(ErrorCode::bad_value, "$geoNear.{} is not supported", name);
}

Result<Value> evaluate_center(ValueView near, const QueryContext& context) {
  ASSIGN_OR_RETURN(const Expression center, parse_expression(near, context));
  // The variables of a join have no values yet, and any point serves to check the rest.
  if (context.defers_constant_errors && near.payload().find("$$") != std::string_view::npos)
    return Value(document::BsonType::array,
                 Builder::make_array().append_int32("", 0).append_int32("", 0).finish());
  if (center.kind != Expression::Kind::constant)
    return make_error(ErrorCode{5860402}, "$geoNear.near must be a constant");
  if (center.constant.view().is_container()) return Value(center.constant.view());
  return make_error(ErrorCode{5860401}, "$geoNear.near must be a GeoJSON point or a legacy point");
}

// Returns {<key>: <operators of $near>}.
std::string make_condition(DocumentView arguments, ValueView center) {
  Builder condition;
  condition.begin_document(arguments.get("key").as_string());
  condition.append_value(arguments.get("spherical").is_truthy() ? "$nearSphere" : "$near", center);
  condition.append_value("$minDistance", arguments.get("minDistance"));
  return condition.append_value("$maxDistance", arguments.get("maxDistance")).end_nested().finish();
}

void append_nearest(std::string_view name, DocumentView condition, bool is_location,
                    Builder& output) {
  output.begin_document(name).begin_array("$_nearest").append_string("", "$$ROOT");
  output.begin_document("").append_document("$literal", condition).end_nested();
  output.append_boolean("", is_location).end_nested().end_nested();
}

}  // namespace

Status expand_near_stage(ValueView operand, const QueryContext& context, Builder& stages) {
  if (!operand.is_document()) return make_error(ErrorCode{10065}, "$geoNear requires an object");
  const DocumentView arguments = operand.as_document();
  for (const Field& argument : arguments) RETURN_IF_ERROR(check_argument(argument));
  if (arguments.get("near").is_missing())
    return make_error(ErrorCode{5860400}, "$geoNear requires 'near'");
  ASSIGN_OR_RETURN(const Value center, evaluate_center(arguments.get("near"), context));
  if (arguments.get("distanceField").is_missing())
    return make_error(ErrorCode{16606}, "$geoNear requires 'distanceField'");
  if (arguments.get("key").is_missing())
    return make_error(ErrorCode::not_implemented,
                      "$geoNear without 'key' is not supported in a view or a join");
  const std::string bytes = make_condition(arguments, center);
  const DocumentView condition(bytes);
  stages.begin_document("").begin_document("$match").begin_array("$and").append_document("",
                                                                                         condition);
  stages.append_value("", arguments.get("query")).end_nested().end_nested().end_nested();
  stages.begin_document("").append_document("$sort", condition).end_nested();
  stages.begin_document("").begin_document("$set");
  stages.begin_document(arguments.get("distanceField").as_string()).begin_array("$multiply");
  append_nearest("", condition, false, stages);
  if (const ValueView factor = arguments.get("distanceMultiplier"); factor.is_number())
    stages.append_double("", factor.to_double());
  stages.end_nested().end_nested();
  if (const ValueView path = arguments.get("includeLocs"); path.is_string())
    append_nearest(path.as_string(), condition, true, stages);
  stages.end_nested().end_nested();
  return {};
}

bool lacks_near_key(DocumentView stages) {
  const ValueView first = stages.get_first_field().value;
  const ValueView operand = first.is_document() ? first.as_document().get("$geoNear") : ValueView();
  return operand.is_document() && first.as_document().count_fields() == 1 &&
         operand.as_document().get("key").is_missing();
}

std::string add_near_key(DocumentView stages, std::string_view path) {
  auto stage = stages.begin();
  Builder result = Builder::make_array();
  result.begin_document("").begin_document("$geoNear");
  result.append_fields(stage->value.as_document().get("$geoNear").as_document());
  result.append_string("key", path).end_nested().end_nested();
  for (++stage; stage != stages.end(); ++stage) result.append_value("", stage->value);
  return result.finish();
}

}  // namespace geo
}  // namespace waybill::query
