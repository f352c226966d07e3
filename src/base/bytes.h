#pragma once

#include <boost/endian/conversion.hpp>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace waybill {

inline constexpr std::uint64_t kibibyte = 1024;
inline constexpr std::uint64_t mebibyte = 1024 * kibibyte;
inline constexpr std::uint64_t gibibyte = 1024 * mebibyte;

// Fixed-width codecs for integers and enumerations. The load and store functions require
// sizeof(T) accessible bytes. Big-endian unsigned values sort like the numbers that they encode.

template <typename T>
T load_little_endian(const char* source) {
  T value;
  std::memcpy(&value, source, sizeof(T));
  return value;
}

template <typename T>
void store_little_endian(char* target, T value) {
  static_assert(boost::endian::order::native == boost::endian::order::little);
  std::memcpy(target, &value, sizeof(T));
}

template <typename T>
void append_little_endian(std::string& target, T value) {
  target.append(reinterpret_cast<const char*>(&value), sizeof(T));
}

template <typename T>
T load_big_endian(const char* source) {
  return boost::endian::endian_reverse(load_little_endian<T>(source));
}

template <typename T>
void append_big_endian(std::string& target, T value) {
  append_little_endian(target, boost::endian::endian_reverse(value));
}

// XXH3, 64 bits. Stable across releases, so it may be stored.
std::uint64_t compute_checksum(std::string_view bytes, std::uint64_t seed = 0);
// Returns compute_checksum(head + tail, seed).
std::uint64_t compute_joined_checksum(std::string_view head, std::string_view tail,
                                      std::uint64_t seed);

// Returns two lowercase hexadecimal digits per byte.
std::string to_hex(std::string_view bytes);

// Returns `text` as a quoted JSON string.
std::string quote_json(std::string_view text);

}  // namespace waybill
