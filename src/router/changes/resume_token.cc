#include "router/changes/resume_token.h"

#include <charconv>

#include "document/builder.h"

namespace waybill::router {
namespace {

constexpr unsigned format_version = 1;

std::string format_position(const ResumeToken& token) {
  const std::string statement =
      token.statement_number == 0
          ? ""
          : fmt::format("{:08X}{:08X}", ResumeToken::statement_group, token.statement_number);
  return fmt::format("{:02X}{:016X}{}{:08X}{:08X}{:02X}", format_version, to_underlying(token.time),
                     statement, token.source_id, token.ordinal, int{token.is_invalidation});
}

std::string format_history(const ResumeToken& token) {
  std::string text = fmt::format("{:016X}", token.config_set_id);
  if (token.recovery_time != HybridTime{})
    text += fmt::format("{:016X}", to_underlying(token.recovery_time));
  return text;
}

std::uint64_t consume_digits(std::string_view& text, std::size_t digit_count) {
  const std::string_view digits = text.substr(0, digit_count);
  text.remove_prefix(digits.size());
  std::uint64_t value = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), value, 16);
  return value;
}

}  // namespace

Result<ResumeToken> ResumeToken::parse(document::DocumentView token) {
  const document::ValueView data = token.get("_data");
  if (!data.is_string())
    return make_error(ErrorCode{40647}, "a resume token must have the string field _data");
  const std::string_view text = data.as_string();
  if (text.empty() || text.size() % 2 != 0 ||
      text.find_first_not_of("0123456789ABCDEFabcdef") != std::string_view::npos)
    return make_error(ErrorCode::failed_to_parse, "the _data of a resume token is not hexadecimal");
  const document::ValueView history = token.get("_history");
  const std::string_view history_text = history.is_string() ? history.as_string() : "";
  std::string_view rest = text;
  std::string_view history_rest = history_text;
  consume_digits(rest, 2);
  const auto consume_number = [&] { return static_cast<std::uint32_t>(consume_digits(rest, 8)); };
  ResumeToken parsed{HybridTime{consume_digits(rest, 16)}, consume_number()};
  if (parsed.source_id == statement_group) {
    parsed.statement_number = consume_number();
    parsed.source_id = consume_number();
  }
  parsed.ordinal = consume_number();
  parsed.is_invalidation = consume_digits(rest, 2) != 0;
  parsed.config_set_id = consume_digits(history_rest, 16);
  parsed.recovery_time = HybridTime{consume_digits(history_rest, 16)};
  const bool is_history_valid =
      history.is_missing() || (parsed.config_set_id != 0 && format_history(parsed) == history_text);
  if (format_position(parsed) == text && parsed.time != HybridTime{} && is_history_valid)
    return parsed;
  return make_error(
      ErrorCode::invalid_resume_token,
      "the resume token is not the _id of a Waybill change event of format version {}",
      format_version);
}

std::string ResumeToken::to_document() const {
  document::Builder token;
  token.append_string("_data", format_position(*this));
  if (config_set_id != 0) token.append_string("_history", format_history(*this));
  return token.finish();
}

HybridTime ResumeToken::get_complete_time() const {
  return source_id == no_source_id ? time : HybridTime{to_underlying(time) - 1};
}

}  // namespace waybill::router
