#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "document/key_encoding.h"
#include "document/shard_key_pattern.h"
#include "query/query_context.h"

namespace waybill::query {

namespace geo {
struct Proximity;
}  // namespace geo

// A compiled sort specification.
class Sort {
 public:
  struct SortField {
    std::string path;
    document::Direction direction = document::Direction::ascending;
    // If set, the order is that of the distance from its center; see geo/proximity.h.
    std::shared_ptr<const geo::Proximity> proximity;
  };

  // No order. {$natural: 1} has no fields either; it asks for a scan in key order.
  Sort() = default;
  static Result<Sort> compile(DocumentView specification, Collation collation = {});

  bool empty() const { return fields_.empty(); }
  std::span<const SortField> get_fields() const { return fields_; }
  // Then no index has its order.
  bool is_by_distance() const { return !empty() && fields_.front().proximity != nullptr; }
  Collation get_collation() const { return collation_; }

  // Returns bytes whose ascending order is this sort's order. No sort key is a prefix of another,
  // so a document key may be appended to break ties.
  Result<std::string> get_sort_key(DocumentView document) const;

  // Returns the direction in which a scan by document key yields this order, if there is one.
  // The first `fixed_field_count` fields of the key have one value in all scanned documents.
  std::optional<document::Direction> get_scan_direction(const document::ShardKeyPattern& pattern,
                                                        std::size_t fixed_field_count = 0) const;

 private:
  std::vector<SortField> fields_;
  Collation collation_;
};

}  // namespace waybill::query
