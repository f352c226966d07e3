// $sort, and $sample, which is a sort by a random rank with a limit.

#include "document/builder.h"
#include "query/aggregation/stage.h"
#include "query/arithmetic.h"
#include "query/random.h"
#include "query/sort.h"
#include "query/spill/external_sorter.h"

namespace waybill::query {
namespace {

// Holds the documents with the least keys, and emits them in that order; ties keep input order.
class OrderingStage : public Stage {
 public:
  OrderingStage(std::string_view name, std::optional<std::int64_t> needed_count,
                const StageResources& resources)
      : remaining_count_(needed_count ? static_cast<std::size_t>(*needed_count) : SIZE_MAX),
        sorter_(std::in_place, name, resources, remaining_count_) {}

  bool holds_documents() const override { return sorter_ && !sorter_->empty(); }

  Status flush_document() override {
    ASSIGN_OR_RETURN(const SortRecord record, sorter_->peek_record());
    RETURN_IF_ERROR(emit(DocumentView(record.value)));
    if (--remaining_count_ > 0 && !get_next().is_saturated()) return sorter_->pop_record();
    sorter_.reset();
    return {};
  }
  bool is_saturated() const override { return false; }
  std::size_t get_memory_bytes() const override {
    return sorter_ ? sorter_->get_memory_bytes() : 0;
  }

 protected:
  bool is_discarded(std::string_view key) const { return sorter_->is_discarded(key); }
  Status add_entry(std::string_view key, DocumentView document) {
    return sorter_->add_record(key, document.bytes());
  }

 private:
  std::size_t remaining_count_;
  // Absent once the needed documents have been emitted.
  std::optional<ExternalSorter> sorter_;
};

class SortStage final : public OrderingStage {
 public:
  SortStage(Sort sort, std::optional<std::int64_t> needed_count, const StageResources& resources)
      : OrderingStage("$sort", needed_count, resources), sort_(std::move(sort)) {}

  Status push(DocumentView document) override {
    ASSIGN_OR_RETURN(const std::string key, sort_.get_sort_key(document));
    return add_entry(key, document);
  }

 private:
  Sort sort_;
};

class SampleStage final : public OrderingStage {
 public:
  SampleStage(std::string_view name, std::int64_t size, std::uint64_t seed,
              const StageResources& resources)
      : OrderingStage("$sample", size, resources),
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
    const std::string key = document::encode_key(rank);
    if (!is_partial_ || is_discarded(key)) return add_entry(key, document);
    const std::string ranked = document::Builder()
                                   .append_value("rank", rank)
                                   .append_document("document", document)
                                   .finish();
    return add_entry(key, DocumentView(ranked));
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
                                          const StageResources& resources) {
  if (stage.name != "$sort") {
    ASSIGN_OR_RETURN(const std::int64_t size, parse_sample_size(stage.value));
    return std::make_unique<SampleStage>(stage.name, size, context.random_seed, resources);
  }
  if (!stage.value.is_document()) {
    return make_error(ErrorCode{15973}, "the $sort key specification must be an object");
  }
  ASSIGN_OR_RETURN(Sort sort, Sort::compile(stage.value.as_document(), context.collation));
  if (sort.empty())
    return make_error(ErrorCode{15976}, "$sort stage must have at least one sort key");
  return std::make_unique<SortStage>(std::move(sort), needed_count, resources);
}

}  // namespace waybill::query
