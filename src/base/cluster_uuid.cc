#include "base/cluster_uuid.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/split_mix.h"

namespace waybill {
namespace {

constexpr std::string_view uuid_pattern = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx";
constexpr std::size_t version_offset = 14;
constexpr char random_version = '4';
constexpr char derived_version = '8';

std::string format_uuid(char version, std::uint64_t high_bits, std::uint64_t low_bits) {
  // The two highest bits of the fourth group are the variant.
  return fmt::format("{:08x}-{:04x}-{}{:03x}-{:04x}-{:012x}", high_bits >> 32,
                     (high_bits >> 16) & 0xffff, version, high_bits & 0xfff,
                     0x8000 | (low_bits >> 50), low_bits & 0xffff'ffff'ffff);
}

}  // namespace

std::string make_random_cluster_uuid(std::uint64_t high_bits, std::uint64_t low_bits) {
  return format_uuid(random_version, high_bits, low_bits);
}

std::string derive_cluster_uuid(std::uint64_t config_set_id) {
  return format_uuid(derived_version, config_set_id, SplitMix64(config_set_id)());
}

bool is_cluster_uuid(std::string_view text) {
  return std::ranges::equal(text, uuid_pattern, [](char character, char expected) {
    return expected == '-'
               ? character == '-'
               : std::string_view("0123456789abcdef").find(character) != std::string_view::npos;
  });
}

bool is_required_in_settings(std::string_view uuid) {
  return uuid.size() > version_offset && uuid[version_offset] != derived_version;
}

}  // namespace waybill
