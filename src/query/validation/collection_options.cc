#include "query/validation/collection_options.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>

#include "document/builder.h"
#include "document/compare.h"
#include "document/json.h"
#include "query/validation/json_schema.h"
#include "query/value_bounds.h"
#include "query/work_budget.h"

namespace waybill::query {
namespace {

// Of a value that an error quotes.
constexpr std::size_t max_quoted_bytes = 2 * kibibyte;

std::string_view get_choice(DocumentView options, std::string_view name,
                            std::string_view default_choice) {
  const ValueView value = options.get(name);
  return value.is_string() ? value.as_string() : default_choice;
}

std::string_view get_level(DocumentView options) {
  return get_choice(options, "validationLevel", "strict");
}

std::string_view get_action(DocumentView options) {
  return get_choice(options, "validationAction", "error");
}

// Returns an operator or a variable in `expression` whose value differs between evaluations, or
// that needs an index.
std::string_view find_unrepeatable_term(ValueView expression) {
  if (expression.is_string()) {
    const std::string_view variable = document::split_path(expression.as_string()).head;
    return variable == "$$NOW" || variable == "$$CLUSTER_TIME" ? variable : "";
  }
  if (!expression.is_container()) return {};
  for (const auto& [name, value] : expression.as_document()) {
    if (name == "$literal" || name == "$jsonSchema") continue;
    const std::string_view term =
        name == "$rand" || name == "$text" || name == "$near" || name == "$nearSphere"
            ? name
            : find_unrepeatable_term(value);
    if (!term.empty()) return term;
  }
  return {};
}

class FilterValidator final : public Validator {
 public:
  explicit FilterValidator(DocumentView options)
      : filter_(options.get("validator").payload()),
        checks_invalid_documents_(get_level(options) == "strict"),
        refuses_writes_(get_action(options) == "error") {}

  Status parse_conditions(Collation collation) {
    const QueryContext context{.collation = collation};
    ASSIGN_OR_RETURN(root_, parse_filter(DocumentView(filter_), {&context}));
    return {};
  }

  bool refuses_writes() const override { return refuses_writes_; }

  Status check_write(const std::string* old_document, DocumentView new_document) const override {
    const WorkBudget budget;
    ASSIGN_OR_RETURN(const MatchNode* const condition, find_failed_condition(new_document));
    if (condition == nullptr) return {};
    if (old_document != nullptr && !checks_invalid_documents_) {
      ASSIGN_OR_RETURN(const MatchNode* const old_condition,
                       find_failed_condition(DocumentView(*old_document)));
      if (old_condition != nullptr) return {};
    }
    return describe_failure(*condition, new_document);
  }

 private:
  // As in MongoDB, a document on which an expression fails is invalid.
  Result<const MatchNode*> find_failed_condition(DocumentView document) const {
    for (const MatchNode& condition : get_conjuncts(root_)) {
      Result<bool> is_match = MatchEvaluator().match_document(condition, document);
      if (!is_match.ok() && WorkBudget::is_exhausted()) return std::move(is_match).error();
      if (!is_match.ok() || !*is_match) return &condition;
    }
    return nullptr;
  }

  // It quotes the validator, and of the document only `_id` and a path.
  static Error describe_failure(const MatchNode& condition, DocumentView document) {
    SchemaViolation violation{std::string(condition.path)};
    if (condition.kind == MatchKind::schema) {
      auto found = find_schema_violation(*condition.operands->schema, document.as_value());
      if (found.ok() && *found) violation = **std::move(found);
    }
    const auto& [keyword, operand] = violation.keyword;
    const bool has_path = !violation.path.empty() && violation.path.size() <= max_quoted_bytes;
    std::string cause = has_path ? fmt::format("the field '{}'", violation.path) : "the document";
    document::Builder details;
    details.begin_document("errInfo").append_value("failingDocumentId", document.get("_id"));
    details.begin_document("details");
    if (has_path) details.append_string("path", violation.path);
    if (keyword.empty()) {
      cause += " does not match the validator";
    } else {
      cause += fmt::format(" does not satisfy '{}'", keyword);
      details.append_string("operatorName", "$jsonSchema").append_string("keyword", keyword);
    }
    if (!keyword.empty() && operand.payload().size() <= max_quoted_bytes) {
      cause += ": " + document::format_value(operand);
      details.append_value("specifiedAs", operand);
    }
    Error error = make_error(document_validation_failure, "Document failed validation: {}", cause);
    error.detail = details.end_nested().end_nested().finish();
    return error;
  }

