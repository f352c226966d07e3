// $sort, and $sample, which is a sort by a random rank with a limit.

#include <algorithm>
#include <functional>
#include <limits>

#include "document/builder.h"
#include "query/aggregation/stage.h"
#include "query/arithmetic.h"
#include "query/random.h"
#include "query/sort.h"

namespace waybill::query {
namespace {

// Holds the documents with the least keys, and emits them in that order; ties keep input order.
class OrderingStage : public Stage {
 public:
  OrderingStage(std::optional<std::int64_t> needed_count, std::size_t memory_limit_bytes)
      : needed_count_(static_cast<std::size_t>(
            needed_count.value_or(std::numeric_limits<std::int64_t>::max()))),
        memory_limit_bytes_(memory_limit_bytes) {}

  bool holds_documents() const override { return !entries_.empty(); }

  Status flush_document() override {
    if (!std::exchange(is_flushing_, true))
      std::ranges::sort(entries_, std::greater(), &Entry::key);
    const Entry entry = std::move(entries_.back());
    entries_.pop_back();
    if (entries_.empty()) entries_.shrink_to_fit();
    memory_bytes_ -= entry.get_size();
    return emit(DocumentView(entry.document));
  }
  bool is_saturated() const override { return false; }
  std::size_t get_memory_bytes() const override { return memory_bytes_; }

 protected:
  // Once it is full, entries_ is a heap with the greatest key at the front.
  Status add_entry(std::string key, DocumentView document) {
    append_big_endian(key, input_count_++);
    const bool is_full = entries_.size() == needed_count_;
    if (is_full) {
      if (entries_.empty() || key > entries_.front().key) return {};
      std::ranges::pop_heap(entries_, {}, &Entry::key);
      memory_bytes_ -= entries_.back().get_size();
      entries_.pop_back();
    }
    entries_.push_back({std::move(key), std::string(document.bytes())});
    memory_bytes_ += entries_.back().get_size();
    if (is_full) {
      std::ranges::push_heap(entries_, {}, &Entry::key);
    } else if (entries_.size() == needed_count_) {
      std::ranges::make_heap(entries_, {}, &Entry::key);
    }
    if (memory_bytes_ <= memory_limit_bytes_) return {};
    return make_memory_error("$sort or $sample", memory_limit_bytes_);
  }

 private:
  struct Entry {
    std::string key;
    std::string document;

    std::size_t get_size() const { return sizeof(Entry) + key.size() + document.size(); }
  };

  std::size_t needed_count_;
  std::size_t memory_limit_bytes_;
  std::vector<Entry> entries_;
  std::size_t memory_bytes_ = 0;
  std::uint64_t input_count_ = 0;
  // entries_ is in descending order.
  bool is_flushing_ = false;
};

class SortStage final : public OrderingStage {
 public:
  SortStage(Sort sort, std::optional<std::int64_t> needed_count, std::size_t memory_limit_bytes)
      : OrderingStage(needed_count, memory_limit_bytes), sort_(std::move(sort)) {}

  Status push(DocumentView document) override {
    ASSIGN_OR_RETURN(std::string key, sort_.get_sort_key(document));
    return add_entry(std::move(key), document);
  }

 private:
  Sort sort_;
};

class SampleStage final : public OrderingStage {
 public:
  SampleStage(std::string_view name, std::int64_t size, std::uint64_t seed,
              std::size_t memory_limit_bytes)
      : OrderingStage(size, memory_limit_bytes),
        is_partial_(name == partial_sample_stage),
        is_merge_(name == merge_samples_stage),
        random_state_(seed) {}

  Status push(DocumentView document) override {
    if (is_merge_) {
      const ValueView sampled = document.get("document");
      if (!sampled.is_document())
        return make_error(ErrorCode::bad_value, "malformed partial sample");
      return add_entry(document::encode_key(document.get("rank")), sampled.as_document());
    }
    // Batches can share a seed, so the rank also depends on the document.
    random_state_ = compute_checksum(document.get_first_field().value.payload(), random_state_);
    const Value rank = Value::make_double(draw_fraction(random_state_));
    if (!is_partial_) return add_entry(document::encode_key(rank), document);
    const std::string ranked = document::Builder()
                                   .append_value("rank", rank)
                                   .append_document("document", document)
                                   .finish();
    return add_entry(document::encode_key(rank), DocumentView(ranked));
  }

 private:
  bool is_partial_;
  bool is_merge_;
  std::uint64_t random_state_;
};

Result<std::int64_t> parse_sample_size(ValueView operand) {
  if (!operand.is_document()) return make_error(ErrorCode{28745}, "$sample requires an object");
  for (const auto& [name, size] : operand.as_document()) {
    if (name != "size")
      return make_error(ErrorCode{28748}, "unrecognized option to $sample: {}", name);
    if (!size.is_number())
      return make_error(ErrorCode{28746}, "the size of $sample must be a number");
    if (coerce_to_int64(size) < 0)
      return make_error(ErrorCode{28747}, "the size of $sample is negative");
  }
  if (operand.as_document().empty())
    return make_error(ErrorCode{28749}, "$sample must specify a size");
  return coerce_to_int64(operand.as_document().get("size"));
}

}  // namespace

Result<StagePointer> parse_ordering_stage(const Field& stage, const QueryContext& context,
                                          std::optional<std::int64_t> needed_count,
                                          std::size_t memory_limit_bytes) {
  if (stage.name != "$sort") {
    ASSIGN_OR_RETURN(const std::int64_t size, parse_sample_size(stage.value));
    return std::make_unique<SampleStage>(stage.name, size, context.random_seed, memory_limit_bytes);
  }
  if (!stage.value.is_document()) {
    return make_error(ErrorCode{15973}, "the $sort key specification must be an object");
  }
  ASSIGN_OR_RETURN(Sort sort, Sort::compile(stage.value.as_document()));
  if (sort.empty())
    return make_error(ErrorCode{15976}, "$sort stage must have at least one sort key");
  return std::make_unique<SortStage>(std::move(sort), needed_count, memory_limit_bytes);
}

}  // namespace waybill::query
