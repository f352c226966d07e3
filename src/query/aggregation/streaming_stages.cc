#include <algorithm>

#include "document/builder.h"
#include "document/path.h"
#include "query/aggregation/stage.h"
#include "query/aggregation/transformation.h"
#include "query/cancellation_scope.h"
#include "query/expression/expression.h"
#include "query/matcher.h"
#include "query/path_values.h"
#include "query/work_budget.h"

namespace waybill::query {
namespace {

class MatchStage final : public Stage {
 public:
  explicit MatchStage(Matcher matcher) : matcher_(std::move(matcher)) {}

  Status push(DocumentView document) override {
    ASSIGN_OR_RETURN(const bool is_match, matcher_.matches(document));
    return is_match ? emit(document) : Status();
  }

 private:
  Matcher matcher_;
};

class TransformationStage final : public Stage {
 public:
  explicit TransformationStage(Transformation transform) : transform_(std::move(transform)) {}

  Status push(DocumentView document) override {
    ASSIGN_OR_RETURN(const std::string result, transform_(document));
    return emit(DocumentView(result));
  }

 private:
  Transformation transform_;
};

// $skip or $limit.
class CountingStage final : public Stage {
 public:
  CountingStage(bool is_limit, std::int64_t count) : is_limit_(is_limit), remaining_count_(count) {}

  Status push(DocumentView document) override {
    const bool is_counted = remaining_count_ > 0;
    if (is_counted) --remaining_count_;
    return is_counted == is_limit_ ? emit(document) : Status();
  }
  bool is_saturated() const override {
    return (is_limit_ && remaining_count_ == 0) || Stage::is_saturated();
  }
  bool reads_fields() const override { return get_next().reads_fields(); }

 private:
  bool is_limit_;
  std::int64_t remaining_count_;
};

// Consecutive $unwind stages multiply, and a shard cannot suspend one document's expansion, so it
// is limited. A small result is charged as min_unwound_document_bytes.
constexpr std::uint64_t max_unwound_bytes = gibibyte;
constexpr std::size_t min_unwound_document_bytes = 512;

struct UnwindOptions {
  std::string path;
  std::string index_path;
  bool preserves_empty = false;
};

// Each result of $unwind raises the work limits of the document that it came from.
void extend_work_budget(std::int64_t result_bytes) {
  WorkBudget::Steps& remaining = WorkBudget::get_remaining();
  remaining.expression_steps += 64 + result_bytes / 64;
  remaining.match_steps += 64 + result_bytes / 2;
  remaining.regex_steps += 1024;
}

class UnwindStage final : public Stage {
 public:
  explicit UnwindStage(UnwindOptions options) : options_(std::move(options)) {}

  Status push(DocumentView document) override {
    const ValueView value = find_value(document);
    if (!value.is_array()) {
      if (value.is_nullish() && !options_.preserves_empty) return {};
      return emit_with_index(document, document::null_value);
    }
    if (value.as_document().empty() && options_.preserves_empty) {
      // The empty array is removed, unless the index replaces it.
      if (document::has_path_prefix(options_.index_path, options_.path)) {
        return emit_with_index(document, document::null_value);
      }
      return emit_with_index(DocumentView(replace_path_value(document, options_.path, {})),
                             document::null_value);
    }
    Expansion expansion{value.as_document().begin(), 0, get_unwound_bytes() + max_unwound_bytes};
    ASSIGN_OR_RETURN(const bool is_complete, emit_elements(document, expansion));
    if (is_complete) return {};
    suspended_document_ = document.bytes();
    const DocumentView elements = find_value(DocumentView(suspended_document_)).as_document();
    expansion.element = std::ranges::next(elements.begin(), expansion.index);
    suspended_expansion_ = expansion;
    return {};
  }
  bool is_suspended() const override { return suspended_expansion_ && !is_saturated(); }
  Status resume() override {
    ASSIGN_OR_RETURN(const bool is_complete,
                     emit_elements(DocumentView(suspended_document_), *suspended_expansion_));
    if (!is_complete) return {};
    suspended_expansion_.reset();
    std::string().swap(suspended_document_);
    return {};
  }
  std::size_t get_memory_bytes() const override { return suspended_document_.size(); }
  std::uint64_t get_unwound_bytes() const override {
    return unwound_bytes_ + Stage::get_unwound_bytes();
  }

 private:
  // The remaining elements of one document's array.
  struct Expansion {
    DocumentView::Iterator element;
    std::int64_t index;
    // For get_unwound_bytes().
    std::uint64_t byte_limit;
  };

  ValueView find_value(DocumentView document) const {
    ValueView value = document.as_value();
    for (std::optional<std::string_view> path = options_.path; path;) {
      const document::PathStep step =
          value.is_document() ? document::find_first_component(value.as_document(), *path)
                              : document::PathStep();
      value = step.value;
      path = step.tail;
    }
    return value;
  }

