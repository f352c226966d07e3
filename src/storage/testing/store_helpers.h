#pragma once

#include <gtest/gtest.h>

#include <map>
#include <optional>
#include <random>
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

struct Edit {
  std::string value;
  CommonSpans copies;
};

// Keeps two parts of `predecessor`, in either order, and adds a few bytes between them.
inline Edit draw_edit(std::string_view predecessor, std::mt19937_64& random) {
  const std::size_t cut_offset = random() % (predecessor.size() + 1);
  const std::size_t resume_offset = std::min(predecessor.size(), cut_offset + random() % 8);
  CommonSpans copies{{0, 0, cut_offset}, {resume_offset, 0, predecessor.size() - resume_offset}};
  if (random() % 4 == 0) std::swap(copies[0], copies[1]);
  Edit edit;
  for (CommonSpan& copy : copies) {
    copy.successor_offset = edit.value.size();
    edit.value += predecessor.substr(copy.predecessor_offset, copy.size);
    edit.value += std::to_string(random() % 1000);
  }
  edit.copies = std::move(copies);
  return edit;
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
