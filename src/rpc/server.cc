#include "rpc/server.h"

#include <algorithm>
#include <bitset>

#include "rpc/fragments.h"
#include "rpc/handshake.h"
#include "rpc/request_task.h"
#include "runtime/executor.h"

namespace waybill::rpc {
namespace {

constexpr std::size_t max_hello_bytes = 4 * kibibyte;
// Past this backlog of a connection's replies, only its control and point requests start.
constexpr std::size_t max_unsent_bytes = 16 * mebibyte;
// This many requests are parsed and previewed before the first of them starts.
constexpr std::size_t max_batch_frames = 32;
// About the size of a queued request's coroutine frames.
constexpr std::size_t request_overhead_bytes = kibibyte;
// After this time without a fragment, a caller's incomplete requests no longer keep out others.
constexpr Duration fragment_timeout = 1s;
// Of the credits that are sent while a request is arriving. See Client::get_credit_time.
constexpr Duration forced_credit_interval = 25ms;

}  // namespace

// Owns its requests, and cancels them when it is destroyed.
class Server::RequestList : public IntrusiveList<RequestTask> {
 public:
  RequestList() = default;
  RequestList(const RequestList&) = delete;
  RequestList& operator=(const RequestList&) = delete;
  ~RequestList() { cancel_all(); }

  void cancel_all() {
    while (!empty()) back().get_handle().destroy();
  }
  RequestTask* find_request(std::uint64_t call_id) {
    const auto found = std::ranges::find(*this, call_id, &RequestTask::call_id);
    return found == end() ? nullptr : &*found;
  }
  // A queue is ordered by call_id. Callers give up on their oldest calls, which are near its front.
  void insert_queued_request(RequestTask& request) {
    auto position = end();
    while (position != begin() && std::prev(position)->call_id > request.call_id) --position;
    insert(position, request);
  }
  RequestTask* find_queued_request(std::uint64_t call_id) {
    const auto found = std::ranges::find_if(
        *this, [call_id](const RequestTask& request) { return request.call_id >= call_id; });
    return found == end() || found->call_id != call_id ? nullptr : &*found;
  }
};

class Server::Connection final : StreamHandler {
 public:
  Connection(Server& server, std::uint64_t id, std::unique_ptr<Stream> stream)
      : server_(server),
        runtime_(server.runtime_),
        id_(id),
        stream_(std::move(stream)),
        writer_(*stream_),
        drained_(runtime_),
        queue_tasks_(runtime_) {
    stream_->set_handler(*this);
  }

  ~Connection() {
    for (const WorkClass work_class : work_classes) {
      server_.queued_counts_[work_class] -= queues_[work_class].requests.size();
    }
  }

  bool has_hello() const { return hello_.has_value(); }
  // Returns null unless the caller has sent data after `since`.
  const Hello* find_active_hello(MonotonicTime since) const {
    return hello_ && input_time_ > since ? &hello_->hello : nullptr;
  }
  MonotonicTime get_admission_time() const { return admission_time_; }

  void send_reply(Caller caller, const google::protobuf::MessageLite& reply,
                  std::span<const SharedField> shared_fields) {
    Status status = check_identity();
    if (!status.ok()) return send_error(caller, status.error());
    status = send_answer(FrameKind::reply, caller, reply, shared_fields);
    if (status.ok()) return;
    status.error().outcome_unknown = true;
    send_error(caller, status.error());
  }

  void send_error(Caller caller, const Error& error) {
    const Status status = send_answer(FrameKind::error, caller, make_error_body(error), {});
    CHECK(status.ok(), "{}", status.error().message);
  }

  // Returns false if the request is not one of this connection.
  bool send_extension(std::uint32_t request_id, Duration timeout) {
    const auto request =
        std::ranges::find(cancellable_requests_, request_id,
                          [](const RequestTask& each) { return each.context.request_id; });
    if (request == cancellable_requests_.end()) return false;
    Extension extension;
    extension.set_timeout_ms(to_milliseconds(timeout));
    update_drain_time();
    return write_frame(*stream_, make_header(FrameKind::extension, request->call_id), &extension)
        .ok();
  }

  Duration measure_reply_delay(MonotonicTime now) const {
    const Duration delay = urgent_reply_time_ - drain_time_;
    return now - urgent_reply_time_ <= delay ? delay : Duration::zero();
  }

  std::size_t count_unsent_maintenance_bytes(MonotonicTime since) const {
    if (maintenance_reply_time_ <= since) return 0;
    return writer_.get_queued_bytes() + stream_->get_unsent_bytes();
  }

