#include "rpc/fragments.h"

#include <algorithm>

#include "rpc/method.h"

namespace waybill::rpc {
namespace {

// A channel carries one frame at a time. Each class has one for its large frames, with the class's
// number, and one for its small frames.
constexpr std::uint16_t first_small_channel = work_classes.size();
constexpr std::uint16_t channel_count = 2 * first_small_channel;

bool is_bulk_channel(std::uint16_t channel) {
  return channel % first_small_channel == to_underlying(WorkClass::bulk);
}

bool requires_admission(std::uint16_t channel) {
  return channel == to_underlying(WorkClass::point) || channel == to_underlying(WorkClass::bulk);
}

}  // namespace

bool FrameWriter::write_frame(const OutgoingFrame& frame, WorkClass work_class, bool may_borrow) {
  const bool is_small = frame.get_body_bytes() <= fragment_bytes;
  if (is_urgent(frame, work_class) || (frame.get_body_bytes() < Stream::min_shared_output_bytes &&
                                       stream_->get_unsent_bytes() < fragment_bytes)) {
    frame.write_to(*stream_);
    if (queued_bytes_ == 0) return false;
    overtaking_bytes_ += frame_header_bytes + frame.get_body_bytes();
    if (overtaking_bytes_ >= min_window_bytes) write_next_fragments();
    return false;
  }
  QueuedFrame queued{frame.get_header().call_id, frame.encode_parts(may_borrow)};
  std::size_t borrowed_bytes = 0;
  for (const FramePart& part : queued.parts) {
    queued.remaining_bytes += part.bytes.size();
    if (!part.owner) borrowed_bytes += part.bytes.size();
  }
  borrowed_bytes_ += borrowed_bytes;
  queued_bytes_ += queued.remaining_bytes;
  if (!queues_) queues_ = std::make_unique<PerWorkClass<ClassQueues>>();
  const bool is_long = work_class == WorkClass::point && frame.get_body_bytes() > mebibyte;
  ClassQueues& queues = (*queues_)[is_long ? WorkClass::bulk : work_class];
  (is_small ? queues.small_frames : queues.large_frames).push_back(std::move(queued));
  write_fragments();
  return borrowed_bytes > 0;
}

bool FrameWriter::can_write(WorkClass work_class) const {
  const ClassQueues& queues = (*queues_)[work_class];
  return (!queues.small_frames.empty() || !queues.large_frames.empty()) &&
         (work_class != WorkClass::bulk || written_bytes_ - credited_bytes_ < window_bytes_);
}

void FrameWriter::handle_credit(const FrameHeader& credit) {
  if (credit.call_id <= credited_bytes_ || credit.call_id > written_bytes_) return;
  if (credit.method_id != 0) {
    window_bytes_ = std::max<std::uint64_t>(min_window_bytes, window_bytes_ / 2);
  } else if (written_bytes_ - credited_bytes_ >= window_bytes_) {
    window_bytes_ += credit.call_id - credited_bytes_;
  }
  credited_bytes_ = credit.call_id;
  write_fragments();
}

void FrameWriter::reopen_window() {
  credited_bytes_ = written_bytes_;
  write_fragments();
}

void FrameWriter::write_fragments() {
  while (queued_bytes_ > 0 && stream_->get_unsent_bytes() < fragment_bytes) {
    if (!write_next_fragments()) return;
  }
}

bool FrameWriter::write_next_fragments() {
  const std::optional<WorkClass> next_class =
      shares_.find_next_class([&](WorkClass each) { return can_write(each); });
  if (!next_class) return false;
  const WorkClass work_class = *next_class;
  overtaking_bytes_ = 0;
  shares_.begin_service(work_class);
  const std::size_t previous_bytes = queued_bytes_;
  ClassQueues& queues = (*queues_)[work_class];
  // The two kinds alternate, by about a fragment each.
  while (!queues.small_frames.empty() && previous_bytes - queued_bytes_ < fragment_bytes) {
    write_fragment(queues.small_frames, first_small_channel + to_underlying(work_class));
  }
  if (!queues.large_frames.empty()) write_fragment(queues.large_frames, to_underlying(work_class));
  shares_.charge_cost(work_class, previous_bytes - queued_bytes_);
  return true;
}

void FrameWriter::write_fragment_header(std::uint16_t channel, std::uint64_t call_id,
                                        std::size_t byte_count) {
  append_frame_header(stream_->get_output_buffer(),
                      {FrameKind::fragment, channel, call_id, HybridTime{fragment_count_++}},
                      byte_count);
}

void FrameWriter::write_fragment(std::deque<QueuedFrame>& queue, std::uint16_t channel) {
  QueuedFrame& frame = queue.front();
  std::size_t byte_count = channel >= first_small_channel
                               ? frame.remaining_bytes
                               : std::min(frame.remaining_bytes, fragment_bytes);
  write_fragment_header(channel, frame.call_id, byte_count);
  frame.is_started = true;
  frame.remaining_bytes -= byte_count;
  queued_bytes_ -= byte_count;
  if (is_bulk_channel(channel)) written_bytes_ += byte_count;
  while (byte_count > 0) {
    FramePart& part = frame.parts[frame.part_index];
    const std::string_view bytes = part.bytes.substr(0, byte_count);
    if (part.owner) {
      stream_->write_shared(part.owner, bytes);
    } else {
      stream_->write(bytes);
      borrowed_bytes_ -= bytes.size();
    }
    byte_count -= bytes.size();
    part.bytes.remove_prefix(bytes.size());
    if (part.bytes.empty()) {
      part.owner.reset();
      ++frame.part_index;
    }
  }
  if (frame.remaining_bytes == 0) queue.pop_front();
}

bool FrameWriter::withdraw_frame(std::uint64_t call_id) {
  if (queued_bytes_ == 0) return false;
  for (const WorkClass work_class : work_classes) {
    ClassQueues& queues = (*queues_)[work_class];
    for (std::deque<QueuedFrame>* queue : {&queues.small_frames, &queues.large_frames}) {
      const auto frame = std::ranges::find(*queue, call_id, &QueuedFrame::call_id);
      if (frame == queue->end()) continue;
      // Only a large frame takes several fragments.
      if (frame->is_started) write_fragment_header(to_underlying(work_class), call_id, 0);
      for (const FramePart& part : frame->parts) {
        if (!part.owner) borrowed_bytes_ -= part.bytes.size();
      }
      queued_bytes_ -= frame->remaining_bytes;
      queue->erase(frame);
      return true;
    }
  }
  return false;
}

std::size_t FrameWriter::get_queued_count() const {
  if (queued_bytes_ == 0) return 0;
  std::size_t count = 0;
  for (const ClassQueues& queues : *queues_) {
    count += queues.small_frames.size() + queues.large_frames.size();
  }
  return count;
}

std::optional<std::uint64_t> FrameWriter::find_lowest_call_id() const {
  if (queued_bytes_ == 0) return std::nullopt;
  std::uint64_t lowest = std::numeric_limits<std::uint64_t>::max();
  for (const ClassQueues& queues : *queues_) {
    for (const std::deque<QueuedFrame>* queue : {&queues.small_frames, &queues.large_frames}) {
      for (const QueuedFrame& frame : *queue) lowest = std::min(lowest, frame.call_id);
    }
  }
  return lowest;
}

Result<std::optional<AssembledFrame>> FrameAssembler::add_fragment(
    const Frame& fragment, absl::FunctionRef<bool()> admit_frame) {
  const std::uint64_t number = to_underlying(fragment.header.time);
  const std::uint16_t channel = fragment.header.method_id;
  if (number < fragment_count_) return std::nullopt;
  if (number > fragment_count_ || channel >= channel_count) {
    return make_error(ErrorCode::protocol_error,
                      "received fragment {} on channel {}, expected fragment {}", number, channel,
                      fragment_count_);
  }
  ++fragment_count_;
  if (is_bulk_channel(channel)) received_bytes_ += fragment.body.size();
  partial_frames_.resize(channel_count);
  auto& [buffer, skipped_bytes] = partial_frames_[channel];
  if (fragment.body.empty()) {
    partial_frames_[channel] = {};
    return std::nullopt;
  }
  if (skipped_bytes > 0) {
    skipped_bytes -= std::min(skipped_bytes, fragment.body.size());
    return std::nullopt;
  }
  const std::size_t frame_bytes =
      get_frame_size(buffer.empty() ? fragment.body : buffer.get_bytes());
  if (frame_bytes > frame_header_bytes + max_body_bytes ||
      buffer.size() + fragment.body.size() > frame_bytes) {
    return make_error(ErrorCode::protocol_error,
                      "a fragment of {} bytes does not fit a frame of {} bytes",
                      fragment.body.size(), frame_bytes);
  }
  if (buffer.empty() && fragment.body.size() < frame_bytes && requires_admission(channel) &&
      !admit_frame()) {
    skipped_bytes = frame_bytes - fragment.body.size();
    return AssembledFrame{.frame = {fragment.header}, .is_refused = true};
  }
  buffer.append(fragment.body, frame_bytes);
  ASSIGN_OR_RETURN(const std::optional<Frame> frame,
                   parse_frame(buffer.get_bytes(), max_body_bytes));
  if (!frame) return std::nullopt;
  return AssembledFrame{std::move(buffer), *frame};
}

std::size_t FrameAssembler::count_admitted_bytes() const {
  std::size_t byte_count = 0;
  for (std::size_t channel = 0; channel < partial_frames_.size(); ++channel) {
    const InputBuffer& buffer = partial_frames_[channel].buffer;
    if (requires_admission(channel) && !buffer.empty())
      byte_count += get_frame_size(buffer.get_bytes());
  }
  return byte_count;
}

void FrameAssembler::write_credit(Stream& stream, std::size_t input_bytes, bool is_forced) {
  if (std::exchange(credited_bytes_, received_bytes_) == received_bytes_ && !is_forced) return;
  const bool has_backlog = input_bytes >= min_window_bytes - fragment_bytes;
  append_frame_header(stream.get_output_buffer(), {FrameKind::credit, has_backlog, received_bytes_},
                      0);
}

}  // namespace waybill::rpc
