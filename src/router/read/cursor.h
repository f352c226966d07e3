#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "document/builder.h"
#include "router/auth/required_privilege.h"
#include "router/read/document_source.h"

namespace waybill::router {

struct Transaction;

// What a getMore inherits from the command that opened the cursor.
struct CursorOrigin {
  std::string shape;
  // What the batches so far have left of maxTimeMS.
  std::optional<Duration> remaining_time;
  auth::RequiredPrivileges required_privileges;
  // Stands for the sources' copies of its projection, stages and variables.
  std::size_t command_bytes = 0;
  // See Context::transaction.
  std::shared_ptr<Transaction> transaction;
};

// Applies skip and limit to a source and divides the result into batches.
class Cursor {
 public:
  explicit Cursor(std::unique_ptr<DocumentSource> source, std::uint64_t skip = 0,
                  std::optional<std::uint64_t> limit = {})
      : source_(std::move(source)), skip_count_(skip), remaining_count_(limit) {
    source_->allow_packing();
  }
  // A cursor over `documents`.
  explicit Cursor(std::vector<std::string> documents) { adopt_documents(std::move(documents)); }

  // Appends at most `max_count` documents to the array that `reply` has open. Stops before a
  // document that would exceed `max_bytes`, unless it is the first. If the router lacks the memory
  // for a large batch, the batch is smaller, or fails with overloaded if `is_single_batch`.
  Task<Status> append_batch(Context& context, document::Builder& reply,
                            std::optional<std::uint64_t> max_count, std::size_t max_bytes,
                            bool is_single_batch = false);

  bool is_exhausted() const {
    return remaining_count_ == 0 ||
           (next_index_ == documents_.size() && (source_ == nullptr || source_->is_exhausted()));
  }
  std::size_t get_buffered_bytes() const {
    return origin_.command_bytes + document_bytes_ +
           (source_ == nullptr ? 0 : source_->get_buffered_bytes());
  }

  // See QueryPlan::partial_results_flag.
  void set_partial_results_flag(std::shared_ptr<const bool> flag) {
    partial_results_flag_ = std::move(flag);
  }
  bool is_partial() const { return partial_results_flag_ && *partial_results_flag_; }
  bool is_tailable() const { return source_ != nullptr && source_->is_tailable(); }
  // Returns the postBatchResumeToken of a tailable cursor, and no bytes for any other.
  std::string get_resume_token() const {
    return next_index_ < documents_.size() || source_ == nullptr ? last_id_
                                                                 : source_->get_resume_token();
  }

  CursorOrigin& get_origin() { return origin_; }
  const CursorOrigin& get_origin() const { return origin_; }

 private:
  void adopt_documents(std::vector<std::string> documents);
  std::string_view get_next_document() const;
  void discard_next_document();

  CursorOrigin origin_;
  std::unique_ptr<DocumentSource> source_;
  std::shared_ptr<const bool> partial_results_flag_;
  std::uint64_t skip_count_ = 0;
  std::optional<std::uint64_t> remaining_count_;
  // Fetched from the source. Each string holds one or more documents. Those before next_offset_ in
  // the string at next_index_ are done.
  std::vector<std::string> documents_;
  std::size_t next_index_ = 0;
  std::size_t next_offset_ = 0;
  std::size_t document_bytes_ = 0;
  // If tailable, the _id of the last returned document.
  std::string last_id_;
};

}  // namespace waybill::router
