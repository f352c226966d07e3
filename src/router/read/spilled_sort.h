#pragma once

#include <memory>
#include <string>
#include <vector>

#include "query/spill/external_sorter.h"
#include "router/read/scan_stream.h"

namespace waybill::router {

struct Context;

// Sorts the documents of a scan that exceed its memory, in the background.
class SpilledSort {
 public:
  // `limit` is zero if all documents are needed.
  SpilledSort(Runtime& runtime, query::StageResources resources, std::uint64_t limit);
  SpilledSort(const SpilledSort&) = delete;
  SpilledSort& operator=(const SpilledSort&) = delete;
  ~SpilledSort();

  Task<Status> add_documents(Context& context, std::vector<ScanBuffer> buffers);
  // Returns about `max_bytes` of the next documents. No add_documents may follow.
  Task<Result<std::vector<std::string>>> take_documents(Context& context, std::size_t max_bytes);

  bool empty() const { return is_empty_; }
  std::size_t get_memory_bytes() const { return memory_bytes_; }

 private:
  // Shared with the job of a step, which outlives this object if the command is cancelled.
  struct State {
    query::ExternalSorter sorter;
    std::vector<ScanBuffer> input;
    std::vector<std::string> output;
    std::size_t output_bytes = 0;
  };

  Runtime& runtime_;
  std::shared_ptr<State> state_;
  // Of the sorter, after the last step.
  bool is_empty_ = true;
  std::size_t memory_bytes_ = 0;
};

}  // namespace waybill::router
