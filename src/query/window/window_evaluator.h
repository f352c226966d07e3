#pragma once

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "query/window/window_specification.h"

namespace waybill::query {

// What the functions need of each document of one partition, in order.
class Partition {
 public:
  // Returns the BSON of a row.
  static Result<std::string> make_row(const WindowSpecification& specification,
                                      DocumentView document);

  void add_row(DocumentView row);
  std::size_t size() const { return row_count_; }
  std::size_t get_memory_bytes() const {
    return bytes_.size() + offsets_.size() * sizeof(std::uint32_t);
  }

  // The value of the first sorted field.
  ValueView get_position(std::size_t row_index) const { return get_cell(row_index, 0); }
  // Equal for the documents that tie.
  ValueView get_rank_key(std::size_t row_index) const { return get_cell(row_index, 1); }
  ValueView get_input(std::size_t row_index, std::size_t function_index) const {
    return get_cell(row_index, 2 + function_index);
  }

 private:
  ValueView get_cell(std::size_t row_index, std::size_t cell_index) const;

  // The type and the payload of each cell, row by row.
  std::string bytes_;
  std::vector<std::uint32_t> offsets_;
  std::size_t row_count_ = 0;
};

// Computes one function for each document of a partition, in order. The arguments must outlive it.
class WindowEvaluator {
 public:
  WindowEvaluator(const WindowFunction& function, std::size_t function_index,
                  const Partition& partition, std::size_t memory_limit_bytes)
      : function_(function),
        function_index_(function_index),
        partition_(partition),
        memory_limit_bytes_(memory_limit_bytes) {}

  // `row_index` is that of `document`: 0 in the first call, and then one more in each.
  Result<Value> compute_result(std::size_t row_index, DocumentView document);
  std::size_t get_memory_bytes() const;

 private:
  // The rows in [begin, end).
  struct Window {
    std::size_t begin = 0;
    std::size_t end = 0;

    bool operator==(const Window&) const = default;
  };

  ValueView get_input(std::size_t row_index) const {
    return partition_.get_input(row_index, function_index_);
  }
  Result<Window> find_window(std::size_t row_index, DocumentView document) const;
  // Replaces those ends of `window` whose bounds are values.
  Result<Window> apply_range(Window window, std::size_t row_index, DocumentView document) const;
  Result<std::unique_ptr<Accumulator>> make_accumulator() const;
  Status add_row(Accumulator& accumulator, std::size_t row_index) const;
  Result<Value> accumulate_window(Window window);
  Status restart_accumulation(Window window);
  // Fills suffix_states_ for the block after those of block_states_, from row `begin_index` on.
  Status compute_suffix_states(std::size_t begin_index);
  Result<Value> compute_derivative(Window window) const;
  Value compute_rank(std::size_t row_index);
  Value compute_exponential_average(ValueView input);
  Result<Value> interpolate_value(std::size_t row_index);
  Status check_interpolated_position(std::size_t row_index) const;

  const WindowFunction& function_;
  std::size_t function_index_;
  const Partition& partition_;
  std::size_t memory_limit_bytes_;
  // Of the previous row.
  Value result_;
  Window window_;

  // A sliding window as two stacks: the states of the rows from some row to split_index_, and
  // `tail_` with the window's rows from there on. Nothing is ever subtracted, which would lose
  // precision. Only the states of one block of rows are kept, and the longest of each later block,
  // from which the others are computed again. So each row is added at most three times.
  std::size_t split_index_ = 0;
  std::vector<Value> block_states_;
  std::vector<Value> suffix_states_;
  std::size_t suffix_bytes_ = 0;
  std::unique_ptr<Accumulator> tail_;

  // $linearFill: the last and the next row with a number.
  std::optional<std::size_t> known_index_;
  std::size_t next_known_index_ = 0;
};

}  // namespace waybill::query
