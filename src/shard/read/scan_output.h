#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "messages/shard.pb.h"
#include "query/key_groups.h"
#include "query/pipeline.h"
#include "query/projection.h"
#include "query/sort.h"
#include "rpc/shared_reply.h"

namespace waybill::shard {

// The router may skip a document, or select others for its limit. So its error is returned as a
// document, unless `error_field` is empty; see messages::ScanRequest.projection_error_field.
Result<std::string> project_or_describe_error(const query::Projection& projection,
                                              document::DocumentView document,
                                              std::string_view error_field);

// Turns the matches of one batch into a ScanReply: projection, limit, sort or pipeline stages.
class ScanOutput {
 public:
  using Reply = rpc::SharedReply<messages::ScanReply>;

  // `request` must outlive the result. `is_sorted` tells whether matches arrive in sort order.
  static Result<ScanOutput> compile(const messages::ScanRequest& request,
                                    const query::QueryContext& context, std::size_t max_bytes,
                                    bool is_sorted);

  // Runs the request's finishing_stages. Matches must arrive in the order of their document keys
  // under `pattern`, which must outlive this object.
  Status finish_groups(document::DocumentView finishing_stages, const query::QueryContext& context,
                       const document::ShardKeyPattern& pattern);

  // False if only the number of matches matters.
  bool needs_documents() const { return !pipeline_ || pipeline_->reads_fields(); }
  // True if add_match evaluates nothing.
  bool copies_documents() const { return is_packed_ && !pipeline_ && !has_projection_; }
  // Returns false once the batch is full.
  Result<bool> add_match(std::string_view key, std::string_view document);
  std::size_t get_memory_bytes() const;
  // Ends the batch.
  Result<Reply> take_reply();

 private:
  ScanOutput() = default;

  Result<std::string> project_document(std::string_view document) const;
  Result<bool> push_to_pipeline(std::string_view key, std::string_view document);
  Result<bool> add_unsorted_match(std::string sort_key, std::string_view document);
  Result<bool> add_packed_match(std::string_view document);
  void add_results(std::vector<std::string> results);
  void add_row(std::string sort_key, std::string document);

  query::Projection projection_;
  std::string projection_error_field_;
  query::Sort sort_;
  std::optional<query::Pipeline> pipeline_;
  std::optional<query::GroupFinisher> finisher_;
  // Set with finisher_.
  const document::ShardKeyPattern* pattern_ = nullptr;
  bool is_sorted_ = true;
  bool is_packed_ = false;
  bool has_projection_ = false;
  std::size_t max_documents_ = 0;
  std::size_t max_bytes_ = 0;

  std::size_t byte_count_ = 0;
  std::size_t packed_count_ = 0;
  std::string packed_documents_;
  messages::ScanReply reply_;
  // Documents by sort key, if matches do not arrive in that order.
  std::multimap<std::string, std::string> unsorted_rows_;
};

}  // namespace waybill::shard
