#include "query/aggregation/bucket_stages.h"

#include <cmath>

#include "document/compare.h"
#include "document/key_encoding.h"
#include "query/expression/expression.h"
#include "query/path_values.h"
#include "query/spill/external_sorter.h"

namespace waybill::query {
namespace {

using document::Builder;

bool is_path_or_operator(ValueView value) {
  if (value.is_string()) return value.as_string().starts_with('$');
  return value.is_document() && value.as_document().get_first_field().name.starts_with('$');
}

// Appends the accumulators of `output` to an open $group. The default is a count.
void append_output_fields(ValueView output, Builder& group) {
  if (output.is_missing()) {
    group.begin_document("count").append_int32("$sum", 1).end_nested();
  } else {
    group.append_fields(output.as_document());
  }
}

Result<Value> parse_constant(ValueView specification, int code) {
  ASSIGN_OR_RETURN(Expression expression, parse_expression(specification, {}));
  if (expression.kind == Expression::Kind::constant) return std::move(expression.constant);
  return make_error(ErrorCode{code}, "the boundaries and the default of $bucket must be constants");
}

Result<std::vector<Value>> parse_boundaries(ValueView array, Collation collation) {
  if (!array.is_array()) return make_error(ErrorCode{40200}, "$bucket.boundaries must be an array");
  std::vector<Value> boundaries;
  for (const Field& element : array.as_document()) {
    ASSIGN_OR_RETURN(boundaries.emplace_back(), parse_constant(element.value, 40191));
  }
  if (boundaries.size() < 2)
    return make_error(ErrorCode{40192}, "$bucket.boundaries must have at least two values");
  for (std::size_t index = 1; index < boundaries.size(); ++index) {
    const ValueView lower = boundaries[index - 1];
    const ValueView upper = boundaries[index];
    if (document::get_type_rank(lower.type()) != document::get_type_rank(upper.type()))
      return make_error(ErrorCode{40193}, "all values of $bucket.boundaries must have one type");
    if (document::compare_values(lower, upper, collation) >= 0)
      return make_error(ErrorCode{40194}, "$bucket.boundaries must be in ascending order");
  }
  return boundaries;
}

void append_comparison(std::string_view name, ValueView boundary, Builder& builder) {
  builder.begin_document("").begin_array(name).append_string("", "$$value");
  builder.begin_document("").append_value("$literal", boundary).end_nested();
  builder.end_nested().end_nested();
}

// Appends the `_id` of a $bucket's group.
void append_bucket_key(ValueView group_by, std::span<const Value> boundaries, ValueView fallback,
                       Builder& group) {
  group.begin_document("_id").begin_document("$let");
  group.begin_document("vars").append_value("value", group_by).end_nested();
  group.begin_document("in").begin_document("$switch").begin_array("branches");
  for (std::size_t index = 1; index < boundaries.size(); ++index) {
    group.begin_document("").begin_document("case").begin_array("$and");
    append_comparison("$lt", boundaries[index], group);
    append_comparison("$gte", boundaries[index - 1], group);
    group.end_nested().end_nested();
    group.begin_document("then").append_value("$literal", boundaries[index - 1]).end_nested();
    group.end_nested();
  }
  group.end_nested();
  if (!fallback.is_missing())
    group.begin_document("default").append_value("$literal", fallback).end_nested();
  group.end_nested().end_nested().end_nested().end_nested();
}

// Keeps the last document that it receives.
class CaptureStage final : public Stage {
 public:
  Status push(DocumentView document) override {
    document_ = document.bytes();
    return {};
  }
  DocumentView get_document() const { return DocumentView(document_); }

 private:
  std::string document_;
};

// Sorts its input by a value, and then feeds one bucket after another to a $group.
class BucketAutoStage final : public Stage {
 public:
  BucketAutoStage(Expression group_by, Collation collation, std::int64_t bucket_count,
                  StagePointer group, const StageResources& resources)
      : group_by_(std::move(group_by)),
        collation_(collation),
        remaining_bucket_count_(bucket_count),
        group_(std::move(group)),
        sorter_("$bucketAuto", resources) {
    group_->set_next(&group_result_);
  }

  Status push(DocumentView document) override {
    Value storage;
    ASSIGN_OR_RETURN(ValueView value, evaluate_expression(group_by_, document, storage));
    if (value.is_missing()) value = document::null_value;
    ++document_count_;
    return sorter_.add_record(
        document::encode_key(value, collation_),
        Builder().append_value("value", value).append_document("document", document).finish());
  }

  bool holds_documents() const override { return !sorter_.empty() || bucket_size_ > 0; }

  // Adds one document to its bucket, and emits the bucket that this completes.
  Status flush_document() override {
    if (sorter_.empty()) return emit_bucket(last_value_);
    if (target_size_ == 0) {
      target_size_ =
          std::max<std::int64_t>(1, std::llround(static_cast<double>(document_count_) /
                                                 static_cast<double>(remaining_bucket_count_)));
    }
    ASSIGN_OR_RETURN(const SortRecord record, sorter_.peek_record());
    const ValueView value = DocumentView(record.value).get("value");
    if (bucket_size_ >= target_size_ && remaining_bucket_count_ > 1 &&
        !document::are_values_equal(value, last_value_, collation_)) {
      return emit_bucket(value);
    }
    if (bucket_size_++ == 0) first_value_ = Value(value);
    last_value_ = Value(value);
    RETURN_IF_ERROR(group_->push(DocumentView(record.value).get("document").as_document()));
    return sorter_.pop_record();
  }

