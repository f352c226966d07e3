#include "node/setting_parser.h"

#include <algorithm>
#include <boost/algorithm/string.hpp>
#include <charconv>
#include <cmath>
#include <optional>

#include "base/cluster_uuid.h"
#include "base/local_path.h"
#include "node/toml.h"
#include "runtime/network.h"

namespace waybill::node {
namespace {

constexpr std::pair<std::string_view, std::uint64_t> byte_units[] = {
    {"TiB", 1024 * gibibyte}, {"GiB", gibibyte}, {"MiB", mebibyte}, {"KiB", kibibyte}};
// Keeps products and sums of settings far from overflow.
constexpr double max_integer = 1ULL << 53;
constexpr double max_milliseconds = 365 * 24 * 3600e3;
constexpr std::string_view settings_format_version = "1";

Error make_value_error(std::string_view expected, std::string_view text) {
  return make_error(ErrorCode::bad_value, "expected {}, got '{}'", expected, text);
}

template <typename Number>
std::optional<Number> parse_number(std::string_view text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  return number;
}

// Parses "HH:MM".
std::optional<std::chrono::minutes> parse_time_of_day(std::string_view text) {
  if (text.size() != 5 || text[2] != ':') return std::nullopt;
  const auto hours = parse_number<unsigned>(text.substr(0, 2));
  const auto minutes = parse_number<unsigned>(text.substr(3));
  if (!hours || !minutes || *hours >= 24 || *minutes >= 60) return std::nullopt;
  return std::chrono::minutes(*hours * 60 + *minutes);
}

// Parses `text` into a field, which keeps its value on failure.
struct FieldParser {
  const Setting& setting;
  std::string_view text;

  Status check_bounds(double number, double type_maximum) const {
    const double maximum = std::min(setting.maximum, type_maximum);
    if (number >= setting.minimum && number <= maximum) return {};
    if (number > maximum) return make_value_error(fmt::format("at most {}", maximum), text);
    return make_value_error(fmt::format("at least {}", setting.minimum), text);
  }

  Status operator()(std::string* field) const {
    *field = text;
    return {};
  }

  Status operator()(Setting::Name field) const {
    RETURN_IF_ERROR(validate_name(text));
    return (*this)(field.value);
  }

  Status operator()(Setting::Uuid field) const {
    if (!is_cluster_uuid(text)) {
      return make_error(ErrorCode::bad_value,
                        "expected the UUID that 'waybill cluster init' has printed, got '{}'",
                        text);
    }
    return (*this)(field.value);
  }

  Status operator()(Setting::Address field) const {
    std::string address(text);
    if (parse_number<std::uint64_t>(text)) address.insert(0, "127.0.0.1:");
    if (!address.empty()) RETURN_IF_ERROR(parse_address(address));
    *field.value = std::move(address);
    return {};
  }

  Status operator()(Setting::Path field) const {
    RETURN_IF_ERROR(validate_local_path(text));
    return (*this)(field.value);
  }

  Status operator()(bool* field) const {
    if (text != "true" && text != "false") return make_value_error("true or false", text);
    *field = text == "true";
    return {};
  }

  template <std::unsigned_integral Integer>
  Status operator()(Integer* field) const {
    const auto number = parse_number<std::uint64_t>(text);
    if (!number) return make_value_error("a non-negative integer", text);
    RETURN_IF_ERROR(check_bounds(
        double(*number), std::min(max_integer, double(std::numeric_limits<Integer>::max()))));
    *field = static_cast<Integer>(*number);
    return {};
  }

  Status operator()(Setting::Bytes field) const {
    std::string_view digits = text;
    std::uint64_t unit_bytes = 1;
    for (const auto& [suffix, bytes] : byte_units) {
      if (!text.ends_with(suffix)) continue;
      digits.remove_suffix(suffix.size());
      if (digits.ends_with(' ')) digits.remove_suffix(1);
      unit_bytes = bytes;
    }
    const auto number = parse_number<std::uint64_t>(digits);
    if (!number) return make_value_error("an integer with an optional KiB, MiB, GiB or TiB", text);
    RETURN_IF_ERROR(check_bounds(double(*number) * double(unit_bytes), max_integer));
    *field.value = *number * unit_bytes;
    return {};
  }

  Status operator()(double* field) const {
    const auto number = parse_number<double>(text);
    if (!number || !std::isfinite(*number)) return make_value_error("a number", text);
    RETURN_IF_ERROR(check_bounds(*number, max_integer));
    *field = *number;
    return {};
  }

  Status operator()(Duration* field) const {
    double milliseconds = 0;
    RETURN_IF_ERROR((*this)(&milliseconds));
    RETURN_IF_ERROR(check_bounds(milliseconds, max_milliseconds));
    *field = Duration(std::llround(milliseconds * 1e6));
    return {};
  }

  Status operator()(LogLevel* field) const {
    for (auto level = LogLevel::debug; level <= LogLevel::off; level = get_successor(level)) {
      if (text != get_level_name(level)) continue;
      *field = level;
      return {};
    }
    return make_value_error("debug, info, warning, error or off", text);
  }

