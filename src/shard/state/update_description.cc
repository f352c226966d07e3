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
// Changed and appended elements are not counted while their paths take a small part of the array's
// size. The log and the event would otherwise hold all of a large array for each long $push.
constexpr std::size_t array_bytes_per_path_byte = 16;
// An element's index and its location in the change record.
constexpr std::size_t element_record_bytes = 16;

// Each function returns false if its container must be reported whole.
class Comparison {
 public:
  Comparison(DocumentView old_document, DocumentView new_document,
             std::span<const std::size_t> assigned_offsets,
             std::span<const std::size_t> rewritten_offsets)
      : old_begin_(old_document.bytes().data()),
        new_begin_(new_document.bytes().data()),
        assigned_offsets_(assigned_offsets),
        rewritten_offsets_(rewritten_offsets) {}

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
  // Describes changed and appended elements by index.
  bool compare_arrays(DocumentView old_array, DocumentView new_array) {
    const bool is_rewritten = is_listed(rewritten_offsets_, old_array.as_array_value());
    const std::size_t max_uncounted_count = old_array.bytes().size() / array_bytes_per_path_byte /
                                            (path_.size() + element_record_bytes);
    std::size_t changed_count = 0;
    std::size_t replaced_bytes = 0;
    const auto add_element = [&](ValueView old_value, const Field& new_element) {
      // If most of the array has changed, the paths would only make its event larger.
      replaced_bytes += old_value.payload().size();
      if (changed_count++ < max_uncounted_count &&
          (old_value.is_missing() || replaced_bytes <= old_array.bytes().size() / 2)) {
        ++uncounted_change_count_;
      }
      return add_change(new_element.name, old_value, new_element.value);
    };
    auto new_element = new_array.begin();
    for (const Field& old_element : old_array) {
      if (new_element == new_array.end()) return false;
      if (!old_element.value.is_identical(new_element->value)) {
        if (is_rewritten && changed_count > 0) return false;
        if (!add_element(old_element.value, *new_element)) return false;
      } else if (old_element.name == new_element->name) {
        add_common_span(old_element, *new_element);
      }
      ++new_element;
    }
    for (; new_element != new_array.end(); ++new_element) {
      if (!add_element({}, *new_element)) return false;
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

  bool is_listed(std::span<const std::size_t> offsets, ValueView old_value) const {
    const auto offset = static_cast<std::size_t>(old_value.payload().data() - old_begin_);
    return std::ranges::binary_search(offsets, offset);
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
        old_value.type() == new_value.type() && !is_listed(assigned_offsets_, old_value) &&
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
  std::span<const std::size_t> rewritten_offsets_;
  // Of the container that is being compared, with a trailing dot.
  std::string path_;
  FieldChanges changes_;
  std::size_t uncounted_change_count_ = 0;
  CommonSpans spans_;
};

}  // namespace

std::optional<UpdateDescription> describe_update(DocumentView old_document,
                                                 DocumentView new_document,
                                                 std::span<const std::size_t> assigned_offsets,
                                                 std::span<const std::size_t> rewritten_offsets) {
  Comparison comparison(old_document, new_document, assigned_offsets, rewritten_offsets);
  if (!comparison.compare_documents(old_document, new_document)) return std::nullopt;
  return comparison.take_description();
}

}  // namespace waybill::shard
