#include "shard/state/update_description.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace waybill::shard {
namespace {

using document::DocumentView;
using document::ValueView;

// These bound the time of a comparison and the size of a change record.
constexpr std::size_t max_change_count = 256;
constexpr std::size_t max_path_bytes = 1024;
// The changes within a container are not counted if they are smaller than it, and their paths take
// a small part of its size. The log and the event would otherwise hold all of a large array for a
// few changes, and an event that also has the document could exceed the size limit.
constexpr std::size_t container_bytes_per_path_byte = 4;
// What a change record or an event needs for a change, beside its path and its value.
constexpr std::size_t change_overhead_bytes = 10;

// The sums over the changes so far.
struct ChangeTotals {
  std::size_t counted_change_count = 0;
  // With change_overhead_bytes.
  std::size_t path_bytes = 0;
  std::size_t value_bytes = 0;
};

// The new version of a container that is being compared.
struct Container {
  std::size_t byte_count = 0;
  ChangeTotals initial_totals;
};

// Each function returns false if its container must be reported whole.
class Comparison {
 public:
  Comparison(DocumentView old_document, DocumentView new_document,
             const query::UpdateOffsets& offsets)
      : old_begin_(old_document.bytes().data()),
        new_begin_(new_document.bytes().data()),
        new_end_(new_begin_ + new_document.bytes().size()),
        offsets_(offsets) {}

  bool compare_documents(DocumentView old_document, DocumentView new_document) {
    const Container container{new_document.bytes().size(), totals_};
    auto new_field = new_document.begin();
    std::vector<std::string_view> removed_names;
    // Updates keep the order of the fields that remain, and append the new ones.
    for (auto old_field = old_document.begin(); old_field != old_document.end();) {
      if (new_field == new_document.end() || new_field->name != old_field->name) {
        if (!add_change(container, old_field->name, old_field->value, {})) return false;
        removed_names.push_back(old_field->name);
        ++old_field;
        continue;
      }
      if (skip_copied_run(old_field, new_field)) continue;
      if (is_unchanged(old_field->value, new_field->value)) {
        add_common_span(old_field->get_bytes(), new_field->get_bytes());
      } else if (!add_change(container, old_field->name, old_field->value, new_field->value)) {
        return false;
      }
      ++old_field;
      ++new_field;
    }
    for (; new_field != new_document.end(); ++new_field) {
      if (std::ranges::count(removed_names, new_field->name) > 0) return false;
      if (!add_change(container, new_field->name, {}, new_field->value)) return false;
    }
    return true;
  }

  UpdateDescription take_description() { return {std::move(changes_), std::move(spans_)}; }

 private:
  // Moves both iterators past the next of UpdateOffsets::copied_runs, if they are at its start.
  bool skip_copied_run(DocumentView::Iterator& old_field, DocumentView::Iterator& new_field) {
    if (next_run_ == offsets_.copied_runs.size()) return false;
    const auto [offset, size] = offsets_.copied_runs[next_run_];
    const std::string_view old_run(old_begin_ + offset, size);
    if (old_run.data() != old_field->get_bytes().data()) return false;
    ++next_run_;
    // With a repeated field name, the new field may be the copy of another one.
    const std::string_view new_rest(new_field->get_bytes().data(), new_end_);
    if (!new_rest.starts_with(old_run)) return false;
    add_common_span(old_run, new_rest.substr(0, size));
    old_field = DocumentView::Iterator(old_run.data() + size);
    new_field = DocumentView::Iterator(new_rest.data() + size);
    return true;
  }

  // True if an element after the given ones differs between the arrays.
  bool has_later_change(DocumentView::Iterator old_element,
                        DocumentView::Iterator new_element) const {
    while (++old_element != std::default_sentinel && ++new_element != std::default_sentinel) {
      if (!is_unchanged(old_element->value, new_element->value)) return true;
    }
    return false;
  }

  // True if `new_array` begins with all of a nonempty `old_array`, whose elements then need no
  // parsing.
  bool is_unchanged_prefix(DocumentView old_array, DocumentView new_array) const {
    const std::size_t offset = get_offset(old_array.as_array_value());
    const auto next_modified = std::ranges::upper_bound(offsets_.modified, offset);
    return !old_array.empty() &&
           (next_modified == offsets_.modified.end() ||
            *next_modified > offset + old_array.bytes().size()) &&
           new_array.get_element_bytes().starts_with(old_array.get_element_bytes());
  }

