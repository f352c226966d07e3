#include "shard/state/log_entry.h"

#include "base/bytes.h"

namespace waybill::shard {
namespace {

constexpr char format_version = 1;
constexpr std::size_t header_bytes = 9;

std::string_view get_value_bytes(const Mutation& mutation) {
  if (mutation.kind == MutationKind::patch) return mutation.patch;
  return mutation.value ? std::string_view(*mutation.value) : std::string_view();
}

}  // namespace

std::size_t get_encoded_size(const Mutation& mutation) {
  return header_bytes + mutation.key.size() + get_value_bytes(mutation).size();
}

std::string begin_payload(std::size_t mutation_bytes) {
  std::string payload;
  payload.reserve(1 + mutation_bytes);
  payload.push_back(format_version);
  return payload;
}

void append_mutation(std::string& payload, const Mutation& mutation) {
  const std::string_view value = get_value_bytes(mutation);
  payload.push_back(static_cast<char>(mutation.kind));
  append_little_endian(payload, static_cast<std::uint32_t>(mutation.key.size()));
  append_little_endian(payload, static_cast<std::uint32_t>(value.size()));
  payload.append(mutation.key).append(value);
}

Result<std::vector<Mutation>> decode_payload(std::string_view payload) {
  if (!payload.starts_with(format_version)) {
    return make_error(ErrorCode::unsupported_format,
                      "shard log entry has format version 0x{}, expected {}",
                      to_hex(payload.substr(0, 1)), int{format_version});
  }
  payload.remove_prefix(1);
  std::vector<Mutation> mutations;
  mutations.reserve(2);
  while (payload.size() >= header_bytes) {
    const auto kind = static_cast<MutationKind>(payload[0]);
    const std::size_t key_size = load_little_endian<std::uint32_t>(payload.data() + 1);
    const std::size_t value_size = load_little_endian<std::uint32_t>(payload.data() + 5);
    const std::size_t size = header_bytes + key_size + value_size;
    const bool is_known = kind >= MutationKind::put && kind <= MutationKind::patch;
    if (!is_known || key_size == 0 || size > payload.size()) break;

    Mutation& mutation = mutations.emplace_back();
    mutation.kind = kind;
    mutation.key = payload.substr(header_bytes, key_size);
    const std::string_view value = payload.substr(size - value_size, value_size);
    if (kind == MutationKind::patch) {
      mutation.patch = value;
    } else if (kind != MutationKind::remove) {
      mutation.value = storage::make_value(std::string(value));
    }
    payload.remove_prefix(size);
  }
  if (!payload.empty()) {
    return make_error(ErrorCode::corruption, "mutation {} of a shard log entry is malformed",
                      mutations.size());
  }
  return mutations;
}

}  // namespace waybill::shard
