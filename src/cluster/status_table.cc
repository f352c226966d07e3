#include "cluster/status_table.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/trim.hpp>
#include <vector>

#include "document/json.h"

namespace waybill::cluster {
namespace {

using document::DocumentView;
using document::ValueView;

struct Column {
  std::string_view title;
  std::string_view field;
};
constexpr std::array columns{Column{"NAME", "name"},     Column{"SHARD", "shard"},
                             Column{"STATE", "state"},   Column{"ADDRESS", "address"},
                             Column{"PID", "pid"},       Column{"HTTP", "metrics_port"},
                             Column{"TERM", "term"},     Column{"APPLIED", "applied_index"},
                             Column{"LAG_MS", "lag_ms"}, Column{"RELEASE", "release"}};

std::string format_cell(ValueView value) {
  if (value.is_string()) return std::string(value.as_string());
  return value.is_integer() ? std::to_string(value.to_int64()) : "";
}

std::string format_note(DocumentView node) {
  const ValueView total = node.get("rebuild_total_bytes");
  const ValueView copied = node.get("rebuild_copied_bytes");
  if (total.is_integer() && copied.is_integer()) {
    return fmt::format("copied {} of {} MiB", copied.to_int64() / mebibyte,
                       total.to_int64() / mebibyte);
  }
  if (node.get("pid").is_null()) return "not running";
  if (node.get("damage").is_string()) return "damaged data: " + format_cell(node.get("damage"));
  const std::string waiting_for = format_cell(node.get("waiting_for"));
  if (!waiting_for.empty()) return "waiting for " + waiting_for;
  if (node.get("error").is_string()) return format_cell(node.get("error"));
  return node.get("non_voting").is_boolean() ? "non-voting" : "";
}

std::string format_cluster_line(DocumentView status) {
  const std::string version = format_cell(status.get("cluster_version"));
  if (version.empty()) return {};
  const std::string uuid = format_cell(status.get("cluster_uuid"));
  return fmt::format("cluster_version={}{}{}\n", version,
                     uuid.empty() ? "" : " cluster_uuid=", uuid);
}

}  // namespace

std::string format_status_table(DocumentView status) {
  std::vector<std::vector<std::string>> rows(1);
  for (const Column& column : columns) rows.front().emplace_back(column.title);
  rows.front().emplace_back("NOTE");
  const ValueView nodes = status.get("nodes");
  for (const document::Field& node : nodes.is_array() ? nodes.as_document() : DocumentView()) {
    if (!node.value.is_document()) continue;
    std::vector<std::string>& row = rows.emplace_back();
    for (const Column& column : columns) {
      row.push_back(format_cell(node.value.as_document().get(column.field)));
    }
    row.push_back(format_note(node.value.as_document()));
  }

  std::vector<std::string> lines(rows.size());
  for (std::size_t column = 0; column < rows.front().size(); ++column) {
    std::size_t width = 0;
    for (std::size_t row = 1; row < rows.size(); ++row) {
      width = std::max(width, rows[row][column].size());
    }
    if (width == 0) continue;
    width = std::max(width, rows.front()[column].size());
    for (std::size_t row = 0; row < rows.size(); ++row) {
      lines[row] += fmt::format("{:{}}  ", rows[row][column], width);
    }
  }
  std::string text;
  for (const std::string& line : lines) text += boost::trim_right_copy(line) + '\n';
  text += format_cluster_line(status);
  const ValueView differences = status.get("setting_differences");
  for (const auto& [index, difference] :
       differences.is_array() ? differences.as_document() : DocumentView()) {
    text += fmt::format("differs: {}\n", format_cell(difference));
  }
  for (const std::string& warning : list_problems(status, "warning")) {
    text += fmt::format("warning: {}\n", warning);
  }
  const std::string uri = format_cell(status.get("uri"));
  return uri.empty() ? text : text + uri + '\n';
}

std::vector<std::string> list_problems(DocumentView status, std::string_view severity) {
  std::vector<std::string> messages;
  const ValueView problems = status.get("problems");
  for (const auto& [index, problem] :
       problems.is_array() ? problems.as_document() : DocumentView()) {
    if (problem.is_document() && format_cell(problem.as_document().get("severity")) == severity) {
      messages.push_back(format_cell(problem.as_document().get("message")));
    }
  }
  return messages;
}

}  // namespace waybill::cluster
