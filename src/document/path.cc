#include "document/path.h"

#include <algorithm>
#include <charconv>

namespace waybill::document {
namespace {

constexpr std::size_t max_index_digits = 10;

}  // namespace

bool is_plain_path(std::string_view path) {
  constexpr std::string_view::size_type not_found = std::string_view::npos;
  return !path.empty() && path.front() != '$' && path.front() != '.' && path.back() != '.' &&
         path.find("..") == not_found && path.find(".$") == not_found &&
         std::ranges::count(path, '.') < max_stored_depth;
}

std::optional<std::uint32_t> parse_array_index(std::string_view component) {
  if (component.size() > max_index_digits) return std::nullopt;
  if (component.size() > 1 && component.front() == '0') return std::nullopt;
  std::uint32_t index = 0;
  const char* end = component.data() + component.size();
  const auto [position, error] = std::from_chars(component.data(), end, index);
  if (error != std::errc() || position != end) return std::nullopt;
  return index;
}

std::optional<IndexedPath> parse_indexed_path(std::string_view path) {
  const auto [head, tail] = split_path(path.substr(0, max_index_digits + 1));
  const std::optional<std::uint32_t> index = parse_array_index(head);
  if (!index) return std::nullopt;
  return IndexedPath{*index, tail ? std::optional(path.substr(head.size() + 1)) : std::nullopt};
}

ValueView get_array_element(DocumentView array, std::size_t index) {
  for (const Field& field : array) {
    if (index-- == 0) return field.value;
  }
  return {};
}

}  // namespace waybill::document
