#pragma once

#include <optional>

#include "replication/entry.h"
#include "rpc/method.h"
#include "runtime/condition.h"

namespace waybill::replication {

// What a primary knows about one other member. It starts empty in every term.
struct FollowerProgress {
  FollowerProgress(Runtime& runtime, rpc::Peer member_peer)
      : peer(std::move(member_peer)), reply_due(runtime) {}

  rpc::Peer peer;
  bool is_voter = false;
  // Set when the member is removed from the set.
  bool is_removed = false;
  // Its disk counted in this term's unanimous election, so the first entry must reach that disk
  // before any other member ends its recovery.
  bool is_witness = false;
  // The membership entry of this term that assigned a disk epoch to one process of the member.
  struct Admission {
    std::uint64_t process_id = 0;
    std::uint64_t disk_epoch = 0;
    LogIndex index = 0;
  } admission;

  // From the member's pulls. The last three do not advance while it is recovering.
  std::uint64_t process_id = 0;
  bool is_recovering = true;
  LogIndex durable_index = 0;
  std::uint64_t confirmed_round = 0;
  // When the newest reply that the member has acknowledged was sent; at first, the term's start.
  MonotonicTime confirmed_time{};

  // The member is announced to if it has not pulled again by then.
  MonotonicTime pull_deadline{};
  // The member helps this primary keep its role until then.
  MonotonicTime support_deadline{};
  bool is_announcing = false;

  // The pull session. Replies continue one another, each answering one waiting pull.
  std::uint64_t session_id = 0;
  // The last entry sent. Nullopt if the member needs entries that have been trimmed.
  std::optional<LogIndex> sent_index;
  std::uint64_t sent_round = 0;
  // A reply is due, even without entries, while this exceeds sent_round.
  std::uint64_t due_round = 0;
  MonotonicTime heartbeat_deadline{};
  Duration heartbeat_interval{};
  bool is_reading_log = false;
  Condition reply_due;
};

}  // namespace waybill::replication