  std::size_t count_arriving_bytes(MonotonicTime now) const {
    return now - fragment_timeout < fragment_time_ ? assembler_.count_admitted_bytes() : 0;
  }

 private:
  // The requests of one class that have not started.
  struct Queue {
    RequestList requests;
    std::size_t byte_count = 0;
    // A task of queue_tasks_ starts them.
    bool has_task = false;
  };

  FrameHeader make_header(FrameKind kind, std::uint64_t call_id) const {
    return {kind, 0, call_id, runtime_.get_hybrid_clock().get_time()};
  }

  // Precedes any write to stream_, so that a backlog does not include the idle time before it.
  void update_drain_time() {
    if (stream_->get_unsent_bytes() == 0) drain_time_ = runtime_.get_scheduler().get_recent_time();
  }

  Status send_answer(FrameKind kind, Caller caller, const google::protobuf::MessageLite& body,
                     std::span<const SharedField> shared_fields) {
    FrameHeader header = make_header(kind, caller.call_id);
    ServerLoad load{runtime_.get_pacer().is_busy()};
    if (hello_->version >= first_admission_version) {
      load.admitted_percent = server_.admission_.get_admitted_percent();
    }
    header.method_id = load.encode_field();
    ASSIGN_OR_RETURN(const OutgoingFrame frame,
                     OutgoingFrame::create(header, &body, shared_fields));
    update_drain_time();
    const MonotonicTime now = runtime_.get_scheduler().get_recent_time();
    // A follower's pulls are control work too, and fill their connection by design.
    carries_only_control_ &= caller.work_class == WorkClass::control;
    if (caller.work_class <= WorkClass::point && !carries_only_control_) urgent_reply_time_ = now;
    if (caller.work_class == WorkClass::maintenance) maintenance_reply_time_ = now;
    writer_.write_frame(frame, caller.work_class);
    --unanswered_count_;
    return {};
  }

  // A member with an empty disk learns its set's identifier and its cluster while connections are
  // open, and while their requests wait. So this precedes both the handler and the reply.
  Status check_identity() {
    if (cluster_change_count_ != server_.identity_.cluster->change_count) {
      RETURN_IF_ERROR(check_cluster(hello_->hello, server_.identity_));
      cluster_change_count_ = server_.identity_.cluster->change_count;
    }
    if (hello_->target_set_id == 0) return {};
    const std::uint64_t set_id = server_.get_set_id_();
    if (set_id == 0 || set_id == hello_->target_set_id) return {};
    return make_error(ErrorCode::wrong_peer,
                      "replica set {} has id={:016x}, expected id={:016x}: it was formed again "
                      "from empty data directories; see 'A lost replica set' in operations.md",
                      server_.identity_.set_name, set_id, hello_->target_set_id);
  }

  // Returns false for a duplicate. Executing one would apply a request whose first copy was
  // refused, and so reported as not applied.
  bool record_call_id(std::uint64_t call_id) {
    if (call_id > highest_call_id_) {
      recent_calls_ <<= call_id - highest_call_id_;
      highest_call_id_ = call_id;
    }
    const std::uint64_t age = highest_call_id_ - call_id;
    if (age >= recent_calls_.size() || recent_calls_[age]) return false;
    recent_calls_.set(age);
    return true;
  }

  Result<const Registration*> find_registration(const FrameHeader& header) const {
    const Identity& identity = server_.identity_;
    const auto found = server_.registrations_.find(header.method_id);
    if (found != server_.registrations_.end()) return &found->second;
    return make_error(ErrorCode::command_not_found, "{} does not serve method_id={}",
                      identity.member_name, header.method_id);
  }

  static Result<MessagePointer> parse_request(const google::protobuf::MessageLite& prototype,
                                              std::string_view body) {
    MessagePointer message(prototype.New());
    if (parse_body(body, *message)) return message;
    return make_error(ErrorCode::protocol_error, "malformed {}", message->GetTypeName());
  }

  static Task<> serve_large_request(Server& server, const Registration& registration, Caller caller,
                                    AssembledFrame assembled) {
    Result<MessagePointer> message = co_await run_in_background(
        server.runtime_, ThreadPool::compute,
        [prototype = registration.request_prototype, owned = std::move(assembled)]() mutable {
          const AssembledFrame freed_on_return = std::move(owned);
          return parse_request(*prototype, freed_on_return.frame.body);
        });
    if (!message.ok()) co_return server.send_error(caller, message.error());
    co_await registration.create_task(caller, *std::move(message), false);
  }