  const std::string filter_;
  MatchNode root_;
  bool checks_invalid_documents_;
  bool refuses_writes_;
};

class StoredValidator final : public Validator {
 public:
  StoredValidator(DocumentView options, Collation collation)
      : validator_(options), collation_(collation) {}

  bool refuses_writes() const override {
    return !is_compiled_ || !status_.ok() || validator_.refuses_writes();
  }

  Status check_write(const std::string* old_document, DocumentView new_document) const override {
    if (!is_compiled_) {
      // An attempt must not wait for another thread's compilation either.
      if (!WorkBudget::charge_attempt(WorkBudget::max_match_steps))
        return make_error(ErrorCode::operation_failed, "the validator has not been compiled");
      std::call_once(compilation_flag_, [this] { compile_conditions(); });
    }
    RETURN_IF_ERROR(Status(status_));
    return validator_.check_write(old_document, new_document);
  }

 private:
  void compile_conditions() const {
    const WorkBudget::Exemption exemption;
    status_ = validator_.parse_conditions(collation_);
    is_compiled_ = true;
  }

  // Both are constant once is_compiled_ is set.
  mutable FilterValidator validator_;
  mutable Status status_;
  const Collation collation_;
  mutable std::once_flag compilation_flag_;
  mutable std::atomic<bool> is_compiled_ = false;
};

bool has_filter(DocumentView options) {
  const ValueView filter = options.get("validator");
  return filter.is_document() && !filter.as_document().empty();
}

}  // namespace

std::string apply_options_change(DocumentView options, DocumentView change) {
  if (are_view_options(change)) return std::string(change.bytes());
  const ValueView new_validator = change.get("validator");
  const ValueView validator = new_validator.is_missing() ? options.get("validator") : new_validator;
  document::Builder result;
  if (validator.is_document() && !validator.as_document().empty())
    result.append_value("validator", validator);
  for (const auto& [name, current] : {std::pair("validationLevel", get_level(options)),
                                      std::pair("validationAction", get_action(options))}) {
    result.append_string(name, get_choice(change, name, current));
  }
  return result.finish();
}

bool are_options_equivalent(DocumentView left, DocumentView right) {
  if (are_view_options(left) || are_view_options(right))
    return document::are_values_equal(left.as_value(), right.as_value());
  return get_level(left) == get_level(right) && get_action(left) == get_action(right) &&
         document::are_values_equal(left.get("validator").as_document().as_value(),
                                    right.get("validator").as_document().as_value());
}

Result<std::shared_ptr<const Validator>> Validator::compile(DocumentView options,
                                                            Collation collation) {
  if (!has_filter(options)) return nullptr;
  if (options.bytes().size() > max_collection_options_bytes) {
    return make_error(ErrorCode::invalid_options, "a validator of {} bytes exceeds the limit of {}",
                      options.bytes().size(), max_collection_options_bytes);
  }
  if (const std::string_view term = find_unrepeatable_term(options.get("validator"));
      !term.empty()) {
    return make_error(ErrorCode::query_feature_not_allowed, "{} is not supported in a validator",
                      term);
  }
  auto validator = std::make_shared<FilterValidator>(options);
  RETURN_IF_ERROR(validator->parse_conditions(collation));
  if (get_level(options) == "off") return nullptr;
  return std::shared_ptr<const Validator>(std::move(validator));
}

std::shared_ptr<const Validator> Validator::load(DocumentView options, Collation collation) {
  if (!has_filter(options) || get_level(options) == "off") return nullptr;
  return std::make_shared<StoredValidator>(options, collation);
}

}  // namespace waybill::query
