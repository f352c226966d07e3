#pragma once

#include <gtest/gtest.h>

#include <map>
#include <optional>
#include <string>

#include "storage/store/store.h"

namespace waybill::storage {

using Model = std::map<std::string, std::string>;

inline std::optional<std::string> to_optional(const Value& value) {
  return value ? std::optional(*value) : std::nullopt;
}

inline std::optional<std::string> find_value(const Model& model, const std::string& key) {
  return model.contains(key) ? std::optional(model.at(key)) : std::nullopt;
}

inline Model read_content(const Store& store, ReadMode mode = ReadMode::blocking) {
  Model content;
  const auto add_entry = [&](std::string_view key, std::string_view value) {
    return content.emplace(key, value).second;
  };
  EXPECT_TRUE(store.get_snapshot().visit_range({}, Direction::ascending, add_entry, mode).ok());
  return content;
}

inline void stage_checkpoint(FileSystem& file_system, const Checkpoint& checkpoint,
                             const Store& target) {
  ASSERT_TRUE(file_system.create_directories(target.get_staging_directory()).ok());
  for (const EngineFile& file : checkpoint.files) {
    const std::string bytes = *read_file(file_system, checkpoint.directory + "/" + file.name);
    EXPECT_EQ(bytes.size(), file.size);
    ASSERT_TRUE(
        replace_file(file_system, target.get_staging_directory() + "/" + file.name, bytes).ok());
  }
}

inline void put_value(Store& store, const std::string& key, const std::string& value) {
  WriteBatch batch;
  batch.put(key, value);
  store.apply(std::move(batch), {store.get_applied_index() + 1, 1});
}

}  // namespace waybill::storage
