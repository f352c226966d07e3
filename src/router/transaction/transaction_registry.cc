#include "router/transaction/transaction_registry.h"

#include <algorithm>

#include "messages/transaction_methods.h"

namespace waybill::router {
namespace {

using State = Transaction::State;

constexpr std::size_t max_session_count = 100'000;
constexpr Duration expiry_interval = 1s;

Counter& get_outcome_counter(Runtime& runtime, std::string_view outcome) {
  return runtime.get_metrics().get_counter("waybill_transactions_total",
                                           "Transactions that began on this router.",
                                           fmt::format("outcome=\"{}\"", outcome));
}

}  // namespace

TransactionRegistry::TransactionRegistry(Runtime& runtime, const Options& options,
                                         ShardDirectory& shards)
    : runtime_(runtime),
      options_(options),
      shards_(shards),
      snapshot_opener_(runtime, shards),
      commit_count_(get_outcome_counter(runtime, "committed")),
      abort_count_(get_outcome_counter(runtime, "aborted")),
      active_count_(runtime.get_metrics().get_gauge(
          "waybill_active_transactions", "Transactions whose commit or abort has not begun.")),
      durations_(runtime.get_metrics().get_histogram(
          "waybill_transaction_duration_seconds",
          "From a transaction's first statement to its commit.")),
      tasks_(runtime, WorkClass::point) {}

std::shared_ptr<Transaction> TransactionRegistry::find_transaction(
    const SessionKey& session) const {
  const auto found = transactions_.find(session);
  return found == transactions_.end() ? nullptr : found->second;
}

// At the limit, only a user with an equal share is refused, so that no user locks out the others.
Status TransactionRegistry::admit_session(const std::string& user_name) {
  std::size_t& session_count = session_counts_[user_name];
  if (transactions_.size() >= max_session_count &&
      session_count * session_counts_.size() >= max_session_count) {
    return make_error(
        ErrorCode::overloaded,
        "{} sessions have a recent transaction on this router, {} of them this user's",
        transactions_.size(), session_count);
  }
  ++session_count;
  return {};
}

Result<std::shared_ptr<Transaction>> TransactionRegistry::start_transaction(SessionKey session,
                                                                            std::int64_t number) {
  if (!transactions_.contains(session)) RETURN_IF_ERROR(admit_session(session.first));
  std::shared_ptr<Transaction>& transaction = transactions_[std::move(session)];
  if (transaction) abort_transaction(*transaction, "by a later transaction of its session");
  transaction = std::make_shared<Transaction>(runtime_);
  transaction->number = number;
  transaction->start_time = runtime_.get_scheduler().get_recent_time();
  active_count_.add_value(1);
  transaction->expiry_time = runtime_.get_deadline_after(options_.transaction_lifetime);
  if (!std::exchange(is_expiry_running_, true)) tasks_.spawn(run_expiry(), WorkClass::maintenance);
  return transaction;
}

void TransactionRegistry::abort_transaction(Transaction& transaction, std::string cause) {
  if (transaction.state != State::active) return;
  transaction.state = State::aborted;
  transaction.abort_cause = std::move(cause);
  abort_count_.increment();
  active_count_.add_value(-1);
  for (const ShardId shard : transaction.written_shards)
    tasks_.spawn_inline(release_locks(shard, transaction.id));
}

void TransactionRegistry::abort_sessions(
    absl::FunctionRef<bool(const SessionKey& session)> is_selected) {
  for (const auto& [session, transaction] : transactions_) {
    if (is_selected(session)) abort_transaction(*transaction, "by the end of its session");
  }
}

void TransactionRegistry::begin_commit(Transaction& transaction) {
  CHECK(transaction.state == State::active, "state={} cannot begin a commit",
        to_underlying(transaction.state));
  transaction.state = State::committing;
  active_count_.add_value(-1);
  // A driver repeats a commit for up to two minutes.
  transaction.expiry_time = runtime_.get_deadline_after(2 * options_.transaction_lifetime);
  for (const messages::Participant& participant : transaction.participants)
    transaction.written_shards.erase(ShardId{participant.shard().id()});
  for (const ShardId shard : std::exchange(transaction.written_shards, {}))
    tasks_.spawn_inline(release_locks(shard, transaction.id));
}

void TransactionRegistry::finish_commit(Transaction& transaction,
                                        const messages::Decision& decision) {
  if (transaction.state != State::committing) return;
  if (decision.outcome() == messages::Decision::COMMITTED) {
    transaction.state = State::committed;
    transaction.commit_time = HybridTime{decision.commit_time()};
    commit_count_.increment();
    durations_.record_duration(runtime_.get_monotonic_time() - transaction.start_time);
  } else if (decision.outcome() == messages::Decision::ABORTED) {
    // A coordinator that had lost the transaction has told no other participant.
    for (const messages::Participant& participant : transaction.participants)
      transaction.written_shards.insert(ShardId{participant.shard().id()});
    transaction.state = State::active;
    active_count_.add_value(1);
    if (!decision.space_error().empty()) {
      transaction.abort_code = ErrorCode::out_of_disk_space;
      abort_transaction(transaction, "at its commit: " + decision.space_error());
      return;
    }
    abort_transaction(transaction,
                      "on a shard: by a failover, by its lifetime, or for a write or a catalog "
                      "change that needed its documents");
  }
}

// A shard that misses it aborts the transaction when another needs the locks, or at its lifetime.
Task<> TransactionRegistry::release_locks(ShardId shard, std::string id) {
  const ShardState* state = shards_.find_shard(shard);
  if (state == nullptr) co_return;
  messages::FinishTransactionRequest request;
  request.set_transaction_id(std::move(id));
  request.mutable_decision()->set_outcome(messages::Decision::ABORTED);
  std::ignore = co_await state->client->call_primary_idempotent(
      messages::transaction_methods::finish_transaction, request,
      runtime_.get_deadline_after(options_.request_timeout));
}

Task<> TransactionRegistry::run_expiry() {
  while (!transactions_.empty()) {
    co_await sleep_for(runtime_, expiry_interval);
    const MonotonicTime now = runtime_.get_monotonic_time();
    // Only this task erases.
    for (auto next = transactions_.begin(); next != transactions_.end();) {
      Transaction& transaction = *next->second;
      if (transaction.expiry_time <= now && transaction.state == State::active) {
        abort_transaction(transaction, fmt::format("at its lifetime of {} ms",
                                                   to_milliseconds(options_.transaction_lifetime)));
        transaction.expiry_time = now + options_.transaction_lifetime;
      }
      const bool is_expired = transaction.expiry_time <= now;
      const std::string& user_name = next->first.first;
      if (is_expired && --session_counts_.at(user_name) == 0) session_counts_.erase(user_name);
      next = is_expired ? transactions_.erase(next) : std::next(next);
      co_await yield_if_needed(runtime_);
    }
  }
  is_expiry_running_ = false;
}

}  // namespace waybill::router