  // Returns false if it has suspended before the array's end.
  Result<bool> emit_elements(DocumentView document, Expansion& expansion) {
    while (expansion.element != std::default_sentinel) {
      RETURN_IF_ERROR(CancellationScope::check_cancellation());
      const std::string unwound =
          replace_path_value(document, options_.path, expansion.element->value);
      extend_work_budget(std::ssize(unwound));
      RETURN_IF_ERROR(emit_with_index(DocumentView(unwound), Value::make_int64(expansion.index++)));
      const std::size_t byte_count = std::max(unwound.size(), min_unwound_document_bytes);
      unwound_bytes_ += byte_count;
      if (get_unwound_bytes() > expansion.byte_limit) {
        return make_error(ErrorCode::exceeded_memory_limit,
                          "$unwind expanded one document to more than {} bytes", max_unwound_bytes);
      }
      ++expansion.element;
      if (charge_step(byte_count)) break;
    }
    return expansion.element == std::default_sentinel;
  }

  Status emit_with_index(DocumentView document, ValueView index) {
    if (options_.index_path.empty()) return emit(document);
    return emit(DocumentView(replace_path_value(document, options_.index_path, index)));
  }

  UnwindOptions options_;
  std::uint64_t unwound_bytes_ = 0;
  std::string suspended_document_;
  // Points into suspended_document_.
  std::optional<Expansion> suspended_expansion_;
};

class DistinctValuesStage final : public Stage {
 public:
  explicit DistinctValuesStage(std::string_view path) : path_(path) {}

  Status push(DocumentView document) override {
    for (const ValueView value : list_leaf_values(document, path_))
      RETURN_IF_ERROR(
          emit(DocumentView(document::Builder().append_value("value", value).finish())));
    return {};
  }

 private:
  std::string path_;
};

Status parse_unwind_option(const Field& option, UnwindOptions& options) {
  const auto& [name, value] = option;
  if (name == "path") {
    if (!value.is_string())
      return make_error(ErrorCode{28808}, "the path of $unwind must be a string");
    options.path = value.as_string();
  } else if (name == "preserveNullAndEmptyArrays") {
    if (!value.is_boolean()) return make_error(ErrorCode{28809}, "{} must be a boolean", name);
    options.preserves_empty = value.as_boolean();
  } else if (name == "includeArrayIndex") {
    if (!value.is_string() || value.as_string().empty()) {
      return make_error(ErrorCode{28810}, "{} must be a non-empty string", name);
    }
    options.index_path = value.as_string();
    if (options.index_path.starts_with('$')) {
      return make_error(ErrorCode{28822}, "{} must not be prefixed with a '$'", name);
    }
    return validate_field_path(options.index_path);
  } else {
    return make_error(ErrorCode{28811}, "unrecognized option to $unwind stage: {}", name);
  }
  return {};
}

Result<StagePointer> parse_unwind(ValueView operand) {
  UnwindOptions options;
  if (operand.is_string()) {
    options.path = operand.as_string();
  } else if (operand.is_document()) {
    for (const Field& option : operand.as_document())
      RETURN_IF_ERROR(parse_unwind_option(option, options));
  } else {
    return make_error(ErrorCode{15981}, "$unwind requires a string or an object");
  }
  if (!options.path.starts_with('$')) {
    return make_error(ErrorCode{options.path.empty() ? 28812 : 28818},
                      "$unwind requires a path that is prefixed with a '$'");
  }
  RETURN_IF_ERROR(validate_field_path(options.path.erase(0, 1)));
  return std::make_unique<UnwindStage>(std::move(options));
}

}  // namespace

Result<std::int64_t> parse_count_operand(const Field& stage) {
  const bool is_limit = stage.name == "$limit";
  const std::int64_t count = stage.value.to_exact_int64().value_or(-1);
  if (count < 0) {
    return make_error(ErrorCode{is_limit ? 5107201 : 5107200},
                      "invalid argument to {} stage: expected a non-negative integer", stage.name);
  }
  if (count == 0 && is_limit) return make_error(ErrorCode{15958}, "the limit must be positive");
  return count;
}

Result<StagePointer> parse_streaming_stage(const Field& stage, const QueryContext& context) {
  const auto& [name, operand] = stage;
  if (name == "$match") {
    if (!operand.is_document())
      return make_error(ErrorCode{15959}, "the match filter must be an object");
    ASSIGN_OR_RETURN(Matcher matcher, Matcher::compile(operand.as_document(), context));
    return std::make_unique<MatchStage>(std::move(matcher));
  }
  if (name == "$limit" || name == "$skip") {
    ASSIGN_OR_RETURN(const std::int64_t count, parse_count_operand(stage));
    return std::make_unique<CountingStage>(name == "$limit", count);
  }
  if (name == "$unwind") return parse_unwind(operand);
  if (name == distinct_values_stage && operand.is_string()) {
    return std::make_unique<DistinctValuesStage>(operand.as_string());
  }
  if (!is_transformation_stage(name)) return StagePointer();
  ASSIGN_OR_RETURN(Transformation transform, parse_transformation(stage, context));
  return std::make_unique<TransformationStage>(std::move(transform));
}

}  // namespace waybill::query
