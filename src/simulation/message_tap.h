#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <optional>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "rpc/fragments.h"
#include "rpc/frame.h"
#include "runtime/scheduler.h"
#include "simulated_runtime/world.h"

namespace waybill::simulation {

enum class MessageDirection : std::uint8_t { request, reply };

// An internal request, or a reply or error to one, at the moment when it is sent.
struct Message {
  std::uint16_t method_id = 0;
  MessageDirection direction = MessageDirection::request;
  std::string source;
  std::string destination;
  bool is_error = false;
  std::string body;
};

struct MessagePattern {
  // Absent: any method.
  std::optional<std::uint16_t> method_id;
  MessageDirection direction = MessageDirection::request;
  // Prefixes of node names, such as "shard0" or "router-1".
  std::string source;
  std::string destination;
  // Optional further condition.
  std::function<bool(const Message&)> predicate;
};

enum class MessageAction : std::uint8_t {
  observe,
  drop,
  delay,      // Until MessageRule::release.
  duplicate,  // Delivers the message now, and again at MessageRule::release.
};

constexpr std::string_view get_action_name(MessageAction action) {
  constexpr std::array<std::string_view, 4> names = {"observe", "drop", "delay", "duplicate"};
  return names[to_underlying(action)];
}

class MessageTap;

// Applies an action to the matching messages, until it is released or destroyed.
class MessageRule : public ListHook<> {
 public:
  static constexpr std::size_t unlimited = std::numeric_limits<std::size_t>::max();

  MessageRule(MessageTap& tap, MessagePattern pattern, MessageAction action,
              std::size_t max_match_count = unlimited);

  // Stops matching and sends the retained messages on their original connections.
  void release();
  const std::vector<Message>& get_matches() const { return matches_; }
  bool has_matched() const { return !matches_.empty(); }

 private:
  friend class MessageTap;

  // Returns whether the message is delivered now.
  bool apply_action(const simulated_runtime::Segment& segment, std::string_view frame_bytes,
                    const rpc::Frame& frame, std::uint16_t method_id);

  simulated_runtime::Fabric& fabric_;
  MessagePattern pattern_;
  MessageAction action_;
  std::size_t max_match_count_;
  std::vector<Message> matches_;
  std::vector<simulated_runtime::Segment> retained_segments_;
};

// Decodes the internal traffic of a Fabric and applies the existing MessageRules to it.
class MessageTap {
 public:
  // At LogLevel::debug it also logs every message.
  explicit MessageTap(simulated_runtime::World& world);
  ~MessageTap() { fabric_.set_interceptor({}); }

  const std::set<std::uint16_t>& get_seen_method_ids() const { return seen_method_ids_; }

 private:
  friend class MessageRule;

  void filter_segment(simulated_runtime::Segment& segment);
  // Only MessageAction::observe applies to a message that is sent in fragments.
  void observe_fragment(const simulated_runtime::Segment& segment, const rpc::Frame& fragment);
  std::optional<std::uint16_t> track_method(const simulated_runtime::Segment& segment,
                                            const rpc::FrameHeader& header);

  void log_message(const simulated_runtime::Segment& segment, const rpc::Frame& frame,
                   std::uint16_t method_id, bool is_delivered) const;

  simulated_runtime::World& world_;
  simulated_runtime::Fabric& fabric_;
  IntrusiveList<MessageRule> rules_;
  std::set<std::uint16_t> seen_method_ids_;
  // Replies do not name their method. The key combines the connection and the call.
  std::unordered_map<std::uint64_t, std::uint16_t> methods_by_call_;
  // By connection and direction.
  std::unordered_map<std::uint64_t, rpc::FrameAssembler> assemblers_;
};

}  // namespace waybill::simulation
