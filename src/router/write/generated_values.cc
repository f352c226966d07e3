#include "router/write/generated_values.h"

#include "document/value.h"

namespace waybill::router {
namespace {

// bases = timestamp:u64 counter:u64 seconds:u32 (little-endian)
constexpr std::size_t encoded_bytes = 20;

bool is_empty_timestamp(const document::Field& field) {
  return field.value.type() == BsonType::timestamp && field.value.as_timestamp() == 0 &&
         field.name != "_id";
}

// After this host's clocks were stopped, the times in other nodes' messages are right long before
// the agreed time is.
std::uint32_t estimate_unix_seconds(Runtime& runtime) {
  const HybridTime hybrid_time = runtime.get_hybrid_clock().get_time();
  return get_seconds(
      runtime.get_agreed_clock().is_overtaken(hybrid_time, runtime.get_monotonic_time())
          ? hybrid_time
          : make_hybrid_time(runtime.get_wall_time()));
}

}  // namespace

const GeneratedValues::ObjectIdBase& GeneratedValues::get_object_id_base() {
  if (!object_id_base_) {
    object_id_base_ = {estimate_unix_seconds(services_->runtime), services_->object_id_counter + 1};
    services_->object_id_counter += statement_count_;
  }
  return *object_id_base_;
}

std::uint64_t GeneratedValues::get_timestamp_base() {
  if (!timestamp_base_) {
    timestamp_base_ = to_underlying(services_->runtime.generate_hybrid_time());
    services_->runtime.get_hybrid_clock().observe_time(
        HybridTime{*timestamp_base_ + statement_count_ - 1});
  }
  return *timestamp_base_;
}

document::ObjectId GeneratedValues::get_object_id(std::size_t statement_index) {
  CHECK(statement_index < statement_count_, "statement_index={} statement_count={}",
        statement_index, statement_count_);
  const ObjectIdBase& base = get_object_id_base();
  return document::make_object_id(base.seconds, base.counter + statement_index);
}

bool GeneratedValues::replace_empty_timestamps(std::size_t statement_index, std::string& document) {
  bool is_changed = false;
  for (const document::Field& field : DocumentView(document)) {
    if (!is_empty_timestamp(field)) continue;
    store_little_endian(document.data() + (field.value.payload().data() - document.data()),
                        std::uint64_t{get_timestamp_base() + statement_index});
    is_changed = true;
  }
  return is_changed;
}

std::string GeneratedValues::encode_bases() {
  std::string encoded;
  append_little_endian(encoded, get_timestamp_base());
  append_little_endian(encoded, get_object_id_base().counter);
  append_little_endian(encoded, get_object_id_base().seconds);
  return encoded;
}

Status GeneratedValues::adopt_bases(std::string_view encoded) {
  if (encoded.size() != encoded_bytes) {
    return make_error(ErrorCode::protocol_error,
                      "a shard recorded {} bytes for the generated values, expected {}",
                      encoded.size(), encoded_bytes);
  }
  timestamp_base_ = load_little_endian<std::uint64_t>(encoded.data());
  object_id_base_ = {load_little_endian<std::uint32_t>(encoded.data() + 16),
                     load_little_endian<std::uint64_t>(encoded.data() + 8)};
  has_adopted_bases_ = true;
  return {};
}

}  // namespace waybill::router
