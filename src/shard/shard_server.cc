#include "shard/shard_server.h"

#include "messages/change_tail.h"
#include "messages/global_index_methods.h"
#include "messages/shard_methods.h"
#include "shard/administration/catalog_confirmation.h"
#include "shard/administration/claim_reporter.h"
#include "shard/administration/config_record.h"
#include "shard/administration/incarnations.h"
#include "shard/administration/key_conversion.h"
#include "shard/administration/lost_ranges.h"
#include "shard/administration/schema_changes.h"
#include "shard/administration/shard_claim.h"
#include "shard/administration/user_replication.h"
#include "shard/execution/request_gate.h"
#include "shard/global_index/global_index_context.h"
#include "shard/migration/donor.h"
#include "shard/migration/recipient.h"
#include "shard/ownership/ownership_check.h"
#include "shard/read/key_prefetch.h"
#include "shard/read/reads.h"
#include "shard/sessions/mark_inheritance.h"
#include "shard/sessions/session_expiry.h"
#include "shard/state/change_record.h"
#include "shard/state/shard_key_cache.h"
#include "shard/state/state_machine.h"
#include "shard/statistics/interval_measurement.h"
#include "shard/statistics/statistics.h"
#include "shard/transaction/transaction_service.h"
#include "shard/write/conflict_queues.h"
#include "shard/write/document_expiry.h"
#include "shard/write/document_writer.h"
#include "shard/write/restore_documents.h"
#include "shard/write/write_queue.h"
#include "shard/write/writes.h"

namespace waybill::shard {
namespace {

namespace methods = messages::shard_methods;

Task<Result<messages::Acknowledgement>> acknowledge(Task<Status> operation) {
  CO_RETURN_IF_ERROR(co_await operation);
  messages::Acknowledgement reply;
  reply.set_is_upgraded(true);
  co_return reply;
}

replication::Options make_replication_options(const Options& options) {
  replication::Options replication = options.replication;
  replication.is_omissible = lacks_changes;
  return replication;
}

}  // namespace

class ShardServer::Components final : StateMachine::Listener {
 public:
  Components(Runtime& runtime, Options options, rpc::Server& server, rpc::Client& client,
             storage::Store& store)
      : options_(std::move(options)),
        catalog_(runtime),
        ownership_check_(runtime, options_, catalog_),
        statistics_(runtime, context_, ownership_check_),
        entry_writer_(runtime, context_, client),
        document_writer_(runtime, statistics_, entry_writer_),
        conflict_queues_(runtime),
        request_gate_(runtime, context_, confirmation_),
        state_machine_(runtime, context_, *this),
        replica_(runtime, make_replication_options(options_), server, store, state_machine_),
        context_{{runtime, options_, store, shard_key_cache_},
                 replica_,
                 catalog_,
                 overlay_,
                 count_journal_},
        read_context_{context_,         replica_,    catalog_, request_gate_,
                      ownership_check_, statistics_, server,   overlay_},
        write_context_{context_,         request_gate_,    ownership_check_,
                       statistics_,      document_writer_, mark_inheritance_,
                       conflict_queues_, write_queue_,     server},
        write_queue_(runtime, context_),
        mark_inheritance_(context_, client),
        confirmation_(context_, client),
        change_tail_(runtime, replica_, server.get_identity().member_name, decode_changes),
        resolver_(context_, ownership_check_, client),
        cleaner_(context_, document_writer_),
        donor_(context_, resolver_),
        recipient_(context_, document_writer_, statistics_, server.get_identity(), resolver_,
                   cleaner_),
        schema_changes_(context_, document_writer_),
        key_converter_(context_, document_writer_, server, client),
        lost_range_loader_(context_, document_writer_, statistics_, server),
        transactions_(context_, read_context_, document_writer_, client),
        primary_tasks_(runtime, WorkClass::maintenance),
        member_tasks_(runtime) {
    member_tasks_.spawn(run_claim_reports(context_, client));
    register_router_methods(server);
    register_config_methods(server);
    register_global_index_methods(server);
    server.register_handler(methods::begin_transfer, [this](auto&& request) {
      return run_if_confirmed(run_if_converted(donor_.begin_transfer(request)));
    });
    server.register_handler(methods::fetch_chunk,
                            [this](auto&& request) { return donor_.fetch_chunk(request); });
  }

