// Tests the isolation checker against a small multiversion store, which is correct or has one
// defect.
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/split_mix.h"
#include "checker/isolation/isolation.h"

namespace waybill::checker {
namespace {

enum class Defect : std::uint8_t {
  none,
  no_conflict_check,   // The second writer of a key commits too.
  overwritten_list,    // As above, and it replaces the list that it read.
  unlocked_appends,    // Each append takes effect at once, and no transaction aborts.
  snapshot_per_read,   // Read committed.
  snapshot_per_shard,  // Odd and even keys take their snapshots at their first access.
  old_snapshot,        // The snapshot's time comes from a router that is behind.
  own_appends_hidden,
  commit_called_abort,  // A retried commit answers "aborted".
  commit_applied_twice,
  participant_lost,     // A commit skips the odd keys.
  prepared_key_ignored  // A single-document read of an odd key does not wait for a recent commit.
};

constexpr std::size_t client_count = 6;
constexpr ListKey active_key_count = 8;
// The active keys advance with the history, which keeps the lists short.
constexpr std::size_t transactions_per_key = 50;

// Interleaves the steps of several clients at random. Each step takes one microsecond.
class ReferenceStore {
 public:
  ReferenceStore(Defect defect, std::uint64_t seed) : defect_(defect), random_(seed) {}

  TransactionHistory generate_history(std::size_t transaction_count) {
    std::vector<std::optional<Client>> clients(client_count);
    while (history_.size() < transaction_count ||
           std::ranges::any_of(clients, &std::optional<Client>::has_value)) {
      now_ += 1us;
      std::optional<Client>& client = clients[random_() % client_count];
      if (!client) {
        if (history_.size() < transaction_count) client = begin_transaction();
      } else if (client->remaining_step_count > 0) {
        run_step(*client);
      } else if (!client->is_decided) {
        decide_transaction(*client);
      } else {
        if (!client->has_timed_out) client->transaction.end_time = now_;
        history_.push_back(std::move(client->transaction));
        client.reset();
      }
    }
    Transaction final_read{.start_time = now_ + 1us, .end_time = now_ + 1us};
    for (const auto& [key, versions] : versions_)
      final_read.steps.push_back({key, {}, read_list(key, now_)});
    history_.push_back(std::move(final_read));
    return std::move(history_);
  }

 private:
  struct Version {
    Duration commit_time;
    std::vector<Event> events;
    bool is_from_transaction;
  };

  struct Client {
    Transaction transaction;
    std::size_t remaining_step_count = 1;
    bool is_read_only = false;
    bool is_decided = false;
    bool has_timed_out = false;
    std::map<ListKey, Duration> snapshot_times_by_shard;
    std::map<ListKey, std::vector<Event>> write_set;
  };

  bool draw_one_in(std::uint64_t count) { return random_() % count == 0; }

  Client begin_transaction() {
    Client client{.transaction = {.start_time = now_, .is_single_document = draw_one_in(3)}};
    if (!client.transaction.is_single_document) client.remaining_step_count = 2 + random_() % 4;
    client.is_read_only = draw_one_in(4);
    return client;
  }

  Duration get_snapshot_time(Client& client, ListKey key) {
    if (client.transaction.is_single_document) return now_;
    const ListKey shard = defect_ == Defect::snapshot_per_shard ? key % 2 : 0;
    const Duration time = defect_ == Defect::old_snapshot ? now_ - 30us : now_;
    return client.snapshot_times_by_shard.try_emplace(shard, time).first->second;
  }

  std::vector<Event> read_list(ListKey key, Duration time) {
    const std::vector<Version>& versions = versions_[key];
    const auto next = std::ranges::upper_bound(versions, time, {}, &Version::commit_time);
    return next == versions.begin() ? std::vector<Event>() : (next - 1)->events;
  }

  Duration get_read_time(Client& client, ListKey key) {
    const std::vector<Version>& versions = versions_[key];
    if (defect_ == Defect::prepared_key_ignored && client.transaction.is_single_document &&
        key % 2 == 1 && !versions.empty() && versions.back().is_from_transaction &&
        now_ - versions.back().commit_time < 20us) {
      return versions.back().commit_time - 1us;
    }
    const bool reads_latest =
        defect_ == Defect::snapshot_per_read || defect_ == Defect::unlocked_appends;
    return reads_latest ? now_ : get_snapshot_time(client, key);
  }

  void append_events(ListKey key, Duration base_time, const std::vector<Event>& events,
                     bool is_from_transaction) {
    std::vector<Event> list = read_list(key, base_time);
    list.insert(list.end(), events.begin(), events.end());
    versions_[key].push_back({now_, std::move(list), is_from_transaction});
  }

  void run_step(Client& client) {
    --client.remaining_step_count;
    Step& step = client.transaction.steps.emplace_back();
    step.key = history_.size() / transactions_per_key + random_() % active_key_count;
    const Duration read_time = get_read_time(client, step.key);
    if (!client.is_read_only && draw_one_in(2)) {
      step.appended_event = ++last_event_;
      if (defect_ == Defect::unlocked_appends) {
        append_events(step.key, now_, {last_event_}, true);
      } else {
        client.write_set[step.key].push_back(last_event_);
      }
      return;
    }
    step.read_events = read_list(step.key, read_time);
    const auto own = client.write_set.find(step.key);
    if (own == client.write_set.end() || defect_ == Defect::own_appends_hidden) return;
    step.read_events.insert(step.read_events.end(), own->second.begin(), own->second.end());
  }

