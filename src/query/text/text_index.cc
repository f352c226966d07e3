#include "query/text/text_index.h"

#include <algorithm>

#include "document/json.h"
#include "document/path.h"

namespace waybill::query::text {
namespace {

constexpr std::string_view wildcard = "$**";
constexpr double max_weight = 99'999;
constexpr std::size_t max_path_bytes = kibibyte;

template <typename... Arguments>
Error refuse_index(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(ErrorCode::cannot_create_index, format, std::forward<Arguments>(arguments)...);
}

bool is_text_field(const Field& field) {
  return field.value.is_string() && field.value.as_string() == "text";
}

Status read_string_option(DocumentView specification, std::string_view name, std::string& target) {
  const ValueView value = specification.get(name);
  if (value.is_missing()) return {};
  if (!value.is_string())
    return make_error(ErrorCode::type_mismatch, "The field '{}' must be a string", name);
  target = value.as_string();
  return {};
}

}  // namespace

Result<TextIndex> TextIndex::parse(DocumentView specification) {
  TextIndex index;
  for (const Field& field : specification.get("key").as_document()) {
    if (is_text_field(field) && field.name != term_field)
      index.weights_[std::string(field.name)] = 1;
  }
  RETURN_IF_ERROR(index.parse_weights(specification.get("weights")));
  RETURN_IF_ERROR(
      read_string_option(specification, "default_language", index.default_language_name_));
  RETURN_IF_ERROR(read_string_option(specification, "language_override", index.language_field_));
  index.default_language_ = find_language(index.default_language_name_);
  if (index.default_language_ == nullptr)
    return refuse_index("default_language={} is not supported",
                        document::format_value(specification.get("default_language")));
  if (!document::is_plain_path(index.language_field_) ||
      index.language_field_.find('.') != std::string::npos)
    return refuse_index("language_override must be the name of a field");
  const ValueView version = specification.get("textIndexVersion");
  if (version.is_number() && version.to_exact_int64() != 3)
    return refuse_index("textIndexVersion={} is not supported", document::format_value(version));
  return index;
}

Status TextIndex::parse_weights(ValueView weights) {
  if (weights.is_string() && weights.as_string() == wildcard) {
    weights_[std::string(wildcard)] = 1;
  } else if (!weights.is_missing() && !weights.is_document()) {
    return make_error(ErrorCode::type_mismatch, "The field 'weights' must be an object");
  }
  for (const auto& [path, weight] :
       weights.is_document() ? weights.as_document() : DocumentView()) {
    if (!weight.is_number() || !(weight.to_double() >= 1 && weight.to_double() <= max_weight))
      return refuse_index("the weight of '{}' must be a number from 1 to {}", path, max_weight);
    weights_[std::string(path)] = static_cast<std::int32_t>(weight.to_int64());
  }
  for (const auto& [path, weight] : weights_) {
    if (path.size() >= max_path_bytes || (path != wildcard && !document::is_plain_path(path)))
      return refuse_index("invalid text field '{}'", path);
  }
  return weights_.empty() ? refuse_index("a text index requires a field") : Status();
}

void TextIndex::append_options(document::Builder& specification) const {
  specification.begin_document("weights");
  for (const auto& [path, weight] : weights_) specification.append_int32(path, weight);
  specification.end_nested()
      .append_string("default_language", default_language_name_)
      .append_string("language_override", language_field_)
      .append_int32("textIndexVersion", 3);
}

bool TextIndex::has_language_field() const {
  return std::ranges::any_of(weights_, [&](const auto& weight) {
    return weight.first == language_field_ || weight.first.ends_with("." + language_field_);
  });
}

Result<std::vector<TextIndex::IndexedString>> TextIndex::list_strings(DocumentView document) const {
  std::vector<IndexedString> strings;
  RETURN_IF_ERROR(add_fields(document, "", default_language_, strings));
  return strings;
}

Status TextIndex::add_fields(DocumentView fields, const std::string& prefix,
                             const Language* language, std::vector<IndexedString>& strings) const {
  if (const ValueView name = fields.get(language_field_); !name.is_missing()) {
    language = name.is_string() ? find_language(name.as_string()) : nullptr;
    if (language == nullptr) {
      return make_error(ErrorCode{name.is_string() ? 17262 : 17261},
                        "language override unsupported: {}={}", language_field_,
                        document::format_value(name));
    }
    const auto weight = weights_.find(prefix.substr(0, max_path_bytes) + language_field_);
    if (weight != weights_.end() && !weights_.contains(std::string(wildcard)))
      strings.push_back(
          {name.as_string(), static_cast<double>(weight->second), language, /*has_entries=*/false});
  }
  // Bounds the copies under a wildcard; parse_weights refuses a longer path.
  for (const auto& [name, value] : fields) {
    if (name == language_field_ || (!value.is_string() && !value.is_container())) continue;
    if (name.find('.') != std::string_view::npos && !weights_.contains(std::string(wildcard)))
      continue;
    RETURN_IF_ERROR(
        add_value(value, prefix.substr(0, max_path_bytes).append(name.substr(0, max_path_bytes)),
                  language, strings));
  }
  return {};
}

Status TextIndex::add_value(ValueView value, const std::string& path, const Language* language,
                            std::vector<IndexedString>& strings) const {
  const bool has_wildcard = weights_.begin()->first == wildcard;
  const auto weight = weights_.find(path);
  if (value.is_string() && (has_wildcard || weight != weights_.end()))
    strings.push_back(
        {value.as_string(), weight != weights_.end() ? weight->second : 1.0, language});
  if (value.is_array()) {
    for (const auto& [index, element] : value.as_document()) {
      if (has_wildcard || !element.is_array())
        RETURN_IF_ERROR(add_value(element, path, language, strings));
    }
  }
  if (!value.is_document()) return {};
  const std::string prefix = path + ".";
  const auto next = weights_.lower_bound(prefix);
  const bool has_indexed_field =
      has_wildcard || (next != weights_.end() && next->first.starts_with(prefix));
  return has_indexed_field ? add_fields(value.as_document(), prefix, language, strings) : Status();
}

bool is_text_option(std::string_view name) {
  return name == "weights" || name == "default_language" || name == "language_override";
}

bool has_text_field(DocumentView key_pattern) {
  return std::ranges::any_of(key_pattern, is_text_field);
}

Result<std::string> normalize_key_pattern(DocumentView key_pattern) {
  document::Builder normalized;
  bool has_text = false;
  bool has_suffix = false;
  for (const Field& field : key_pattern) {
    if (field.name == weight_field) continue;
    if (!is_text_field(field)) {
      if (field.name == term_field)
        return refuse_index("a text index cannot have the field {}", term_field);
      normalized.append_field(field);
      has_suffix = has_text;
    } else if (has_suffix) {
      return refuse_index("the text fields of an index must be adjacent");
    } else if (!std::exchange(has_text, true)) {
      normalized.append_string(term_field, "text").append_int32(weight_field, 1);
    }
  }
  return normalized.finish();
}

}  // namespace waybill::query::text