  replication::Replica& get_replica() { return replica_; }
  const Catalog& get_catalog() const { return catalog_; }

  Options& get_options() { return options_; }

 private:
  Counter& get_request_counter(std::string_view kind) {
    return context_.runtime.get_metrics().get_counter(
        "waybill_shard_requests_total", "Requests from routers.", fmt::format("kind=\"{}\"", kind));
  }

  template <typename Request, typename Reply, typename Context>
  void register_point_method(rpc::Server& server, rpc::Method<Request, Reply> method,
                             std::string_view kind,
                             rpc::CallTask (*handler)(rpc::TypedCall<Request, Reply>&, Context&),
                             Context& context) {
    server.register_call_handler(
        method,
        [handler, &context, &request_total = get_request_counter(kind)](auto& call) {
          request_total.increment();
          return handler(call, context);
        },
        [this](const auto& call) { this->preview_call(call); });
  }

  void preview_call(const GetCall& call) { queue_key_prefetches(context_, call); }
  void preview_call(const WriteCall& call) {
    const bool is_queued =
        write_queue_.is_collecting() && call.get_request().statements_size() == 1;
    queue_key_prefetches(
        context_, call,
        is_queued ? storage::PrefetchTarget::entry : storage::PrefetchTarget::value);
  }

  // `handler` does not start before the RequestGate has admitted `request`.
  template <typename Request, typename Reply>
  Task<Result<Reply>> serve_router(const Request& request, Task<Result<Reply>> handler) {
    RequestGate::Permit permit;
    CO_RETURN_IF_ERROR(co_await request_gate_.admit_request(request, permit));
    co_return co_await handler;
  }

  template <typename Method, typename Handler, typename Context>
  void register_router_method(rpc::Server& server, Method method, std::string_view kind,
                              Handler handler, Context& context) {
    server.register_handler(method, [this, handler, &context,
                                     &request_total = get_request_counter(kind)](auto&& request) {
      request_total.increment();
      return this->serve_router(request, handler(context, request));
    });
  }

  void register_global_index_methods(rpc::Server& server) {
    namespace index_methods = messages::global_index_methods;
    const auto register_method = [&](auto method, std::string_view kind, auto handler) {
      server.register_handler(
          method, [this, handler, &request_total = get_request_counter(kind)](auto&& request) {
            request_total.increment();
            // None of them uses the wall time.
            return this->serve_router(messages::GetRequest::default_instance(),
                                      handler(global_index_context_, request));
          });
    };
    register_method(index_methods::write_entries, "write_entries", write_entries);
    register_method(index_methods::check_holders, "check_holders", check_holders);
    register_method(index_methods::find_entries, "find_entries", find_entries);
    register_method(index_methods::verify_entries, "verify_entries", verify_entries);
    register_method(index_methods::restore_holders, "restore_holders", restore_holders);
  }