  bool has_conflict(Client& client) {
    if (defect_ == Defect::no_conflict_check || defect_ == Defect::overwritten_list) return false;
    return std::ranges::any_of(client.write_set, [&](const auto& entry) {
      const std::vector<Version>& versions = versions_[entry.first];
      return !versions.empty() &&
             versions.back().commit_time > get_snapshot_time(client, entry.first);
    });
  }

  void decide_transaction(Client& client) {
    Transaction& transaction = client.transaction;
    if (!client.has_timed_out && draw_one_in(15)) {
      // The decision follows after the client has stopped waiting.
      client.has_timed_out = true;
      transaction.end_time = now_;
      return;
    }
    client.is_decided = true;
    const bool is_aborted =
        has_conflict(client) || (defect_ != Defect::unlocked_appends && draw_one_in(15));
    const bool is_defect_active = draw_one_in(10);
    if (!is_aborted) apply_write_set(client, is_defect_active);
    if (client.has_timed_out) {
      transaction.outcome = Outcome::unknown;
    } else if (is_aborted || (defect_ == Defect::commit_called_abort && is_defect_active)) {
      transaction.outcome = Outcome::refused;
    }
  }

  void apply_write_set(Client& client, bool is_defect_active) {
    for (const auto& [key, events] : client.write_set) {
      if (defect_ == Defect::participant_lost && is_defect_active && key % 2 == 1) continue;
      const Duration base_time =
          defect_ == Defect::overwritten_list ? get_snapshot_time(client, key) : now_;
      const bool is_from_transaction = !client.transaction.is_single_document;
      append_events(key, base_time, events, is_from_transaction);
      if (defect_ == Defect::commit_applied_twice && is_defect_active)
        append_events(key, now_, events, is_from_transaction);
    }
  }

  Defect defect_;
  SplitMix64 random_;
  Duration now_{};
  Event last_event_ = 0;
  std::map<ListKey, std::vector<Version>> versions_;
  TransactionHistory history_;
};

TEST(ReferenceStore, CorrectHistoriesHaveNoAnomaly) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    TransactionHistory history =
        ReferenceStore(Defect::none, seed).generate_history(seed == 0 ? 30'000 : 10 * seed);
    std::ranges::shuffle(history, SplitMix64(seed));
    const Violations violations = *check_isolation(history);
    ASSERT_TRUE(violations.empty()) << "seed " << seed << ": " << violations[0].description;
  }
}

struct DefectCase {
  std::string name;
  Defect defect;
  // Each seed must show the first anomaly, and some seed each of the others.
  std::vector<std::string> expected_anomalies;
  // Whether the defect leaves snapshot isolation intact, so that no G cycle may be reported.
  bool is_snapshot_isolated = false;
};

class DefectiveStore : public testing::TestWithParam<DefectCase> {};

TEST_P(DefectiveStore, IsCaughtWithEverySeed) {
  const DefectCase& defect_case = GetParam();
  std::set<std::string> all_anomalies;
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    const Violations violations =
        *check_isolation(ReferenceStore(defect_case.defect, seed).generate_history(1000));
    EXPECT_EQ(
        std::ranges::count(violations, defect_case.expected_anomalies[0], &Violation::checker), 1)
        << "seed " << seed;
    for (const Violation& violation : violations) all_anomalies.insert(violation.checker);
  }
  for (const std::string& anomaly : defect_case.expected_anomalies) {
    EXPECT_EQ(all_anomalies.erase(anomaly), 1) << anomaly;
  }
  if (defect_case.is_snapshot_isolated) {
    EXPECT_EQ(all_anomalies, std::set<std::string>());
  }
}

INSTANTIATE_TEST_SUITE_P(
    Defects, DefectiveStore,
    testing::ValuesIn(std::vector<DefectCase>{
        {"no_conflict_check", Defect::no_conflict_check, {"lost_update", "G-single"}},
        {"overwritten_list", Defect::overwritten_list, {"incompatible_order", "lost_update"}},
        {"unlocked_appends", Defect::unlocked_appends, {"G0", "G1b", "G1c"}},
        {"snapshot_per_read", Defect::snapshot_per_read, {"G-single", "internal_inconsistency"}},
        {"snapshot_per_shard", Defect::snapshot_per_shard, {"G-single"}},
        {"old_snapshot", Defect::old_snapshot, {"stale_snapshot"}, true},
        {"own_appends_hidden", Defect::own_appends_hidden, {"internal_inconsistency"}},
        {"commit_called_abort", Defect::commit_called_abort, {"G1a"}},
        {"commit_applied_twice", Defect::commit_applied_twice, {"duplicate_event"}},
        {"participant_lost", Defect::participant_lost, {"lost_write", "G-single"}},
        {"prepared_key_ignored",
         Defect::prepared_key_ignored,
         {"real_time_order", "partial_commit"},
         true}}),
    [](const testing::TestParamInfo<DefectCase>& parameter) { return parameter.param.name; });

}  // namespace
}  // namespace waybill::checker
