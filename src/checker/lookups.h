// Checks look-ups by a secondary field, and a unique field, against the writes of documents that
// each have one writer.

#pragma once

#include <optional>
#include <vector>

#include "checker/promises.h"

namespace waybill::checker {

// One write. It takes effect only on an earlier version, and a delete is its document's last.
struct ReferenceVersion {
  Duration start_time{};
  Duration end_time{};
  Outcome outcome = Outcome::unknown;
  // It was refused for its `code`.
  bool is_duplicate = false;
  bool is_delete = false;
  // Unique.
  std::int64_t code = 0;
  std::vector<std::int64_t> phones;
  std::int64_t rank = 0;
};

struct ReferenceLookup {
  struct Match {
    std::size_t document_index = 0;
    std::size_t version_index = 0;
  };

  Duration start_time{};
  Duration end_time{};
  bool is_by_code = false;
  std::vector<std::int64_t> values;
  std::int64_t min_rank = 0;
  // Unless it is zero, the query sorts by rank.
  std::size_t limit = 0;
  bool is_descending = false;
  std::vector<Match> matches;
};

struct ReferenceHistory {
  // The versions of each document, beginning with its insert.
  std::vector<std::vector<ReferenceVersion>> documents;
  std::vector<ReferenceLookup> lookups;
  // From when the unique index existed.
  Duration unique_time = Duration::max();
};

Violations check_lookups(const ReferenceHistory& history);

}  // namespace waybill::checker
