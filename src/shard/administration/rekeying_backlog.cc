#include "shard/administration/rekeying_backlog.h"

#include <utility>

namespace waybill::shard {
namespace {

// The limit, in multiples of slice_documents and slice_bytes.
constexpr std::size_t max_slice_count = 16;

}  // namespace

RekeyingBacklog::RekeyingBacklog(LogContext& context, RekeyingBacklogs& backlogs,
                                 const Schema& schema)
    : context_(context),
      backlogs_(backlogs),
      incarnation_(schema.incarnation),
      document_prefix_(schema.document_prefix) {
  backlogs_.push_back(this);
}

RekeyingBacklog::~RekeyingBacklog() {
  backlogs_.remove(this);
  if (is_paused_) context_.catalog.set_writes_paused(incarnation_, false);
}

void RekeyingBacklog::collect_changes(std::span<const Mutation> mutations) {
  for (const Mutation& mutation : mutations) {
    if (!mutation.key.starts_with(document_prefix_)) continue;
    const std::size_t key_count = keys_.size();
    visit_changed_keys(mutation, [&](std::string_view key) { keys_.emplace(key); });
    if (keys_.size() > key_count && mutation.value) byte_count_ += mutation.value->size();
  }
  update_pause();
}

std::vector<std::string> RekeyingBacklog::take_keys() {
  std::vector<std::string> keys(keys_.begin(), keys_.end());
  keys_.clear();
  byte_count_ = 0;
  update_pause();
  return keys;
}

void RekeyingBacklog::pause_writes() {
  is_pause_requested_ = true;
  update_pause();
}

void RekeyingBacklog::update_pause() {
  const bool is_full = keys_.size() >= max_slice_count * context_.options.slice_documents ||
                       byte_count_ >= max_slice_count * context_.options.slice_bytes;
  const bool needs_pause = is_full || is_pause_requested_;
  if (std::exchange(is_paused_, needs_pause) == needs_pause) return;
  context_.catalog.set_writes_paused(incarnation_, needs_pause);
}

}  // namespace waybill::shard