  // `assembled` is null unless it holds `frame`.
  Status enqueue_request(const Frame& frame, AssembledFrame* assembled) {
    const FrameHeader& header = frame.header;
    ASSIGN_OR_RETURN(const Registration* registration, find_registration(header));
    const bool is_large = assembled != nullptr && assembled->requires_background_parsing();
    const WorkClass work_class = std::max(header.work_class, registration->method.work_class);
    const Caller caller{id_, header.call_id,
                        is_large ? std::max(work_class, WorkClass::bulk) : work_class};
    Queue& queue = queues_[caller.work_class];
    if (queue.byte_count > max_body_bytes) {
      return make_error(ErrorCode::overloaded, "{} bytes of {} requests are queued on {}",
                        queue.byte_count, get_class_name(caller.work_class),
                        server_.identity_.member_name);
    }
    const Admission admission =
        caller.work_class == WorkClass::point ? header.admission : Admission();
    const MonotonicTime now = runtime_.get_scheduler().get_recent_time();
    if (admission.percent > 0) admission_time_ = now;
    if (admission.percent > 0 && !server_.admission_.admit_request(admission, now)) {
      return server_.shed_request();
    }
    std::optional<Task<>> task;
    if (is_large) {
      task = serve_large_request(server_, *registration, caller, std::move(*assembled));
    } else {
      ASSIGN_OR_RETURN(MessagePointer message,
                       parse_request(*registration->request_prototype, frame.body));
      task = registration->create_task(caller, std::move(message),
                                       assembled == nullptr && !queue.has_task);
    }
    RequestTask& request = RequestTask::create(*std::move(task)).request;
    request.call_id = header.call_id;
    request.cancellation = registration->method.cancellation;
    request.admission = admission;
    request.arrival_time = now;
    request.byte_count = frame.body.size() + request_overhead_bytes;
    request.context = {caller.work_class, true, ++server_.last_request_id_,
                       header.timeout ? request.arrival_time + *header.timeout : no_deadline};
    if (frame.body.size() > fragment_bytes && caller.work_class != WorkClass::control &&
        caller.work_class != WorkClass::maintenance) {
      request.large_request_charge.emplace(server_.large_request_bytes_, request.byte_count);
    }
    queue.requests.insert_queued_request(request);
    ++server_.queued_counts_[caller.work_class];
    queue.byte_count += request.byte_count;
    return {};
  }

  void receive_request(const Frame& frame, AssembledFrame* assembled) {
    runtime_.get_hybrid_clock().observe_time(frame.header.time);
    ++unanswered_count_;
    if (frame.header.allowed_delay > Duration()) stream_->allow_pacing();
    if (frame.header.work_class == WorkClass::point) {
      runtime_.get_pacer().record_request(frame.header.allowed_delay);
    }
    const Status status = enqueue_request(frame, assembled);
    if (!status.ok()) send_error({id_, frame.header.call_id, WorkClass::point}, status.error());
  }

  // The size of a reply is unknown until its request has run. Point requests have the higher limit,
  // so that a few readers of large documents do not hold back the others.
  bool is_output_blocked(WorkClass work_class) const {
    return work_class != WorkClass::control &&
           writer_.get_queued_bytes() >
               (work_class == WorkClass::point ? 2 * max_body_bytes : max_unsent_bytes);
  }

  void dequeue_request(Queue& queue, RequestTask& request) {
    request.unlink();
    queue.byte_count -= request.byte_count;
    --server_.queued_counts_[request.context.work_class];
  }

  void start_first_request(Queue& queue) {
    RequestTask& request = queue.requests.front();
    dequeue_request(queue, request);
    Scheduler& scheduler = runtime_.get_scheduler();
    const MonotonicTime now = scheduler.get_recent_time();
    scheduler.record_request_delay(request.context.work_class, now - request.arrival_time);
    Status status = check_identity();
    if (now > request.context.deadline) {
      status =
          make_error(ErrorCode::timeout, "the request expired after {} ms in the queue of {}",
                     to_milliseconds(now - request.arrival_time), server_.identity_.member_name);
    } else if (request.admission.is_refusable &&
               server_.admission_.is_overdue(now - request.arrival_time)) {
      status = server_.shed_request();
    }
    if (!status.ok()) {
      send_error({id_, request.call_id, WorkClass::point}, status.error());
      return request.get_handle().destroy();
    }
    if (request.context.work_class == WorkClass::point) {
      // If this request has not waited, others wait only for their own connection's output.
      server_.admission_.record_start(
          request.admission, queue.has_task ? server_.queued_counts_[WorkClass::point] : 0, now);
    }
    (request.cancellation == Cancellation::at_any_time ? cancellable_requests_
                                                       : *server_.uncancellable_requests_)
        .push_back(request);
    scheduler.run_inline(request.get_handle(), request.context);
  }