  void register_router_methods(rpc::Server& server) {
    register_point_method(server, methods::get_documents, "get", get_documents, read_context_);
    register_point_method(server, methods::write_documents, "write", write_documents,
                          write_context_);
    register_router_method(server, methods::scan_documents, "scan", scan_documents, read_context_);
    register_router_method(server, methods::locate_document, "locate", locate_document,
                           write_context_);
    server.register_handler(messages::read_changes_method, [this](auto&& request) {
      if (request.selects_index_entries())
        return messages::read_changes({context_.runtime, replica_, request}, decode_entry_changes);
      return transactions_.get_late_commits().read_changes(
          request, change_tail_,
          [this](replication::Term term) { return has_history_gap(context_, term); });
    });
    server.register_handler(messages::wait_for_changes_method, [this](auto&& request) {
      return change_tail_.wait_for_changes(request);
    });
    server.register_handler(methods::release_snapshot, [this](auto&& request) {
      return acknowledge(release_snapshot(read_context_, request));
    });
    server.register_handler(methods::restore_documents, [this](auto&& request) {
      return restore_documents(write_context_, request);
    });
    server.register_handler(methods::acquire_lease, [this](auto&& request) {
      return acquire_lease(write_context_, request);
    });
    server.register_handler(methods::release_lease, [this](auto&& request) {
      return acknowledge(release_lease(write_context_, request));
    });
    server.register_handler(methods::check_progress, [this](auto&& request) {
      return check_progress(context_.runtime, replica_, request);
    });
    server.register_handler(methods::read_users,
                            [this](auto&& request) { return read_users(context_, request); });
    server.register_handler(methods::get_collection_size, [this](auto&& request) {
      return run_if_confirmed(statistics_.get_collection_size(request));
    });
  }

  template <typename Request, typename Reply>
  Task<Result<Reply>> serve_config(const Request& request, Task<Result<Reply>> handler) {
    if constexpr (requires { request.config_set_id(); }) {
      CO_RETURN_IF_ERROR(check_config_set_id(context_, request.config_set_id()));
    }
    co_return co_await handler;
  }

  void register_config_methods(rpc::Server& server) {
    const auto register_checked = [&](auto method, auto handler) {
      server.register_handler(method, [this, handler](auto&& request) {
        return this->serve_config(request, handler(request));
      });
    };
    const auto register_command = [&](auto method, auto handler) {
      register_checked(method, [this, handler](auto&& request) {
        return acknowledge(handler(context_, request));
      });
    };
    server.register_handler(methods::read_catalog, [this](auto&& request) {
      const std::uint64_t id = request.new_config_set_id();
      if (id != 0 && id != catalog_.get_config_set_id()) schema_changes_.stop_tasks();
      return read_catalog(context_, request);
    });
    register_command(methods::create_incarnation, create_incarnation);
    register_command(methods::inherit_marks, inherit_marks);
    register_checked(methods::rename_incarnation, [this](auto&& request) {
      return run_if_confirmed(acknowledge(rename_incarnation(context_, request)));
    });
    register_command(methods::drop_incarnation, drop_incarnation);
    server.register_handler(methods::claim_shard,
                            [this](auto&& request) { return claim_shard(context_, request); });
    server.register_handler(methods::read_marks,
                            [this](auto&& request) { return read_marks(context_, request); });
    register_checked(methods::receive_range, [this](auto&& request) {
      return run_if_confirmed(run_if_converted(recipient_.receive_range(request)));
    });
    register_checked(methods::finish_migration, [this](auto&& request) {
      return acknowledge(resolver_.finish_migration(request.decision()));
    });
    register_checked(methods::rekey_collection, [this](auto&& request) {
      return run_if_confirmed(run_if_converted(schema_changes_.rekey_collection(request)),
                              request.is_repair());
    });
    register_checked(methods::set_indexes, [this](auto&& request) {
      return run_if_confirmed(run_if_converted(schema_changes_.set_indexes(request)),
                              request.is_repair());
    });
    server.register_handler(methods::get_statistics,
                            [this](auto&& /*request*/) { return statistics_.get_statistics(); });
    server.register_handler(methods::find_split_keys,
                            [this](auto&& request) { return find_split_keys(context_, request); });
  }

