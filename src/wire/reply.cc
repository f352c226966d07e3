#include "wire/reply.h"

namespace waybill::wire {

using document::DocumentView;
using document::ValueView;

std::optional<std::int64_t> find_integer(DocumentView reply, std::string_view path) {
  const ValueView value = reply.get_path(path);
  return value.is_number() ? std::optional(value.to_int64()) : std::nullopt;
}

bool has_error_label(DocumentView reply, std::string_view label) {
  const ValueView labels = reply.get("errorLabels");
  if (!labels.is_array()) return false;
  for (const auto& [index, value] : labels.as_document()) {
    if (value.is_string() && value.as_string() == label) return true;
  }
  return false;
}

std::uint64_t get_timestamp(ValueView value) {
  return value.type() == document::BsonType::timestamp ? value.as_timestamp() : 0;
}

void advance_cluster_time(std::string& cluster_time, ValueView candidate) {
  if (!candidate.is_document()) return;
  if (get_timestamp(candidate.as_document().get("clusterTime")) >
      get_timestamp(DocumentView(cluster_time).get("clusterTime"))) {
    cluster_time = candidate.payload();
  }
}

}  // namespace waybill::wire
