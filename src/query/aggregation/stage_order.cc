#include "query/aggregation/stage_order.h"

#include <algorithm>
#include <deque>
#include <map>

#include "document/builder.h"
#include "document/path.h"
#include "query/aggregation/stage_analysis.h"
#include "query/aggregation/stage_list.h"

namespace waybill::query {
namespace {

// The search takes time in proportion to the product of these.
constexpr std::size_t max_reordered_stage_count = 128;
constexpr std::size_t max_moved_condition_count = 128;

// One conjunct of a $match.
struct Condition {
  Field field;
  // The number of stages that precede it.
  std::size_t position = 0;
};

bool is_join(const Field& stage) { return stage.name == "$lookup" || stage.name == "$graphLookup"; }

bool has_expression(const Field& condition) {
  const auto& [name, value] = condition;
  if (name != "$and" && name != "$or" && name != "$nor") return name == "$expr";
  return std::ranges::any_of(value.as_document(), [](const Field& clause) {
    return std::ranges::any_of(clause.value.as_document(), has_expression);
  });
}

void add_conjuncts(DocumentView filter, std::vector<Condition>& conditions) {
  for (const Field& field : filter) {
    if (field.name != "$and") {
      conditions.push_back({field});
      continue;
    }
    for (const Field& clause : field.value.as_document())
      add_conjuncts(clause.value.as_document(), conditions);
  }
}

// True if a value satisfies `condition` only by itself or by one of its elements being in a set of
// scalars. A regular expression can tell apart the strings that a collation puts in one group.
bool selects_scalars(ValueView condition) {
  const auto is_scalar = [](ValueView value) {
    return !value.is_container() && !value.is_nullish() && value.type() != BsonType::min_key &&
           value.type() != BsonType::max_key && value.type() != BsonType::regex;
  };
  if (!condition.is_document()) return is_scalar(condition);
  const DocumentView operators = condition.as_document();
  return !operators.empty() && std::ranges::all_of(operators, [&](const Field& field) {
    const auto& [name, operand] = field;
    if (name == "$in") return std::ranges::all_of(operand.as_document(), is_scalar, &Field::value);
    return (name == "$eq" || name == "$gt" || name == "$gte" || name == "$lt" || name == "$lte") &&
           is_scalar(operand);
  });
}

class StageSequence {
 public:
  void append_stages(std::span<const Field> stages) {
    for (; !stages.empty(); stages = stages.subspan(1)) {
      const Field& stage = stages.front();
      if (stages_.size() >= max_reordered_stage_count) {
        stages_.push_back({stage});
      } else if (stage.name == "$match") {
        append_match(stage);
      } else if (stage.name == "$sort") {
        insert_stage(find_sort_position(stage, get_needed_count(stages.subspan(1)).has_value()),
                     stage);
      } else if (stage.name == "$skip" || stage.name == "$limit") {
        insert_stage(find_count_position(), stage);
      } else {
        insert_stage(stages_.size(), stage);
      }
    }
  }

  std::vector<Field> list_stages() const {
    std::vector<Field> stages;
    stages.reserve(stages_.size());
    for (const Entry& entry : stages_) stages.push_back(entry.stage);
    return stages;
  }

 private:
  struct Entry {
    Field stage;
    StageEffect effect;
  };

  void insert_stage(std::size_t position, const Field& stage) {
    stages_.insert(stages_.begin() + static_cast<std::ptrdiff_t>(position),
                   {stage, find_stage_effect(stage)});
  }

  // A sort with a limit can use an index, or spares the stages that it passes most documents.
  std::size_t find_sort_position(const Field& sort, bool has_limit) const {
    std::size_t position = stages_.size();
    for (; position > 0; --position) {
      const auto& [stage, effect] = stages_[position - 1];
      const auto is_preserved = [&](const Field& key) {
        return stages_[position - 1].effect.preserves_field(document::split_path(key.name).head);
      };
      if (!effect.is_one_to_one || stage.name == "$sort" || (!has_limit && !is_join(stage)) ||
          !std::ranges::all_of(sort.value.as_document(), is_preserved)) {
        break;
      }
    }
    return position;
  }