  void start_primary_tasks() override {
    resolver_.start_tasks();
    transactions_.start_primary_tasks();
    primary_tasks_.spawn(confirmation_.confirm_catalog(), WorkClass::point);
    primary_tasks_.spawn(document_writer_.run_cleanup(context_));
    primary_tasks_.spawn(donor_.run_release());
    primary_tasks_.spawn(statistics_.run_maintenance());
    primary_tasks_.spawn(mark_inheritance_.run_pulls());
    primary_tasks_.spawn(run_session_expiry(context_));
    primary_tasks_.spawn(start_document_tasks());
  }

  Task<> start_document_tasks() {
    co_await key_converter_.convert_collections();
    primary_tasks_.spawn(cleaner_.run_cleanup());
    while (awaits_confirmation(context_)) co_await catalog_.wait_for_change();
    primary_tasks_.spawn(entry_writer_.run_removals(), WorkClass::bulk);
    primary_tasks_.spawn(run_entry_sweeps(global_index_context_));
    primary_tasks_.spawn(run_document_expiry(context_, document_writer_));
  }

  template <typename Reply>
  Task<Result<Reply>> run_if_converted(Task<Result<Reply>> operation) {
    CO_RETURN_IF_ERROR(check_keys_converted(catalog_));
    co_return co_await operation;
  }

  template <typename Reply>
  Task<Result<Reply>> run_if_confirmed(Task<Result<Reply>> operation, bool is_repair = false) {
    if (!is_repair) CO_RETURN_IF_ERROR(co_await confirmation_.wait_for_confirmation());
    co_return co_await operation;
  }

  void stop_primary_tasks() override {
    primary_tasks_.cancel_all();
    transactions_.stop_primary_tasks();
    recipient_.stop_tasks();
    resolver_.stop_tasks();
    schema_changes_.stop_tasks();
    donor_.end_transfer();
    statistics_.clear();
  }

  void observe_commit(std::span<const Mutation> mutations) override {
    donor_.observe_commit(mutations);
    schema_changes_.observe_commit(mutations);
  }

  Task<Status> load_transactions() override { return transactions_.load_state(); }

  Status observe_entry(std::span<const Mutation> mutations, HybridTime time) override {
    return transactions_.observe_entry(mutations, time);
  }

  Options options_;
  Catalog catalog_;
  Overlay overlay_;
  CountJournal count_journal_;
  ShardKeyCache shard_key_cache_{options_.shard_key_cache_slots};
  OwnershipCheck ownership_check_;
  Statistics statistics_;
  EntryWriter entry_writer_;
  DocumentWriter document_writer_;
  ConflictQueues conflict_queues_;
  RequestGate request_gate_;
  StateMachine state_machine_;
  replication::Replica replica_;
  LogContext context_;
  ReadContext read_context_;
  WriteContext write_context_;
  WriteQueue write_queue_;
  MarkInheritance mark_inheritance_;
  CatalogConfirmation confirmation_;
  messages::ChangeTail change_tail_;
  MigrationResolver resolver_;
  OrphanCleaner cleaner_;
  Donor donor_;
  Recipient recipient_;
  SchemaChanges schema_changes_;
  KeyConverter key_converter_;
  LostRangeLoader lost_range_loader_;
  TransactionService transactions_;
  GlobalIndexContext global_index_context_{transactions_.get_context(), entry_writer_};
  TaskGroup primary_tasks_;
  TaskGroup member_tasks_;
};

ShardServer::ShardServer(Runtime& runtime, Options options, rpc::Server& server,
                         rpc::Client& client, storage::Store& store)
    : components_(
          std::make_unique<Components>(runtime, std::move(options), server, client, store)) {}

ShardServer::~ShardServer() = default;

Task<Status> ShardServer::start() { return get_replica().start(); }

Options& ShardServer::get_options() { return components_->get_options(); }

replication::Replica& ShardServer::get_replica() { return components_->get_replica(); }

std::uint32_t ShardServer::get_lost_collection_count() const {
  return std::ranges::count_if(components_->get_catalog().get_collections(),
                               [](const auto& entry) { return !entry.second.lost.empty(); });
}

}  // namespace waybill::shard
