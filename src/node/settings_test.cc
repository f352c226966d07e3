#include <gmock/gmock.h>

#include "node/setting_parser.h"

namespace waybill::node {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

std::string get_message(const Status& status) { return status.ok() ? "" : status.error().message; }

TEST(SettingsTest, ReadsEveryValueTypeFromToml) {
  Settings settings;
  const Status status = apply_settings_text(settings, R"(
    format_version = 1
    name = "shard0-1"
    listen = 27020
    cache_bytes = "3 GiB"
    log_window_bytes = 8_388_608
    group_commit_interval_ms = 0.25
    use_direct_io = false
    log_level = "warning"
    members = ["a=host-a:1", "b=[::1]:2"]
  )",
                                            "node.toml");
  ASSERT_EQ(get_message(status), "");
  EXPECT_EQ(settings.name, "shard0-1");
  EXPECT_EQ(settings.listen_address, "127.0.0.1:27020");
  EXPECT_EQ(settings.storage.cache_bytes, 3 * gibibyte);
  EXPECT_EQ(settings.replication.log_window_bytes, 8 * mebibyte);
  EXPECT_EQ(settings.replication.group_commit_interval, 250us);
  EXPECT_FALSE(settings.replication.use_direct_io);
  EXPECT_EQ(settings.log_level, LogLevel::warning);
  ASSERT_EQ(settings.members.members_size(), 2);
  EXPECT_EQ(settings.members.members(1).address(), "[::1]:2");
}

TEST(SettingsTest, ErrorsNameTheSettingAndTheLine) {
  const std::pair<std::string, std::string> cases[] = {
      {"cache_size = 1", "unknown setting 'cache_size'"},
      {"cache_bytes = '1 GB'", "setting 'cache_bytes': expected an integer with"},
      {"cache_bytes = '99999999999TiB'", "setting 'cache_bytes': expected at most"},
      {"election_timeout_ms = -5", "setting 'election_timeout_ms': expected at least 20"},
      {"request_timeout_ms = nan", "setting 'request_timeout_ms': expected a number"},
      {"read_thread_count = 1.5", "setting 'read_thread_count': expected a non-negative integer"},
      {"use_direct_io = 1", "setting 'use_direct_io': expected true or false"},
      {"name = '../x'", "setting 'name': expected a name"},
      {"listen = 70000", "setting 'listen'"},
      {"members = ['a=h:1', 'a=h:2']", "setting 'members': expected distinct"},
      {"members = ['h:1']", "setting 'members': expected name=host:port"},
      {"[storage]", "setting 'storage'"},
      {"format_version = 2", "setting 'format_version': expected 1"},
      {"name = unquoted", ""},
  };
  for (const auto& [line, expected] : cases) {
    Settings settings;
    EXPECT_THAT(get_message(apply_settings_text(settings, "# comment\n\n" + line, "node.toml")),
                StartsWith("node.toml:3: " + expected));
  }
}

TEST(SettingsTest, EveryDefaultIsAValidValue) {
  Settings defaults;
  for (const Setting& setting : list_tuning_settings(defaults)) {
    const std::string value = format_setting(setting);
    EXPECT_EQ(get_message(apply_setting(defaults, setting.name, value)), "");
    EXPECT_EQ(format_setting(setting), value);
  }
}

TEST(SettingsTest, ValidationNamesEachMissingSetting) {
  Settings settings{.role = Role::shard};
  const std::pair<std::string, std::string> required[] = {
      {"name", "a"},           {"cluster_id", "c"},
      {"listen", "1"},         {"config_members", "c=h:2"},
      {"data_directory", "d"}, {"marker_directory", "m"},
      {"shard", "s"},          {"members", "a=h:1"}};
  for (const auto& [name, value] : required) {
    EXPECT_THAT(get_message(validate_settings(settings)), HasSubstr("'" + name + "'"));
    ASSERT_TRUE(apply_setting(settings, name, value).ok());
  }
  EXPECT_EQ(get_message(validate_settings(settings)), "");
  ASSERT_TRUE(apply_setting(settings, "members", "a=h:1,b=h:2,c=h:3,d=h:4,e=h:5").ok());
  EXPECT_THAT(get_message(validate_settings(settings)), HasSubstr("3 members, not 5"));
}

}  // namespace
}  // namespace waybill::node
