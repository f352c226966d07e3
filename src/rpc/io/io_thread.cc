#include "rpc/io/io_thread.h"

namespace waybill::rpc {
namespace {

// A reference costs two atomic operations, and saves the state loop from reading the bytes.
constexpr std::size_t min_referenced_bytes = 512;

}  // namespace

template <typename Function>
void IoThread::post_to_host(Function function) {
  sender_.send_batch();
  reactor_->post_to_reactor(
      [&host = host_, owned = std::move(function)]() mutable { owned(*host); });
}

ProxyStream::ProxyStream(IoThread& thread, std::unique_ptr<DetachedStream> socket,
                         std::string peer_address)
    : peer_address_(std::move(peer_address)) {
  set_min_shared_bytes(min_referenced_bytes);
  set_socket(thread, std::move(socket));
}

ProxyStream::~ProxyStream() {
  if (thread_->streams_.erase(id_) == 0) return;
  add_batch_entry();
  thread_->post_to_host([id = id_](SocketHost& host) { host.close_stream(id); });
}

void ProxyStream::set_socket(IoThread& thread, std::unique_ptr<DetachedStream> socket) {
  unlink();
  thread_ = &thread;
  id_ = ++thread.last_stream_id_;
  input_window_ = output_window_ = {};
  thread.streams_[id_] = this;
  thread.post_to_host(
      [id = id_, owned = std::move(socket)](SocketHost& host) { host.add_stream(id, *owned); });
  request_flush();
}

void ProxyStream::request_return(ReturnHandler handle_return) {
  CHECK(!is_returning());
  handle_return_ = std::move(handle_return);
  thread_->post_to_host([id = id_](SocketHost& host) { host.return_stream(id); });
}

void ProxyStream::handle_return(std::unique_ptr<DetachedStream> socket) {
  const ReturnHandler handler = std::exchange(handle_return_, nullptr);
  if (!socket) return request_flush();
  thread_->streams_.erase(id_);
  handler(std::move(socket));
}

void ProxyStream::request_flush() {
  if (is_linked()) return;
  thread_->unflushed_streams_.push_back(*this);
  thread_->sender_.request_flush();
}

void ProxyStream::request_delivery() {
  is_delivery_requested_ = true;
  request_flush();
}

void ProxyStream::add_batch_entry() {
  const std::size_t output_bytes = get_pending_bytes();
  const std::size_t credit_bytes = is_paused() ? 0 : input_window_.take_credit(0);
  if (output_bytes == 0 && credit_bytes == 0) return;
  is_drain_due_ = is_drain_due_ || output_bytes > 0;
  output_window_.record_sent_bytes(output_bytes);
  StreamBatch& batch = thread_->sender_.get_batch();
  take_output(batch.bytes, batch.shared);
  batch.add_entry(id_, credit_bytes);
}

void ProxyStream::flush_output() {
  if (std::exchange(is_delivery_requested_, false) && !deliver_data({})) return;
  if (is_returning()) return;
  add_batch_entry();
  if (get_unsent_bytes() == 0 && std::exchange(is_drain_due_, false)) deliver_drain();
}

void ProxyStream::handle_input(std::string_view data, std::size_t credit_bytes,
                               MonotonicTime input_time) {
  output_window_.record_credit(credit_bytes);
  input_window_.record_received_bytes(data.size());
  if (credit_bytes > 0 || input_window_.is_credit_due(0)) request_flush();
  if (data.empty()) return;
  input_time_ = input_time;
  if (deliver_data(data)) input_time_ = no_deadline;
}

IoThread::IoThread(Runtime& runtime, std::unique_ptr<Reactor> reactor)
    : runtime_(runtime),
      reactor_(std::move(reactor)),
      input_delays_(runtime.get_metrics().get_histogram(
          "waybill_io_thread_input_delay_seconds",
          "How long a batch of an I/O thread's input waited for the state loop.")),
      sender_(
          runtime, [this] { flush_streams(); },
          [this](StreamBatch batch) {
            reactor_->post_to_reactor(
                [&host = host_, output = std::move(batch)] { host->handle_batch(output); });
          }) {
  reactor_->post_to_reactor(
      [this] { host_.emplace(*reactor_, static_cast<SocketHost::Owner&>(*this)); });
}

IoThread::~IoThread() {
  reactor_->stop();
  jobs_.clear_and_dispose(std::default_delete<BackgroundJob>());
}

void IoThread::submit_job(BackgroundJob& job) {
  jobs_.push_back(job);
  ++job_count_;
  sender_.get_batch().jobs.push_back(&job);
  sender_.request_flush();
}

void IoThread::detach_job(std::unique_ptr<BackgroundJob> job) {
  if (job->is_linked()) job.release()->is_detached = true;
}

void IoThread::set_pacing_period(Duration period) {
  if (std::exchange(pacing_period_, period) == period) return;
  reactor_->post_to_reactor([&runtime = reactor_->get_runtime(), period] {
    runtime.get_pacer().set_fixed_period(period);
  });
}

ProxyStream* IoThread::find_stream(StreamId id) const {
  const auto found = streams_.find(id);
  return found == streams_.end() ? nullptr : found->second;
}

// A handler that answers its drain with more output is flushed again, until its window is full.
void IoThread::flush_streams() {
  while (!unflushed_streams_.empty()) {
    ProxyStream& stream = unflushed_streams_.front();
    stream.unlink();
    stream.flush_output();
  }
}

void IoThread::handle_batch(const StreamBatch& batch) {
  for (BackgroundJob* job : batch.jobs) {
    job->unlink();
    --job_count_;
    finish_job(runtime_.get_scheduler(), *job);
  }
  if (batch.entries.empty()) return;
  input_delays_.record_duration(
      std::max(Duration(), runtime_.get_scheduler().get_recent_time() - batch.input_time));
  std::size_t offset = 0;
  for (const StreamBatch::Entry& entry : batch.entries) {
    if (ProxyStream* stream = find_stream(entry.stream_id)) {
      stream->handle_input(std::string_view(batch.bytes).substr(offset, entry.end_offset - offset),
                           entry.credit_bytes, batch.input_time);
    }
    offset = entry.end_offset;
  }
}

void IoThread::handle_close(StreamId id, const Error& error) {
  ProxyStream* stream = find_stream(id);
  if (stream == nullptr) return;
  streams_.erase(id);
  // No callback may follow.
  stream->unlink();
  stream->deliver_close(error);
}

void IoThread::handle_return(StreamId id, std::unique_ptr<DetachedStream> stream) {
  if (ProxyStream* proxy = find_stream(id)) proxy->handle_return(std::move(stream));
}

}  // namespace waybill::rpc