  Status operator()(replication::ReplicaSet* field) const {
    ASSIGN_OR_RETURN(*field, parse_members(text));
    return {};
  }

  Status operator()(config::DailyWindow* field) const {
    config::DailyWindow window;
    if (!text.empty()) {
      const std::size_t separator = text.find('-');
      const auto start = parse_time_of_day(text.substr(0, separator));
      const auto end = parse_time_of_day(text.substr(separator + 1));
      if (!start || !end || *start == *end)
        return make_value_error("two different times as HH:MM-HH:MM", text);
      window = {*start, *end};
    }
    *field = window;
    return {};
  }
};

struct FieldFormatter {
  std::string operator()(const auto* field) const { return fmt::to_string(*field); }
  std::string operator()(Setting::Name field) const { return *field.value; }
  std::string operator()(Setting::Uuid field) const { return *field.value; }
  std::string operator()(Setting::Address field) const { return *field.value; }
  std::string operator()(Setting::Path field) const { return *field.value; }
  std::string operator()(Duration* field) const { return fmt::to_string(*field / 1.0ms); }
  std::string operator()(LogLevel* field) const { return std::string(get_level_name(*field)); }

  std::string operator()(Setting::Bytes field) const {
    for (const auto& [suffix, bytes] : byte_units) {
      if (*field.value >= bytes && *field.value % bytes == 0) {
        return fmt::format("{}{}", *field.value / bytes, suffix);
      }
    }
    return fmt::to_string(*field.value);
  }

  std::string operator()(config::DailyWindow* field) const {
    if (field->start == field->end) return {};
    return fmt::format("{:02}:{:02}-{:02}:{:02}", field->start / 1h, field->start.count() % 60,
                       field->end / 1h, field->end.count() % 60);
  }

  std::string operator()(replication::ReplicaSet* field) const {
    std::vector<std::string> members;
    for (const auto& member : field->members()) {
      members.push_back(member.name() + "=" + member.address());
    }
    return boost::join(members, ",");
  }
};

Error name_setting(std::string_view name, const Error& error) {
  return make_error(ErrorCode::invalid_options, "setting '{}': {}", name, error.message);
}

Status apply_toml_value(Settings& settings, std::string_view name, const toml::node& value) {
  const Result<std::string> text = format_toml_value(value);
  if (!text.ok()) return name_setting(name, text.error());
  if (name != "format_version") return apply_setting(settings, name, *text);
  if (*text == settings_format_version) return {};
  return name_setting(name, make_value_error(settings_format_version, *text));
}

}  // namespace

Status apply_setting(Settings& settings, std::string_view name, std::string_view value) {
  for (const auto list_settings : {list_identity_settings, list_tuning_settings}) {
    for (const Setting& setting : list_settings(settings)) {
      if (setting.name == name) return apply_setting(setting, value);
    }
  }
  return make_error(ErrorCode::invalid_options,
                    "unknown setting '{}'; 'waybill settings' lists all settings", name);
}

Status apply_setting(const Setting& setting, std::string_view value) {
  const Status status = std::visit(FieldParser{setting, value}, setting.field);
  return status.ok() ? status : name_setting(setting.name, status.error());
}

Status apply_assignment(Settings& settings, std::string_view assignment) {
  const std::size_t separator = assignment.find('=');
  if (separator == std::string_view::npos) return make_value_error("NAME=VALUE", assignment);
  return apply_setting(settings, assignment.substr(0, separator), assignment.substr(separator + 1));
}

Status apply_settings_text(Settings& settings, std::string_view text, const std::string& path) {
  ASSIGN_OR_RETURN(const toml::table table, parse_toml(text, path));
  for (const auto& [key, value] : table) {
    const Status status = apply_toml_value(settings, key.str(), value);
    if (!status.ok()) return locate_error(status.error().message, path, value);
  }
  return {};
}

std::string format_setting(const Setting& setting) {
  return std::visit(FieldFormatter{}, setting.field);
}

Result<replication::ReplicaSet> parse_members(std::string_view text) {
  std::vector<std::string> elements;
  boost::split(elements, text, boost::is_any_of(","));
  replication::ReplicaSet replica_set;
  for (std::string& element : elements) {
    boost::trim(element);
    const std::size_t separator = element.find('=');
    if (separator == std::string::npos) return make_value_error("name=host:port", element);
    replication::Member member;
    member.set_name(element.substr(0, separator));
    member.set_address(element.substr(separator + 1));
    RETURN_IF_ERROR(validate_name(member.name()));
    RETURN_IF_ERROR(parse_address(member.address()));
    for (const replication::Member& other : replica_set.members()) {
      if (other.name() == member.name() || other.address() == member.address()) {
        return make_value_error("distinct names and addresses", text);
      }
    }
    *replica_set.add_members() = std::move(member);
  }
  return replica_set;
}

}  // namespace waybill::node
