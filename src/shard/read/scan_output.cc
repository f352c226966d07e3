#include "shard/read/scan_output.h"

#include <algorithm>
#include <limits>

#include "base/work_sizes.h"
#include "document/builder.h"
#include "messages/write_error.h"

namespace waybill::shard {
namespace {

using document::DocumentView;

// A packed batch that reaches the first count reserves space for up to the second.
constexpr std::size_t min_reserving_count = 3;
constexpr std::size_t max_reserved_count = 128;

// Zero means no limit.
std::size_t lower_limit(std::size_t limit, std::size_t requested) {
  return requested == 0 ? limit : std::min(limit, requested);
}

}  // namespace

Result<std::string> project_or_describe_error(const query::Projection& projection,
                                              DocumentView document, std::string_view error_field) {
  Result<std::string> projected = projection.apply(document);
  if (projected.ok() || error_field.empty() || is_internal_code(projected.error().code))
    return projected;
  const messages::WriteError error = messages::encode_write_error(projected.error());
  return document::Builder().append_string(error_field, error.SerializeAsString()).finish();
}

Result<ScanOutput> ScanOutput::compile(const messages::ScanRequest& request,
                                       const query::QueryContext& context, std::size_t max_bytes,
                                       bool is_sorted) {
  ScanOutput output;
  output.is_sorted_ = is_sorted;
  output.max_bytes_ = lower_limit(max_bytes, request.max_bytes());
  output.is_packed_ = is_sorted && request.packs_documents();
  if (!request.stages().empty()) {
    ASSIGN_OR_RETURN(output.pipeline_,
                     query::Pipeline::compile(DocumentView(request.stages()), context));
    return output;
  }
  ASSIGN_OR_RETURN(output.projection_,
                   query::Projection::compile(DocumentView(request.projection()),
                                              DocumentView(request.filter()), context));
  ASSIGN_OR_RETURN(output.sort_,
                   query::Sort::compile(DocumentView(request.sort()), context.collation));
  output.projection_error_field_ = request.projection_error_field();
  output.has_projection_ = !request.projection().empty();
  output.max_documents_ = lower_limit(std::numeric_limits<std::size_t>::max(), request.limit());
  if (is_sorted)
    output.max_documents_ = lower_limit(output.max_documents_, request.max_documents());
  return output;
}

Status ScanOutput::finish_groups(DocumentView finishing_stages, const query::QueryContext& context,
                                 const document::ShardKeyPattern& pattern) {
  ASSIGN_OR_RETURN(query::Pipeline stages, query::Pipeline::compile(finishing_stages, context));
  finisher_.emplace(std::move(stages));
  pattern_ = &pattern;
  return {};
}

Result<std::string> ScanOutput::project_document(std::string_view document) const {
  return project_or_describe_error(projection_, DocumentView(document), projection_error_field_);
}

Result<bool> ScanOutput::add_match(std::string_view key, std::string_view document) {
  if (pipeline_) return push_to_pipeline(key, document);
  if (is_packed_) return add_packed_match(document);
  ASSIGN_OR_RETURN(std::string sort_key, sort_.get_sort_key(DocumentView(document)));
  if (!is_sorted_) return add_unsorted_match(std::move(sort_key), document);
  ASSIGN_OR_RETURN(std::string projected, project_document(document));
  byte_count_ += sort_key.size() + projected.size();
  add_row(std::move(sort_key), std::move(projected));
  return byte_count_ < max_bytes_ && std::cmp_less(reply_.documents_size(), max_documents_);
}

Result<bool> ScanOutput::add_packed_match(std::string_view document) {
  std::string projected;
  if (has_projection_) {
    ASSIGN_OR_RETURN(projected, project_document(document));
    document = projected;
  }
  std::string& packed = packed_documents_;
  if (++packed_count_ == min_reserving_count) {
    const std::size_t expected_count = std::min(max_documents_, max_reserved_count);
    packed.reserve(std::min(expected_count * (document.size() + document.size() / 8), max_bytes_));
  }
  packed.append(document);
  return packed.size() < max_bytes_ && packed_count_ < max_documents_;
}

Result<bool> ScanOutput::push_to_pipeline(std::string_view key, std::string_view document) {
  std::vector<std::string> results;
  if (finisher_)
    RETURN_IF_ERROR(finisher_->begin_document(pattern_->get_shard_key(key), *pipeline_, results));
  RETURN_IF_ERROR(pipeline_->push(DocumentView(document), results));
  add_results(std::move(results));
  return get_memory_bytes() < max_bytes_ && !pipeline_->is_saturated();
}

std::size_t ScanOutput::get_memory_bytes() const {
  // A string, its allocation, and its node or its pointer in the reply.
  constexpr std::size_t string_overhead_bytes = 64;
  const std::size_t string_count =
      2 * unsorted_rows_.size() + reply_.documents_size() + reply_.sort_keys_size();
  return byte_count_ + packed_documents_.size() + string_count * string_overhead_bytes +
         (pipeline_ ? pipeline_->get_memory_bytes() : 0) +
         (finisher_ ? finisher_->get_memory_bytes() : 0);
}

void ScanOutput::add_results(std::vector<std::string> results) {
  for (std::string& result : results) {
    byte_count_ += result.size();
    auto& documents = *reply_.mutable_documents();
    if (is_packed_ && !documents.empty() &&
        documents.rbegin()->size() + result.size() <= work_sizes::piece_bytes) {
      documents.rbegin()->append(std::exchange(result, {}));
    } else {
      reply_.add_documents(std::move(result));
    }
  }
}

Result<bool> ScanOutput::add_unsorted_match(std::string sort_key, std::string_view document) {
  if (unsorted_rows_.size() == max_documents_) {
    const auto last = std::prev(unsorted_rows_.end());
    if (sort_key >= last->first) return true;
    byte_count_ -= last->first.size() + last->second.size();
    unsorted_rows_.erase(last);
  }
  ASSIGN_OR_RETURN(std::string projected, project_document(document));
  byte_count_ += sort_key.size() + projected.size();
  unsorted_rows_.emplace(std::move(sort_key), std::move(projected));
  return byte_count_ < max_bytes_;
}

void ScanOutput::add_row(std::string sort_key, std::string document) {
  reply_.add_documents(std::move(document));
  if (!sort_.empty()) reply_.add_sort_keys(std::move(sort_key));
}

Result<ScanOutput::Reply> ScanOutput::take_reply() {
  for (auto& [sort_key, document] : unsorted_rows_) add_row(sort_key, std::move(document));
  if (pipeline_) {
    std::vector<std::string> results;
    if (finisher_) RETURN_IF_ERROR(finisher_->finish(results));
    RETURN_IF_ERROR(pipeline_->finish(results));
    add_results(std::move(results));
  }
  reply_.set_is_sorted(is_sorted_);
  // Shared fields are sent without a copy. They follow the message's documents, and a batch usually
  // ends with its large ones.
  auto& documents = *reply_.mutable_documents();
  int first_large_index = documents.size();
  while (first_large_index > 0 && documents[first_large_index - 1].size() > work_sizes::slice_bytes)
    --first_large_index;
  Reply reply;
  for (int index = first_large_index; index < documents.size(); ++index) {
    reply.add_field(messages::ScanReply::kDocumentsFieldNumber)
        .add_part(std::move(documents[index]));
  }
  documents.DeleteSubrange(first_large_index, documents.size() - first_large_index);
  reply.message = std::move(reply_);
  if (packed_count_ > 0) {
    reply.add_field(messages::ScanReply::kDocumentsFieldNumber)
        .add_part(std::move(packed_documents_));
  }
  return reply;
}

}  // namespace waybill::shard
