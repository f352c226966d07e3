#include "query/path_values.h"

#include "document/builder.h"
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

// Advances every cursor, and returns ArrayPaths::array_mask.
Result<std::uint32_t> advance_cursors(PathCursors& cursors, ValueView& array, bool& has_array) {
  std::uint32_t array_mask = 0;
  for (std::size_t index = 0; index < cursors.size(); ++index) {
    PathCursor& cursor = cursors[index];
    if (advance_cursor(cursor)) has_array = true;
    if (!cursor.value.is_array() || !cursor.is_expandable) continue;
    if (array_mask != 0 && array.payload().data() != cursor.value.payload().data()) {
      return make_error(ErrorCode::cannot_index_parallel_arrays, "cannot index parallel arrays");
    }
    array = cursor.value;
    array_mask |= 1U << index;
  }
  return array_mask;
}

PathCursor enter_element(ValueView element, std::optional<std::string_view> suffix) {
  return {!suffix || element.is_document() ? element : ValueView(), suffix, false};
}

PathCursors make_cursors(DocumentView document, std::span<const std::string_view> paths) {
  PathCursors cursors;
  for (const std::string_view path : paths) cursors.push_back({document.as_value(), path});
  return cursors;
}

Status append_rows(PathCursors cursors, PathValues& result) {
  ValueView array;
  ASSIGN_OR_RETURN(const std::uint32_t array_mask,
                   advance_cursors(cursors, array, result.has_array));
  if (array_mask == 0) {
    for (const PathCursor& cursor : cursors) result.cells.push_back(cursor.value);
    return {};
  }
  result.has_array = true;
  const auto expand_element = [&](ValueView element) {
    for (std::size_t index = 0; index < cursors.size(); ++index) {
      if ((array_mask >> index & 1) == 0) continue;
      cursors[index] = enter_element(element, cursors[index].remaining_path);
    }
    return append_rows(cursors, result);
  };
  if (array.as_document().empty()) return expand_element(document::undefined_value);
  for (const Field& element : array.as_document()) {
    RETURN_IF_ERROR(expand_element(element.value));
  }
  return {};
}

void add_leaf_values(ValueView value, std::optional<std::string_view> path, bool expands_last_array,
                     std::vector<ValueView>& values) {
  if (!path && value.is_array() && expands_last_array) {
    for (const Field& element : value.as_document()) values.push_back(element.value);
  } else if (!path) {
    if (!value.is_missing()) values.push_back(value);
  } else if (value.is_document() || (value.is_array() && document::parse_indexed_path(*path))) {
    const auto [child, tail] = document::find_first_component(value.as_document(), *path);
    add_leaf_values(child, tail, expands_last_array, values);
  } else if (value.is_array()) {
    for (const auto& [index, element] : value.as_document()) {
      if (element.is_document()) add_leaf_values(element, path, expands_last_array, values);
    }
  }
}

// Sets a value at a path.
struct PathWriter {
  void write_fields(DocumentView fields, std::string_view path);

  void write_parent(std::string_view name, ValueView parent, std::string_view path) {
    if (parent.is_array() && enters_arrays) {
      output.begin_array(name);
      for (const Field& element : parent.as_document()) {
        if (output.size() <= max_bytes) write_parent("", element.value, path);
      }
    } else {
      output.begin_document(name);
      write_fields(parent.is_document() ? parent.as_document() : DocumentView(), path);
    }
    output.end_nested();
  }

  ValueView value;
  bool enters_arrays = false;
  // The result is incomplete if it is larger.
  std::size_t max_bytes = SIZE_MAX;
  document::Builder output;
};

void PathWriter::write_fields(DocumentView fields, std::string_view path) {
  const auto [name, tail] = document::split_path(path);
  std::string_view following = fields.get_element_bytes();
  auto field = fields.begin();
  while (field != fields.end() && field->name != name) ++field;
  const bool exists = field != fields.end();
  const std::size_t preceding_size =
      exists ? static_cast<std::size_t>(field->get_bytes().data() - following.data())
             : following.size();
  output.append_element_bytes(following.substr(0, preceding_size));
  following.remove_prefix(preceding_size + (exists ? field->get_bytes().size() : 0));
  if (tail) {
    write_parent(name, field->value, *tail);
  } else {
    output.append_value(name, value);
  }
  output.append_element_bytes(following);
}

}  // namespace

bool has_numeric_component(std::string_view path) {
  const auto [head, tail] = document::split_path(path);
  return document::parse_array_index(head) || (tail && has_numeric_component(*tail));
}

std::vector<ValueView> list_leaf_values(DocumentView document, std::string_view path,
                                        bool expands_last_array) {
  std::vector<ValueView> values;
  add_leaf_values(document.as_value(), path, expands_last_array, values);
  return values;
}

std::string replace_path_value(DocumentView document, std::string_view path, ValueView value) {
  PathWriter writer{value};
  writer.write_fields(document, path);
  return writer.output.finish();
}

Result<std::string> set_path_value(DocumentView document, std::string_view path, ValueView value,
                                   std::size_t max_bytes) {
  PathWriter writer{value, /*enters_arrays=*/true, max_bytes};
  writer.write_fields(document, path);
  std::string result = writer.output.finish();
  RETURN_IF_ERROR(check_result_size(result, max_bytes));
  return result;
}

Result<PathValues> extract_path_values(DocumentView document,
                                       std::span<const std::string_view> paths) {
  PathValues result;
  RETURN_IF_ERROR(append_rows(make_cursors(document, paths), result));
  return result;
}

Result<ArrayPaths> find_array_paths(DocumentView document,
                                    std::span<const std::string_view> paths) {
  PathCursors cursors = make_cursors(document, paths);
  ArrayPaths result;
  bool has_array = false;
  ASSIGN_OR_RETURN(result.array_mask, advance_cursors(cursors, result.array, has_array));
  for (std::size_t index = 0; index < cursors.size(); ++index) {
    const bool is_expanded = (result.array_mask >> index & 1) != 0;
    if (is_expanded) result.suffixes.push_back(cursors[index].remaining_path);
    result.cells.push_back(is_expanded ? ValueView() : cursors[index].value);
  }
  return result;
}

Status append_element_rows(ValueView element, const PathSuffixes& suffixes, PathValues& result) {
  if (!element.is_document()) {
    for (const auto& suffix : suffixes) result.cells.push_back(suffix ? ValueView() : element);
    return {};
  }
  PathCursors cursors;
  for (const auto& suffix : suffixes) cursors.push_back(enter_element(element, suffix));
  return append_rows(std::move(cursors), result);
}

}  // namespace waybill::query
