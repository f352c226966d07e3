#include "bench/shipment_codec.h"

#include <algorithm>
#include <charconv>

#include "bench/random.h"
#include "document/json.h"

namespace waybill::bench {
namespace {

using document::BsonType;
using document::Builder;
using document::DocumentView;
using document::ValueView;

// Multiplication by 2^64 / golden ratio spreads consecutive numbers evenly over the key space.
constexpr std::uint64_t scatter_multiplier = 0x9E3779B97F4A7C15;
constexpr std::uint64_t scatter_inverse = 0xF1DE83E19937733D;
static_assert(scatter_multiplier * scatter_inverse == 1);

constexpr std::size_t text_pool_bytes = 4 * mebibyte;
constexpr std::size_t min_detailed_bytes = 1536;
constexpr std::int64_t first_booking_unix_ms = 1'767'225'600'000;
constexpr std::array<std::string_view, 4> statuses = {"in_transit", "at_depot", "out_for_delivery",
                                                      "customs"};
constexpr std::array<std::string_view, 4> services = {"standard", "express", "economy", "freight"};

std::string_view get_status(std::int32_t sequence) {
  return statuses[static_cast<std::uint32_t>(sequence) % statuses.size()];
}

std::string generate_text(std::uint64_t seed, std::size_t byte_count) {
  constexpr std::string_view consonants = "bdfghklmnprstvwz";
  constexpr std::string_view vowels = "aeiou";
  Random random(seed);
  std::string text;
  while (text.size() < byte_count) {
    // Word frequencies are skewed, as in natural language.
    const std::uint64_t vocabulary_size = 2ULL << (random() % 12);
    Random word(random() % vocabulary_size);
    for (std::uint64_t syllable_count = 2 + word() % 3; syllable_count > 0; --syllable_count) {
      text += consonants[word() % consonants.size()];
      text += vowels[word() % vowels.size()];
    }
    text += ' ';
  }
  return text;
}

Error describe_difference(DocumentView actual, DocumentView expected) {
  for (const auto& [name, value] : expected) {
    if (!actual.get(name).is_identical(value)) {
      return make_error(ErrorCode::corruption, "field {} is {}, expected {}", name,
                        document::format_value(actual.get(name)), document::format_value(value));
    }
  }
  return make_error(ErrorCode::corruption, "the document has extra or reordered fields");
}

Error describe_malformed_state(DocumentView shipment) {
  return make_error(ErrorCode::corruption, "missing or mistyped scan fields in {}",
                    document::format_value(shipment.as_value()));
}

}  // namespace

ShipmentCodec::ShipmentCodec(const Options& options)
    : options_(options),
      event_count_(std::clamp<std::size_t>(options.document_bytes / 256, 1, 8)),
      text_(generate_text(options.seed, text_pool_bytes + options.document_bytes)) {
  std::string shipment;
  append_shipment(shipment, 0, make_initial_state());
  notes_bytes_ = options.document_bytes - std::min(options.document_bytes, shipment.size());
}

std::uint64_t ShipmentCodec::get_position(std::uint64_t number) const {
  return options_.has_increasing_keys ? number : number * scatter_multiplier;
}

std::uint64_t ShipmentCodec::get_number(std::uint64_t position) const {
  return options_.has_increasing_keys ? position : position * scatter_inverse;
}

Key ShipmentCodec::format_key(std::uint64_t position) {
  Key key{{'R', 'V'}};
  for (std::size_t index = key.characters.size() - 1; index >= 2; --index, position >>= 4) {
    key.characters[index] = "0123456789ABCDEF"[position & 15];
  }
  return key;
}

std::optional<std::uint64_t> ShipmentCodec::parse_key(ValueView key) {
  if (!key.is_string() || key.as_string().size() != sizeof(Key)) return std::nullopt;
  const std::string_view digits = key.as_string().substr(2);
  std::uint64_t position = 0;
  if (std::from_chars(digits.begin(), digits.end(), position, 16).ptr != digits.end()) {
    return std::nullopt;
  }
  return position;
}

std::int64_t ShipmentCodec::get_scan_token(std::uint64_t number, std::int32_t sequence) const {
  return 1 + static_cast<std::int64_t>(combine_bits(number ^ options_.seed, sequence) >> 34);
}

ScanState ShipmentCodec::make_initial_state() const {
  ScanState state;
  for (auto sequence = -static_cast<std::int32_t>(event_count_); sequence < 0; ++sequence) {
    state.events.push_back(sequence);
  }
  return state;
}

std::string_view ShipmentCodec::get_text(std::uint64_t bits, std::size_t length) const {
  return std::string_view(text_).substr(bits % text_pool_bytes, length);
}

void ShipmentCodec::append_id(Builder& builder, std::uint64_t number) const {
  if (options_.shard_key == "_id") {
    builder.append_string("_id", get_key(number).get_text());
  } else {
    builder.append_int64("_id", static_cast<std::int64_t>(number));
  }
}

void ShipmentCodec::append_details(Builder& builder, std::uint64_t number) const {
  Random random(combine_bits(options_.seed, number));
  builder.append_int32("customer", static_cast<std::int32_t>(random() % 50'000))
      .append_string("service", services[random() % services.size()])
      .append_date("booked_at", first_booking_unix_ms + static_cast<std::int64_t>(number) * 40)
      .append_double("weight_kg", static_cast<double>(random() % 3000) / 100)
      .append_boolean("insured", random() % 4 == 0);
  for (const std::string_view party : {"sender", "recipient"}) {
    builder.begin_document(party)
        .append_string("name", get_text(random(), 20))
        .append_string("street", get_text(random(), 28))
        .append_string("city", get_text(random() % 4096, 12))
        .append_int32("postcode", static_cast<std::int32_t>(random() % 100'000))
        .append_int64("phone", static_cast<std::int64_t>(random() % 10'000'000'000))
        .end_nested();
  }
  builder.begin_array("dimensions_cm");
  for (int axis = 0; axis < 3; ++axis) {
    builder.append_int32("", static_cast<std::int32_t>(5 + random() % 100));
  }
  builder.end_nested();
}

void ShipmentCodec::append_event(Builder& builder, std::uint64_t number,
                                 std::int32_t sequence) const {
  const std::int64_t token = get_scan_token(number, sequence);
  builder.begin_document("")
      .append_int32("scan", sequence)
      .append_date("at", first_booking_unix_ms + token)
      .append_string("depot", get_text(token % 512 * 8, 8));
  if (event_count_ > 1) {
    builder.append_string("status", get_status(sequence))
        .append_int32("scanner", static_cast<std::int32_t>(token >> 14));
  }
  builder.end_nested();
}

void ShipmentCodec::append_shipment(std::string& buffer, std::uint64_t number,
                                    const ScanState& state) const {
  Builder builder(std::move(buffer));
  append_id(builder, number);
  if (options_.shard_key != "_id") {
    builder.append_string(options_.shard_key, get_key(number).get_text());
  }
  if (!options_.reference_index.empty()) builder.append_string("reference", get_reference(number));
  if (options_.document_bytes >= min_detailed_bytes) append_details(builder, number);
  if (options_.expiry_rate > 0)
    builder.append_date("expires_at", options_.get_expiry_unix_ms(number));
  builder.append_string("notes", get_text(combine_bits(number, options_.seed), notes_bytes_))
      .append_int32("scan_count", static_cast<std::int32_t>(state.count))
      .append_int64("scan_checksum", state.checksum)
      .append_int32("last_scan", state.events.back())
      .append_string("status", get_status(state.events.back()))
      .begin_array("events");
  for (const std::int32_t sequence : state.events) append_event(builder, number, sequence);
  buffer = builder.end_nested().finish();
}

void ShipmentCodec::append_scan_update(Builder& builder, std::uint64_t number,
                                       std::int32_t sequence) const {
  builder.begin_document("$inc")
      .append_int32("scan_count", 1)
      .append_int64("scan_checksum", get_scan_token(number, sequence))
      .end_nested();
  builder.begin_document("$set")
      .append_int32("last_scan", sequence)
      .append_string("status", get_status(sequence))
      .end_nested();
  builder.begin_document("$push").begin_document("events").begin_array("$each");
  append_event(builder, number, sequence);
  builder.end_nested().append_int32("$slice", -static_cast<std::int32_t>(event_count_));
  builder.end_nested().end_nested();
}

void ShipmentCodec::append_projection(Builder& builder) {
  builder.append_int32("scan_count", 1).append_int32("last_scan", 1).append_int32("status", 1);
}

// The events must be what remains of the initial ones, followed by distinct scans.
Status ShipmentCodec::check_events(const ScanState& state, std::uint64_t number) const {
  const std::size_t initial_count = event_count_ - std::min<std::size_t>(state.count, event_count_);
  std::int64_t token_sum = 0;
  for (std::size_t index = 0; index < event_count_; ++index) {
    const std::int32_t sequence = state.events[index];
    const bool is_valid = index < initial_count
                              ? sequence == static_cast<std::int32_t>(index - initial_count)
                              : sequence >= 0 && std::ranges::count(state.events, sequence) == 1;
    if (!is_valid) {
      return make_error(ErrorCode::corruption,
                        "events.{}.scan={} is repeated or inconsistent with scan_count={}", index,
                        sequence, state.count);
    }
    if (sequence >= 0) token_sum += get_scan_token(number, sequence);
  }
  if (state.count <= event_count_ && state.checksum != token_sum) {
    return make_error(ErrorCode::corruption, "scan_checksum={} but the events add up to {}",
                      state.checksum, token_sum);
  }
  return {};
}

Result<ScanState> ShipmentCodec::check_shipment(DocumentView shipment, std::uint64_t number,
                                                std::string& scratch) const {
  // A field of the wrong type leaves its default, and the comparison of the bytes reports it.
  ScanState state;
  for (const auto& [name, value] : shipment) {
    if (value.type() == BsonType::int32 && name == "scan_count") state.count = value.as_int32();
    if (value.type() == BsonType::int64 && name == "scan_checksum") {
      state.checksum = value.as_int64();
    }
    if (!value.is_array() || name != "events") continue;
    for (const auto& [index, event] : value.as_document()) {
      const ValueView scan = event.is_document() ? event.as_document().get("scan") : ValueView();
      state.events.push_back(scan.type() == BsonType::int32 ? scan.as_int32() : 0);
    }
  }
  if (state.events.size() != event_count_) return describe_malformed_state(shipment);
  scratch.clear();
  append_shipment(scratch, number, state);
  if (scratch != shipment.bytes()) return describe_difference(shipment, DocumentView(scratch));
  RETURN_IF_ERROR(check_events(state, number));
  return state;
}

Result<ScanState> ShipmentCodec::check_projection(DocumentView projection, std::uint64_t number,
                                                  std::string& scratch) const {
  const ValueView count = projection.get("scan_count");
  const ValueView last_scan = projection.get("last_scan");
  if (count.type() != BsonType::int32 || last_scan.type() != BsonType::int32) {
    return describe_malformed_state(projection);
  }
  scratch.clear();
  Builder builder(std::move(scratch));
  append_id(builder, number);
  scratch = builder.append_value("scan_count", count)
                .append_value("last_scan", last_scan)
                .append_string("status", get_status(last_scan.as_int32()))
                .finish();
  if (scratch != projection.bytes()) return describe_difference(projection, DocumentView(scratch));
  ScanState state;
  state.count = count.as_int32();
  state.events.push_back(last_scan.as_int32());
  return state;
}

}  // namespace waybill::bench
