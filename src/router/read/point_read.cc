#include "router/read/point_read.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include "query/projection.h"
#include "query/text/search.h"
#include "router/dispatch/dispatcher.h"
#include "router/evaluation.h"
#include "router/protocol/namespace_name.h"
#include "router/read/cursor_reply.h"

namespace waybill::router {
namespace {

// The envelope of a reply with one document.
constexpr std::size_t reply_overhead_bytes = 512;

// A find command without sort, skip, hint or any other option.
struct SimpleFind {
  DocumentView filter;
  DocumentView projection;
  bool is_limited_to_one = false;
};

std::optional<SimpleFind> parse_simple_find(Request& request) {
  Arguments& arguments = request.arguments;
  const SimpleFind find{arguments.get_document("filter"), arguments.get_document("projection"),
                        arguments.get_count("limit") == 1};
  arguments.get_boolean("singleBatch");
  if (arguments.get_count("batchSize") == 0 || arguments.has_unread_field() ||
      !arguments.finish().ok() || is_config_collection(request.collection_name) ||
      request.uses_snapshot()) {
    return std::nullopt;
  }
  return find;
}

template <typename ShardRequest>
void encode_find(const SimpleFind& find, const query::PointKey& point, ShardRequest& request) {
  // A positional projection reads the filter.
  if (!point.is_exact || query::has_positional_field(find.projection)) {
    request.mutable_filter()->assign(find.filter.bytes());
  }
  if (!find.projection.empty()) request.mutable_projection()->assign(find.projection.bytes());
}

// The fields of a GetReply for one key.
struct SingleDocumentReply {
  std::string_view document;
  std::uint64_t operation_time = 0;
};

// Returns nullopt unless `body` is a GetReply with one document and no field but operation_time.
std::optional<SingleDocumentReply> parse_single_document_reply(std::string_view body) {
  using google::protobuf::internal::WireFormatLite;
  using messages::GetReply;
  constexpr std::uint32_t document_tag = WireFormatLite::MakeTag(
      GetReply::kDocumentsFieldNumber, WireFormatLite::WIRETYPE_LENGTH_DELIMITED);
  constexpr std::uint32_t time_tag = WireFormatLite::MakeTag(GetReply::kOperationTimeFieldNumber,
                                                             WireFormatLite::WIRETYPE_FIXED64);
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const std::uint8_t*>(body.data()),
                                               static_cast<int>(body.size()));
  SingleDocumentReply reply;
  bool has_document = false;
  while (std::cmp_less(input.CurrentPosition(), body.size())) {
    int size = 0;
    if (input.ExpectTag(time_tag)) {
      if (!input.ReadLittleEndian64(&reply.operation_time)) return std::nullopt;
    } else if (!std::exchange(has_document, true) && input.ExpectTag(document_tag) &&
               input.ReadVarintSizeAsInt(&size)) {
      reply.document = body.substr(input.CurrentPosition(), size);
      if (!input.Skip(size)) return std::nullopt;
    } else {
      return std::nullopt;
    }
  }
  return has_document ? std::optional(reply) : std::nullopt;
}

template <typename ShardReply>
SingleDocumentReply get_first_document(const ShardReply& reply) {
  return {reply.documents().empty() ? std::string_view() : reply.documents(0),
          reply.operation_time()};
}

// Requires document.size() <= max_inline_bytes. An empty one means no match.
void append_small_result(Context& context, std::string_view document) {
  context.reply.reserve(document.size() + reply_overhead_bytes);
  begin_batch(context.reply, first_batch_field);
  if (!document.empty()) context.reply.append_document("", DocumentView(document));
  finish_batch(context.reply, 0, context.request.collection_name);
}

Task<Status> append_large_result(Context& context, std::string_view document) {
  begin_batch(context.reply, first_batch_field);
  co_await append_large_document(context.services.runtime, context.reply, "", document);
  finish_batch(context.reply, 0, context.request.collection_name);
  co_return {};
}

class PointRead final : public Operation, rpc::ReplyReader {
 public:
  PointRead(Context& context, ReusedMessages& messages, Task<Status> (*run_scan)(Context&))
      : context_(context),
        messages_(messages),
        run_scan_(run_scan),
        find_(parse_simple_find(context.request)),
        dispatcher_(context, context.request.collection_name) {}

  Progress run_step(Status task_status) override {
    if (!call_ && (is_last_task_ || !task_status.ok())) return task_status;
    while (true) {
      if (call_) {
        Progress progress = call_->run_step(std::exchange(task_status, {}));
        if (!progress.is_done()) return progress;
        call_.reset();
        Status status = progress.take_status();
        if (status.ok()) return scan_ ? accept_scan_reply() : accept_get_reply();
        discard_forwarded_document();
        dispatcher_.record_failure(std::move(status).error());
      }
      if (!find_) return finish_with(run_scan_(context_));
      CollectionView view;
      if (!dispatcher_.try_begin_attempt(view)) return dispatcher_.prepare_attempt();
      if (!view.exists() || !create_call(view)) return finish_with(run_scan_(context_));
    }
  }