  // Without a sort or a join to reach, transformations stay ahead, where the shards run them.
  std::size_t find_count_position() const {
    std::size_t position = stages_.size();
    for (std::size_t index = stages_.size(); index > 0; --index) {
      const auto& [stage, effect] = stages_[index - 1];
      if (stage.name == "$sort" || stage.name == "$skip" || stage.name == "$limit") return index;
      if (!effect.is_one_to_one) break;
      if (is_join(stage)) position = index - 1;
    }
    return position;
  }

  // Moves `condition` from its position to the earliest one, with its path there.
  void advance_condition(Condition& condition) {
    // An expression can fail, so it must see no document that it did not see before.
    const bool can_fail = has_expression(condition.field);
    FieldSet fields;
    fields.add_condition(condition.field);
    for (std::size_t index = condition.position; index > 0 && !fields.has_all; --index) {
      const auto& [stage, effect] = stages_[index - 1];
      if (can_fail && !effect.is_one_to_one) return;
      if (stage.name == "$match") continue;
      const std::string_view head = document::split_path(condition.field.name).head;
      const auto is_preserved = std::bind_front(&StageEffect::preserves_field, &effect);
      if (const auto copy = effect.copied_fields.find(head); copy != effect.copied_fields.end()) {
        fields.names = {copy->second};
        condition.field.name = storage_.emplace_back(
            std::string(copy->second).append(condition.field.name.substr(head.size())));
      } else if (effect.fields.has_all || !std::ranges::all_of(fields.names, is_preserved)) {
        return;
      }
      condition.position = index - 1;
    }
  }

  // Returns a condition that the input of a group satisfies if the group satisfies `condition`.
  std::optional<Condition> derive_group_condition(const Condition& condition) const {
    std::size_t position = condition.position;
    while (position > 0 && stages_[position - 1].stage.name == "$match") --position;
    if (position == 0 || condition.field.name != "_id" || !selects_scalars(condition.field.value))
      return std::nullopt;
    const auto& [name, operand] = stages_[position - 1].stage;
    if (name != "$group") return std::nullopt;
    const std::optional<std::string_view> path = find_field_path(operand.as_document().get("_id"));
    if (!path || path->starts_with('$')) return std::nullopt;
    return Condition{{*path, condition.field.value}, position - 1};
  }

  void append_match(const Field& stage) {
    std::vector<Condition> conditions;
    add_conjuncts(stage.value.as_document(), conditions);
    const std::size_t end = stages_.size();
    if (conditions.size() > max_moved_condition_count) return insert_stage(end, stage);
    std::size_t last_position = 0;
    std::vector<Condition> derived_conditions;
    for (Condition& condition : conditions) {
      condition.position = end;
      advance_condition(condition);
      last_position = std::max(last_position, condition.position);
      if (std::optional<Condition> derived = derive_group_condition(condition))
        advance_condition(derived_conditions.emplace_back(*derived));
    }
    std::map<std::size_t, document::Builder, std::greater<>> filters;
    for (const auto& [field, position] : conditions) {
      // The other conditions may be what keeps an expression from failing.
      filters[has_expression(field) ? last_position : position].append_field(field);
    }
    for (const auto& [field, position] : derived_conditions) filters[position].append_field(field);
    if (filters.size() == 1 && filters.contains(end)) return insert_stage(end, stage);
    for (auto& [position, filter] : filters)
      insert_stage(position,
                   {"$match", DocumentView(storage_.emplace_back(filter.finish())).as_value()});
  }

  std::vector<Entry> stages_;
  // Of new filters and paths.
  std::deque<std::string> storage_;
};

}  // namespace

std::string reorder_stages(std::span<const Field> stages) {
  StageSequence sequence;
  sequence.append_stages(stages);
  return encode_stages(sequence.list_stages());
}

}  // namespace waybill::query
