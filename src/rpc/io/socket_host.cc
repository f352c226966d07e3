#include "rpc/io/socket_host.h"

namespace waybill::rpc {

class SocketHost::Socket final : StreamHandler {
 public:
  Socket(SocketHost& host, StreamId id, std::unique_ptr<Stream> stream)
      : host_(host), id_(id), stream_(std::move(stream)) {
    stream_->set_handler(*this);
    stream_->allow_pacing();
  }

  Stream& get_stream() { return *stream_; }

  // Writes the bytes of `batch` from `offset` to entry.end_offset, and `shared` among them.
  void write_entry(const StreamBatch& batch, const StreamBatch::Entry& entry, std::size_t offset,
                   std::span<const Stream::SharedOutput> shared) {
    input_window_.record_credit(entry.credit_bytes);
    if (input_window_.get_excess_bytes() == 0) stream_->resume_reading();
    const std::string_view bytes = batch.bytes;
    output_window_.record_received_bytes(entry.end_offset - offset);
    for (const Stream::SharedOutput& part : shared) {
      stream_->write(bytes.substr(offset, part.offset - offset));
      stream_->write_shared(part.owner, part.bytes);
      output_window_.record_received_bytes(part.bytes.size());
      offset = part.offset;
    }
    if (offset < entry.end_offset) stream_->write(bytes.substr(offset, entry.end_offset - offset));
    // A slow link may never drain.
    send_credit();
  }

 private:
  void add_entry(std::string_view input, std::size_t credit_bytes) {
    StreamBatch& batch = host_.sender_.get_batch();
    if (batch.entries.empty()) {
      batch.input_time = host_.reactor_.get_runtime().get_scheduler().get_recent_time();
    }
    batch.bytes.append(input);
    batch.add_entry(id_, credit_bytes);
    host_.sender_.request_flush();
  }

  void send_credit() {
    const std::size_t credit_bytes = output_window_.take_credit(stream_->get_unsent_bytes());
    if (credit_bytes > 0) add_entry({}, credit_bytes);
  }

  std::size_t handle_data(std::string_view data) override {
    add_entry(data, 0);
    input_window_.record_sent_bytes(data.size());
    if (input_window_.get_excess_bytes() > 0) stream_->pause_reading();
    return data.size();
  }

  void handle_drain() override { send_credit(); }

  void handle_close(const Error& error) override {
    host_.post_to_owner(
        [&owner = host_.owner_, id = id_, error] { owner.handle_close(id, error); });
    host_.close_stream(id_);
  }

  SocketHost& host_;
  StreamId id_;
  std::unique_ptr<Stream> stream_;
  FlowWindow input_window_;
  FlowWindow output_window_;
};

SocketHost::SocketHost(Reactor& reactor, Owner& owner)
    : reactor_(reactor),
      owner_(owner),
      sender_(
          reactor.get_runtime(), [] {},
          [this](StreamBatch batch) {
            reactor_.post_to_parent(
                [&receiver = owner_, input = std::move(batch)] { receiver.handle_batch(input); });
          }) {}

SocketHost::~SocketHost() = default;

SocketHost::Socket* SocketHost::find_socket(StreamId id) const {
  const auto found = sockets_.find(id);
  return found == sockets_.end() ? nullptr : found->second.get();
}

void SocketHost::post_to_owner(Reactor::Message message) {
  sender_.send_batch();
  reactor_.post_to_parent(std::move(message));
}

void SocketHost::add_stream(StreamId id, DetachedStream& stream) {
  sockets_[id] =
      std::make_unique<Socket>(*this, id, stream.attach_to(reactor_.get_runtime().get_network()));
}

void SocketHost::handle_batch(const StreamBatch& batch) {
  std::size_t offset = 0;
  std::size_t shared_index = 0;
  for (const StreamBatch::Entry& entry : batch.entries) {
    if (Socket* socket = find_socket(entry.stream_id)) {
      socket->write_entry(
          batch, entry, offset,
          std::span(batch.shared).subspan(shared_index, entry.shared_end_index - shared_index));
    }
    offset = entry.end_offset;
    shared_index = entry.shared_end_index;
  }
  for (BackgroundJob* job : batch.jobs) {
    if (!job->is_detached) job->run();
    sender_.get_batch().jobs.push_back(job);
    sender_.request_flush();
  }
}

void SocketHost::close_stream(StreamId id) { sockets_.erase(id); }

void SocketHost::return_stream(StreamId id) {
  Socket* socket = find_socket(id);
  if (socket == nullptr) return;
  Stream& stream = socket->get_stream();
  std::unique_ptr<DetachedStream> detached =
      stream.has_unconsumed_input() ? nullptr : stream.detach();
  if (detached) close_stream(id);
  post_to_owner([&owner = owner_, id, result = std::move(detached)]() mutable {
    owner.handle_return(id, std::move(result));
  });
}

}  // namespace waybill::rpc