 private:
  // A search for a match among the documents of one shard key.
  struct Scan {
    messages::ScanRequest request;
    messages::ScanReply reply;
  };

  // Returns false if the filter has no suitable key.
  bool create_call(const CollectionView& view) {
    if (view.is_view() || !view.get_collation().empty()) return false;
    messages::GetRequest& request = messages_.get_request;
    request.Clear();
    std::string& key = *request.add_keys();
    std::optional<query::PointKey> point = query::select_point_key(
        find_->filter, *view.pattern, /*is_collated=*/false, std::move(key));
    if (!point || (!point->is_document_key && !find_->is_limited_to_one)) return false;
    if (!point->is_exact && !query::text::find_text_operand(find_->filter).is_missing())
      return false;
    const ShardId shard = view.table->find_owner(point->key);
    if (!point->is_document_key) {
      create_scan_call(*view.table, shard, *point);
      return true;
    }
    scan_.reset();
    dispatcher_.fill_header(*view.table, shard, *request.mutable_header());
    encode_find(*find_, *point, request);
    key = std::move(point->key);
    rpc::ReplyReader* reply_reader =
        context_.services.runtime.should_force_slow_path() ? nullptr : this;
    call_.emplace(dispatcher_, dispatcher_.plan_read(shard, request, context_.request.read),
                  messages::shard_methods::get_documents, request, messages_.get_reply,
                  reply_reader);
    return true;
  }

  void create_scan_call(const routing::RoutingTable& table, ShardId shard,
                        const query::PointKey& point) {
    scan_ = std::make_unique<Scan>();
    messages::ScanRequest& request = scan_->request;
    dispatcher_.fill_header(table, shard, *request.mutable_header());
    encode_find(*find_, point, request);
    document::KeyInterval interval = document::make_prefix_interval(point.key);
    request.add_intervals()->set_min(std::move(interval.min));
    request.mutable_intervals(0)->set_max(std::move(interval.max));
    request.set_limit(1);
    request.set_max_documents(1);
    call_.emplace(dispatcher_, dispatcher_.plan_read(shard, request, context_.request.read),
                  messages::shard_methods::scan_documents, request, scan_->reply);
  }

  // Copies the document from the shard's input to the client's reply. The call can still fail.
  bool read_reply(std::string_view body) override {
    const std::optional<SingleDocumentReply> reply = parse_single_document_reply(body);
    if (!reply || reply->document.size() > max_inline_bytes) return false;
    CHECK(!forwarded_, "a call has had two replies");
    forwarded_ = {context_.reply.size(), reply->operation_time, !reply->document.empty()};
    append_small_result(context_, reply->document);
    return true;
  }

  void discard_forwarded_document() {
    if (!forwarded_) return;
    std::string frame = context_.reply.finish();
    // The reply had no field, so its last bytes were its length.
    frame.resize(std::exchange(forwarded_, std::nullopt)->reply_bytes - sizeof(std::int32_t));
    context_.reply = document::Builder(std::move(frame));
  }

  Progress accept_get_reply() {
    if (!forwarded_) {
      context_.profile.record_reply(messages_.get_reply);
      return append_result(get_first_document(messages_.get_reply));
    }
    context_.observe_operation_time(forwarded_->operation_time);
    ++context_.profile.examined_key_count;
    context_.profile.examined_document_count += forwarded_->has_document ? 1 : 0;
    return {};
  }

  Progress accept_scan_reply() {
    const messages::ScanReply& reply = scan_->reply;
    context_.profile.record_reply(reply);
    // The shard has ended its batch without a result.
    if (reply.documents().empty() && reply.has_next_position()) {
      return finish_with(run_scan_(context_));
    }
    return append_result(get_first_document(reply));
  }

  Progress append_result(const SingleDocumentReply& reply) {
    context_.observe_operation_time(reply.operation_time);
    if (reply.document.size() > max_inline_bytes) {
      return finish_with(append_large_result(context_, reply.document));
    }
    append_small_result(context_, reply.document);
    return {};
  }

  Progress finish_with(Task<Status> task) {
    is_last_task_ = true;
    return task;
  }

  struct ForwardedDocument {
    // The size of the reply without it.
    std::size_t reply_bytes;
    std::uint64_t operation_time;
    bool has_document;
  };

  Context& context_;
  ReusedMessages& messages_;
  Task<Status> (*run_scan_)(Context&);
  const std::optional<SimpleFind> find_;
  bool is_last_task_ = false;
  std::optional<ForwardedDocument> forwarded_;
  // Null unless that is the last call.
  std::unique_ptr<Scan> scan_;
  Dispatcher dispatcher_;
  std::optional<Dispatcher::Call> call_;
};

}  // namespace

Operation& create_point_read(Context& context, OperationStorage& storage,
                             Task<Status> (*run_scan)(Context&)) {
  return storage.create_operation<PointRead>(context, storage.messages, run_scan);
}

}  // namespace waybill::router
