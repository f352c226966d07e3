#include <gtest/gtest.h>

#include <cstdlib>
#include <set>

#include "replication/methods.h"
#include "replication/testing/test_set.h"

namespace waybill::replication::testing {
namespace {

constexpr int fault_count = 25;
constexpr int writer_count = 3;

// Runs writers against a set while one seed draws its options and its faults.
class FaultRun {
 public:
  FaultRun(std::uint64_t seed, bool has_clean_shutdowns)
      : has_clean_shutdowns_(has_clean_shutdowns),
        set_(draw_options(seed), seed),
        writers_(set_.get_client_runtime()) {}

  void run_faults() {
    auto& conditions = set_.get_world().get_fabric().get_conditions();
    if (draw_below(2) == 0) {
      conditions.loss_probability = conditions.duplication_probability = 0.01;
      conditions.reordering_probability = 0.02;
      conditions.reset_probability = 0.002;
    }
    for (int index = 0; index < writer_count; ++index) writers_.spawn(run_writer());
    for (int index = 0; index < fault_count; ++index) {
      inject_fault(names_[draw_below(names_.size())]);
      const auto end_time = set_.get_world().get_time() + draw_below(700) * 1ms;
      std::ignore = set_.get_world().run_until([&] { return check_invariants(); },
                                               end_time - set_.get_world().get_time());
      restart_crashed_members();
    }
    conditions = {};
    heal_faults();
    set_.get_world().run_for(2s);
    accept_torn_tail();
    writers_.cancel_all();
    set_.wait_until_converged();
    set_.write_commands(1);
    const Status checked = set_.check_commands();
    EXPECT_TRUE(checked.ok()) << checked.error().message;
  }

 private:
  static Options draw_options(std::uint64_t seed) {
    Options options = seed % 2 == 0 ? make_small_log_options() : Options();
    options.use_direct_io = seed % 3 != 0;
    options.prewrite_segments = seed % 5 != 0;
    options.pull_window = std::array{1, 3, 32}[seed % 7 % 3];
    if (seed % 4 < 2) options.fragment_bytes = 300;
    return options;
  }

  std::uint64_t draw_below(std::uint64_t bound) {
    return set_.get_world().get_random().generate() % bound;
  }

