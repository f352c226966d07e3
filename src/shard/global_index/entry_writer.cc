#include "shard/global_index/entry_writer.h"

#include "messages/global_index.h"
#include "runtime/await_calls.h"
#include "runtime/backoff.h"

namespace waybill::shard {
namespace {

using document::DocumentView;
using messages::HolderCheckResult;
using Addition = EntryWriter::Addition;

// A write fails after it with the name of the shard that it needs, and its router repeats it.
constexpr Duration claim_timeout = 1500ms;
constexpr HybridTime lowest_priority{UINT64_MAX};
// The sweeper finds the holders that these limits leave.
constexpr std::size_t max_suspect_count = 200'000;
constexpr int max_failure_count = 20;
constexpr std::size_t removal_batch_size = 1024;
// Of the additions that share their round trips.
constexpr std::size_t max_batched_count = 4096;

bool is_pending(const Addition& addition) { return addition.state == Addition::State::pending; }

std::vector<Addition> list_additions(std::string_view document_key,
                                     std::span<const GlobalKeyChange> changes) {
  std::vector<Addition> additions;
  for (const GlobalKeyChange& change : changes) {
    if (change.is_addition)
      additions.push_back({change.index, std::string(document_key), change.index_key});
  }
  return additions;
}

const Addition* find_duplicate(std::span<const Addition> additions) {
  const auto found = std::ranges::find(additions, Addition::State::duplicate, &Addition::state);
  return found == additions.end() ? nullptr : &*found;
}

Error describe_duplicate(const Schema& schema, const Addition& addition,
                         const storage::Value& document) {
  return addition.index->get_local_form().describe_duplicate(schema.name, addition.index_key,
                                                             DocumentView(*document));
}

Error make_conflict_error(const Schema& schema) {
  return make_error(ErrorCode::write_conflict,
                    "another operation has written the same unique key of {} since the transaction "
                    "began; retry the transaction",
                    schema.name);
}

MonotonicTime get_claim_deadline(Runtime& runtime) {
  const MonotonicTime now = runtime.get_monotonic_time();
  return now + std::min<Duration>(claim_timeout, (get_request_deadline(runtime) - now) / 4 * 3);
}

}  // namespace

EntryWriter::Claim::Claim(EntryWriter& writer, const Collection& collection,
                          std::string_view document_key, std::span<const GlobalKeyChange> changes,
                          HybridTime priority_time)
    : writer_(writer),
      schema_(collection.schema),
      registration_(writer.claims_.emplace(schema_->make_document_key(document_key), this)),
      term_(writer.context_.replica.get_last_position().term),
      shard_version_(collection.record.shard_version()),
      priority_time_(priority_time),
      version_(writer.context_.runtime.generate_hybrid_time()),
      additions_(list_additions(document_key, changes)) {}

EntryWriter::Claim::~Claim() {
  writer_.claims_.erase(registration_);
  if (is_used_) return;
  for (const Addition& addition : additions_) {
    if (addition.state == Addition::State::duplicate) continue;
    writer_.add_suspect(*schema_, *addition.index, addition.document_key, addition.index_key,
                        version_);
  }
}

bool EntryWriter::Claim::has_added(const GlobalKeyChange& change) const {
  const auto get_key = [](const auto& item) {
    return std::pair(item.index, std::string_view(item.index_key));
  };
  const auto found = std::ranges::lower_bound(additions_, get_key(change), {}, get_key);
  return found != additions_.end() && get_key(*found) == get_key(change) &&
         found->state == Addition::State::added;
}

bool EntryWriter::Claim::has_entry(std::uint64_t index_id, const std::string& entry_key) {
  const auto [keys, is_new] = entry_keys_.try_emplace(index_id);
  for (const Addition& addition : is_new ? std::span(additions_) : std::span<Addition>()) {
    if (addition.index->get_id() == index_id)
      keys->second.insert(
          addition.index->make_entry_key(addition.index_key, addition.document_key));
  }
  return keys->second.contains(entry_key);
}

Task<Result<bool>> EntryWriter::attempt_additions(const Schema& schema,
                                                  std::vector<Addition*> additions,
                                                  const AdditionOptions& options,
                                                  MonotonicTime deadline) {
  const GlobalIndex& index = *additions.front()->index;
  const auto name_index = [&](Error error) {
    error.message = fmt::format("the global index {} of {} needs {}", index.get_name(), schema.name,
                                error.message);
    return error;
  };
  messages::WriteEntriesRequest write;
  write.set_is_backfill(options.is_backfill);
  if (options.transaction != nullptr)
    write.set_snapshot_time(options.transaction->context().snapshot_time());
  for (const Addition* addition : additions) {
    messages::WriteEntriesRequest::Item& item = *write.add_items();
    item.set_key(index.make_entry_key(addition->index_key, addition->document_key));
    item.mutable_checks()->Add(addition->checks.begin(), addition->checks.end());
    item.mutable_holder()->set_document_key(addition->document_key);
    item.mutable_holder()->set_version(to_underlying(options.version));
    item.set_is_exclusive(index.is_unique() && !addition->accepts_duplicate);
  }
  Result<messages::WriteEntriesReply> written =
      co_await owners_.write_entries(index.get_entry_collection_name(), std::move(write), deadline);
  if (!written.ok() && written.error().code == ErrorCode::range_lost) {
    co_return name_index(
        {.code = ErrorCode::unavailable,
         .message = "its rebuild, which begins once the collection has no lost ranges",
         .detail = "global index"});
  }
  if (!written.ok() && written.error().code != ErrorCode::namespace_not_found)
    co_return name_index(std::move(written).error());

  messages::CheckHoldersRequest check;
  // Parallel to check.items.
  std::vector<Addition*> blocked;
  for (int position = 0; Addition* const addition : additions) {
    const auto& result = written.ok() ? written->results(position++)
                                      : messages::WriteEntriesReply::Result::default_instance();
    if (result.has_released_holder()) co_return make_conflict_error(schema);
    if (result.holders().empty()) addition->state = Addition::State::added;
    for (const messages::EntryHolder& holder : result.holders()) {
      messages::CheckHoldersRequest::Item& item = *check.add_items();
      item.set_key(holder.document_key());
      item.set_entry_key(index.make_entry_key(addition->index_key, addition->document_key));
      item.set_index_key(addition->index_key);
      item.set_version(holder.version());
      addition->checks.clear();
      blocked.push_back(addition);
    }
  }
  if (blocked.empty() || !options.checks_holders) co_return false;

  WAYBILL_PROBE(context_.runtime, "global_index_holder_checked");
  check.mutable_header()->set_incarnation(to_underlying(schema.incarnation));
  check.set_index_id(index.get_id());
  check.set_priority_time(to_underlying(options.priority_time));
  check.set_ignores_loss(options.is_backfill);
  if (options.transaction != nullptr) {
    check.set_transaction_id(options.transaction->context().transaction_id());
    *check.mutable_participant_set_ids() = options.transaction->participant_set_ids();
  }
  Result<messages::CheckHoldersReply> checked =
      co_await owners_.check_holders(schema.name, std::move(check), deadline);
  // The collection is being dropped or renamed, which the write's next step finds out.
  if (!checked.ok() && checked.error().code == ErrorCode::namespace_not_found) co_return false;
  if (!checked.ok()) co_return name_index(std::move(checked).error());
  bool must_wait = false;
  for (int position = 0; Addition* const addition : blocked) {
    const HolderCheckResult& result = checked->results(position++);
    if (result.state() == HolderCheckResult::HELD) addition->state = Addition::State::duplicate;
    must_wait |= result.state() == HolderCheckResult::PENDING;
    addition->checks.push_back(result);
  }
  co_return !must_wait;
}

Task<Status> EntryWriter::add_holders(SchemaPointer schema, std::span<Addition> additions,
                                      AdditionOptions options, MonotonicTime deadline) {
  for (bool may_advance = true; may_advance;) {
    std::vector<Task<Result<bool>>> attempts;
    for (const GlobalIndex& index : schema->global_indexes) {
      std::vector<Addition*> pending;
      for (Addition& addition : additions) {
        if (addition.index == &index && is_pending(addition)) pending.push_back(&addition);
      }
      if (!pending.empty())
        attempts.push_back(attempt_additions(*schema, std::move(pending), options, deadline));
    }
    may_advance = false;
    if (attempts.empty()) break;
    for (Result<bool>& result : co_await await_calls(context_.runtime, std::move(attempts))) {
      CO_ASSIGN_OR_RETURN(const bool has_checked, std::move(result));
      may_advance |= has_checked;
    }
  }
  co_return Status();
}

Task<Status> EntryWriter::add_holders_in_batches(SchemaPointer schema,
                                                 std::span<Addition> additions,
                                                 AdditionOptions options,
                                                 MonotonicTime first_deadline) {
  for (MonotonicTime deadline = first_deadline; !additions.empty();
       deadline = get_claim_deadline(context_.runtime)) {
    const std::span<Addition> batch =
        additions.first(std::min(additions.size(), max_batched_count));
    CO_RETURN_IF_ERROR(co_await add_holders(schema, batch, options, deadline));
    if (find_duplicate(batch) != nullptr) break;
    additions = additions.subspan(batch.size());
  }
  co_return Status();
}

std::vector<EntryWriter::Claim*> EntryWriter::list_claims(const Collection& collection,
                                                          std::string_view document_key) const {
  std::vector<Claim*> claims;
  const auto [first, end] = claims_.equal_range(collection.schema->make_document_key(document_key));
  for (const auto& [storage_key, claim] : std::ranges::subrange(first, end)) {
    if (!claim->is_revoked_ && claim->term_ == context_.replica.get_last_position().term &&
        claim->shard_version_ == collection.record.shard_version()) {
      claims.push_back(claim);
    }
  }
  return claims;
}

bool EntryWriter::is_claimed(const Collection& collection, std::string_view document_key,
                             std::span<const GlobalKeyChange> changes) const {
  const std::vector<Claim*> claims = list_claims(collection, document_key);
  return std::ranges::all_of(changes, [&](const GlobalKeyChange& change) {
    const auto has_added = [&](const Claim* claim) { return claim->has_added(change); };
    return !change.is_addition || std::ranges::any_of(claims, has_added);
  });
}

Task<Status> EntryWriter::complete_claim(Claim& claim, storage::Value document) {
  Runtime& runtime = context_.runtime;
  const MonotonicTime deadline = get_claim_deadline(runtime);
  Backoff backoff(1ms, 50ms);
  while (true) {
    AdditionOptions options{.version = claim.version_, .priority_time = claim.priority_time_};
    CO_RETURN_IF_ERROR(
        co_await add_holders_in_batches(claim.schema_, claim.additions_, options, deadline));
    if (const Addition* duplicate = find_duplicate(claim.additions_))
      co_return describe_duplicate(*claim.schema_, *duplicate, document);
    if (claim.is_revoked_ || std::ranges::none_of(claim.additions_, is_pending)) co_return Status();
    WAYBILL_PROBE(runtime, "global_index_write_waited");
    co_await backoff.wait(runtime, deadline);
    if (runtime.get_monotonic_time() >= deadline) co_return make_locked_error();
  }
}

Task<std::unique_ptr<std::deque<EntryWriter::Claim>>> EntryWriter::claim_inserts(
    const messages::WriteRequest& request) {
  auto owned_claims = std::make_unique<std::deque<Claim>>();
  std::deque<Claim>& claims = *owned_claims;
  std::vector<Addition> additions;
  for (const messages::Statement& statement : request.statements()) {
    co_await yield_if_needed(context_.runtime);
    const Collection* collection =
        context_.catalog.find_latest_collection(IncarnationId{request.header().incarnation()});
    if (collection == nullptr || statement.kind() != messages::STATEMENT_KIND_INSERT ||
        additions.size() >= max_batched_count || !context_.replica.check_primary().ok() ||
        (!claims.empty() && claims.front().schema_ != collection->schema)) {
      break;
    }
    if (statement.document().size() >= context_.options.large_document_bytes ||
        !collection->owned.contains(statement.key())) {
      continue;
    }
    std::vector<GlobalKeyChange> changes;
    for (const GlobalIndex& index : collection->schema->global_indexes) {
      for (std::string& key : index.get_stored_keys(&statement.document()))
        changes.push_back({&index, std::move(key), true});
    }
    const Claim& claim =
        claims.emplace_back(*this, *collection, statement.key(), changes, lowest_priority);
    std::ranges::copy(claim.additions_, std::back_inserter(additions));
  }
  if (additions.empty()) co_return owned_claims;
  AdditionOptions options{.version = claims.back().version_, .checks_holders = false};
  // Each statement reports its own error.
  std::ignore = co_await add_holders_in_batches(claims.front().schema_, additions, options,
                                                get_claim_deadline(context_.runtime));
  auto sent = additions.begin();
  for (Claim& claim : claims) {
    claim.version_ = claims.back().version_;
    for (Addition& addition : claim.additions_) addition.state = (sent++)->state;
  }
  co_return owned_claims;
}

Task<Status> EntryWriter::add_transaction_holders(
    SchemaPointer schema, std::string document_key, storage::Value document,
    std::span<const GlobalKeyChange> changes, const messages::TransactionWriteRequest& request) {
  std::vector<Addition> additions = list_additions(document_key, changes);
  if (additions.empty()) co_return Status();
  const HybridTime version = context_.runtime.generate_hybrid_time();
  AdditionOptions options{.version = version, .transaction = &request};
  Status status = co_await add_holders_in_batches(schema, additions, options,
                                                  get_claim_deadline(context_.runtime));
  // Their checks are pending until the transaction has ended.
  for (const Addition& addition : additions)
    add_suspect(*schema, *addition.index, document_key, addition.index_key, version);
  // The statement cannot be repeated.
  if (!status.ok() && is_internal_code(status.error().code))
    co_return make_error(ErrorCode::no_such_transaction, "{}", status.error().message);
  CO_RETURN_IF_ERROR(status);
  if (const Addition* duplicate = find_duplicate(additions))
    co_return describe_duplicate(*schema, *duplicate, document);
  co_return std::ranges::any_of(additions, is_pending) ? make_conflict_error(*schema) : Status();
}

void EntryWriter::record_write(const SchemaPointer& schema, std::string_view document_key,
                               std::span<const GlobalKeyChange> changes) {
  const Collection& collection = *context_.catalog.find_latest_collection(schema->incarnation);
  const std::vector<Claim*> claims = list_claims(collection, document_key);
  for (const GlobalKeyChange& change : changes) {
    const auto has_added = [&](const Claim* claim) { return claim->has_added(change); };
    if (!change.is_addition) {
      add_suspect(*schema, *change.index, document_key, change.index_key, {});
    } else if (const auto claim = std::ranges::find_if(claims, has_added); claim != claims.end()) {
      (*claim)->is_used_ = true;
    }
  }
}

bool EntryWriter::revoke_claims(const std::string& storage_key, std::uint64_t index_id,
                                const std::string& entry_key, HybridTime priority_time) {
  bool is_unclaimed = true;
  const auto [first, end] = claims_.equal_range(storage_key);
  for (const auto& [key, claim] : std::ranges::subrange(first, end)) {
    if (claim->is_revoked_ || !claim->has_entry(index_id, entry_key)) continue;
    // A used claim can outlive its document, in a request with further statements.
    claim->is_revoked_ = claim->is_used_ || claim->priority_time_ >= priority_time;
    if (claim->is_revoked_) WAYBILL_PROBE(context_.runtime, "global_index_claim_revoked");
    is_unclaimed &= claim->is_revoked_;
  }
  return is_unclaimed;
}

void EntryWriter::add_suspect(const Schema& schema, const GlobalIndex& index,
                              std::string_view document_key, std::string_view index_key,
                              HybridTime version) {
  if (suspects_.size() >= max_suspect_count) return;
  Suspect& suspect = suspects_.emplace_back(schema.incarnation, index.get_id());
  suspect.item.set_key(std::string(document_key));
  suspect.item.set_entry_key(index.make_entry_key(index_key, document_key));
  suspect.item.set_version(to_underlying(version));
  if (suspects_.size() == 1) suspect_added_.notify_all();
}

Task<Result<messages::CheckHoldersReply>> EntryWriter::remove_released_holders(
    std::string collection_name, messages::CheckHoldersRequest request) {
  const MonotonicTime deadline = context_.runtime.get_deadline_after(2 * claim_timeout);
  CO_ASSIGN_OR_RETURN(
      messages::CheckHoldersReply checked,
      co_await owners_.check_holders(std::move(collection_name), request, deadline));
  messages::WriteEntriesRequest write;
  for (int position = 0; position < checked.results_size(); ++position) {
    if (checked.results(position).state() != HolderCheckResult::RELEASED) continue;
    messages::WriteEntriesRequest::Item& item = *write.add_items();
    item.set_key(request.items(position).entry_key());
    *item.add_checks() = checked.results(position);
  }
  std::string entry_collection_name = messages::make_entry_collection_name(
      {IncarnationId{request.header().incarnation()}, request.index_id()});
  CO_RETURN_IF_ERROR(
      co_await owners_.write_entries(std::move(entry_collection_name), std::move(write), deadline));
  co_return checked;
}

// They are all of one index.
Task<> EntryWriter::remove_suspects(std::vector<Suspect> suspects) {
  const Collection* collection = context_.catalog.find_collection(suspects.front().incarnation);
  if (collection == nullptr ||
      collection->schema->find_global_index(suspects.front().index_id) == nullptr) {
    co_return;
  }
  messages::CheckHoldersRequest request;
  request.mutable_header()->set_incarnation(to_underlying(suspects.front().incarnation));
  request.set_index_id(suspects.front().index_id);
  for (const Suspect& suspect : suspects) *request.add_items() = suspect.item;
  const Result<messages::CheckHoldersReply> checked =
      co_await remove_released_holders(collection->schema->name, std::move(request));
  for (int position = 0; Suspect & suspect : suspects) {
    const bool is_repeated =
        checked.ok() ? checked->results(position++).state() == HolderCheckResult::PENDING
                     : ++suspect.failure_count < max_failure_count;
    if (is_repeated) suspects_.push_back(std::move(suspect));
  }
}

Task<> EntryWriter::run_removals() {
  while (true) {
    while (suspects_.empty()) co_await suspect_added_.wait();
    // Those that are added meanwhile wait for the next round.
    co_await sleep_for(context_.runtime, context_.options.entry_removal_delay);
    for (std::size_t remaining_count = suspects_.size(); remaining_count > 0;) {
      std::map<std::pair<IncarnationId, std::uint64_t>, std::vector<Suspect>> groups;
      for (std::size_t count = 0; count < removal_batch_size && remaining_count > 0; ++count) {
        Suspect& suspect = suspects_.front();
        groups[{suspect.incarnation, suspect.index_id}].push_back(std::move(suspect));
        suspects_.pop_front();
        --remaining_count;
      }
      for (auto& [id, suspects] : groups) co_await remove_suspects(std::move(suspects));
    }
  }
}

}  // namespace waybill::shard
