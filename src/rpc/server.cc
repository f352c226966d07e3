#include "rpc/server.h"

#include <algorithm>

#include "rpc/request_task.h"
#include "rpc/server_connection.h"
#include "runtime/executor.h"

namespace waybill::rpc {
namespace {

// About the size of a queued request's coroutine frames.
constexpr std::size_t request_overhead_bytes = kibibyte;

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

// Queues and runs the requests of one ServerConnection.
class Server::Connection final : ServerConnection::Dispatcher {
 public:
  Connection(Server& server, std::uint64_t id, std::unique_ptr<Stream> stream)
      : server_(server),
        runtime_(server.runtime_),
        id_(id),
        transport_(*server.connection_group_, *this, std::move(stream)),
        drained_(runtime_),
        queue_tasks_(runtime_) {}

  ~Connection() {
    for (const WorkClass work_class : work_classes) {
      server_.queued_counts_[work_class] -= queues_[work_class].requests.size();
    }
  }

  bool has_hello() const { return transport_.get_hello() != nullptr; }
  MonotonicTime get_admission_time() const { return admission_time_; }

  void send_reply(Caller caller, const google::protobuf::MessageLite& reply,
                  std::span<const SharedField> shared_fields) {
    Status status = check_identity();
    if (!status.ok()) return send_error(caller, status.error());
    status = transport_.send_answer(FrameKind::reply, caller.call_id, caller.work_class, get_load(),
                                    reply, shared_fields);
    if (status.ok()) return;
    status.error().outcome_unknown = true;
    send_error(caller, status.error());
  }

  void send_error(Caller caller, const Error& error) {
    transport_.send_error(caller.call_id, caller.work_class, get_load(), error);
  }

  // Returns false if the request is not one of this connection.
  bool send_extension(std::uint32_t request_id, Duration timeout) {
    const auto request =
        std::ranges::find(cancellable_requests_, request_id,
                          [](const RequestTask& each) { return each.context.request_id; });
    if (request == cancellable_requests_.end()) return false;
    return transport_.send_extension(request->call_id, timeout).ok();
  }

 private:
  // The requests of one class that have not started.
  struct Queue {
    RequestList requests;
    std::size_t byte_count = 0;
    // A task of queue_tasks_ starts them.
    bool has_task = false;
  };

  ServerLoad get_load() const {
    ServerLoad load{runtime_.get_pacer().is_busy()};
    if (transport_.get_hello()->version >= first_admission_version) {
      load.admitted_percent = server_.admission_.get_admitted_percent();
    }
    return load;
  }

  // A member with an empty disk learns its set's identifier and its cluster while connections are
  // open, and while their requests wait. So this precedes both the handler and the reply.
  Status check_identity() {
    const AcceptedHello& hello = *transport_.get_hello();
    if (cluster_change_count_ != server_.identity_.cluster->change_count) {
      RETURN_IF_ERROR(check_cluster(hello.hello, server_.identity_));
      cluster_change_count_ = server_.identity_.cluster->change_count;
    }
    if (hello.target_set_id == 0) return {};
    const std::uint64_t set_id = server_.get_set_id_();
    if (set_id == 0 || set_id == hello.target_set_id) return {};
    return make_error(ErrorCode::wrong_peer,
                      "replica set {} has id={:016x}, expected id={:016x}: it was formed again "
                      "from empty data directories; see 'A lost replica set' in operations.md",
                      server_.identity_.set_name, set_id, hello.target_set_id);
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
  Status enqueue_request(const Frame& frame, AssembledFrame* assembled,
                         MonotonicTime arrival_time) {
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
    request.arrival_time = arrival_time;
    request.byte_count = frame.body.size() + request_overhead_bytes;
    request.context = {caller.work_class, true, ++server_.last_request_id_,
                       header.timeout ? request.arrival_time + *header.timeout : no_deadline};
    if (frame.body.size() > fragment_bytes && caller.work_class != WorkClass::control &&
        caller.work_class != WorkClass::maintenance) {
      request.large_request_charge.emplace(server_.connection_group_->large_request_bytes,
                                           request.byte_count);
    }
    queue.requests.insert_queued_request(request);
    ++server_.queued_counts_[caller.work_class];
    queue.byte_count += request.byte_count;
    return {};
  }

  void receive_request(const Frame& frame, AssembledFrame* assembled,
                       MonotonicTime arrival_time) override {
    const Status status = enqueue_request(frame, assembled, arrival_time);
    if (!status.ok()) refuse_request(frame.header.call_id, status.error());
  }

  void refuse_request(std::uint64_t call_id, const Error& error) override {
    send_error({id_, call_id, WorkClass::point}, error);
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
      server_.admission_.record_start(request.admission,
                                      queue.has_task ? server_.queued_counts_[WorkClass::point] : 0,
                                      scheduler.get_queue_delay(WorkClass::control), now);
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
      if (transport_.is_output_blocked(work_class)) {
        co_await drained_.wait();
        continue;
      }
      start_first_request(queue);
      if (!queue.requests.empty()) co_await yield_if_needed(runtime_);
    }
    queue.has_task = false;
  }

  void start_requests() override {
    for (const WorkClass work_class : work_classes) {
      Queue& queue = queues_[work_class];
      while (!queue.has_task && !queue.requests.empty()) {
        if (runtime_.get_scheduler().should_queue(work_class) ||
            transport_.is_output_blocked(work_class)) {
          queue.has_task = true;
          queue_tasks_.spawn_inline(serve_queue(work_class), work_class);
        } else {
          start_first_request(queue);
        }
      }
    }
  }

  bool cancel_request(std::uint64_t call_id) override {
    RequestTask* request = nullptr;
    for (Queue& queue : queues_) {
      request = queue.requests.find_queued_request(call_id);
      if (request == nullptr) continue;
      dequeue_request(queue, *request);
      break;
    }
    if (request == nullptr) request = cancellable_requests_.find_request(call_id);
    if (request == nullptr) return false;
    request->get_handle().destroy();
    transport_.drop_request();
    return true;
  }

  void handle_output_progress() override { drained_.notify_all(); }

  void handle_close() override { server_.connections_.erase(std::uint64_t{id_}); }

  Server& server_;
  Runtime& runtime_;
  std::uint64_t id_;
  ServerConnection transport_;
  // The ClusterState::change_count for which the hello has passed check_cluster.
  std::uint64_t cluster_change_count_ = 0;
  PerWorkClass<Queue> queues_;
  // When a request with Admission::percent last arrived.
  MonotonicTime admission_time_ = MonotonicTime::min();
  RequestList cancellable_requests_;
  Condition drained_;
  TaskGroup queue_tasks_;
};

Server::Server(Runtime& runtime, Identity identity)
    : runtime_(runtime),
      identity_(std::move(identity)),
      connection_group_(std::make_unique<ConnectionGroup>(runtime, identity_)),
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
  get_reverse_streams().clear();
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

ReverseStreams& Server::get_reverse_streams() { return connection_group_->reverse_streams; }

std::set<std::string> Server::list_outdated_callers(MonotonicTime since) const {
  return connection_group_->list_outdated_callers(since);
}

Duration Server::measure_reply_delay() const { return connection_group_->measure_reply_delay(); }

std::size_t Server::count_unsent_maintenance_bytes(MonotonicTime since) const {
  return connection_group_->count_unsent_maintenance_bytes(since);
}

MonotonicTime Server::get_fragment_time() const { return connection_group_->fragment_time; }

std::size_t Server::count_callers(MonotonicTime since) const {
  return std::ranges::count_if(connections_, [since](const auto& entry) {
    return entry.second->get_admission_time() > since;
  });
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
