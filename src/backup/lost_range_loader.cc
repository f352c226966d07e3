#include "backup/lost_range_loader.h"

#include <set>

#include "base/bytes.h"
#include "messages/config_methods.h"
#include "messages/shard_record.h"
#include "messages/write_error.h"

namespace waybill::backup {
namespace {

// Of one collection. It bounds the size of the catalog's record.
constexpr std::size_t max_refused_count = 100'000;
// The low bits of a transaction number, so that one batch never gets another's retry records.
constexpr int batch_index_bits = 28;

bool contains_key(const messages::LostRanges& ranges, const std::string& key) {
  const auto interval =
      std::ranges::upper_bound(ranges.intervals(), key, {}, &messages::Interval::max);
  return interval != ranges.intervals().end() && interval->min() <= key;
}

class FileLoader {
 public:
  FileLoader(const LostRangeLoad& load, const DocumentFile& file, LoadOutcome& outcome)
      : load_(load), file_(file), outcome_(outcome) {
    const auto& checkpoints = load.lost.checkpoints();
    const auto found =
        std::ranges::find(checkpoints, file.checksum(), &messages::LoadCheckpoint::file_checksum);
    if (found != checkpoints.end()) checkpoint_ = *found;
    checkpoint_.set_file_checksum(file.checksum());
    refused_indexes_.insert(checkpoint_.refused_indexes().begin(),
                            checkpoint_.refused_indexes().end());
  }

  // Begins with the batch that an interrupted command may have sent.
  Task<Status> load_file() {
    // At the limit, the batches from end_index on are skipped, so the next one is a refused one.
    const bool is_next_batch_skipped =
        checkpoint_.next_index() >= checkpoint_.end_index() && is_refusal_limit_reached();
    const std::uint64_t first_index = is_next_batch_skipped ? 0 : checkpoint_.next_index();
    CO_RETURN_IF_ERROR(co_await load_batches(first_index, file_.document_count(), load_.progress));
    if (!refused_indexes_.empty() && *refused_indexes_.begin() < first_index) {
      Progress ignored_progress;
      CO_RETURN_IF_ERROR(co_await load_batches(0, first_index, ignored_progress));
    }
    outcome_.refused_count += refused_indexes_.size();
    co_return Status();
  }

 private:
  bool is_refusal_limit_reached() const {
    return refused_indexes_.size() * load_.backup.files_size() >= max_refused_count;
  }

  // Loads the batches that start in [begin_index, end_index).
  Task<Status> load_batches(std::uint64_t begin_index, std::uint64_t end_index,
                            Progress& progress) {
    std::uint64_t document_count = 0;
    std::uint64_t batch_count = 0;
    const DocumentHandler handler = [&](std::vector<std::string> documents) {
      const std::uint64_t first_index = document_count;
      document_count += documents.size();
      if (first_index < begin_index || first_index >= end_index) documents.clear();
      return load_batch(batch_count++, first_index, std::move(documents));
    };
    CHECK(file_.size() == 0 || !file_.batch_checksums().empty(), "{} has not been verified",
          file_.name());
    CO_RETURN_IF_ERROR(co_await read_document_file(load_.cluster.runtime, load_.directory, file_,
                                                   progress, &handler));
    co_return Status();
  }

