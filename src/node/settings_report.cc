#include "node/settings_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

namespace waybill::node {

std::vector<std::string> find_setting_differences(const messages::ListSettingsReply& list) {
  using NodeNamesByValue = std::map<std::string, std::vector<std::string>>;
  std::map<std::string, NodeNamesByValue> settings;
  for (const messages::NodeSettings& node : list.nodes()) {
    for (const messages::SettingValue& setting : node.values())
      settings[setting.name()][setting.value()].push_back(node.node_name());
  }
  const auto& cluster_values = list.settings().values();
  std::vector<std::string> differences;
  for (const auto& [name, node_names_by_value] : settings) {
    const auto found = std::ranges::find(cluster_values, name, &messages::SettingValue::name);
    const bool is_set = found != cluster_values.end();
    const auto count_nodes = [](const auto& entry) { return entry.second.size(); };
    const std::string& expected =
        is_set ? found->value()
               : std::ranges::max_element(node_names_by_value, {}, count_nodes)->first;
    for (const auto& [value, node_names] : node_names_by_value) {
      if (value == expected) continue;
      differences.push_back(fmt::format("{} is '{}' on {}, but '{}' {}", name, value,
                                        fmt::join(node_names, ", "), expected,
                                        is_set ? "for the cluster" : "on other nodes"));
    }
  }
  return differences;
}

void append_settings(document::Builder& builder, const messages::ListSettingsReply& list) {
  builder.begin_document("settings");
  for (const messages::SettingValue& setting : list.settings().values())
    builder.append_string(setting.name(), setting.value());
  builder.end_nested().begin_array("setting_differences");
  for (const std::string& difference : find_setting_differences(list))
    builder.append_string("", difference);
  builder.end_nested();
}

}  // namespace waybill::node
