#include "bench/uri.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <charconv>

#include "runtime/network.h"

namespace waybill::bench {
namespace {

constexpr std::string_view scheme = "mongodb://";
using Parts = std::pair<std::string, std::string>;

Parts split_once(const std::string& text, char delimiter) {
  return absl::StrSplit(text, absl::MaxSplits(delimiter, 1));
}

Result<std::string> decode_percent(std::string_view text) {
  std::string decoded;
  for (std::size_t index = 0; index < text.size(); ++index) {
    auto byte = static_cast<unsigned char>(text[index]);
    if (byte == '%') {
      const std::string_view digits = text.substr(index + 1, 2);
      if (digits.size() != 2 ||
          std::from_chars(digits.begin(), digits.end(), byte, 16).ptr != digits.end()) {
        return make_error(ErrorCode::failed_to_parse, "--uri has an invalid percent escape");
      }
      index += 2;
    }
    decoded += static_cast<char>(byte);
  }
  return decoded;
}

Status apply_option(Uri& uri, const std::string& name, const std::string& value) {
  const std::string lowercase_name = absl::AsciiStrToLower(name);
  if ((lowercase_name == "tls" || lowercase_name == "ssl") &&
      (value == "true" || value == "false")) {
    uri.uses_tls = value == "true";
  } else if (lowercase_name == "tlscafile") {
    uri.uses_tls = true;
    uri.tls_ca_file = value;
  } else if (lowercase_name == "authsource") {
    uri.authentication_database = value;
  } else if (lowercase_name != "authmechanism" || value != "SCRAM-SHA-256") {
    return make_error(ErrorCode::invalid_options,
                      "--uri option {} or its value is not supported; supported: tls, tlsCAFile, "
                      "authSource, authMechanism=SCRAM-SHA-256",
                      name);
  }
  return {};
}

}  // namespace

Result<Uri> parse_uri(const std::string& text) {
  if (!text.starts_with(scheme)) {
    return make_error(ErrorCode::failed_to_parse, "--uri must start with {}", scheme);
  }
  Uri uri;
  std::string remainder = text.substr(scheme.size());
  if (const std::size_t at = remainder.rfind('@'); at != std::string::npos) {
    const auto [user, password] = split_once(remainder.substr(0, at), ':');
    ASSIGN_OR_RETURN(uri.user, decode_percent(user));
    ASSIGN_OR_RETURN(uri.password, decode_percent(password));
    remainder.erase(0, at + 1);
  }
  const auto [location, query] = split_once(remainder, '?');
  const auto [hosts, database] = split_once(location, '/');
  if (!database.empty()) uri.authentication_database = database;
  uri.addresses = absl::StrSplit(hosts, ',');
  for (std::string& address : uri.addresses) {
    if (address.ends_with(']') || address.find(':') == std::string::npos) address += ":27017";
    RETURN_IF_ERROR(parse_address(address));
  }
  const std::vector<std::string> options = absl::StrSplit(query, '&', absl::SkipEmpty());
  for (const std::string& option : options) {
    const auto [name, encoded_value] = split_once(option, '=');
    ASSIGN_OR_RETURN(const std::string value, decode_percent(encoded_value));
    RETURN_IF_ERROR(apply_option(uri, name, value));
  }
  return uri;
}

}  // namespace waybill::bench
