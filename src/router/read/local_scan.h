#pragma once

#include "document/collation.h"
#include "messages/shard.pb.h"
#include "router/read/document_source.h"

namespace waybill::router {

// Returns those of `documents` that match the BSON `filter`.
Task<Result<std::vector<std::string>>> filter_documents(Context& context, std::string filter,
                                                        std::vector<std::string> documents);

// A scan of documents that the router computed, such as those of config.chunks. One fetch returns
// all results. It reports a query's syntax errors also if there are no documents.
class LocalScan final : public DocumentSource {
 public:
  LocalScan(messages::ScanRequest scan, std::vector<std::string> documents,
            document::Collation collation = {})
      : scan_(std::move(scan)), documents_(std::move(documents)), collation_(collation) {}

  Task<Status> fetch_documents(Context& context, std::size_t requested_count,
                               std::vector<std::string>& output) override;
  bool is_exhausted() const override { return is_exhausted_; }
  std::size_t get_buffered_bytes() const override;

 private:
  messages::ScanRequest scan_;
  std::vector<std::string> documents_;
  document::Collation collation_;
  bool is_exhausted_ = false;
};

}  // namespace waybill::router
