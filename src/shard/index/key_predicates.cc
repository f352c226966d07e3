#include "shard/index/key_predicates.h"

#include "query/match/match_node.h"

namespace waybill::shard {
namespace {

using query::MatchKind;

// Decodes the fields of an index key from left to right.
class KeyReader {
 public:
  KeyReader(const Index& index, std::string_view key)
      : fields_(index.get_specification().fields), remaining_key_(key) {}

  // Requires a `field_index` that is not below that of the last call.
  Status advance_to_field(std::size_t field_index) {
    for (; next_index_ <= field_index; ++next_index_) {
      std::string_view encoded = remaining_key_;
      if (fields_[next_index_].direction == document::Direction::descending) {
        complement_.assign(encoded);
        for (char& byte : complement_) byte = static_cast<char>(~byte);
        encoded = complement_;
      }
      ASSIGN_OR_RETURN(value_, document::consume_key(encoded));
      remaining_key_.remove_prefix(remaining_key_.size() - encoded.size());
    }
    return {};
  }

  document::ValueView get_value() const { return value_; }
  std::size_t get_remaining_bytes() const { return remaining_key_.size(); }

 private:
  std::span<const query::IndexField> fields_;
  std::string_view remaining_key_;
  std::size_t next_index_ = 0;
  document::Value value_;
  std::string complement_;
};

}  // namespace

std::optional<std::string_view> find_key_predicate_path(const query::MatchNode& predicate) {
  switch (predicate.kind) {
    case MatchKind::all_of:
    case MatchKind::any_of:
    case MatchKind::none_of: {
      std::optional<std::string_view> path;
      for (const query::MatchNode& child : predicate.children) {
        const std::optional<std::string_view> child_path = find_key_predicate_path(child);
        if (!child_path || (path && path != child_path)) return std::nullopt;
        path = child_path;
      }
      return path;
    }
    case MatchKind::equal:
    case MatchKind::less_or_equal:
    case MatchKind::less:
    case MatchKind::greater:
    case MatchKind::greater_or_equal:
    case MatchKind::regex:
    case MatchKind::modulo:
    case MatchKind::in:
    case MatchKind::bits_all_set:
    case MatchKind::bits_all_clear:
    case MatchKind::bits_any_set:
    case MatchKind::bits_any_clear:
      return predicate.path;
    default:
      return std::nullopt;
  }
}

Result<bool> match_key_predicates(const ScanPlan& plan, std::string_view entry) {
  KeyReader reader(*plan.index, entry);
  for (const auto& [field_index, predicate] : plan.key_predicates) {
    RETURN_IF_ERROR(reader.advance_to_field(field_index));
    ASSIGN_OR_RETURN(const bool is_match,
                     query::MatchEvaluator().match_field_value(*predicate, reader.get_value()));
    if (!is_match) return false;
  }
  return true;
}

Result<std::string_view> find_distinct_prefix(const ScanPlan& plan, std::string_view entry) {
  KeyReader reader(*plan.index, entry);
  RETURN_IF_ERROR(reader.advance_to_field(plan.distinct_field_count - 1));
  if (reader.get_value().is_null() && !plan.merges_distinct_nulls) return std::string_view();
  return entry.substr(0, entry.size() - reader.get_remaining_bytes());
}

}  // namespace waybill::shard
