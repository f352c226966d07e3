#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/result.h"
#include "runtime/task.h"

namespace waybill::router {

struct Context;

// Returns the first of one or more concatenated documents.
inline std::string_view get_first_document(std::string_view documents) {
  return documents.substr(0, load_little_endian<std::uint32_t>(documents.data()));
}

// Moves `documents` to the end of `output`, in constant time if that is empty.
inline void append_documents(std::vector<std::string> documents, std::vector<std::string>& output) {
  if (output.empty()) return output.swap(documents);
  output.insert(output.end(), std::move_iterator(documents.begin()),
                std::move_iterator(documents.end()));
}

// Produces the documents of a query. It outlives commands, so it keeps no reference to a Context.
class DocumentSource {
 public:
  virtual ~DocumentSource() = default;

  // Does a bounded amount of work and appends its results, possibly none, to `output`.
  // `requested_count` is a hint; zero asks for as many as one step can produce.
  // Requires !is_exhausted(). After a failure the source must not be used.
  virtual Task<Status> fetch_documents(Context& context, std::size_t requested_count,
                                       std::vector<std::string>& output) = 0;
  // Lets each later string of `output` hold several concatenated documents.
  virtual void allow_packing() {}
  // A tailable source waits for new documents until Context::await_time, and is fetched from once
  // per batch.
  virtual bool is_tailable() const { return false; }
  // For a tailable source, returns the position after the fetched documents as BSON.
  virtual std::string get_resume_token() const { return {}; }
  // Fails if a fetched document stands for an error, which counts only if the client is to receive
  // it.
  virtual Status check_document(std::string_view /*document*/) const { return {}; }
  virtual bool is_exhausted() const = 0;
  virtual std::size_t get_buffered_bytes() const = 0;
};

}  // namespace waybill::router
