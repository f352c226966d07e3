#include "checker/lookups.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>

namespace waybill::checker {
namespace {

using Versions = std::vector<ReferenceVersion>;

// Returns the indexes of the versions that the document may have had between the times, and -1 if
// it may not have been inserted.
std::vector<std::ptrdiff_t> list_possible_versions(const Versions& versions, Duration start_time,
                                                   Duration end_time) {
  std::vector<std::ptrdiff_t> indexes{-1};
  for (std::ptrdiff_t index = 0; index < std::ssize(versions); ++index) {
    const ReferenceVersion& version = versions[index];
    if (version.start_time > end_time) break;
    if (version.outcome == Outcome::completed && version.end_time < start_time) indexes.clear();
    if (version.outcome != Outcome::refused) indexes.push_back(index);
  }
  return indexes;
}

bool is_match(const ReferenceLookup& lookup, const ReferenceVersion& version) {
  const auto is_listed = [&](std::int64_t value) {
    return std::ranges::count(lookup.values, value) > 0;
  };
  return !version.is_delete && version.rank >= lookup.min_rank &&
         (lookup.is_by_code ? is_listed(version.code)
                            : std::ranges::any_of(version.phones, is_listed));
}

// Returns what is wrong with the look-up.
std::optional<std::string> check_lookup(const ReferenceHistory& history,
                                        const ReferenceLookup& lookup) {
  const auto get_position = [&](const ReferenceVersion& version) {
    return lookup.is_descending ? -version.rank : version.rank;
  };
  std::int64_t last_position = INT64_MIN;
  for (const auto [document_index, version_index] : lookup.matches) {
    const Versions& versions = history.documents.at(document_index);
    if (std::ranges::count(list_possible_versions(versions, lookup.start_time, lookup.end_time),
                           static_cast<std::ptrdiff_t>(version_index)) == 0 ||
        !is_match(lookup, versions[version_index])) {
      return fmt::format("returned version {} of document {}", version_index, document_index);
    }
    const std::int64_t position = get_position(versions[version_index]);
    if (lookup.limit > 0 && position < std::exchange(last_position, position))
      return "is not sorted";
  }
  const bool is_limited = lookup.limit > 0 && lookup.matches.size() >= lookup.limit;
  for (std::size_t index = 0; index < history.documents.size(); ++index) {
    const Versions& versions = history.documents[index];
    const auto count =
        std::ranges::count(lookup.matches, index, &ReferenceLookup::Match::document_index);
    const auto is_required = [&](std::ptrdiff_t version) {
      return version >= 0 && is_match(lookup, versions[version]) &&
             (!is_limited || get_position(versions[version]) < last_position);
    };
    if (count > 1 ||
        (count == 0 &&
         std::ranges::all_of(list_possible_versions(versions, lookup.start_time, lookup.end_time),
                             is_required)))
      return fmt::format("returned document {} {} times", index, count);
  }
  return std::nullopt;
}

// Counts the documents other than `skipped` that had `code` between the times: in all their
// possible versions if `is_certain`, and otherwise in any.
std::size_t count_holders(const ReferenceHistory& history, std::size_t skipped, std::int64_t code,
                          Duration start_time, Duration end_time, bool is_certain) {
  std::size_t count = 0;
  for (std::size_t index = 0; index < history.documents.size(); ++index) {
    const Versions& versions = history.documents[index];
    const auto has_code = [&](std::ptrdiff_t version) {
      return version >= 0 && !versions[version].is_delete && versions[version].code == code;
    };
    const std::vector<std::ptrdiff_t> possible =
        list_possible_versions(versions, start_time, end_time);
    count += index != skipped && (is_certain ? std::ranges::all_of(possible, has_code)
                                             : std::ranges::any_of(possible, has_code));
  }
  return count;
}

}  // namespace

Violations check_lookups(const ReferenceHistory& history) {
  Violations violations;
  for (const ReferenceLookup& lookup : history.lookups) {
    const std::optional<std::string> fault = check_lookup(history, lookup);
    if (!fault) continue;
    violations.push_back(
        {"lookup",
         fmt::format("the look-up of {} {} with min_rank={} limit={} at {}..{} us {}",
                     lookup.is_by_code ? "code" : "phone", lookup.values, lookup.min_rank,
                     lookup.limit, lookup.start_time / 1us, lookup.end_time / 1us, *fault)});
  }
  for (std::size_t index = 0; index < history.documents.size(); ++index) {
    for (const ReferenceVersion& version : history.documents[index]) {
      const bool is_taken = version.outcome == Outcome::completed && !version.is_delete &&
                            version.start_time > history.unique_time;
      if (is_taken ? count_holders(history, index, version.code, version.end_time, version.end_time,
                                   true) == 0
                   : !version.is_duplicate ||
                         count_holders(history, index, version.code, version.start_time,
                                       version.end_time, false) > 0) {
        continue;
      }
      violations.push_back(
          {"unique_key",
           fmt::format("the write of code {} to document {} at {}..{} us {}", version.code, index,
                       version.start_time / 1us, version.end_time / 1us,
                       is_taken ? "succeeded although another document had it"
                                : "failed although no other document had it")});
    }
  }
  return violations;
}

}  // namespace waybill::checker
