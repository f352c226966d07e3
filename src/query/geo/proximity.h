#pragma once

// $near and $nearSphere. As a condition they only limit the distance. The router adds the order: a
// sort whose field has the same operators as its value.

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "query/geo/geometry.h"

namespace waybill::query::geo {

struct Proximity {
  enum class Unit : std::uint8_t { meters, radians, planar };

  struct Location {
    double distance = 0;
    ValueView value;
  };

  // Requires has_near_operator(operators).
  static Result<Proximity> parse(DocumentView operators);

  // Returns the nearest valid geometry at `path`. Charges match steps.
  std::optional<Location> find_nearest(DocumentView document, std::string_view path) const;
  bool matches(DocumentView document, std::string_view path) const;
  // Every match meets one of these.
  std::vector<Box> list_boxes() const;
  // Returns the length of one degree in the unit.
  double get_degree_length() const;

  Point center;
  Unit unit = Unit::meters;
  double min_distance = 0;
  double max_distance = std::numeric_limits<double>::infinity();
};

bool has_near_operator(ValueView condition);

// Returns the conjunct of `filter` with such an operator. Its value is missing if there is none.
Field find_near_condition(DocumentView filter);

// Returns the sort that the filter's $near implies, or no bytes.
std::string make_near_sort(DocumentView filter);

// Returns `filter` with a further $maxDistance for its $near.
std::string limit_near_distance(DocumentView filter, double max_distance);

}  // namespace waybill::query::geo
