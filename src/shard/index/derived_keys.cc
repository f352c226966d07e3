#include "shard/index/derived_keys.h"

#include <algorithm>

#include "document/json.h"
#include "query/geo/cells.h"
#include "query/geo/proximity.h"
#include "query/geo/region.h"
#include "query/geo/sphere.h"
#include "query/geo/stored_boxes.h"
#include "query/text/search.h"
#include "query/work_budget.h"

namespace waybill::shard {
namespace {

using document::DocumentView;
using document::Value;
using document::ValueView;
using query::IndexField;
using query::MatchKind;
namespace geo = query::geo;

// MongoDB's codes.
constexpr ErrorCode invalid_geometry{16755};
constexpr ErrorCode not_a_legacy_point{16804};
constexpr ErrorCode point_out_of_bounds{13027};
constexpr ErrorCode no_query_execution_plans{291};

Result<geo::Geometry> parse_planar_location(const query::IndexSpecification& index,
                                            ValueView value) {
  Result<geo::Geometry> geometry = geo::Geometry::parse(value);
  if (!geometry.ok() || !geometry->is_legacy) {
    return make_error(not_a_legacy_point, "the 2d index {} requires two numbers, found {}",
                      index.name, document::format_value(value));
  }
  const auto [x, y] = geometry->points.front();
  if (std::min(x, y) >= index.min_coordinate && std::max(x, y) <= index.max_coordinate)
    return geometry;
  return make_error(
      point_out_of_bounds, "the point {} is outside the interval [{}, {}] of the index {}",
      document::format_value(value), index.min_coordinate, index.max_coordinate, index.name);
}

Error make_geometry_error(const query::IndexSpecification& index, std::string_view reason) {
  return make_error(invalid_geometry, "Can't extract geo keys for the index {}: {}", index.name,
                    reason);
}

Result<geo::Geometry> parse_spherical_location(const query::IndexSpecification& index,
                                               ValueView value) {
  RETURN_IF_ERROR(charge_key_derivation(value.payload().size()));
  Result<geo::Geometry> geometry = geo::Geometry::parse(value);
  if (!geometry.ok()) return make_geometry_error(index, geometry.error().message);
  if (!geometry->is_legacy || geometry->points.front().is_on_sphere()) return geometry;
  return make_geometry_error(index,
                             document::format_value(value) + " is not a longitude and a latitude");
}

Result<std::vector<Value>> list_term_values(const query::text::TextIndex& index,
                                            DocumentView document) {
  ASSIGN_OR_RETURN(const auto strings, index.list_strings(document));
  absl::flat_hash_set<std::string> known_terms;
  std::vector<Value> values;
  for (const auto& [text, weight, language, has_entries] : strings) {
    if (!has_entries) continue;
    RETURN_IF_ERROR(charge_key_derivation(text.size()));
    for (const std::string& term : query::text::list_index_terms(text, *language)) {
      if (known_terms.insert(term).second) values.push_back(Value::make_string(term));
    }
  }
  return values;
}

// The router has read the index that the search holds, which may have been replaced since.
Status check_text_index(const query::text::Search& search,
                        std::span<const query::IndexSpecification> indexes) {
  const auto index = std::ranges::find_if(
      indexes, [](const query::IndexSpecification& each) { return each.text != nullptr; });
  if (!search.get_index() || index == indexes.end()) return query::text::make_missing_index_error();
  if (*index->text == *search.get_index()) return {};
  return make_error(ErrorCode::query_plan_killed, "the text index was replaced during the query");
}

}  // namespace

Status charge_key_derivation(std::size_t byte_count) {
  constexpr std::size_t steps_per_byte = 1;
  if (query::WorkBudget::charge_attempt(steps_per_byte * byte_count)) return {};
  return Error{ErrorCode::cancelled};
}

Status check_geometries(const query::IndexSpecification& index, ClusterVersion cluster_version,
                        DocumentView document, DocumentView indexed_document, bool is_restore) {
  const auto is_identical = [](ValueView left, ValueView right) {
    return left.is_identical(right);
  };
  for (const IndexField& field : index.fields) {
    if (field.derivation != IndexField::Derivation::spherical_cells) continue;
    const std::vector<ValueView> locations = geo::list_locations(document, field.path);
    if (std::ranges::equal(locations, geo::list_locations(indexed_document, field.path),
                           is_identical))
      continue;
    for (const ValueView location : locations) {
      ASSIGN_OR_RETURN(const geo::Geometry geometry, parse_spherical_location(index, location));
      if (geometry.is_point()) continue;
      if (!is_restore) {
        const Result<geo::Shape> shape = geo::make_valid_shape(geometry);
        if (!shape.ok()) return make_geometry_error(index, shape.error().message);
      }
      // A member of release 0.3.0 would not remove the entries with the document.
      if (cluster_version < ClusterVersion::release_0_4 &&
          !std::ranges::all_of(geometry.polygons, geo::is_valid_in_release_0_3))
        return make_geometry_error(index,
                                   "this polygon requires `waybill cluster finalize-upgrade`");
    }
  }
  return {};
}

Result<std::vector<Value>> derive_values(const query::IndexSpecification& index,
                                         const IndexField& field, DocumentView document) {
  if (!field.is_geospatial()) return list_term_values(*index.text, document);
  std::vector<Value> values;
  for (const ValueView location : geo::list_locations(document, field.path)) {
    ASSIGN_OR_RETURN(const geo::Geometry geometry,
                     field.derivation == IndexField::Derivation::planar_cells
                         ? parse_planar_location(index, location)
                         : parse_spherical_location(index, location));
    for (const std::int64_t cell : geo::list_cells(geometry))
      values.push_back(Value::make_int64(cell));
  }
  return values;
}

query::ValueBounds find_derived_bounds(const IndexField& field, const query::MatchNode& predicate) {
  if (!field.is_geospatial()) {
    if (predicate.kind != MatchKind::text || !predicate.operands->search->is_indexed()) return {};
    std::vector<std::string> points;
    for (const std::string& term : predicate.operands->search->get_index_terms())
      points.push_back(document::encode_key(Value::make_string(term)));
    return query::ValueBounds::from_points(std::move(points));
  }
  if (predicate.kind != MatchKind::region && predicate.kind != MatchKind::near) return {};
  const query::MatchOperands& operands = *predicate.operands;
  std::vector<document::KeyInterval> intervals;
  for (const auto [first, end] : geo::list_cell_ranges(
           operands.region ? operands.region->get_boxes() : operands.proximity->list_boxes()))
    intervals.push_back({document::encode_key(Value::make_int64(first)),
                         document::encode_key(Value::make_int64(end))});
  return query::ValueBounds::from_intervals(std::move(intervals));
}

Status check_required_indexes(const query::MatchNode& filter,
                              std::span<const query::IndexSpecification> indexes) {
  for (const query::MatchNode& predicate : query::get_conjuncts(filter)) {
    if (predicate.kind == MatchKind::text)
      RETURN_IF_ERROR(check_text_index(*predicate.operands->search, indexes));
    if (predicate.kind == MatchKind::any_of) {
      for (const query::MatchNode& branch : predicate.children)
        RETURN_IF_ERROR(check_required_indexes(branch, indexes));
    }
    if (predicate.kind != MatchKind::near) continue;
    const bool is_planar = predicate.operands->proximity->unit == geo::Proximity::Unit::planar;
    const auto serves_predicate = [&](const IndexField& field) {
      return field.path == predicate.path &&
             (is_planar ? field.derivation == IndexField::Derivation::planar_cells
                        : field.is_geospatial());
    };
    if (std::ranges::any_of(indexes, [&](const query::IndexSpecification& index) {
          return !index.is_hidden && std::ranges::any_of(index.fields, serves_predicate);
        })) {
      continue;
    }
    // Parse Server creates the index when it reads these words.
    return make_error(no_query_execution_plans,
                      "unable to find index for $geoNear query: field={} needs a {} index",
                      predicate.path, is_planar ? "2d" : "2dsphere");
  }
  return {};
}

}  // namespace waybill::shard