  Task<> run_writer() {
    while (true) {
      std::string command =
          std::to_string(draw_below(1'000'000'000)) + std::string(draw_below(600), 'x');
      std::ignore = co_await set_.write_command(std::move(command), 1s);
      co_await sleep_for(set_.get_client_runtime(), draw_below(20) * 1ms);
    }
  }

  // No member confirms a read that arrived after a later term had a primary.
  Task<> check_confirmation(Replica& replica, Term term) {
    EXPECT_FALSE((co_await replica.confirm_primary(term, no_deadline)).ok())
        << "term=" << to_underlying(term);
  }

  // Returns true on a violation.
  bool check_invariants() {
    for (const std::string& name : set_.list_others("")) {
      if (set_.get_replica(name).is_serving()) admitted_names_.insert(name);
    }
    const std::string newest = set_.find_primary();
    for (const std::string& name : set_.list_others(newest)) {
      TestMember& member = set_.get_member(name);
      if (member.get_runtime().has_crashed() || !member.get_replica().is_primary()) continue;
      const Term term = *member.get_replica().check_primary();
      if (std::exchange(checked_terms_[name], term) == term) continue;
      member.spawn_task(check_confirmation(member.get_replica(), term));
    }
    return ::testing::Test::HasFailure();
  }

  bool has_current_disk(const std::string& name) {
    const std::string primary = set_.find_primary();
    return !primary.empty() && set_.get_replica(name).get_applied_time() >=
                                   set_.get_replica(primary).get_applied_time();
  }

  // A disk may lose data only while no other disk is missing what it acknowledged.
  bool may_lose_disk() {
    if (!damaged_name_.empty() && set_.is_running(damaged_name_) &&
        set_.get_replica(damaged_name_).is_serving() && has_current_disk(damaged_name_)) {
      damaged_name_.clear();
    }
    return damaged_name_.empty();
  }

  void inject_fault(const std::string& name) {
    auto& fabric = set_.get_world().get_fabric();
    if (!set_.is_running(name)) return set_.start_member(name);
    TestMember& member = set_.get_member(name);
    if (has_clean_shutdowns_ && draw_below(3) == 0) return shut_down_member(name);
    switch (draw_below(13)) {
      case 0:
        return set_.kill_member(name);
      case 1:
        return set_.cut_power(name);
      case 2:
        return member.get_runtime().pause();
      case 3:
        return fabric.isolate_host(name);
      case 4:
        return fabric.block_link(name, names_[draw_below(names_.size())]);
      case 5:
        set_.get_disk(name).get_faults().operations_until_crash =
            1 + static_cast<int>(draw_below(40));
        return;
      case 6:
        old_disks_[name] = set_.get_disk(name).capture_image(TestSet::data_directory);
        return;
      case 7:
        return replace_disk(name);
      case 8:
        return start_transfer();
      case 9:
        return move_member(name);
      default:
        return heal_faults();
    }
  }

  // May deposit the member's marker, and is cut short at a random time.
  void shut_down_member(const std::string& name) {
    set_.get_member(name).spawn_task(set_.get_replica(name).deposit_marker());
    set_.get_world().run_for(std::min<std::uint64_t>(draw_below(600), 300) * 1ms);
    draw_below(2) == 0 ? set_.kill_member(name) : set_.cut_power(name);
  }

  void replace_disk(const std::string& name) {
    if (!may_lose_disk()) return;
    damaged_name_ = name;
    draw_below(2) == 0 ? set_.kill_member(name) : set_.cut_power(name);
    set_.get_disk(name).restore_image(TestSet::data_directory, old_disks_[name]);
  }

  // Exchanges the disk and the marker for those of the member's other host.
  void move_member(const std::string& name) {
    if (!may_lose_disk() || (!moved_name_.empty() && moved_name_ != name)) return;
    damaged_name_ = moved_name_ = name;
    set_.kill_member(name);
    other_host_ = set_.exchange_host(name, other_host_);
  }

  // Beside one lost disk, a torn write looks like damage, and a member that has never served
  // looks like a second lost disk. The consent then loses nothing.
  void accept_torn_tail() {
    for (const std::string& name : names_) {
      const MemberStatus status = set_.get_replica(name).get_status();
      const auto is_lost = [&](const std::string& other) {
        return admitted_names_.contains(other) &&
               std::ranges::count(status.damaged_tail_member_names(), other) == 0;
      };
      if (std::ranges::count_if(status.lost_member_names(), is_lost) <= 1 &&
          status.lost_member_names_size() > status.damaged_tail_member_names_size() &&
          status.lost_index() == 0 && !status.lacks_witnessed_entry()) {
        set_.elect_with_consent();
      }
    }
  }

  void start_transfer() { writers_.spawn(request_step_down()); }

  Task<> request_step_down() {
    const Empty request;
    const MonotonicTime deadline = set_.get_client_runtime().get_deadline_after(1s);
    std::ignore = co_await set_.get_client().call_primary(step_down_method, request, deadline);
  }

  void restart_crashed_members() {
    for (const std::string& name : set_.list_others("")) {
      auto& runtime = set_.get_member(name).get_runtime();
      if (!runtime.has_crashed()) continue;
      EXPECT_EQ(runtime.get_fatal_error(), std::nullopt);
      draw_below(2) == 0 ? set_.kill_member(name) : set_.cut_power(name);
      set_.start_member(name);
    }
  }

  void heal_faults() {
    set_.get_world().get_fabric().heal_all();
    for (const std::string& name : names_) set_.get_disk(name).get_faults() = {};
    restart_crashed_members();
    for (const std::string& name : names_) {
      if (!set_.is_running(name)) set_.start_member(name);
      set_.get_member(name).get_runtime().resume();
    }
  }

  const std::vector<std::string> names_{"a", "b", "c"};
  bool has_clean_shutdowns_;
  TestSet set_;
  // The members that have served at some time.
  std::set<std::string> admitted_names_;
  std::map<std::string, simulated_runtime::DiskImage> old_disks_;
  std::map<std::string, Term> checked_terms_;
  std::string damaged_name_;
  std::string moved_name_;
  TestSet::HostImage other_host_;
  TaskGroup writers_;
};

std::uint64_t read_setting(const char* variable, std::uint64_t default_value) {
  const char* text = std::getenv(variable);
  return text == nullptr ? default_value : std::stoull(text);
}

void run_seeds(bool has_clean_shutdowns) {
  const std::uint64_t first_seed = read_setting("WAYBILL_FIRST_SEED", 1);
  const std::uint64_t seed_count = read_setting("WAYBILL_SEED_COUNT", 60);
  for (std::uint64_t seed = first_seed;
       seed < first_seed + seed_count && !::testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    FaultRun(seed, has_clean_shutdowns).run_faults();
  }
}

TEST(FaultTest, AcknowledgedCommandsSurviveRandomFaults) { run_seeds(false); }

TEST(FaultTest, AcknowledgedCommandsSurviveMarkerDeposits) { run_seeds(true); }

}  // namespace
}  // namespace waybill::replication::testing
