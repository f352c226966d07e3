#include "rpc/server.h"

#include <algorithm>

#include "rpc/server_connection.h"
#include "runtime/executor.h"

namespace waybill::rpc {
namespace {

// About the size of a Call, with its messages and its coroutine frame.
constexpr std::size_t request_overhead_bytes = kibibyte;
// A call keeps the memory of its messages for the next one unless either had more than this.
constexpr std::size_t max_reused_message_bytes = 8 * kibibyte;
// The data of more previewed requests would not stay in the CPU's cache.
constexpr std::size_t max_batched_count = 32;
// About as many point requests as a queue starts in one quantum.
constexpr std::size_t max_queue_preview_count = 12;

// Returns false if the call has no preview.
bool preview_call(const Call& call) {
  const auto& preview_request = call.pool->get_handler().preview_request;
  if (!preview_request || call.work_class != WorkClass::point || call.byte_count > fragment_bytes)
    return false;
  preview_request(call);
  return true;
}

Status parse_request(std::string_view body, google::protobuf::MessageLite& message) {
  if (parse_body(body, message)) return {};
  return make_error(ErrorCode::protocol_error, "malformed {}", message.GetTypeName());
}

CallTask parse_large_request(Call& call, Runtime& runtime, AssembledFrame assembled) {
  auto parse = [message = call.request_message, owned = std::move(assembled)]() mutable {
    const AssembledFrame freed_on_return = std::move(owned);
    return parse_request(freed_on_return.frame.body, *message);
  };
  co_return co_await run_in_background(runtime, ThreadPool::compute, std::move(parse));
}

// Starts the handler, in the running task, if `status` is that of a successful parse_large_request.
bool continue_after_parsing(Call& call, const Status& status) {
  if (!std::exchange(call.is_parsing, false) || !status.ok()) return false;
  call.pool->get_handler().create_coroutine(call);
  call.coroutine.resume();
  return true;
}

}  // namespace

// Owns its calls, and cancels them when it is destroyed.
class Server::CallList : public IntrusiveList<Call> {
 public:
  CallList() = default;
  CallList(const CallList&) = delete;
  CallList& operator=(const CallList&) = delete;
  ~CallList() { cancel_all(); }

