#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/work_sizes.h"
#include "rpc/frame.h"
#include "runtime/input_buffer.h"

namespace waybill::rpc {

inline constexpr std::size_t fragment_bytes = work_sizes::piece_bytes;
inline constexpr std::size_t min_window_bytes = 4 * fragment_bytes;

// Orders the output of one connection. A small frame of class control or point goes to the stream
// at once. The others follow as fragments when the stream has drained, so that such a frame waits
// for one fragment at most. A stream that such frames keep from draining still carries a fragment
// after every min_window_bytes of them.
//
// A receiver that reads more slowly than the sender writes would queue megabytes in its socket,
// ahead of the small frames. So fragments of class bulk also have a window, which grows until the
// receiver reports such a queue. The other classes' large frames do not share connections with
// client requests.
class FrameWriter {
 public:
  explicit FrameWriter(Stream& stream) : stream_(&stream) {}
  // For a stream that continues the previous one.
  void set_stream(Stream& stream) { stream_ = &stream; }

  static bool is_urgent(const OutgoingFrame& frame, WorkClass work_class) {
    return work_class <= WorkClass::point && frame.get_body_bytes() <= fragment_bytes;
  }

  // With `may_borrow`, it returns true if it refers to the frame's message until it has written the
  // frame, or until withdraw_frame.
  bool write_frame(const OutgoingFrame& frame, WorkClass work_class, bool may_borrow = false);
  // Call it when the stream has drained.
  void write_fragments();
  void handle_credit(const FrameHeader& credit);
  // Call it on a ping or a pong, which show that a call is late: a credit may have been lost.
  void reopen_window();
  // Removes the call's frame unless all of it has been written, and returns whether it did.
  bool withdraw_frame(std::uint64_t call_id);

  // Each covers the frames that have not been written completely.
  std::size_t get_queued_bytes() const { return queued_bytes_; }
  // The memory that they hold, which excludes borrowed bytes.
  std::size_t get_owned_bytes() const { return queued_bytes_ - borrowed_bytes_; }
  std::size_t get_queued_count() const;
  std::optional<std::uint64_t> find_lowest_call_id() const;

 private:
  struct QueuedFrame {
    std::uint64_t call_id = 0;
    std::vector<FramePart> parts;
    std::size_t remaining_bytes = 0;
    // The next part to write. Written bytes are removed from the parts.
    std::size_t part_index = 0;
    bool is_started = false;
  };
  // A frame of one fragment has its own queue, so that it does not wait for a larger one.
  struct ClassQueues {
    std::deque<QueuedFrame> small_frames;
    std::deque<QueuedFrame> large_frames;
  };

  bool can_write(WorkClass work_class) const;
  void write_fragment_header(std::uint16_t channel, std::uint64_t call_id, std::size_t byte_count);
  // Writes for the class whose turn it is. Returns false if no class can write.
  bool write_next_fragments();
  void write_fragment(std::deque<QueuedFrame>& queue, std::uint16_t channel);

  Stream* stream_;
  // Null until a frame is queued.
  std::unique_ptr<PerWorkClass<ClassQueues>> queues_;
  FairShares shares_;
  std::size_t queued_bytes_ = 0;
  std::size_t borrowed_bytes_ = 0;
  // Of the frames that have overtaken queued ones since the last fragment.
  std::size_t overtaking_bytes_ = 0;
  std::uint64_t fragment_count_ = 0;
  // Of class bulk.
  std::uint64_t written_bytes_ = 0;
  std::uint64_t credited_bytes_ = 0;
  std::uint64_t window_bytes_ = min_window_bytes;
};

// A frame with the buffer that it refers to.
struct AssembledFrame {
  InputBuffer buffer;
  Frame frame;
  // The frame is being discarded, and only its call_id is known.
  bool is_refused = false;

  // Whether parsing it on the loop thread could exceed the scheduler's quantum.
  bool requires_background_parsing() const { return buffer.size() > mebibyte; }
};

// Joins the fragments of one connection.
class FrameAssembler {
 public:
  // Returns the frame that `fragment` completes, if any. Ignores a duplicate. Fails if a fragment
  // is missing or malformed, after which the connection must be closed. The first of several
  // fragments of class point or bulk calls `admit_frame`, and returns a refused frame if that
  // fails.
  Result<std::optional<AssembledFrame>> add_fragment(
      const Frame& fragment, absl::FunctionRef<bool()> admit_frame = [] { return true; });
  // Returns the final size of the incomplete frames that have been admitted.
  std::size_t count_admitted_bytes() const;
  // Call it after handling `input_bytes` that arrived together. Unless `is_forced`, it writes a
  // credit only for new bytes of class bulk.
  void write_credit(Stream& stream, std::size_t input_bytes, bool is_forced = false);

 private:
  struct PartialFrame {
    InputBuffer buffer;
    // Of a refused frame.
    std::size_t skipped_bytes = 0;
  };

  // Indexed by channel.
  std::vector<PartialFrame> partial_frames_;
  // Of class bulk.
  std::uint64_t received_bytes_ = 0;
  std::uint64_t credited_bytes_ = 0;
  std::uint64_t fragment_count_ = 0;
};

}  // namespace waybill::rpc
