#pragma once

// The stages that read another collection, without their I/O. They state the queries that they
// need, and the router runs those.

#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "query/pipeline.h"

namespace waybill::query {

struct Subquery {
  PipelinePlan plan;
  std::string let_variables;
  // For Join::add_result.
  std::size_t id = 0;
};

// A $lookup or a $graphLookup. It works on one batch of input documents at a time:
//
//   add_input, for each document;
//   do { take_subquery until it has none, and add_result for each of their documents }
//   while (begin_next_round());
//   emit_output while get_input_count() > 0.
class Join {
 public:
  virtual ~Join() = default;

  // Empty if the pipeline starts with $documents.
  const std::string& get_collection() const { return collection_; }
  std::size_t get_input_count() const { return inputs_.size(); }
  std::size_t get_memory_bytes() const { return input_bytes_ + get_result_bytes(); }

  Status add_input(std::string document);
  virtual Result<std::optional<Subquery>> take_subquery() = 0;
  virtual Status add_result(std::size_t subquery_id, DocumentView document) = 0;
  // Requires all results. Returns true if they call for more subqueries.
  virtual bool begin_next_round() { return false; }
  // Appends the result of the first input document, which leaves the batch.
  Status emit_output(std::vector<std::string>& output);

  // For a batch of one document whose results do not fit in memory: appends an output with the
  // results so far, if an $unwind follows that makes several such outputs equivalent to one.
  virtual Status emit_partial_output(std::vector<std::string>& /*output*/) { return {}; }
  // Ends the batch and returns its documents.
  std::deque<std::string> take_inputs();
  virtual Error make_memory_error(std::size_t limit_bytes) const = 0;

 protected:
  virtual Status request_results(DocumentView input) = 0;
  virtual Status emit_results(DocumentView input, std::vector<std::string>& output) = 0;
  virtual void clear_results() = 0;
  virtual std::size_t get_result_bytes() const = 0;

  void set_collection(std::string_view name) { collection_ = name; }
  DocumentView get_first_input() const { return DocumentView(inputs_.front()); }

 private:
  std::string collection_;
  std::deque<std::string> inputs_;
  std::size_t input_bytes_ = 0;
};

// `stages` starts with the stage, and also has those that follow it.
Result<std::unique_ptr<Join>> compile_lookup(std::span<const Field> stages,
                                             const QueryContext& context);
Result<std::unique_ptr<Join>> compile_graph_lookup(ValueView operand, const QueryContext& context);

// False only if two runs of `stages` on the same documents have the same results.
bool may_draw_random_numbers(DocumentView stages);

// The collection and the pipeline of a $lookup or a $unionWith. They point into the stage.
struct NestedPipeline {
  // Empty if `stages` starts with $documents.
  std::string_view collection;
  DocumentView stages;
  // The names of the variables that it sees besides those of its parent.
  std::vector<std::string_view> variable_names;
};

Result<NestedPipeline> parse_lookup_pipeline(ValueView operand);
Result<NestedPipeline> parse_union_pipeline(ValueView operand);

}  // namespace waybill::query
