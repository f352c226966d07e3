#include "shard/state/update_description.h"

#include <algorithm>
#include <vector>

namespace waybill::shard {
namespace {

using document::DocumentView;
using document::Field;
using document::ValueView;

// These bound the time of a comparison and the size of a change record.
constexpr std::size_t max_change_count = 256;
constexpr std::size_t max_path_bytes = 1024;

// Each function returns false if its container must be reported whole.
class Comparison {
 public:
  bool compare_documents(DocumentView old_document, DocumentView new_document) {
    auto old_field = old_document.begin();
    auto new_field = new_document.begin();
    std::vector<std::string_view> removed_names;
    // Updates keep the order of the fields that remain, and append the new ones.
    for (; old_field != old_document.end(); ++old_field) {
      const bool is_kept = new_field != new_document.end() && new_field->name == old_field->name;
      if (!compare_field(old_field->name, old_field->value,
                         is_kept ? new_field->value : ValueView())) {
        return false;
      }
      if (is_kept) {
        ++new_field;
      } else {
        removed_names.push_back(old_field->name);
      }
    }
    for (; new_field != new_document.end(); ++new_field) {
      if (std::ranges::count(removed_names, new_field->name) > 0) return false;
      if (!compare_field(new_field->name, {}, new_field->value)) return false;
    }
    return true;
  }

  FieldChanges take_changes() { return std::move(changes_); }

 private:
  // Describes appended elements and a change of one element. Any other change shifts elements.
  bool compare_arrays(DocumentView old_array, DocumentView new_array) {
    std::optional<std::pair<ValueView, Field>> changed;
    auto new_element = new_array.begin();
    for (const auto& [index, old_value] : old_array) {
      if (new_element == new_array.end()) return false;
      if (!old_value.is_identical(new_element->value)) {
        if (changed) return false;
        changed.emplace(old_value, *new_element);
      }
      ++new_element;
    }
    if (changed && !compare_field(changed->second.name, changed->first, changed->second.value)) {
      return false;
    }
    for (; new_element != new_array.end(); ++new_element) {
      if (!compare_field(new_element->name, {}, new_element->value)) return false;
    }
    return true;
  }

  bool compare_field(std::string_view name, ValueView old_value, ValueView new_value) {
    if (old_value.is_identical(new_value)) return true;
    const bool is_ambiguous = name.empty() || name.find('.') != std::string_view::npos;
    if (is_ambiguous || path_.size() + name.size() > max_path_bytes) return false;
    const std::size_t parent_size = path_.size();
    const std::size_t change_count = changes_.size();
    path_.append(name).push_back('.');
    const bool is_described =
        old_value.type() == new_value.type() &&
        (old_value.is_document()
             ? compare_documents(old_value.as_document(), new_value.as_document())
             : old_value.is_array() &&
                   compare_arrays(old_value.as_document(), new_value.as_document()));
    if (!is_described) {
      changes_.resize(change_count);
      changes_.push_back({path_.substr(0, path_.size() - 1), new_value});
    }
    path_.resize(parent_size);
    return changes_.size() <= max_change_count;
  }

  // Of the container that is being compared, with a trailing dot.
  std::string path_;
  FieldChanges changes_;
};

}  // namespace

std::optional<FieldChanges> describe_update(DocumentView old_document, DocumentView new_document) {
  Comparison comparison;
  if (!comparison.compare_documents(old_document, new_document)) return std::nullopt;
  return comparison.take_changes();
}

}  // namespace waybill::shard
