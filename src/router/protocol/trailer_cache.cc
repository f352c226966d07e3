#include "router/protocol/trailer_cache.h"

#include <cstring>

#include "document/validation.h"

namespace waybill::router {
namespace {

constexpr std::size_t max_entry_count = 8;
constexpr std::size_t max_trailer_bytes = 512;
// Once the cache is full. A prime, so that no short cycle of commands hides one of them.
constexpr std::uint64_t requests_per_replacement = 61;
constexpr std::size_t length_prefix_bytes = 4;
constexpr std::size_t session_id_bytes = 16;

// Returns the bytes from the first shared field on, or none unless all those fields are shared and
// distinct.
std::string_view find_trailer(DocumentView body) {
  const char* start = nullptr;
  absl::InlinedVector<std::string_view, 8> names;
  auto field = body.begin();
  // A command's name can be that of a shared field.
  if (is_shared_field(field->name)) return {};
  for (++field; field != body.end(); ++field) {
    const bool is_shared = is_shared_field(field->name);
    if (start == nullptr && is_shared) start = field->get_bytes().data();
    if (start == nullptr) continue;
    if (!is_shared || std::ranges::count(names, field->name) > 0) return {};
    names.push_back(field->name);
  }
  return start == nullptr ? std::string_view() : std::string_view(start, body.bytes().end());
}

}  // namespace

bool TrailerCache::Entry::adopt_values(std::string_view trailer) {
  const auto copy_value = [&](std::size_t offset, std::size_t byte_count) {
    if (offset != 0) std::memcpy(&bytes[offset], &trailer[offset], byte_count);
  };
  copy_value(session_id_offset, session_id_bytes);
  // A negative number differs in the last byte.
  copy_value(transaction_number_offset, sizeof(std::int64_t) - 1);
  copy_value(cluster_time_offset, sizeof(HybridTime));
  copy_value(after_time_offset, sizeof(HybridTime));
  return bytes == trailer;
}

const TrailerCache::Entry* TrailerCache::find_entry(std::string_view body) {
  for (Entry& entry : entries_) {
    if (body.size() <= length_prefix_bytes + entry.bytes.size()) continue;
    const std::string_view trailer = body.substr(body.size() - entry.bytes.size());
    if (load_little_endian<std::uint64_t>(trailer.data()) == entry.first_bytes &&
        entry.adopt_values(trailer)) {
      return &entry;
    }
  }
  return nullptr;
}

bool TrailerCache::parse_known_request(const wire::Message& message, Request& request) {
  const Entry* entry =
      message.op_code == wire::OpCode::message ? find_entry(message.body) : nullptr;
  if (entry == nullptr) return false;
  const std::size_t trailer_offset = message.body.size() - entry->bytes.size();
  const char* trailer = message.body.data() + trailer_offset;
  if (!document::has_valid_first_elements(message.body, trailer_offset) ||
      !validate_sequences(message).ok() ||
      !parse_own_fields(DocumentView(message.body), trailer, request)) {
    return false;
  }
  static_cast<SharedFields&>(request) = entry->fields;
  request.sequences = message.sequences;
  request.database = {trailer + entry->database_offset, entry->fields.database.size()};
  if (entry->session_id_offset != 0)
    request.session_id = {trailer + entry->session_id_offset, session_id_bytes};
  if (const std::size_t offset = entry->transaction_number_offset; offset != 0)
    request.transaction_number = load_little_endian<std::int64_t>(trailer + offset);
  if (const std::size_t offset = entry->cluster_time_offset; offset != 0)
    request.cluster_time = load_little_endian<HybridTime>(trailer + offset);
  if (const std::size_t offset = entry->after_time_offset; offset != 0)
    request.read.after_time = load_little_endian<HybridTime>(trailer + offset);
  return true;
}

void TrailerCache::observe_request(const wire::Message& message, const Request& request) {
  if (entries_.size() == max_entry_count && ++observed_count_ % requests_per_replacement != 0)
    return;
  if (message.op_code != wire::OpCode::message ||
      !request.unsatisfiable_write_concern.is_missing()) {
    return;
  }
  const DocumentView body = request.body;
  const std::string_view trailer = find_trailer(body);
  if (trailer.empty() || trailer.size() > max_trailer_bytes) return;
  const auto get_offset = [&](std::string_view value) {
    return static_cast<std::uint16_t>(value.empty() ? 0 : value.data() - trailer.data());
  };
  const ValueView number = body.get("txnNumber");
  // The shortest trailer, which is $db with one character, has 12 bytes.
  Entry entry{load_little_endian<std::uint64_t>(trailer.data()),
              std::string(trailer),
              get_offset(request.database),
              get_offset(request.session_id),
              get_offset(number.type() == BsonType::int64 ? number.payload() : ""),
              get_offset(body.get_path("$clusterTime.clusterTime").payload()),
              get_offset(body.get_path("readConcern.afterClusterTime").payload()),
              request};
  if (entries_.size() < max_entry_count) return entries_.push_back(std::move(entry));
  entries_[next_replaced_index_++ % max_entry_count] = std::move(entry);
}

}  // namespace waybill::router