  // The scheduler serves these tasks of all connections in rotation, a quantum each. So every
  // caller's oldest requests start soon, and their replies share a system call. See
  // journal/scheduler.md.
  Task<> serve_queue(WorkClass work_class) {
    co_await TurnAwaiter<&Scheduler::wake_last>(runtime_.get_scheduler());
    Queue& queue = queues_[work_class];
    while (!queue.requests.empty()) {
      if (is_output_blocked(work_class)) {
        co_await drained_.wait();
        continue;
      }
      start_first_request(queue);
      if (!queue.requests.empty()) co_await yield_if_needed(runtime_);
    }
    queue.has_task = false;
  }

  void start_requests() {
    for (const WorkClass work_class : work_classes) {
      Queue& queue = queues_[work_class];
      while (!queue.has_task && !queue.requests.empty()) {
        if (runtime_.get_scheduler().should_queue(work_class) || is_output_blocked(work_class)) {
          queue.has_task = true;
          queue_tasks_.spawn_inline(serve_queue(work_class), work_class);
        } else {
          start_first_request(queue);
        }
      }
    }
  }

  void cancel_request(std::uint64_t call_id) {
    RequestTask* request = nullptr;
    for (Queue& queue : queues_) {
      request = queue.requests.find_queued_request(call_id);
      if (request == nullptr) continue;
      dequeue_request(queue, *request);
      break;
    }
    if (request == nullptr) request = cancellable_requests_.find_request(call_id);
    if (request == nullptr) {
      writer_.withdraw_frame(call_id);
      drained_.notify_all();
      return;
    }
    request->get_handle().destroy();
    --unanswered_count_;
  }

  Status handle_hello(const Frame& frame) {
    const Result<AcceptedHello> hello = check_hello(frame.body, server_.identity_);
    if (!hello.ok()) {
      const ErrorBody body = make_error_body(hello.error());
      RETURN_IF_ERROR(write_frame(*stream_, make_header(FrameKind::refusal, 0), &body));
      return hello.error();
    }
    hello_ = *hello;
    if (hello->offering_peer) return {};
    Acceptance acceptance;
    acceptance.set_version(hello->version);
    acceptance.set_newest_cluster_version(
        to_underlying(server_.identity_.newest_supported_version));
    return write_frame(*stream_, make_header(FrameKind::acceptance, 0), &acceptance);
  }

  Status handle_fragment(const Frame& fragment) {
    server_.fragment_time_ = fragment_time_ = runtime_.get_scheduler().get_recent_time();
    const auto admit_frame = [this] { return server_.has_large_request_capacity(); };
    ASSIGN_OR_RETURN(std::optional<AssembledFrame> assembled,
                     assembler_.add_fragment(fragment, admit_frame));
    if (!assembled) return {};
    if (assembled->is_refused) {
      ++unanswered_count_;
      send_error({id_, fragment.header.call_id, WorkClass::point},
                 make_error(ErrorCode::overloaded, "large requests hold {} bytes on {}",
                            max_large_request_bytes, server_.identity_.member_name));
      return {};
    }
    if (assembled->frame.header.kind != FrameKind::request) return reject_frame(assembled->frame);
    // The assembler has discarded duplicates, and later calls may have overtaken this one.
    receive_request(assembled->frame, &*assembled);
    return {};
  }

  static Error reject_frame(const Frame& frame) {
    return make_error(ErrorCode::protocol_error, "unexpected frame kind={}",
                      to_underlying(frame.header.kind));
  }

  Status handle_frame(const Frame& frame) {
    if (frame.header.kind == FrameKind::hello) return hello_ ? Status() : handle_hello(frame);
    if (!hello_ || hello_->offering_peer) return reject_frame(frame);
    switch (frame.header.kind) {
      case FrameKind::request:
        if (record_call_id(frame.header.call_id)) receive_request(frame, nullptr);
        return {};
      case FrameKind::fragment:
        return handle_fragment(frame);
      case FrameKind::cancel:
        cancel_request(frame.header.call_id);
        return {};
      case FrameKind::credit:
        writer_.handle_credit(frame.header);
        return {};
      case FrameKind::ping: {
        writer_.reopen_window();
        Pong pong;
        pong.set_running_request_count(unanswered_count_ + writer_.get_queued_count());
        return write_frame(*stream_, make_header(FrameKind::pong, frame.header.call_id), &pong);
      }
      default:
        return reject_frame(frame);
    }
  }

