#include "shard/state/log_entry.h"

#include <optional>

#include "base/bytes.h"
#include "base/prefetch.h"

namespace waybill::shard {
namespace {

// Version 2 added consume_fragment, change_record and removals in sorted runs.
constexpr char format_version = 2;
constexpr std::size_t header_bytes = 9;

bool has_known_version(std::string_view payload) {
  return !payload.empty() && payload.front() >= 1 && payload.front() <= format_version;
}

bool has_operand(MutationKind kind) {
  return kind == MutationKind::patch || kind == MutationKind::consume_fragment;
}

std::string_view get_value_bytes(const Mutation& mutation) {
  if (has_operand(mutation.kind)) return mutation.operand;
  return mutation.value ? std::string_view(*mutation.value) : std::string_view();
}

void append_view(std::string& payload, const MutationView& mutation) {
  payload.push_back(static_cast<char>(mutation.kind));
  append_little_endian(payload, static_cast<std::uint32_t>(mutation.key.size()));
  append_little_endian(payload, static_cast<std::uint32_t>(mutation.value.size()));
  payload.append(mutation.key).append(mutation.value);
}

storage::Value copy_value(std::string_view bytes) {
  std::string copy;
  reserve_prefetched(copy, bytes.size());
  return storage::make_value(std::move(copy.append(bytes)));
}

// Removes the first mutation from `bytes`. Returns nullopt if there is no well-formed one.
std::optional<MutationView> consume_mutation(std::string_view& bytes) {
  if (bytes.size() < header_bytes) return std::nullopt;
  const auto kind = static_cast<MutationKind>(bytes[0]);
  const std::size_t key_size = load_little_endian<std::uint32_t>(bytes.data() + 1);
  const std::size_t value_size = load_little_endian<std::uint32_t>(bytes.data() + 5);
  const std::size_t size = header_bytes + key_size + value_size;
  const bool is_known = kind >= MutationKind::put && kind <= MutationKind::put_compressed_run;
  if (!is_known || key_size == 0 || size > bytes.size()) return std::nullopt;
  const MutationView view{kind, bytes.substr(header_bytes, key_size),
                          bytes.substr(size - value_size, value_size)};
  if (is_run(kind) && !storage::SortedRun::is_well_formed(view.value, get_run_format(kind))) {
    return std::nullopt;
  }
  bytes.remove_prefix(size);
  return view;
}

}  // namespace

void visit_changed_keys(const Mutation& mutation,
                        absl::FunctionRef<void(std::string_view key)> visitor) {
  if (has_single_key(mutation.kind)) return visitor(mutation.key);
  if (!is_run(mutation.kind)) return;
  const storage::SortedRun run(mutation.value, get_run_format(mutation.kind));
  for (std::size_t index = 0; index < run.size(); ++index) visitor(run[index].key);
}

std::size_t get_encoded_size(const Mutation& mutation) {
  if (mutation.is_in_fragments) return 0;
  const std::size_t record_bytes =
      mutation.change_record.empty() ? 0 : header_bytes + mutation.change_record.size();
  if (mutation.is_in_run) return record_bytes;
  return header_bytes + mutation.key.size() + get_value_bytes(mutation).size() + record_bytes;
}

std::string begin_payload(std::size_t mutation_bytes) {
  std::string payload;
  reserve_prefetched(payload, 1 + mutation_bytes);
  payload.push_back(format_version);
  return payload;
}

void append_mutation(std::string& payload, const Mutation& mutation) {
  if (mutation.is_in_fragments) return;
  if (!mutation.is_in_run)
    append_view(payload, {mutation.kind, mutation.key, get_value_bytes(mutation)});
  if (!mutation.change_record.empty()) {
    append_view(payload, {MutationKind::change_record, mutation.change_record});
  }
}

std::vector<storage::Value> encode_fragments(std::span<const Mutation> mutations,
                                             std::size_t fragment_bytes) {
  std::size_t mutation_bytes = 0;
  for (const Mutation& mutation : mutations) mutation_bytes += get_encoded_size(mutation);
  std::string payload = begin_payload(mutation_bytes);
  for (const Mutation& mutation : mutations) append_mutation(payload, mutation);
  std::vector<storage::Value> fragments;
  for (std::size_t offset = 0; offset < payload.size(); offset += fragment_bytes) {
    fragments.push_back(storage::make_value(payload.substr(offset, fragment_bytes)));
  }
  return fragments;
}

Result<std::vector<Mutation>> decode_payload(std::string_view payload) {
  std::vector<Mutation> mutations;
  RETURN_IF_ERROR(decode_payload(payload, mutations));
  return mutations;
}

Status decode_payload(std::string_view payload, std::vector<Mutation>& mutations) {
  if (!has_known_version(payload)) {
    return make_error(ErrorCode::unsupported_format,
                      "shard log entry has format version 0x{}, expected at most {}",
                      to_hex(payload.substr(0, 1)), int{format_version});
  }
  payload.remove_prefix(1);
  std::size_t count = 0;
  std::optional<std::size_t> last_put;
  while (const std::optional<MutationView> view = consume_mutation(payload)) {
    if (view->kind == MutationKind::change_record) continue;
    if (count == mutations.size()) mutations.emplace_back();
    Mutation& mutation = mutations[count];
    mutation.kind = view->kind;
    mutation.key = view->key;
    mutation.value.reset();
    mutation.operand = has_operand(view->kind) ? view->value : std::string_view();
    mutation.change_record.clear();
    mutation.is_in_fragments = mutation.is_in_run = false;
    if (!has_operand(view->kind) && view->kind != MutationKind::remove) {
      // The index entries of a document have equal values, so they share one.
      const bool is_repeated = last_put && *mutations[*last_put].value == view->value;
      mutation.value = is_repeated ? mutations[*last_put].value : copy_value(view->value);
      last_put = count;
    }
    ++count;
  }
  mutations.resize(count);
  if (payload.empty()) return {};
  return make_error(ErrorCode::corruption, "mutation {} of a shard log entry is malformed", count);
}

Result<std::vector<MutationView>> view_payload(std::string_view payload) {
  if (payload.starts_with(char{1})) {
    return make_error(ErrorCode::log_trimmed, "an entry of format version 1 has no change records");
  }
  payload.remove_prefix(1);
  std::vector<MutationView> mutations;
  while (const std::optional<MutationView> view = consume_mutation(payload))
    mutations.push_back(*view);
  return mutations;
}

std::optional<MutationView> view_first_mutation(std::string_view payload) {
  if (!has_known_version(payload)) return std::nullopt;
  payload.remove_prefix(1);
  return consume_mutation(payload);
}

bool may_contain_mutation(std::string_view payload,
                          absl::FunctionRef<bool(const MutationView& mutation)> predicate) {
  if (!has_known_version(payload) || payload.starts_with(char{1})) return true;
  payload.remove_prefix(1);
  while (const std::optional<MutationView> view = consume_mutation(payload)) {
    if (predicate(*view)) return true;
  }
  return !payload.empty();
}

void visit_keys(std::string_view payload,
                absl::FunctionRef<void(MutationKind kind, std::string_view key)> visitor) {
  if (!has_known_version(payload)) return;
  payload.remove_prefix(1);
  while (const std::optional<MutationView> view = consume_mutation(payload)) {
    if (view->kind != MutationKind::change_record) visitor(view->kind, view->key);
  }
}

}  // namespace waybill::shard
