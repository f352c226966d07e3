#include "query/path_values.h"

#include <optional>

#include "document/path.h"

namespace waybill::query {
namespace {

// The progress of one path: the value reached and the components that remain.
struct PathCursor {
  ValueView value;
  std::optional<std::string_view> remaining_path;
  // False for an array that is itself an element: it is a value and is not expanded again.
  bool is_expandable = true;
};

using PathCursors = absl::InlinedVector<PathCursor, 4>;

// Advances to the end of the path or to an array that must be expanded. Returns true if it passed
// through an array by index.
bool advance_cursor(PathCursor& cursor) {
  bool has_indexed_array = false;
  while (cursor.remaining_path) {
    const std::string_view path = *cursor.remaining_path;
    if (cursor.value.is_document()) {
      const auto [value, tail] = document::find_first_component(cursor.value.as_document(), path);
      cursor = {value, tail};
      continue;
    }
    const auto indexed =
        cursor.value.is_array() ? document::parse_indexed_path(path) : std::nullopt;
    const ValueView element =
        indexed ? document::get_array_element(cursor.value.as_document(), indexed->index)
                : ValueView();
    if (indexed && !element.is_missing()) {
      cursor = {element, indexed->tail, indexed->tail.has_value()};
      has_indexed_array = true;
    } else if (cursor.value.is_array() && cursor.is_expandable) {
      break;
    } else {
      cursor = {};
    }
  }
  return has_indexed_array;
}

Status append_rows(PathCursors cursors, PathValues& result) {
  ValueView array;
  std::uint32_t array_mask = 0;
  for (std::size_t index = 0; index < cursors.size(); ++index) {
    PathCursor& cursor = cursors[index];
    if (advance_cursor(cursor)) result.has_array = true;
    if (!cursor.value.is_array() || !cursor.is_expandable) continue;
    if (array_mask != 0 && array.payload().data() != cursor.value.payload().data()) {
      return make_error(ErrorCode::cannot_index_parallel_arrays, "cannot index parallel arrays");
    }
    array = cursor.value;
    array_mask |= 1U << index;
  }
  if (array_mask == 0) {
    for (const PathCursor& cursor : cursors) result.cells.push_back(cursor.value);
    return {};
  }
  result.has_array = true;
  const auto append_element_rows = [&](ValueView element) {
    for (std::size_t index = 0; index < cursors.size(); ++index) {
      if ((array_mask >> index & 1) == 0) continue;
      const bool ends_here = !cursors[index].remaining_path;
      cursors[index].value = ends_here || element.is_document() ? element : ValueView();
      cursors[index].is_expandable = false;
    }
    return append_rows(cursors, result);
  };
  if (array.as_document().empty()) return append_element_rows(document::undefined_value);
  for (const Field& element : array.as_document()) {
    RETURN_IF_ERROR(append_element_rows(element.value));
  }
  return {};
}

}  // namespace

Result<PathValues> extract_path_values(DocumentView document,
                                       std::span<const std::string_view> paths) {
  PathCursors cursors;
  for (const std::string_view path : paths) cursors.push_back({document.as_value(), path});
  PathValues result;
  RETURN_IF_ERROR(append_rows(std::move(cursors), result));
  return result;
}

}  // namespace waybill::query
