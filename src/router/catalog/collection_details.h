#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "router/dispatch/config_calls.h"

namespace waybill::router {

template <typename Details>
struct DetailedCollection {
  messages::CollectionSummary summary;
  Details details;
};

// Returns nullopt if the summary's name no longer has the summary's incarnation.
template <typename Details>
using DetailsReader =
    std::function<Task<Result<std::optional<Details>>>(const messages::CollectionSummary&)>;

// Returns the result of one call of list_collections, with the details of each collection. Those
// are read by name, so a rename or a drop in between makes it list again. It then reads only the
// details that it lacks.
template <typename Details>
Task<Result<std::vector<DetailedCollection<Details>>>> list_detailed_collections(
    Context& context, std::string_view database, std::string_view name,
    DetailsReader<Details> read_details) {
  const auto make_key = [](const messages::CollectionSummary& summary) {
    return std::pair(summary.metadata().name(), summary.metadata().incarnation());
  };
  std::map<std::pair<std::string, std::uint64_t>, Details> known_details;
  std::optional<MonotonicTime> deadline;
  while (true) {
    CO_ASSIGN_OR_RETURN(auto catalog, co_await list_collections(context, database, name));
    std::string changed_name;
    for (const messages::CollectionSummary& summary : catalog.collections()) {
      co_await yield_if_needed(context.services.runtime);
      if (known_details.contains(make_key(summary))) continue;
      CO_ASSIGN_OR_RETURN(std::optional<Details> details, co_await read_details(summary));
      if (details) {
        known_details.emplace(make_key(summary), *std::move(details));
      } else {
        changed_name = summary.metadata().name();
      }
    }
    if (changed_name.empty()) {
      std::vector<DetailedCollection<Details>> collections;
      for (messages::CollectionSummary& summary : *catalog.mutable_collections()) {
        Details& details = known_details.at(make_key(summary));
        collections.push_back({std::move(summary), std::move(details)});
        co_await yield_if_needed(context.services.runtime);
      }
      co_return collections;
    }
    if (!deadline) deadline = context.get_deadline();
    if (context.services.runtime.get_monotonic_time() >= *deadline) {
      co_return make_error(ErrorCode::timeout,
                           "collections such as {} were renamed or dropped during every listing",
                           changed_name);
    }
  }
}

}  // namespace waybill::router
