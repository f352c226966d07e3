#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "router/context.h"

namespace waybill::router {

// The values that the router generates for one command: an `_id` for a document that has none, and
// the time that replaces a top-level Timestamp(0, 0). Each is a base plus the statement's index, so
// it is the same in every attempt, and two routers that share the bases generate equal values.
class GeneratedValues {
 public:
  GeneratedValues(Services& services, std::size_t statement_count)
      : services_(&services), statement_count_(statement_count) {}

  document::ObjectId get_object_id(std::size_t statement_index);
  // Returns true if `document` has changed.
  bool replace_empty_timestamps(std::size_t statement_index, std::string& document);

  std::string encode_bases();
  // Continues with the result of encode_bases on any router.
  Status adopt_bases(std::string_view encoded);
  bool has_adopted_bases() const { return has_adopted_bases_; }

 private:
  struct ObjectIdBase {
    std::uint32_t seconds = 0;
    std::uint64_t counter = 0;
  };

  // On first use, these reserve a value for every statement.
  const ObjectIdBase& get_object_id_base();
  std::uint64_t get_timestamp_base();

  Services* services_;
  std::size_t statement_count_;
  std::optional<ObjectIdBase> object_id_base_;
  std::optional<std::uint64_t> timestamp_base_;
  bool has_adopted_bases_ = false;
};

}  // namespace waybill::router
