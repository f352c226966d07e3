#pragma once

// A shard's log entry is a list of changes to storage keys: effects, never intent. Documents, index
// entries, retry records and ownership all change this way, so every role has one apply path.
//
//   payload  = format_version:u8 mutation*
//   mutation = kind:u8 key_size:u32 value_size:u32 key value     (little-endian)

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "storage/store/sorted_run.h"
#include "storage/types.h"

namespace waybill::shard {

enum class MutationKind : std::uint8_t {
  put = 1,
  // For a key that is unlikely to be read soon; see storage::CachePolicy::bypass.
  put_uncached = 2,
  remove = 3,
  // Removes the keys from `key`, inclusive, to `value`, exclusive.
  remove_range = 4,
  // A put that the log holds as a patch of the key's previous value; see patch.h.
  patch = 5,
  // Applies the storage::SortedRun in `value`; `key` is its first key.
  put_run = 6,
  // Removes a key that the entry with the index `value` (u64) put. The values of all such keys of
  // an entry, concatenated, are a payload whose mutations follow the last; see fragment_log.h.
  consume_fragment = 7,
  // Changes no key. Its key is Mutation::change_record of the preceding mutation.
  change_record = 8,
  // As put_run, for documents in SortedRun::Format::compressed. From ClusterVersion::release_0_3.
  // The entry's change records, if any, belong to the run's documents, in their order.
  put_compressed_run = 9,
};

inline bool is_run(MutationKind kind) {
  return kind == MutationKind::put_run || kind == MutationKind::put_compressed_run;
}

// Requires is_run(kind).
inline storage::SortedRun::Format get_run_format(MutationKind kind) {
  using Format = storage::SortedRun::Format;
  return kind == MutationKind::put_run ? Format::plain : Format::compressed;
}

// False if the mutation affects other keys than its own.
inline bool has_single_key(MutationKind kind) {
  return kind != MutationKind::remove_range && !is_run(kind);
}

struct Mutation {
  MutationKind kind = MutationKind::put;
  std::string key;
  // Null if the key is removed, and for a decoded patch until it is applied.
  storage::Value value;
  // What the log holds in place of `value`, for `patch` and `consume_fragment`.
  std::string operand;
  // For a client's write of a document; see change_record.h. decode_payload omits it.
  std::string change_record;
  // The entry's fragments hold this mutation, so its own payload omits it.
  bool is_in_fragments = false;
  // A compressed run of the entry puts this document, so the payload has only its change_record.
  bool is_in_run = false;
  // With a change_record: the document that it replaces, for snapshots. It is not logged.
  storage::Value old_document;
  // With a change_record, after merge_index_entries: the write's index entries in the encoding of a
  // SortedRun, but in any order. It is not logged.
  storage::Value index_entries;
};

// Visits the storage keys that `mutation` puts or removes one by one.
void visit_changed_keys(const Mutation& mutation,
                        absl::FunctionRef<void(std::string_view key)> visitor);

// Returns the number of bytes that `mutation` adds to a payload.
std::size_t get_encoded_size(const Mutation& mutation);

// Returns a payload without mutations, with capacity for `mutation_bytes` of them.
std::string begin_payload(std::size_t mutation_bytes);
void append_mutation(std::string& payload, const Mutation& mutation);

// Returns the payload of `mutations` in parts of `fragment_bytes`.
std::vector<storage::Value> encode_fragments(std::span<const Mutation> mutations,
                                             std::size_t fragment_bytes);

// Fails with unsupported_format or corruption.
Result<std::vector<Mutation>> decode_payload(std::string_view payload);
// The same, but replaces the elements of `mutations`, and reuses their memory.
Status decode_payload(std::string_view payload, std::vector<Mutation>& mutations);

struct MutationView {
  MutationKind kind;
  std::string_view key;
  std::string_view value;
};

// Returns the mutations of a payload that has been applied, with their change records. Fails with
// log_trimmed if its format version has no change records.
Result<std::vector<MutationView>> view_payload(std::string_view payload);

// Returns nullopt if `payload` has no mutation.
std::optional<MutationView> view_first_mutation(std::string_view payload);

// False if `payload` is well-formed, has change records where it needs them, and has no mutation
// that `predicate` accepts.
bool may_contain_mutation(std::string_view payload,
                          absl::FunctionRef<bool(const MutationView& mutation)> predicate);

// Visits the mutations of `payload`, as far as it is well-formed.
void visit_keys(std::string_view payload,
                absl::FunctionRef<void(MutationKind kind, std::string_view key)> visitor);

}  // namespace waybill::shard