  void cancel_all() {
    while (!empty()) CallPool::release_call(back());
  }
  Call* find_call(std::uint64_t call_id) {
    const auto found = std::ranges::find(*this, call_id, &Call::call_id);
    return found == end() ? nullptr : &*found;
  }
  // A queue is ordered by call_id. Callers give up on their oldest calls, which are near its front.
  void insert_queued_call(Call& call) {
    auto position = end();
    while (position != begin() && std::prev(position)->call_id > call.call_id) --position;
    insert(position, call);
  }
  Call* find_queued_call(std::uint64_t call_id) {
    const auto found = std::ranges::find_if(
        *this, [call_id](const Call& call) { return call.call_id >= call_id; });
    return found == end() || found->call_id != call_id ? nullptr : &*found;
  }
};

// Queues and runs the requests of one ServerConnection.
class Server::Connection final : ServerConnection::Dispatcher,
                                 Call::Owner,
                                 public ListHook<BatchTag> {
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
      server_.queued_counts_[work_class] -= queues_[work_class].calls.size();
    }
  }

  bool has_hello() const { return transport_.get_hello() != nullptr; }
  MonotonicTime get_admission_time() const { return admission_time_; }

  // Sends the call's reply, or the error in `status`, and releases the call.
  void answer_call(Call& call, Status status) {
    if (status.ok()) status = send_reply(call);
    if (!status.ok())
      transport_.send_error(call.call_id, call.work_class, get_load(), status.error());
    // The cached size is known only after the reply was sent.
    call.is_reusable =
        status.ok() && call.byte_count <= max_reused_message_bytes &&
        std::cmp_less_equal(call.get_reply_message().GetCachedSize(), max_reused_message_bytes);
    CallPool::release_call(call);
  }

  // Returns false if the request is not one of this connection.
  bool send_extension(std::uint32_t request_id, Duration timeout) {
    const auto call = std::ranges::find(cancellable_calls_, request_id,
                                        [](const Call& each) { return each.context.request_id; });
    if (call == cancellable_calls_.end()) return false;
    return transport_.send_extension(call->call_id, timeout).ok();
  }

  void start_queue(WorkClass work_class) {
    Queue& queue = queues_[work_class];
    while (!queue.has_task && !queue.calls.empty()) {
      if (runtime_.get_scheduler().should_queue(work_class) ||
          transport_.is_output_blocked(work_class)) {
        queue.has_task = true;
        queue_tasks_.spawn_inline(serve_queue(work_class), work_class);
      } else {
        start_first_call(queue);
      }
    }
  }

 private:
  // The requests of one class that have not started.
  struct Queue {
    CallList calls;
    std::size_t byte_count = 0;
    // A task of queue_tasks_ starts them.
    bool has_task = false;
  };

  Status send_reply(const Call& call) {
    RETURN_IF_ERROR(check_identity());
    Status status =
        transport_.send_answer(FrameKind::reply, call.call_id, call.work_class, get_load(),
                               call.get_reply_message(), call.get_reply_fields());
    if (!status.ok()) status.error().outcome_unknown = true;
    return status;
  }

  void finish_call(Call& call, Status status) override {
    if (!continue_after_parsing(call, status)) answer_call(call, std::move(status));
  }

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

  Result<CallPool*> find_call_pool(std::uint16_t method_id) const {
    const auto& pools = server_.call_pools_;
    if (method_id < pools.size() && pools[method_id]) return pools[method_id].get();
    // A former spare that has lost its disk must not look like a primary of an earlier release.
    if (server_.identity_.set_name.empty()) {
      return make_error(ErrorCode::recovering, "{} is in no replica set, and refuses method_id={}",
                        server_.identity_.member_name, method_id);
    }
    return make_error(ErrorCode::command_not_found, "{} does not serve method_id={}",
                      server_.identity_.member_name, method_id);
  }

  // `assembled` is null unless it holds `frame`.
  Status enqueue_request(const Frame& frame, AssembledFrame* assembled,
                         MonotonicTime arrival_time) {
    const FrameHeader& header = frame.header;
    ASSIGN_OR_RETURN(CallPool* const pool, find_call_pool(header.method_id));
    const bool is_large = assembled != nullptr && assembled->requires_background_parsing();
    if (transport_.is_read_only() &&
        (is_large || !server_.read_only_methods_.contains(header.method_id))) {
      return make_error(ErrorCode::unauthorized,
                        "{} refuses method_id={}, because credentials_directory is read-only",
                        server_.identity_.member_name, header.method_id);
    }
    const WorkClass work_class = std::max({header.work_class, pool->get_method().work_class,
                                           is_large ? WorkClass::bulk : WorkClass::control});
    Queue& queue = queues_[work_class];
    if (queue.byte_count > max_body_bytes) {
      return make_error(ErrorCode::overloaded, "{} bytes of {} requests are queued on {}",
                        queue.byte_count, get_class_name(work_class),
                        server_.identity_.member_name);
    }
    const Admission admission = work_class == WorkClass::point ? header.admission : Admission();
    const MonotonicTime now = runtime_.get_scheduler().get_recent_time();
    if (admission.percent > 0) admission_time_ = now;
    if (admission.percent > 0 && !server_.admission_.admit_request(admission, now)) {
      return server_.shed_request();
    }
    Call& call = pool->acquire_call();
    call.uses_io_thread = transport_.is_on_io_thread();
    call.connection_id = id_;
    call.call_id = header.call_id;
    call.work_class = work_class;
    call.admission = admission;
    call.arrival_time = arrival_time;
    call.byte_count = frame.body.size() + request_overhead_bytes;
    const bool is_client_work = work_class == WorkClass::point || work_class == WorkClass::bulk;
    call.context = {
        work_class, true, is_client_work ? transport_.get_caller_id() : std::uint16_t{0},
        ++server_.last_request_id_, header.timeout ? arrival_time + *header.timeout : no_deadline};
    call.is_parsing = is_large;
    call.is_reusable = false;
    if (frame.body.size() > fragment_bytes && is_client_work) {
      call.large_request_charge =
          get_memory_budget(runtime_, MemoryUse::large_requests).add_charge(call.byte_count);
    }
    if (is_large) {
      parse_large_request(call, runtime_, std::move(*assembled));
    } else if (Status parsed = parse_request(frame.body, *call.request_message); !parsed.ok()) {
      CallPool::release_call(call);
      return parsed;
    }
    if (transport_.is_read_only())
      server_.read_only_methods_.at(header.method_id)(*call.request_message);
    queue.calls.insert_queued_call(call);
    ++server_.queued_counts_[work_class];
    queue.byte_count += call.byte_count;
    if (!queue.has_task && preview_call(call)) server_.add_to_batch(*this);
    return {};
  }

  void receive_request(const Frame& frame, AssembledFrame* assembled,
                       MonotonicTime arrival_time) override {
    const Status status = enqueue_request(frame, assembled, arrival_time);
    if (!status.ok()) refuse_request(frame.header.call_id, status.error());
  }

  void refuse_request(std::uint64_t call_id, const Error& error) override {
    transport_.send_error(call_id, WorkClass::point, get_load(), error);
  }

  void dequeue_call(Queue& queue, Call& call) {
    call.unlink();
    queue.byte_count -= call.byte_count;
    --server_.queued_counts_[call.work_class];
  }

  void start_first_call(Queue& queue) {
    Call& call = queue.calls.front();
    dequeue_call(queue, call);
    Scheduler& scheduler = runtime_.get_scheduler();
    const MonotonicTime now = scheduler.get_recent_time();
    scheduler.record_request_delay(call.work_class, now - call.arrival_time);
    Status status = check_identity();
    if (now > call.context.deadline) {
      status = make_error(ErrorCode::timeout, "the request expired after {} ms in the queue of {}",
                          to_milliseconds(now - call.arrival_time), server_.identity_.member_name);
    } else if (call.admission.is_refusable &&
               server_.admission_.is_overdue(now - call.arrival_time)) {
      status = server_.shed_request();
    }
    if (!status.ok()) {
      refuse_request(call.call_id, status.error());
      return CallPool::release_call(call);
    }
    if (call.work_class == WorkClass::point) {
      // If this request has not waited, others wait only for their own connection's output.
      server_.admission_.record_start(call.admission,
                                      queue.has_task ? server_.queued_counts_[WorkClass::point] : 0,
                                      scheduler.get_queue_delay(WorkClass::control), now);
    }
    if (call.pool->get_method().cancellation == Cancellation::at_any_time) {
      call.owner = this;
      cancellable_calls_.push_back(call);
    } else {
      call.owner = &server_;
      server_.uncancellable_calls_->push_back(call);
    }
    if (!call.is_parsing) call.pool->get_handler().create_coroutine(call);
    scheduler.run_inline(call.coroutine, call.context);
  }

  // The scheduler serves these tasks of all connections in rotation, a quantum each. So every
  // caller's oldest requests start soon, and their replies share a system call. See
  // journal/scheduler.md.
  Task<> serve_queue(WorkClass work_class) {
    co_await TurnAwaiter<&Scheduler::wake_last>(runtime_.get_scheduler());
    Queue& queue = queues_[work_class];
    std::size_t previewed_count = 0;
    while (!queue.calls.empty()) {
      if (transport_.is_output_blocked(work_class)) {
        co_await drained_.wait();
        continue;
      }
      if (previewed_count == 0) previewed_count = preview_first_calls(queue);
      --previewed_count;
      start_first_call(queue);
      if (!queue.calls.empty()) co_await yield_if_needed(runtime_);
    }
    queue.has_task = false;
  }

  // Returns the number of calls that it has considered.
  static std::size_t preview_first_calls(const Queue& queue) {
    std::size_t count = 0;
    for (const Call& call : queue.calls) {
      preview_call(call);
      if (++count == max_queue_preview_count) break;
    }
    return count;
  }

  void start_requests() override {
    if (server_.batched_count_ >= max_batched_count) {
      while (!server_.batched_connections_.empty()) server_.start_first_batched_connection();
    }
    for (const WorkClass work_class : work_classes) {
      if (work_class != WorkClass::point || !is_linked()) start_queue(work_class);
    }
  }

  bool cancel_request(std::uint64_t call_id) override {
    Call* call = nullptr;
    for (Queue& queue : queues_) {
      call = queue.calls.find_queued_call(call_id);
      if (call == nullptr) continue;
      dequeue_call(queue, *call);
      break;
    }
    if (call == nullptr) call = cancellable_calls_.find_call(call_id);
    if (call == nullptr) return false;
    CallPool::release_call(*call);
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
  CallList cancellable_calls_;
  Condition drained_;
  TaskGroup queue_tasks_;
};

