#include "router/read/cursor.h"

#include <algorithm>
#include <limits>

#include "router/context.h"
#include "router/evaluation.h"

namespace waybill::router {
namespace {

constexpr std::uint64_t unlimited_count = std::numeric_limits<std::uint64_t>::max();
// The type, the index and its terminator of an array element.
constexpr std::size_t element_overhead_bytes = 10;
constexpr std::size_t max_result_bytes = query::max_returned_document_bytes;

}  // namespace

Task<Status> Cursor::append_batch(Context& context, document::Builder& reply,
                                  std::optional<std::uint64_t> max_count, std::size_t max_bytes,
                                  bool is_single_batch) {
  const std::uint64_t batch_count =
      std::min(max_count.value_or(unlimited_count), remaining_count_.value_or(unlimited_count));
  const std::size_t initial_bytes = reply.size();
  std::size_t batch_bytes = 0;
  const bool is_tailable = this->is_tailable();
  bool has_fetched = false;
  for (std::uint64_t count = 0; count < batch_count && !is_exhausted();) {
    if (next_index_ == documents_.size()) {
      if (is_tailable && (count > 0 || std::exchange(has_fetched, true))) break;
      const std::size_t requested_count =
          batch_count == unlimited_count ? 0 : batch_count - count + skip_count_;
      std::vector<std::string> documents;
      CO_RETURN_IF_ERROR(co_await source_->fetch_documents(context, requested_count, documents));
      adopt_documents(std::move(documents));
      // A large batch gets its final capacity at once, because growing it copies all of it.
      const std::size_t expected_bytes = batch_bytes + document_bytes_;
      const bool is_large = expected_bytes > max_bytes / 16;
      if (is_large && is_single_batch) {
        CO_RETURN_IF_ERROR(
            co_await context.query_memory.wait_for_batch(max_bytes, context.get_deadline()));
      } else if (is_large && !context.query_memory.try_charge_batch(max_bytes)) {
        max_bytes = std::min(max_bytes, expected_bytes);
      }
      reply.reserve(initial_bytes + 2 * kibibyte + (is_large ? max_bytes : expected_bytes));
      continue;
    }
    const std::string_view document = get_next_document();
    if (source_ != nullptr) CO_RETURN_IF_ERROR(source_->check_document(document));
    if (document.size() > max_result_bytes) {
      co_return make_error(ErrorCode::bson_object_too_large,
                           "a result of {} bytes exceeds the limit of {}", document.size(),
                           document::max_document_bytes);
    }
    batch_bytes += document.size() + element_overhead_bytes;
    if (count > 0 && batch_bytes > max_bytes) break;
    if (document.size() > max_inline_bytes) {
      co_await append_large_document(context.services.runtime, reply, "", document);
    } else {
      reply.append_document("", DocumentView(document));
    }
    co_await yield_if_needed(context.services.runtime, count_work_units(document.size()));
    if (is_tailable) last_id_ = DocumentView(document).get("_id").payload();
    discard_next_document();
    ++count;
    if (remaining_count_) --*remaining_count_;
  }
  co_return {};
}

void Cursor::adopt_documents(std::vector<std::string> documents) {
  documents_ = std::move(documents);
  next_index_ = 0;
  for (const std::string& document : documents_) document_bytes_ += document.size();
  for (; skip_count_ > 0 && next_index_ < documents_.size(); --skip_count_) discard_next_document();
}

std::string_view Cursor::get_next_document() const {
  return get_first_document(std::string_view(documents_[next_index_]).substr(next_offset_));
}

void Cursor::discard_next_document() {
  next_offset_ += get_next_document().size();
  if (next_offset_ < documents_[next_index_].size()) return;
  const std::string finished = std::move(documents_[next_index_++]);
  document_bytes_ -= finished.size();
  next_offset_ = 0;
}

}  // namespace waybill::router
