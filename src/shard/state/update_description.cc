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
// Appended elements are not counted while their paths take a small part of the array's size. The
// log would otherwise hold all of a large array for each long $push.
constexpr std::size_t array_bytes_per_path_byte = 16;
// An element's index and its location in the change record.
constexpr std::size_t element_record_bytes = 16;

// Each function returns false if its container must be reported whole.
class Comparison {
 public:
  Comparison(DocumentView old_document, DocumentView new_document,
             std::span<const std::size_t> assigned_offsets)
      : old_begin_(old_document.bytes().data()),
        new_begin_(new_document.bytes().data()),
        assigned_offsets_(assigned_offsets) {}

  bool compare_documents(DocumentView old_document, DocumentView new_document) {
    auto new_field = new_document.begin();
    std::vector<std::string_view> removed_names;
    // Updates keep the order of the fields that remain, and append the new ones.
    for (const Field& old_field : old_document) {
      if (new_field == new_document.end() || new_field->name != old_field.name) {
        if (!add_change(old_field.name, old_field.value, {})) return false;
        removed_names.push_back(old_field.name);
        continue;
      }
      if (old_field.value.is_identical(new_field->value)) {
        add_common_span(old_field, *new_field);
      } else if (!add_change(old_field.name, old_field.value, new_field->value)) {
        return false;
      }
      ++new_field;
    }
    for (; new_field != new_document.end(); ++new_field) {
      if (std::ranges::count(removed_names, new_field->name) > 0) return false;
      if (!add_change(new_field->name, {}, new_field->value)) return false;
    }
    return true;
  }

  UpdateDescription take_description() { return {std::move(changes_), std::move(spans_)}; }

 private:
  // Describes appended elements and a change of one element. Any other change shifts elements.
  bool compare_arrays(DocumentView old_array, DocumentView new_array) {
    std::optional<std::pair<ValueView, Field>> changed;
    auto new_element = new_array.begin();
    for (const Field& old_element : old_array) {
      if (new_element == new_array.end()) return false;
      if (!old_element.value.is_identical(new_element->value)) {
        if (changed) return false;
        changed.emplace(old_element.value, *new_element);
      } else if (old_element.name == new_element->name) {
        add_common_span(old_element, *new_element);
      }
      ++new_element;
    }
    if (changed && !add_change(changed->second.name, changed->first, changed->second.value)) {
      return false;
    }
    const std::size_t max_uncounted_count = old_array.bytes().size() / array_bytes_per_path_byte /
                                            (path_.size() + element_record_bytes);
    for (std::size_t count = 0; new_element != new_array.end(); ++new_element, ++count) {
      if (count < max_uncounted_count) ++uncounted_change_count_;
      if (!add_change(new_element->name, {}, new_element->value)) return false;
    }
    return true;
  }

  // A container's header separates its spans from all earlier ones, so those stay unchanged.
  void add_common_span(const Field& old_field, const Field& new_field) {
    const CommonSpan span{static_cast<std::size_t>(old_field.get_bytes().data() - old_begin_),
                          static_cast<std::size_t>(new_field.get_bytes().data() - new_begin_),
                          new_field.get_bytes().size()};
    CommonSpan* last = spans_.empty() ? nullptr : &spans_.back();
    if (last != nullptr && last->predecessor_offset + last->size == span.predecessor_offset &&
        last->successor_offset + last->size == span.successor_offset) {
      last->size += span.size;
    } else {
      spans_.push_back(span);
    }
  }

  bool is_assigned(ValueView old_value) const {
    const auto offset = static_cast<std::size_t>(old_value.payload().data() - old_begin_);
    return std::ranges::binary_search(assigned_offsets_, offset);
  }

  // Requires values that are not identical.
  bool add_change(std::string_view name, ValueView old_value, ValueView new_value) {
    const bool is_ambiguous = name.empty() || name.find('.') != std::string_view::npos;
    if (is_ambiguous || path_.size() + name.size() > max_path_bytes) return false;
    const std::size_t parent_size = path_.size();
    const std::size_t change_count = changes_.size();
    const std::size_t uncounted_change_count = uncounted_change_count_;
    const std::size_t span_count = spans_.size();
    path_.append(name).push_back('.');
    const bool is_described =
        old_value.type() == new_value.type() && !is_assigned(old_value) &&
        (old_value.is_document()
             ? compare_documents(old_value.as_document(), new_value.as_document())
             : old_value.is_array() &&
                   compare_arrays(old_value.as_document(), new_value.as_document()));
    if (!is_described) {
      changes_.resize(change_count);
      uncounted_change_count_ = uncounted_change_count;
      spans_.resize(span_count);
      changes_.push_back({path_.substr(0, path_.size() - 1), new_value});
    }
    path_.resize(parent_size);
    return changes_.size() <= max_change_count + uncounted_change_count_;
  }

  const char* old_begin_;
  const char* new_begin_;
  std::span<const std::size_t> assigned_offsets_;
  // Of the container that is being compared, with a trailing dot.
  std::string path_;
  FieldChanges changes_;
  std::size_t uncounted_change_count_ = 0;
  CommonSpans spans_;
};

}  // namespace

std::optional<UpdateDescription> describe_update(DocumentView old_document,
                                                 DocumentView new_document,
                                                 std::span<const std::size_t> assigned_offsets) {
  Comparison comparison(old_document, new_document, assigned_offsets);
  if (!comparison.compare_documents(old_document, new_document)) return std::nullopt;
  return comparison.take_description();
}

}  // namespace waybill::shard