  // Returns the number of bytes consumed.
  Result<std::size_t> handle_frames(std::string_view data) {
    // Only small frames accumulate in the stream, so the peer has stopped reading.
    if (stream_->get_unsent_bytes() > max_unsent_bytes) {
      stream_->pause_reading();
      return std::size_t{0};
    }
    update_drain_time();
    std::size_t offset = 0;
    for (std::size_t frame_count = 1;; ++frame_count) {
      ASSIGN_OR_RETURN(const std::optional<Frame> frame,
                       parse_frame(data.substr(offset), hello_ ? max_body_bytes : max_hello_bytes));
      if (!frame) break;
      RETURN_IF_ERROR(handle_frame(*frame));
      offset += frame->get_size();
      if (frame_count % max_batch_frames == 0) start_requests();
    }
    start_requests();
    const MonotonicTime now = runtime_.get_scheduler().get_recent_time();
    input_time_ = now;
    const bool is_credit_due = now >= forced_credit_time_ && hello_ && !hello_->offering_peer &&
                               (offset < data.size() || assembler_.count_admitted_bytes() > 0);
    if (is_credit_due) forced_credit_time_ = now + forced_credit_interval;
    assembler_.write_credit(*stream_, data.size(), is_credit_due);
    stream_->reserve_input(get_frame_size(data.substr(offset)));
    return offset;
  }

  std::size_t handle_data(std::string_view data) override {
    const Result<std::size_t> consumed_bytes = handle_frames(data);
    if (consumed_bytes.ok() && hello_ && hello_->offering_peer) {
      server_.reverse_streams_.add_stream(*hello_->offering_peer, std::move(stream_));
      server_.connections_.erase(std::uint64_t{id_});
      return data.size();
    }
    if (consumed_bytes.ok()) return *consumed_bytes;
    WAYBILL_LOG(runtime_, warning, "internal_connection_refused", "peer={} cause={}",
                stream_->get_peer_address(), consumed_bytes.error().message);
    handle_close(consumed_bytes.error());
    return 0;
  }

  void handle_drain() override {
    drain_time_ = runtime_.get_scheduler().get_recent_time();
    writer_.write_fragments();
    stream_->resume_reading();
    drained_.notify_all();
  }

  void handle_close(const Error& /*error*/) override {
    server_.connections_.erase(std::uint64_t{id_});
  }