  // Describes changed and appended elements by index.
  bool compare_arrays(DocumentView old_array, DocumentView new_array) {
    const Container container{new_array.bytes().size(), totals_};
    const bool is_rewritten = is_listed(offsets_.rewritten, old_array.as_array_value());
    auto new_element = new_array.begin();
    auto old_element = old_array.begin();
    if (is_unchanged_prefix(old_array, new_array)) {
      const std::string_view old_bytes = old_array.get_element_bytes();
      const std::string_view new_bytes = new_array.get_element_bytes().substr(0, old_bytes.size());
      add_common_span(old_bytes, new_bytes);
      old_element = DocumentView::Iterator(old_bytes.data() + old_bytes.size());
      new_element = DocumentView::Iterator(new_bytes.data() + new_bytes.size());
    }
    for (; old_element != old_array.end(); ++old_element) {
      if (new_element == new_array.end()) return false;
      if (!is_unchanged(old_element->value, new_element->value)) {
        if (is_rewritten && has_later_change(old_element, new_element)) return false;
        if (!add_change(container, new_element->name, old_element->value, new_element->value))
          return false;
      } else if (old_element->name == new_element->name) {
        add_common_span(old_element->get_bytes(), new_element->get_bytes());
      }
      ++new_element;
    }
    for (; new_element != new_array.end(); ++new_element) {
      if (!add_change(container, new_element->name, {}, new_element->value)) return false;
    }
    return true;
  }

  // A container's header separates its spans from all earlier ones, so those stay unchanged.
  void add_common_span(std::string_view old_bytes, std::string_view new_bytes) {
    const CommonSpan span{static_cast<std::size_t>(old_bytes.data() - old_begin_),
                          static_cast<std::size_t>(new_bytes.data() - new_begin_),
                          new_bytes.size()};
    CommonSpan* last = spans_.empty() ? nullptr : &spans_.back();
    if (last != nullptr && last->predecessor_offset + last->size == span.predecessor_offset &&
        last->successor_offset + last->size == span.successor_offset) {
      last->size += span.size;
    } else {
      spans_.push_back(span);
    }
  }

  std::size_t get_offset(ValueView old_value) const {
    return static_cast<std::size_t>(old_value.payload().data() - old_begin_);
  }

  bool is_listed(const query::UpdateOffsets::List& offsets, ValueView old_value) const {
    return std::ranges::binary_search(offsets, get_offset(old_value));
  }

  bool is_unchanged(ValueView old_value, ValueView new_value) const {
    // The bound is inclusive because a null has an empty payload.
    const auto next_modified = std::ranges::lower_bound(offsets_.modified, get_offset(old_value));
    return (next_modified == offsets_.modified.end() ||
            *next_modified > get_offset(old_value) + old_value.payload().size()) &&
           old_value.is_identical(new_value);
  }

  bool has_small_changes(const Container& container) const {
    const std::size_t path_bytes = totals_.path_bytes - container.initial_totals.path_bytes;
    const std::size_t value_bytes = totals_.value_bytes - container.initial_totals.value_bytes;
    return path_bytes <= container.byte_count / container_bytes_per_path_byte &&
           path_bytes + value_bytes <= container.byte_count;
  }

  // Returns true if it has added the changes within the value.
  bool compare_containers(ValueView old_value, ValueView new_value) {
    if (old_value.type() != new_value.type() || !old_value.is_container() ||
        is_listed(offsets_.assigned, old_value) ||
        (is_listed(offsets_.modified, old_value) && old_value.is_identical(new_value))) {
      return false;
    }
    return old_value.is_document()
               ? compare_documents(old_value.as_document(), new_value.as_document())
               : compare_arrays(old_value.as_document(), new_value.as_document());
  }

  // Requires values that are not unchanged.
  bool add_change(const Container& parent, std::string_view name, ValueView old_value,
                  ValueView new_value) {
    const bool is_ambiguous = name.empty() || name.find('.') != std::string_view::npos;
    if (is_ambiguous || path_.size() + name.size() > max_path_bytes) return false;
    const std::size_t parent_size = path_.size();
    const std::size_t change_count = changes_.size();
    const std::size_t span_count = spans_.size();
    const Container value{new_value.payload().size(), totals_};
    path_.append(name).push_back('.');
    if (!compare_containers(old_value, new_value)) {
      while (changes_.size() > change_count) changes_.pop_back();
      while (spans_.size() > span_count) spans_.pop_back();
      changes_.push_back({path_.substr(0, path_.size() - 1), new_value});
      totals_ = value.initial_totals;
      ++totals_.counted_change_count;
      totals_.path_bytes += changes_.back().path.size() + change_overhead_bytes;
      totals_.value_bytes += value.byte_count;
    } else if (has_small_changes(value)) {
      totals_.counted_change_count = value.initial_totals.counted_change_count;
    }
    path_.resize(parent_size);
    return totals_.counted_change_count <= max_change_count || has_small_changes(parent);
  }

  const char* old_begin_;
  const char* new_begin_;
  const char* new_end_;
  const query::UpdateOffsets& offsets_;
  std::size_t next_run_ = 0;
  // Of the container that is being compared, with a trailing dot.
  std::string path_;
  FieldChanges changes_;
  ChangeTotals totals_;
  CommonSpans spans_;
};

}  // namespace

std::optional<UpdateDescription> describe_update(DocumentView old_document,
                                                 DocumentView new_document,
                                                 const query::UpdateOffsets* offsets) {
  const query::UpdateOffsets no_offsets;
  Comparison comparison(old_document, new_document, offsets != nullptr ? *offsets : no_offsets);
  if (!comparison.compare_documents(old_document, new_document)) return std::nullopt;
  return comparison.take_description();
}

}  // namespace waybill::shard
