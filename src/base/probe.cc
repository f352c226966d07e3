#include "base/probe.h"

namespace waybill {
namespace {

std::vector<std::string_view>& get_registry() {
  static std::vector<std::string_view> names;
  return names;
}

}  // namespace

const std::vector<std::string_view>& get_probe_names() { return get_registry(); }

std::size_t probe_internal::register_probe(std::string_view name) {
  get_registry().push_back(name);
  return get_registry().size() - 1;
}

}  // namespace waybill