  Server& server_;
  Runtime& runtime_;
  std::uint64_t id_;
  std::unique_ptr<Stream> stream_;
  std::optional<AcceptedHello> hello_;
  // The ClusterState::change_count for which hello_ has passed check_cluster.
  std::uint64_t cluster_change_count_ = 0;
  MonotonicTime input_time_;
  // Requests that are queued or running.
  std::uint64_t unanswered_count_ = 0;
  std::uint64_t highest_call_id_ = 0;
  // Bit i is set if call highest_call_id_ - i has arrived. Older calls count as lost.
  std::bitset<128> recent_calls_;
  PerWorkClass<Queue> queues_;
  // When stream_ last had no unsent output, and when it last got a control or point reply.
  MonotonicTime drain_time_;
  MonotonicTime urgent_reply_time_;
  MonotonicTime maintenance_reply_time_ = MonotonicTime::min();
  MonotonicTime fragment_time_;
  // When a request with Admission::percent last arrived.
  MonotonicTime admission_time_ = MonotonicTime::min();
  MonotonicTime forced_credit_time_ = MonotonicTime::min();
  bool carries_only_control_ = true;
  FrameWriter writer_;
  FrameAssembler assembler_;
  RequestList cancellable_requests_;
  Condition drained_;
  TaskGroup queue_tasks_;
};

Server::Server(Runtime& runtime, Identity identity)
    : runtime_(runtime),
      identity_(std::move(identity)),
      shed_count_(runtime.get_metrics().get_counter(
          "waybill_shed_requests_total", "Routers' requests refused before they started")),
      uncancellable_requests_(std::make_unique<RequestList>()) {}

Server::~Server() { stop(); }

Status Server::listen(const std::string& address) {
  const auto handle_accept = [this](std::unique_ptr<Stream> stream) {
    add_connection(std::move(stream));
  };
  ASSIGN_OR_RETURN(listener_,
                   runtime_.get_network().listen(address, Channel::internal, handle_accept));
  return {};
}

void Server::stop() {
  listener_.reset();
  uncancellable_requests_->cancel_all();
  connections_.clear();
  reverse_streams_.clear();
}

std::uint64_t Server::add_connection(std::unique_ptr<Stream> stream) {
  const std::uint64_t id = ++last_connection_id_;
  connections_.emplace(id, std::make_unique<Connection>(*this, id, std::move(stream)));
  return id;
}

bool Server::has_unused_offer(const Peer& caller) const {
  const auto offer = offered_connection_ids_.find(caller);
  if (offer == offered_connection_ids_.end()) return false;
  const auto connection = connections_.find(offer->second);
  return connection != connections_.end() && !connection->second->has_hello();
}

void Server::offer_reverse_stream(const Peer& caller, const std::string& own_address) {
  if (!listener_ || has_unused_offer(caller)) return;
  std::unique_ptr<Stream> stream =
      runtime_.get_network().connect(caller.address, Channel::internal);
  Hello hello = make_hello(identity_, caller);
  hello.set_server_address(own_address);
  if (!write_frame(*stream, {FrameKind::hello}, &hello).ok()) return;
  offered_connection_ids_[caller] = add_connection(std::move(stream));
}

void Server::withdraw_reverse_stream(const Peer& caller) {
  if (has_unused_offer(caller)) connections_.erase(offered_connection_ids_.at(caller));
  offered_connection_ids_.erase(caller);
}

void Server::extend_request_deadline(Duration timeout) {
  TaskContext context = runtime_.get_scheduler().get_context();
  for (const auto& [id, connection] : connections_) {
    if (!connection->send_extension(context.request_id, timeout)) continue;
    context.deadline = runtime_.get_deadline_after(timeout);
    return runtime_.get_scheduler().set_context(context);
  }
}

std::set<std::string> Server::list_outdated_callers(MonotonicTime since) const {
  std::set<std::string> names;
  for (const auto& [id, connection] : connections_) {
    const Hello* hello = connection->find_active_hello(since);
    if (hello != nullptr &&
        ClusterVersion{hello->newest_cluster_version()} < identity_.newest_supported_version) {
      names.insert(hello->sender_name());
    }
  }
  return names;
}

Duration Server::measure_reply_delay() const {
  const MonotonicTime now = runtime_.get_monotonic_time();
  Duration delay{};
  for (const auto& [id, connection] : connections_) {
    delay = std::max(delay, connection->measure_reply_delay(now));
  }
  return delay;
}

std::size_t Server::count_unsent_maintenance_bytes(MonotonicTime since) const {
  std::size_t byte_count = 0;
  for (const auto& [id, connection] : connections_) {
    byte_count += connection->count_unsent_maintenance_bytes(since);
  }
  return byte_count;
}

std::size_t Server::count_callers(MonotonicTime since) const {
  return std::ranges::count_if(connections_, [since](const auto& entry) {
    return entry.second->get_admission_time() > since;
  });
}

// The request's own size does not count, so that smaller ones cannot starve it.
bool Server::has_large_request_capacity() const {
  const MonotonicTime now = runtime_.get_scheduler().get_recent_time();
  std::size_t byte_count = large_request_bytes_;
  for (const auto& [id, connection] : connections_) {
    byte_count += connection->count_arriving_bytes(now);
  }
  return byte_count < max_large_request_bytes;
}

Error Server::shed_request() {
  shed_count_.increment();
  WAYBILL_PROBE(runtime_, "server_shed_request");
  return {ErrorCode::overloaded, "the request was shed", false, std::string(shed_detail)};
}

void Server::add_registration(Registration registration) {
  const std::uint16_t method_id = registration.method.id;
  const bool is_new = registrations_.emplace(method_id, std::move(registration)).second;
  CHECK(is_new, "method_id={} is already registered", method_id);
}

void Server::send_reply(Caller caller, const google::protobuf::MessageLite& reply,
                        std::span<const SharedField> shared_fields) {
  const auto found = connections_.find(caller.connection_id);
  if (found != connections_.end()) found->second->send_reply(caller, reply, shared_fields);
}

void Server::send_error(Caller caller, const Error& error) {
  const auto found = connections_.find(caller.connection_id);
  if (found != connections_.end()) found->second->send_error(caller, error);
}

}  // namespace waybill::rpc
