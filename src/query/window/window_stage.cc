// $setWindowFields. Two sorters with equal keys order the documents and their rows, which hold only
// what the functions read. So one partition's rows must fit in memory, but not its documents.

#include "document/json.h"
#include "document/key_encoding.h"
#include "query/aggregation/stage.h"
#include "query/path_values.h"
#include "query/pipeline.h"
#include "query/spill/external_sorter.h"
#include "query/window/window_evaluator.h"

namespace waybill::query {
namespace {

constexpr std::string_view stage_name = "$setWindowFields";

class WindowStage final : public Stage {
 public:
  WindowStage(WindowSpecification specification, const StageResources& resources)
      : specification_(std::move(specification)),
        // The offsets of a Partition have 32 bits.
        memory_limit_bytes_(std::min<std::size_t>(resources.memory_limit_bytes, gibibyte)),
        documents_(stage_name, resources),
        rows_(stage_name, resources) {}

  Status push(DocumentView document) override {
    Value storage;
    ASSIGN_OR_RETURN(const ValueView partition,
                     evaluate_expression(specification_.partition, document, storage));
    if (partition.is_array()) {
      return make_error(ErrorCode::type_mismatch, "$setWindowFields.partitionBy gave the array {}",
                        document::format_value(partition));
    }
    std::string key = document::encode_key(
        partition.is_nullish() ? document::null_value : partition, specification_.collation);
    const auto partition_key_size = static_cast<std::uint32_t>(key.size());
    ASSIGN_OR_RETURN(const std::string sort_key, specification_.sort.get_sort_key(document));
    key += sort_key;
    ASSIGN_OR_RETURN(std::string row, Partition::make_row(specification_, document));
    append_little_endian(row, partition_key_size);
    RETURN_IF_ERROR(rows_.add_record(key, row));
    return documents_.add_record(key, document.bytes());
  }

  bool holds_documents() const override { return !is_finished_ && !documents_.empty(); }

  // Loads one row of the next partition, or emits one document of the loaded one.
  Status flush_document() override {
    if (!is_loaded_) return load_row();
    ASSIGN_OR_RETURN(const SortRecord record, documents_.peek_record());
    const DocumentView input(record.value);
    std::string output;
    for (std::size_t index = 0; index < evaluators_.size(); ++index) {
      ASSIGN_OR_RETURN(const Value result,
                       evaluators_[index].compute_result(emitted_count_, input));
      ASSIGN_OR_RETURN(output, set_path_value(index == 0 ? input : DocumentView(output),
                                              specification_.functions[index].output_path, result,
                                              max_output_document_bytes));
    }
    RETURN_IF_ERROR(emit_nested(evaluators_.empty() ? input : DocumentView(output)));
    is_finished_ = get_next().is_saturated();
    if (++emitted_count_ == partition_.size()) {
      evaluators_.clear();
      partition_ = {};
      emitted_count_ = 0;
      is_loaded_ = false;
    }
    return documents_.pop_record();
  }

  bool is_saturated() const override { return false; }
  std::size_t get_memory_bytes() const override {
    std::size_t byte_count =
        documents_.get_memory_bytes() + rows_.get_memory_bytes() + partition_.get_memory_bytes();
    for (const WindowEvaluator& evaluator : evaluators_) byte_count += evaluator.get_memory_bytes();
    return byte_count;
  }

 private:
  Status load_row() {
    if (!rows_.empty()) {
      ASSIGN_OR_RETURN(const SortRecord record, rows_.peek_record());
      const std::size_t row_size = record.value.size() - sizeof(std::uint32_t);
      const std::string_view key =
          record.key.substr(0, load_little_endian<std::uint32_t>(&record.value[row_size]));
      if (partition_.size() == 0) partition_key_ = key;
      if (key == partition_key_) {
        partition_.add_row(DocumentView(record.value.substr(0, row_size)));
        if (partition_.get_memory_bytes() <= memory_limit_bytes_) return rows_.pop_record();
        return make_memory_error("one partition of $setWindowFields", memory_limit_bytes_);
      }
    }
    const std::vector<WindowFunction>& functions = specification_.functions;
    evaluators_.reserve(functions.size());
    for (std::size_t index = 0; index < functions.size(); ++index)
      evaluators_.emplace_back(functions[index], index, partition_,
                               memory_limit_bytes_ / functions.size());
    is_loaded_ = true;
    return {};
  }

  const WindowSpecification specification_;
  std::size_t memory_limit_bytes_;
  ExternalSorter documents_;
  // Each value is a row and the size of the key's part that names the partition.
  ExternalSorter rows_;
  std::string partition_key_;
  Partition partition_;
  std::vector<WindowEvaluator> evaluators_;
  std::size_t emitted_count_ = 0;
  bool is_loaded_ = false;
  // No later stage needs more documents.
  bool is_finished_ = false;
};

}  // namespace

Result<StagePointer> parse_window_stage(ValueView operand, const QueryContext& context,
                                        const StageResources& resources) {
  ASSIGN_OR_RETURN(WindowSpecification specification, WindowSpecification::parse(operand, context));
  return std::make_unique<WindowStage>(std::move(specification), resources);
}

}  // namespace waybill::query
