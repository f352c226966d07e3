#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "bench/session.h"
#include "bench/workload.h"

namespace waybill::bench {

// Runs the workload's operations on one session and checks each reply. A wrong answer is reported
// to the Workload; a returned error means that the server refused or did not answer.
// The reads are in shipment_client_reads.cc and the writes in shipment_client_writes.cc.
class ShipmentClient {
 public:
  ShipmentClient(Runtime& runtime, Workload& workload, std::size_t connection_index);

  void seed_traffic(std::uint64_t seed) { random_ = Random(seed); }
  Operation choose_operation() { return static_cast<Operation>(workload_.operations(random_)); }
  // May replace `operation` with an insert when no shipment is available for it.
  Task<Status> run_operation(Operation& operation);
  // Returns the key position of the last operation if it addressed exactly one shipment.
  std::optional<std::uint64_t> get_position() const;
  // Returns how many shipments the last operation addressed.
  std::size_t get_target_count() const { return targets_.size(); }

  Task<Status> send_ping();
  // Each processes the `count` shipments from index `first`.
  Task<Status> insert_shipments(std::uint64_t first, std::uint64_t count);
  Task<Status> import_shipments(std::uint64_t first, std::uint64_t count);
  Task<Status> verify_shipments(std::uint64_t first, std::uint64_t count);

  Session& get_session() { return session_; }

 private:
  enum class ReadMode : std::uint8_t {
    primary,
    reference,
    projection,
    follower,
    scan,
    import,
    verification
  };

  struct Target : Expectation {
    std::int32_t scan_sequence = 0;
    bool was_found = false;
  };

  std::uint64_t get_number(const Target& target) const {
    return options_.get_shipment_number(target.index);
  }
  std::uint64_t choose_index();
  // Adds up to `count` distinct targets, sorted by index.
  void choose_targets(std::size_t count, bool requires_presence);
  void set_consecutive_targets(std::uint64_t first, std::uint64_t count);
  void append_key_filter(document::Builder& builder, std::string_view name,
                         const Target& target) const;
  void report_failure(const Target& target, const Status& status);

  // A follower owes a session only what that session has written and read.
  Expectation& get_session_expectation(std::uint64_t index);
  void apply_session_expectations();

  Task<Status> find_targets(ReadMode mode);
  Task<Status> find_unknown_key();
  Task<Status> scan_range();
  void check_document(document::DocumentView document, Target& target, ReadMode mode);
  void check_found_document(document::DocumentView document, ReadMode mode);

  Task<Status> insert_targets();
  Task<Status> update_targets();
  Task<Status> find_and_modify_target();
  Task<Status> delete_targets();
  bool choose_expired_targets();
  void record_scans(std::int64_t matched_count);
  Task<Result<document::DocumentView>> run_write(std::string_view command_name,
                                                 std::string_view sequence_name);

  Workload& workload_;
  const Options& options_;
  Session session_;
  Random random_;
  std::vector<Target> targets_;
  // False during the load.
  bool is_batch_ordered_ = false;
  // A direct-mapped cache by index, so an eviction only weakens the check.
  std::array<Expectation, 64> session_expectations_{};
  std::string statements_;
  std::string scratch_;
};

}  // namespace waybill::bench