  Task<Status> load_batch(std::uint64_t batch_index, std::uint64_t first_index,
                          std::vector<std::string> documents) {
    if (documents.empty()) co_return Status();
    const std::uint64_t end_index = first_index + documents.size();
    const bool is_new = first_index >= checkpoint_.end_index();
    if (is_new && is_refusal_limit_reached()) {
      outcome_.is_truncated = true;
      co_return Status();
    }
    std::vector<messages::Statement> statements;
    std::vector<std::uint64_t> refused_indexes;
    const auto add_refusal = [&](std::uint64_t index, const std::string& message) {
      refused_indexes.push_back(first_index + index);
      if (outcome_.first_refusal.empty()) outcome_.first_refusal = message;
    };
    for (std::size_t index = 0; index < documents.size(); ++index) {
      if (!is_new && !refused_indexes_.contains(first_index + index)) continue;
      Result<messages::Statement> statement =
          load_.loader.make_statement(index, std::move(documents[index]));
      if (!statement.ok()) {
        add_refusal(index, statement.error().message);
      } else if (contains_key(load_.lost, statement->key())) {
        statements.push_back(*std::move(statement));
      }
    }
    // Another loss's load may have taken over the keys of documents that were refused.
    const bool had_refusals =
        refused_indexes_.lower_bound(first_index) != refused_indexes_.lower_bound(end_index);
    if (statements.empty() && refused_indexes.empty() && !had_refusals) co_return Status();
    CO_ASSIGN_OR_RETURN(const auto refusals, co_await insert_batch(batch_index, statements));
    // The retry records repeat every error, so only a later checkpoint can try the document again.
    for (const auto& [index, error] : refusals) {
      if (!messages::is_duplicate_id(error)) add_refusal(index, error.message());
    }
    refused_indexes_.erase(refused_indexes_.lower_bound(first_index),
                           refused_indexes_.lower_bound(end_index));
    refused_indexes_.insert(refused_indexes.begin(), refused_indexes.end());
    checkpoint_.set_next_index(end_index);
    if (is_new) checkpoint_.set_end_index(end_index);
    co_return co_await record_checkpoint();
  }

  // Every command that has this checkpoint sends the batch under the same identity.
  Task<Result<std::vector<CollectionLoader::Refusal>>> insert_batch(
      std::uint64_t batch_index, std::span<const messages::Statement> statements) {
    const std::string load_name = fmt::format("{}-{}-{}", load_.lost.successor_set_id(),
                                              load_.lost.reset_time(), file_.checksum());
    while (true) {
      const CollectionLoader::Session session{
          fmt::format("{}{:x}-{:x}", messages::shard_restore_session_prefix,
                      compute_checksum(load_name), checkpoint_.session_nonce()),
          static_cast<std::int64_t>(((checkpoint_.sequence() + 1) << batch_index_bits) +
                                    batch_index)};
      std::vector<CollectionLoader::Refusal> refusals;
      const Status status = co_await load_.loader.insert_statements(session, statements, &refusals);
      if (status.ok()) co_return refusals;
      if (status.error().code != ErrorCode::transaction_too_old &&
          status.error().code != ErrorCode::incomplete_transaction_history) {
        co_return status.error();
      }
      // This fails if another command has taken over. Otherwise the catalog has lost checkpoints.
      checkpoint_.set_session_nonce(load_.cluster.runtime.generate_random());
      CO_RETURN_IF_ERROR(co_await record_checkpoint());
      outcome_.uncertain_count += statements.size();
    }
  }

  Task<Status> record_checkpoint() {
    checkpoint_.set_sequence(checkpoint_.sequence() + 1);
    checkpoint_.mutable_refused_indexes()->Assign(refused_indexes_.begin(), refused_indexes_.end());
    messages::RecordCheckpointRequest request;
    *request.mutable_load() = load_.reference;
    *request.mutable_checkpoint() = checkpoint_;
    CO_RETURN_IF_ERROR(co_await call_with_retries(load_.cluster.runtime, load_.cluster.config,
                                                  messages::config_methods::record_checkpoint,
                                                  request));
    co_return Status();
  }

  const LostRangeLoad& load_;
  const DocumentFile& file_;
  LoadOutcome& outcome_;
  messages::LoadCheckpoint checkpoint_;
  std::set<std::uint64_t> refused_indexes_;
};

Task<Status> load_file(const LostRangeLoad& load, const DocumentFile& file, LoadOutcome& outcome) {
  FileLoader loader(load, file, outcome);
  co_return co_await loader.load_file();
}

}  // namespace

Task<Result<LoadOutcome>> load_lost_documents(LostRangeLoad load) {
  LoadOutcome outcome;
  std::vector<Task<Status>> loads;
  for (const DocumentFile& file : load.backup.files())
    loads.push_back(load_file(load, file, outcome));
  CO_RETURN_IF_ERROR(co_await run_in_parallel(load.cluster.runtime, std::move(loads)));
  co_return outcome;
}

}  // namespace waybill::backup
