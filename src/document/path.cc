#include "document/path.h"

#include <algorithm>
#include <charconv>

namespace waybill::document {

bool is_plain_path(std::string_view path) {
  constexpr std::string_view::size_type not_found = std::string_view::npos;
  return !path.empty() && path.front() != '$' && path.front() != '.' && path.back() != '.' &&
         path.find("..") == not_found && path.find(".$") == not_found &&
         std::ranges::count(path, '.') < max_stored_depth;
}

std::optional<std::uint32_t> parse_array_index(std::string_view component) {
  if (component.size() > 1 && component.front() == '0') return std::nullopt;
  std::uint32_t index = 0;
  const char* end = component.data() + component.size();
  const auto [position, error] = std::from_chars(component.data(), end, index);
  if (error != std::errc() || position != end) return std::nullopt;
  return index;
}

ValueView get_array_element(DocumentView array, std::size_t index) {
  for (const Field& field : array) {
    if (index-- == 0) return field.value;
  }
  return {};
}

}  // namespace waybill::document