Server::Server(Runtime& runtime, Identity identity)
    : runtime_(runtime),
      identity_(std::move(identity)),
      connection_group_(std::make_unique<ConnectionGroup>(runtime, identity_)),
      shed_count_(runtime.get_metrics().get_counter(
          "waybill_shed_requests_total", "Routers' requests refused before they started")),
      uncancellable_calls_(std::make_unique<CallList>()),
      batch_begun_(runtime),
      tasks_(runtime, WorkClass::point) {}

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
  uncancellable_calls_->cancel_all();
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

void Server::add_method(const MethodDescriptor& method, CallPool::Handler handler) {
  if (method.id >= call_pools_.size()) call_pools_.resize(method.id + 1);
  CHECK(!call_pools_[method.id], "method_id={} is already registered", method.id);
  if (handler.preview_request && tasks_.get_task_count() == 0) tasks_.spawn(run_batches());
  call_pools_[method.id] = std::make_unique<CallPool>(method, std::move(handler));
}

void Server::finish_call(Call& call, Status status) {
  if (continue_after_parsing(call, status)) return;
  const auto found = connections_.find(call.connection_id);
  if (found != connections_.end()) return found->second->answer_call(call, std::move(status));
  CallPool::release_call(call);
}

void Server::add_to_batch(Connection& connection) {
  ++batched_count_;
  if (!connection.is_linked()) batched_connections_.push_back(connection);
  batch_begun_.notify_one();
}

void Server::start_first_batched_connection() {
  batched_count_ = 0;
  auto& connection = static_cast<Connection&>(batched_connections_.front());
  connection.unlink();
  connection.start_queue(WorkClass::point);
}

Task<> Server::run_batches() {
  Scheduler& scheduler = runtime_.get_scheduler();
  while (true) {
    if (batched_connections_.empty()) {
      co_await batch_begun_.wait();
    } else {
      co_await TurnAwaiter<&Scheduler::wake_last>(scheduler);
    }
    // Each request's step ends with a reading of the clock.
    const MonotonicTime end_time = scheduler.get_recent_time() + Scheduler::get_quantum();
    while (!batched_connections_.empty() && scheduler.get_recent_time() < end_time) {
      start_first_batched_connection();
    }
  }
}

}  // namespace waybill::rpc
