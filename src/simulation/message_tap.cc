#include "simulation/message_tap.h"

#include "rpc/method.h"
#include "simulation/message_description.h"

namespace waybill::simulation {

using simulated_runtime::Segment;

MessageRule::MessageRule(MessageTap& tap, MessagePattern pattern, MessageAction action,
                         std::size_t max_match_count)
    : fabric_(tap.fabric_),
      pattern_(std::move(pattern)),
      action_(action),
      max_match_count_(max_match_count) {
  tap.rules_.push_back(*this);
}

void MessageRule::release() {
  unlink();
  for (Segment& segment : std::exchange(retained_segments_, {})) {
    fabric_.send_segment(std::move(segment));
  }
}

bool MessageRule::apply_action(const Segment& segment, std::string_view frame_bytes,
                               const rpc::Frame& frame, std::uint16_t method_id) {
  const MessageDirection direction = frame.header.kind == rpc::FrameKind::request
                                         ? MessageDirection::request
                                         : MessageDirection::reply;
  const std::string& source = segment.get_source().host->name;
  const std::string& destination = segment.get_destination().host->name;
  if (matches_.size() >= max_match_count_ || pattern_.method_id.value_or(method_id) != method_id ||
      pattern_.direction != direction || !source.starts_with(pattern_.source) ||
      !destination.starts_with(pattern_.destination)) {
    return true;
  }
  const bool is_error = frame.header.kind == rpc::FrameKind::error;
  Message message = {method_id, direction, source, destination, is_error, std::string(frame.body)};
  if (pattern_.predicate && !pattern_.predicate(message)) return true;
  matches_.push_back(std::move(message));
  if (action_ == MessageAction::delay || action_ == MessageAction::duplicate) {
    retained_segments_.push_back(
        {segment.connection, segment.destination_index, segment.kind, std::string(frame_bytes)});
  }
  return action_ == MessageAction::observe || action_ == MessageAction::duplicate;
}

MessageTap::MessageTap(simulated_runtime::World& world)
    : world_(world), fabric_(world.get_fabric()) {
  fabric_.set_interceptor([this](Segment& segment) { filter_segment(segment); });
}

void MessageTap::filter_segment(Segment& segment) {
  if (segment.connection->channel != Channel::internal) return;
  for (std::size_t offset = 0; offset < segment.bytes.size();) {
    const std::string_view remaining = std::string_view(segment.bytes).substr(offset);
    const std::optional<rpc::Frame> frame =
        rpc::parse_frame(remaining, rpc::max_body_bytes).value();
    CHECK(frame.has_value(), "an internal segment ends inside a frame");
    const std::size_t size = frame->get_size();
    if (frame->header.kind == rpc::FrameKind::fragment) observe_fragment(segment, *frame);
    bool is_delivered = true;
    if (const std::optional<std::uint16_t> method_id = track_method(segment, frame->header)) {
      for (MessageRule& rule : rules_) {
        is_delivered = rule.apply_action(segment, remaining.substr(0, size), *frame, *method_id);
        if (!is_delivered) break;
      }
      if (world_.get_log_level() == LogLevel::debug) {
        log_message(segment, *frame, *method_id, is_delivered);
      }
    }
    if (is_delivered) {
      offset += size;
    } else {
      segment.bytes.erase(offset, size);
    }
  }
}

void MessageTap::observe_fragment(const Segment& segment, const rpc::Frame& fragment) {
  rpc::FrameAssembler& assembler =
      assemblers_[2 * segment.connection->id + segment.destination_index];
  const std::optional<rpc::AssembledFrame> assembled = assembler.add_fragment(fragment).value();
  if (!assembled) return;
  const std::optional<std::uint16_t> method_id = track_method(segment, assembled->frame.header);
  if (!method_id) return;
  for (MessageRule& rule : rules_) {
    if (rule.action_ == MessageAction::observe) {
      rule.apply_action(segment, {}, assembled->frame, *method_id);
    }
  }
  if (world_.get_log_level() == LogLevel::debug) {
    log_message(segment, assembled->frame, *method_id, true);
  }
}

std::optional<std::uint16_t> MessageTap::track_method(const Segment& segment,
                                                      const rpc::FrameHeader& header) {
  const std::uint64_t call_key = (segment.connection->id << 32) ^ header.call_id;
  if (header.kind == rpc::FrameKind::request) {
    seen_method_ids_.insert(header.method_id);
    return methods_by_call_[call_key] = header.method_id;
  }
  if (header.kind != rpc::FrameKind::reply && header.kind != rpc::FrameKind::error) {
    return std::nullopt;
  }
  // The entry stays, because a duplicated request is answered twice.
  const auto entry = methods_by_call_.find(call_key);
  return entry == methods_by_call_.end() ? std::nullopt : std::optional(entry->second);
}

void MessageTap::log_message(const Segment& segment, const rpc::Frame& frame,
                             std::uint16_t method_id, bool is_delivered) const {
  const rpc::FrameKind kind = frame.header.kind;
  std::string content = describe_body(frame.body);
  if (kind == rpc::FrameKind::error) {
    const Error error = rpc::parse_error_body(frame.body);
    content = fmt::format("{} outcome_unknown={}", error.to_string(), error.outcome_unknown);
  }
  world_.print_log_record(
      segment.get_source().host->name, kind == rpc::FrameKind::request ? "request" : "reply",
      fmt::format("to={} method={} call={}.{}{} {}", segment.get_destination().host->name,
                  method_id, segment.connection->id, frame.header.call_id,
                  is_delivered ? "" : " (withheld)", content));
}

}  // namespace waybill::simulation