  bool is_saturated() const override { return false; }
  std::size_t get_memory_bytes() const override {
    return sorter_.get_memory_bytes() + group_->get_memory_bytes();
  }

 private:
  Status emit_bucket(ValueView max_value) {
    RETURN_IF_ERROR(group_->flush_document());
    bucket_size_ = 0;
    --remaining_bucket_count_;
    const std::string bounds =
        Builder().append_value("min", first_value_).append_value("max", max_value).finish();
    return emit_nested(DocumentView(
        replace_path_value(group_result_.get_document(), "_id", DocumentView(bounds).as_value())));
  }

  Expression group_by_;
  Collation collation_;
  std::int64_t remaining_bucket_count_;
  StagePointer group_;
  CaptureStage group_result_;
  ExternalSorter sorter_;
  std::int64_t document_count_ = 0;
  std::int64_t target_size_ = 0;
  // Of the current bucket.
  std::int64_t bucket_size_ = 0;
  Value first_value_;
  Value last_value_;
};

Result<std::int64_t> parse_bucket_count(ValueView value) {
  const std::int64_t count = value.to_exact_int64().value_or(INT64_MAX);
  int code = count > 0 ? 0 : 40243;
  if (!std::in_range<std::int32_t>(count)) code = value.is_number() ? 40242 : 40241;
  if (code == 0) return count;
  return make_error(ErrorCode{code}, "$bucketAuto.buckets must be a positive 32-bit integer");
}

}  // namespace

Status expand_bucket(ValueView operand, Collation collation, Builder& stages) {
  if (!operand.is_document()) return make_error(ErrorCode{40201}, "$bucket requires an object");
  const DocumentView arguments = operand.as_document();
  std::vector<Value> boundaries;
  Value fallback;
  for (const auto& [name, value] : arguments) {
    if (name == "boundaries") {
      ASSIGN_OR_RETURN(boundaries, parse_boundaries(value, collation));
    } else if (name == "default") {
      ASSIGN_OR_RETURN(fallback, parse_constant(value, 40195));
    } else if (name == "groupBy" && !is_path_or_operator(value)) {
      return make_error(ErrorCode{40202}, "$bucket.groupBy must be a path or an expression");
    } else if (name == "output" && !value.is_document()) {
      return make_error(ErrorCode{40196}, "$bucket.output must be an object");
    } else if (name != "groupBy" && name != "output") {
      return make_error(ErrorCode{40197}, "unknown argument to $bucket: {}", name);
    }
  }
  if (boundaries.empty() || arguments.get("groupBy").is_missing())
    return make_error(ErrorCode{40198}, "$bucket requires 'groupBy' and 'boundaries'");
  if (!fallback.view().is_missing() &&
      document::compare_values(fallback, boundaries.front(), collation) >= 0 &&
      document::compare_values(fallback, boundaries.back(), collation) < 0) {
    return make_error(ErrorCode{40199}, "$bucket.default must be outside its boundaries");
  }
  if (!arguments.get("output").as_document().get("_id").is_missing())
    return make_error(ErrorCode{15948}, "$bucket.output cannot have _id");
  append_bucket_key(arguments.get("groupBy"), boundaries, fallback,
                    stages.begin_document("").begin_document("$group"));
  append_output_fields(arguments.get("output"), stages);
  stages.end_nested().end_nested();
  stages.begin_document("")
      .begin_document("$sort")
      .append_int32("_id", 1)
      .end_nested()
      .end_nested();
  return {};
}

Result<StagePointer> parse_bucket_auto_stage(ValueView operand, const QueryContext& context,
                                             const StageResources& resources) {
  if (!operand.is_document()) return make_error(ErrorCode{40240}, "$bucketAuto requires an object");
  std::optional<Expression> group_by;
  std::int64_t bucket_count = 0;
  for (const auto& [name, value] : operand.as_document()) {
    if (name == "groupBy") {
      if (!is_path_or_operator(value))
        return make_error(ErrorCode{40239}, "$bucketAuto.groupBy must be a path or an expression");
      ASSIGN_OR_RETURN(group_by, parse_expression(value, context));
    } else if (name == "buckets") {
      ASSIGN_OR_RETURN(bucket_count, parse_bucket_count(value));
    } else if (name == "granularity") {
      return make_error(ErrorCode::not_implemented, "$bucketAuto.granularity is not supported");
    } else if (name != "output") {
      return make_error(ErrorCode{40245}, "unknown argument to $bucketAuto: {}", name);
    } else if (!value.is_document() || !value.as_document().get("_id").is_missing()) {
      return make_error(ErrorCode{40244}, "$bucketAuto.output must be an object without _id");
    }
  }
  if (!group_by || bucket_count == 0)
    return make_error(ErrorCode{40246}, "$bucketAuto requires 'groupBy' and 'buckets'");
  const ValueView output = operand.as_document().get("output");
  Builder fields;
  append_output_fields(output.as_document().empty() ? ValueView() : output,
                       fields.append_null("_id"));
  ASSIGN_OR_RETURN(StagePointer group,
                   parse_group_stage({"$group", DocumentView(fields.finish()).as_value()}, context,
                                     {resources.memory_limit_bytes}));
  return std::make_unique<BucketAutoStage>(*std::move(group_by), context.collation, bucket_count,
                                           std::move(group), resources);
}

}  // namespace waybill::query
