#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "bench/options.h"
#include "document/builder.h"

namespace waybill::bench {

// The part of a shipment that scans change. The rest is a function of the seed and its number.
struct ScanState {
  std::uint32_t count = 0;
  // The sum of get_scan_token over all scans, so a lost and a doubled scan do not cancel out.
  std::int64_t checksum = 0;
  // The sequence numbers of the newest scans, oldest first. Scans are numbered from 0 in the order
  // in which they were sent; the events that a shipment is inserted with have negative numbers.
  absl::InlinedVector<std::int32_t, 8> events;
};

// A tracking number: "RV" and the 16 hexadecimal digits of a position in the key space.
struct Key {
  std::string_view get_text() const { return {characters.data(), characters.size()}; }

  std::array<char, 18> characters{};
};

// Generates shipments and checks them by generating them again. Thread-safe.
class ShipmentCodec {
 public:
  explicit ShipmentCodec(const Options& options);

  // Keys sort by position. Positions are shipment numbers, or a permutation that scatters them.
  std::uint64_t get_position(std::uint64_t number) const;
  std::uint64_t get_number(std::uint64_t position) const;
  static Key format_key(std::uint64_t position);
  static std::optional<std::uint64_t> parse_key(document::ValueView key);
  Key get_key(std::uint64_t number) const { return format_key(get_position(number)); }

  static std::string get_reference(std::uint64_t number) { return "PO-" + std::to_string(number); }
  std::int64_t get_scan_token(std::uint64_t number, std::int32_t sequence) const;
  ScanState make_initial_state() const;

  // Appends the shipment's BSON to `buffer`.
  void append_shipment(std::string& buffer, std::uint64_t number, const ScanState& state) const;
  // Appends the operators of the update that records a scan.
  void append_scan_update(document::Builder& builder, std::uint64_t number,
                          std::int32_t sequence) const;
  static void append_projection(document::Builder& builder);

  // Return the state of `shipment`, or an error unless its bytes are exactly those of shipment
  // `number` in that state. A projection yields only the count and the last event.
  // `scratch` is overwritten.
  Result<ScanState> check_shipment(document::DocumentView shipment, std::uint64_t number,
                                   std::string& scratch) const;
  Result<ScanState> check_projection(document::DocumentView projection, std::uint64_t number,
                                     std::string& scratch) const;

 private:
  std::string_view get_text(std::uint64_t bits, std::size_t length) const;
  void append_id(document::Builder& builder, std::uint64_t number) const;
  void append_details(document::Builder& builder, std::uint64_t number) const;
  void append_event(document::Builder& builder, std::uint64_t number, std::int32_t sequence) const;
  Status check_events(const ScanState& state, std::uint64_t number) const;

  const Options& options_;
  std::size_t event_count_;
  std::size_t notes_bytes_ = 0;
  // Pseudo-words, which compress about as well as addresses and free text do.
  std::string text_;
};

}  // namespace waybill::bench
