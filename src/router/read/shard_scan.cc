#include "router/read/shard_scan.h"

#include <algorithm>
#include <array>
#include <limits>

#include "query/projection.h"
#include "query/sort.h"
#include "router/evaluation.h"
#include "router/read/compile_stages.h"
#include "router/read/entry_changes.h"
#include "router/read/local_scan.h"
#include "router/read/spilled_sort.h"
#include "router/transaction/transaction.h"

namespace waybill::router {
namespace {

// A batch has this many more documents for each such size of its filter.
constexpr std::size_t min_long_filter_bytes = 2 * kibibyte;
constexpr std::size_t long_filter_documents = 256;
// The least that a round asks of each shard while the router lacks memory.
constexpr std::size_t min_batch_bytes = 16 * kibibyte;
// Of the first windows of a scan that begins with few ranges. The next has all others.
constexpr std::array first_range_counts = {1, 4};

}  // namespace

ShardScan::ShardScan(Runtime& runtime, std::string collection_name, ReadSettings read,
                     messages::ScanRequest scan, bool allows_disk_use)
    : runtime_(runtime),
      collection_name_(std::move(collection_name)),
      read_(read),
      scan_(std::move(scan)),
      filter_(std::exchange(*scan_.mutable_filter(), {})),
      allows_disk_use_(allows_disk_use) {
  scan_.set_tracks_position(true);
  // Random, so that no stored document has this field.
  if (!scan_.projection().empty())
    scan_.set_projection_error_field(fmt::format("${:016x}", runtime.generate_random()));
}

Status ShardScan::check_document(std::string_view document) const {
  if (scan_.projection_error_field().empty()) return {};
  const auto [name, value] = DocumentView(document).get_first_field();
  if (name != scan_.projection_error_field() || !value.is_string()) return {};
  messages::WriteError error;
  if (!error.ParseFromString(std::string(value.as_string()))) {
    return make_error(ErrorCode::protocol_error, "a shard sent a malformed projection error");
  }
  return Error{ErrorCode{error.code()}, error.message()};
}

ShardScan::~ShardScan() {
  if (get_buffered_bytes() <= max_inline_bytes) return;
  for (ScanStream& stream : streams_) stream.lease.reset();
  destroy_in_background(runtime_, std::pair(std::move(streams_), std::move(windows_)));
}

bool ShardScan::is_exhausted() const {
  return is_planned_ &&
         ((streams_.empty() && windows_.empty() && (!spilled_sort_ || spilled_sort_->empty())) ||
          has_reached_limit());
}

std::size_t ShardScan::get_buffered_bytes() const {
  std::size_t bytes = filter_.size() + windows_.get_bytes();
  if (spilled_sort_) bytes += spilled_sort_->get_memory_bytes();
  for (const ScanStream& stream : streams_) {
    bytes += stream.buffer.get_bytes() + (stream.position ? stream.position->ByteSizeLong() : 0);
  }
  return bytes;
}

Task<Status> ShardScan::fetch_documents(Context& context, std::size_t requested_count,
                                        std::vector<std::string>& output) {
  CHECK(!is_exhausted(), "the scan is exhausted after returned_count={}", returned_count_);
  Dispatcher dispatcher(context, collection_name_);
  MemoryCharge round_charge;
  while (needs_round()) {
    const std::size_t old_buffered_bytes = has_unsorted_stream_ ? get_buffered_bytes() : 0;
    Status status = co_await advance_streams(context, dispatcher, round_charge, requested_count);
    if (!status.ok()) {
      const bool is_outage = is_internal_code(status.error().code) && !context.admission.is_shed;
      if (!is_outage || !abandon_failed_streams()) co_return status;
      dispatcher.record_progress();
    }
    if (is_ordered_ && !spilled_sort_) CO_RETURN_IF_ERROR(co_await sort_buffers(context));
    if (spilled_sort_) CO_RETURN_IF_ERROR(co_await spill_buffers(context));
    if (!needs_round() && lacks_candidates()) {
      WAYBILL_PROBE(runtime_, "global_index_lookup_widened");
      is_planned_ = false;
      view_ = {};
      continue;
    }
    // A sort returns whenever it has grown, so that a join can charge the sum of its subqueries.
    // After a failed call it continues, because the dispatcher holds the deadline of the retries.
    if (has_unsorted_stream_ && needs_round() && get_buffered_bytes() > old_buffered_bytes &&
        !dispatcher.has_failed_attempt()) {
      co_return {};
    }
  }
  // An unordered scan returns the documents of one shard even if the call to another has failed.
  dispatcher.skip_retry();
  const std::size_t max_bytes = context.services.options.scan_round_bytes;
  if (!spilled_sort_) {
    move_documents(max_bytes, output);
    co_return {};
  }
  streams_.clear();
  CO_ASSIGN_OR_RETURN(std::vector<std::string> documents,
                      co_await spilled_sort_->take_documents(context, max_bytes));
  for (std::string& document : documents) {
    if (!has_reached_limit()) return_documents(std::move(document), output);
  }
  co_return {};
}

Task<Status> ShardScan::fetch_plans(Context& context) {
  Dispatcher dispatcher(context, collection_name_);
  MemoryCharge round_charge;
  const auto lacks_plan = [this](const ScanStream& stream) {
    return stream.needs_batch() && !statistics_.contains(stream.part.shard);
  };
  while (!is_planned_ || needs_window() || std::ranges::any_of(streams_, lacks_plan)) {
    CO_RETURN_IF_ERROR(co_await advance_streams(context, dispatcher, round_charge, 1));
  }
  co_return {};
}

bool ShardScan::needs_round() const {
  if (!is_planned_ || needs_window()) return true;
  // A merge needs the next document of every stream; without an order, any document will do.
  return std::ranges::any_of(streams_, &ScanStream::needs_batch) &&
         (is_ordered_ || std::ranges::none_of(streams_, &ScanStream::can_return_document));
}

bool ShardScan::needs_window() const {
  // In key order, a window is returned before the next is read. Otherwise all are sorted together.
  return !windows_.empty() && std::ranges::all_of(streams_, [&](const ScanStream& stream) {
    return stream.is_complete && (!key_direction_ || stream.buffer.empty());
  });
}

Task<Status> ShardScan::advance_streams(Context& context, Dispatcher& dispatcher,
                                        MemoryCharge& round_charge, std::size_t requested_count) {
  CO_ASSIGN_OR_RETURN(CollectionView view, co_await dispatcher.begin_attempt());
  const bool has_same_keys = view.has_same_keys(view_);
  view_ = std::move(view);
  if (!has_same_keys && returned_count_ > 0) {
    WAYBILL_PROBE(runtime_, "router_cursor_failed_after_collection_change");
    co_return make_collection_changed_error(collection_name_);
  }
  if (!has_same_keys) {
    CO_RETURN_IF_ERROR(co_await plan_windows(context));
    // Planning can take long, so the first round is a new attempt.
    dispatcher.record_progress();
    co_return {};
  }
  context.profile.selects_all_keys |= windows_.has_all_keys();
  context.admission.is_bulk |= windows_.has_all_keys() && DocumentView(filter_).empty();
  if (needs_window()) open_window(context.services.partitioner);
  Result<bool> has_read_logs = co_await repartition_streams(context);
  if (!has_read_logs.ok()) {
    dispatcher.record_failure(std::move(has_read_logs).error());
    co_return {};
  }
  if (*has_read_logs) {
    // That can take long, so the round is a new attempt.
    dispatcher.record_progress();
    co_return {};
  }
  if (count_incomplete_streams() == 0) co_return {};
  if (!round_charge) {
    QueryMemory& memory = context.query_memory;
    const QueryMemory::FetchSize size = get_round_size(context.services.options, requested_count);
    round_charge = memory.try_charge_fetch(size).value_or(MemoryCharge());
    if (!round_charge) {
      // The table may change during the wait, so the round is a new attempt.
      CO_ASSIGN_OR_RETURN(round_charge,
                          co_await memory.wait_for_fetch(size, context.get_deadline()));
      dispatcher.exclude_attempt_time();
      co_return {};
    }
  }
  co_return co_await run_round(context, dispatcher, requested_count, std::move(round_charge));
}

std::size_t ShardScan::count_incomplete_streams() const {
  return std::ranges::count(streams_, false, &ScanStream::is_complete);
}

QueryMemory::FetchSize ShardScan::get_round_size(const Options& options,
                                                 std::size_t requested_count) const {
  const std::size_t stream_count = count_incomplete_streams();
  const std::size_t min_bytes = std::max(work_sizes::slice_bytes, stream_count * min_batch_bytes);
  // A shard combines the groups of one batch only, so its stages get a whole round.
  if (!scan_.stages().empty()) return {min_bytes, stream_count * options.scan_round_bytes};
  const bool needs_one_document = requested_count == 1 && !is_ordered_;
  return {min_bytes, needs_one_document ? std::min(min_bytes, options.scan_round_bytes)
                                        : options.scan_round_bytes};
}

bool ShardScan::abandon_failed_streams() {
  if (!partial_results_flag_) return false;
  bool has_abandoned = false;
  for (ScanStream& stream : streams_) {
    if (!stream.has_failed || stream.is_complete) continue;
    stream.lease.reset();
    stream.is_complete = has_abandoned = *partial_results_flag_ = true;
  }
  return has_abandoned;
}

Task<Status> ShardScan::plan_windows(Context& context) {
  is_planned_ = true;
  streams_.clear();
  spilled_sort_.reset();
  statistics_.clear();
  windows_ = {};
  CO_ASSIGN_OR_RETURN(const auto collation,
                      document::Collation::parse(DocumentView(scan_.collation())));
  if (!view_.exists()) {
    // Reports the query's syntax errors.
    messages::ScanRequest request = scan_;
    request.set_filter(filter_);
    std::vector<std::string> documents;
    co_return co_await LocalScan(std::move(request), {}, collation)
        .fetch_documents(context, 0, documents);
  }
  if (view_.is_view())
    co_return make_error(plan_needs_resolution, "{} is a view", collection_name_);
  if (finishing_pattern_ && *finishing_pattern_ != *view_.pattern) scan_.clear_finishing_stages();
  if (assumes_default_collation_) {
    CO_ASSIGN_OR_RETURN(const auto actual, document::Collation::parse(view_.get_collation()));
    if (actual != collation)
      co_return make_error(plan_needs_resolution, "{} has another collation", collection_name_);
  }
  CO_ASSIGN_OR_RETURN(const query::Sort sort,
                      query::Sort::compile(DocumentView(scan_.sort()), collation));
  const bool has_free_plan = scan_.hint().empty() && !scan_.explain();
  windows_ = co_await KeyWindows::plan(runtime_, filter_, collation, view_, has_free_plan);
  is_ordered_ = !sort.empty();
  key_direction_ = sort.get_scan_direction(*view_.pattern);
  candidates_.reset();
  if (has_global_index(context, view_) && !partial_results_flag_)
    CO_RETURN_IF_ERROR(co_await look_up_candidates(context, collation));
  // A positional projection reads the filter, and so does the planner when there is a sort.
  can_omit_filter_ = windows_.is_exact() && has_free_plan && !is_ordered_ &&
                     !query::has_positional_field(DocumentView(scan_.projection()));
  // Only a scan has the shard check the time for the router's stages.
  reads_by_key_ = windows_.are_document_keys() && has_free_plan && scan_.sort().empty() &&
                  scan_.stages().empty() && !scan_.uses_router_time() && collation.is_simple();
  // Otherwise every shard would send as many documents as the limit. Partial results must not wait
  // for an unavailable shard in each window.
  begins_with_few_ranges_ = is_ordered_ && key_direction_ && scan_.limit() > 0 && has_free_plan &&
                            scan_.stages().empty() && windows_.is_one_interval() &&
                            !partial_results_flag_ && !candidates_;
  opened_window_count_ = 0;
  co_return {};
}

Task<Status> ShardScan::look_up_candidates(Context& context, document::Collation collation) {
  constexpr std::size_t min_entry_count = 16;
  constexpr std::size_t growth_factor = 8;
  if (lookup_entry_count_ >= max_lookup_entry_count) co_return {};
  const std::uint64_t limit = std::min<std::uint64_t>(scan_.limit(), max_lookup_entry_count);
  lookup_entry_count_ =
      std::min(max_lookup_entry_count,
               std::max({min_entry_count, limit + limit / 4, growth_factor * lookup_entry_count_}));
  // A shard returns the candidates in key order, so that order would end the scan early.
  const bool may_truncate = scan_.stages().empty() && !(is_ordered_ && key_direction_);
  const LookupQuery query{filter_,
                          collation,
                          scan_.hint(),
                          scan_.sort(),
                          may_truncate ? scan_.limit() : 0,
                          lookup_entry_count_};
  CO_ASSIGN_OR_RETURN(std::optional<Candidates> candidates,
                      co_await find_candidates(context, view_, query));
  if (!candidates) co_return {};
  windows_ = KeyWindows(std::move(candidates->keys));
  candidates_ = std::make_unique<Candidates>(*std::move(candidates));
  co_return {};
}

bool ShardScan::lacks_candidates() const {
  if (!candidates_ || !candidates_->is_truncated || returned_count_ > 0) return false;
  std::size_t certain_count = 0;
  for (const ScanStream& stream : streams_)
    certain_count += stream.buffer.count_entries_through(candidates_->sort_bound);
  return certain_count < scan_.limit();
}

void ShardScan::open_window(ShardPartitioner& partitioner) {
  const document::Direction direction = key_direction_.value_or(document::Direction::ascending);
  const std::size_t window_index = opened_window_count_++;
  IntervalSet window =
      begins_with_few_ranges_ && window_index < first_range_counts.size()
          ? windows_.take_ranges(*view_.table, direction, first_range_counts[window_index])
          : windows_.take_window(direction);
  if (windows_.is_divided()) window_filter_ = windows_.make_filter(window);
  // The first stream takes over what is yet to be sorted, so that a limit bounds all of it.
  std::vector<ScanStream> earlier_streams = std::exchange(streams_, {});
  CHECK(!window.empty(), "a window has no interval");
  std::vector<ShardPart> parts = reads_by_key_
                                     ? partition_document_keys(*view_.table, std::move(window))
                                     : partitioner.partition_intervals(*view_.table, window);
  streams_.reserve(parts.size());
  for (ShardPart& part : parts) {
    streams_.push_back({.part = std::move(part), .operation_time = operation_time_});
  }
  CHECK(!streams_.empty(), "no shard owns a window");
  ScanStream& first_stream = streams_.front();
  for (ScanStream& stream : earlier_streams) {
    first_stream.needs_sort |= !stream.buffer.empty();
    if (first_stream.buffer.empty()) std::swap(first_stream.buffer, stream.buffer);
    while (!stream.buffer.empty())
      first_stream.buffer.append_entry(stream.buffer.take_first_entry());
  }
}

bool ShardScan::reads_snapshot(const ScanStream& stream) const {
  return stream.lease && stream.lease->should_read_snapshot(runtime_.get_monotonic_time(),
                                                            !stream.part.is_current(*view_.table));
}

Task<Result<bool>> ShardScan::repartition_streams(Context& context) {
  bool has_read_logs = false;
  // Appending invalidates references, and the new streams are current.
  for (std::size_t index = streams_.size(); index-- > 0;) {
    ScanStream& stream = streams_[index];
    if (stream.is_complete || stream.part.is_current(*view_.table) || reads_snapshot(stream))
      continue;
    const IntervalSet intervals = stream.part.get_exact_intervals();
    // The table can change in place while the logs are read. The parts must be of the version that
    // selected those logs, so that a later move makes them outdated too.
    std::vector<ShardPart> parts =
        context.services.partitioner.partition_intervals(*view_.table, intervals);
    if (stream.position && stream.position->log_time() != 0) {
      CO_RETURN_IF_ERROR(co_await fetch_entry_changes(
          context, *view_.table, stream.position_version, intervals, *stream.position));
      has_read_logs = true;
    }
    stream.is_complete = true;
    stream.lease.reset();
    const std::optional<messages::ScanPosition> position = std::exchange(stream.position, {});
    for (ShardPart& part : parts) {
      ScanStream successor{std::move(part), position, streams_[index].operation_time,
                           streams_[index].position_version};
      successor.used_version = streams_[index].used_version;
      streams_.push_back(std::move(successor));
    }
  }
  co_return has_read_logs;
}

// A round ends with its slowest call, so a scan without an order leaves failing shards for last.
std::vector<ScanStream*> ShardScan::select_streams(const Dispatcher& dispatcher) {
  std::vector<ScanStream*> streams;
  for (ScanStream& stream : streams_) {
    if (stream.needs_batch()) streams.push_back(&stream);
  }
  const auto is_failing = [&](const ScanStream* stream) {
    return stream->has_failed || dispatcher.is_shard_failing(stream->part.shard, read_);
  };
  if (!is_ordered_ && !std::ranges::all_of(streams, is_failing)) std::erase_if(streams, is_failing);
  return streams;
}

Task<Status> ShardScan::run_round(Context& context, Dispatcher& dispatcher,
                                  std::size_t requested_count, MemoryCharge round_charge) {
  // A shard plans each batch again, so a long filter needs long batches for a linear cost.
  if (requested_count > 0 && !can_omit_filter_)
    requested_count += get_window_filter().size() / min_long_filter_bytes * long_filter_documents;
  const BatchLimits limits{
      static_cast<std::uint32_t>(
          std::min<std::size_t>(requested_count, std::numeric_limits<std::uint32_t>::max())),
      static_cast<std::uint32_t>(round_charge.get_byte_count() / count_incomplete_streams() + 1)};
  const std::vector<ScanStream*> streams = select_streams(dispatcher);
  std::vector<Task<Status>> calls;
  calls.reserve(streams.size());
  for (ScanStream* stream : streams) {
    dispatcher.announce_read(stream->part.shard, read_);
    calls.push_back(reads_by_key_ ? get_batch(dispatcher, *stream, limits)
                                  : scan_batch(context, dispatcher, *stream, limits));
  }
  std::vector<Status> results = co_await await_calls(context.services.runtime, std::move(calls));
  // A sort charges its buffers itself, and fails if they exceed the limit.
  if (!is_ordered_) context.query_memory.record_bytes(get_buffered_bytes());
  round_charge = {};
  const bool has_progress = results.empty() || std::ranges::any_of(results, &Status::ok);
  for (std::size_t index = 0; index < results.size(); ++index) {
    Status& result = results[index];
    streams[index]->has_failed = !result.ok() && result.error().code != ErrorCode::stale_routing &&
                                 result.error().code != ErrorCode::stale_users;
    if (result.ok()) continue;
    if (!is_internal_code(result.error().code)) co_return result;
    dispatcher.record_failure(std::move(result).error());
  }
  if (has_progress) dispatcher.record_partial_progress();
  for (const ScanStream& stream : streams_) {
    operation_time_ = std::max(operation_time_, stream.operation_time);
  }
  context.observe_operation_time(to_underlying(operation_time_));
  co_return {};
}

ReadSettings ShardScan::get_read_settings(const ScanStream& stream) const {
  ReadSettings settings = read_;
  settings.after_time = std::max(read_.after_time, stream.operation_time);
  return settings;
}

messages::ScanRequest ShardScan::make_request(const Dispatcher& dispatcher,
                                              const ScanStream& stream, BatchLimits limits) const {
  messages::ScanRequest request = scan_;
  dispatcher.fill_header(*view_.table, stream.part.shard, *request.mutable_header());
  if (!can_omit_filter_) request.set_filter(get_window_filter());
  // The shard checks a client's hint, which can also exclude documents.
  if (scan_.hint().empty() && (windows_.is_divided() || begins_with_few_ranges_ || candidates_))
    request.set_hint(KeyWindows::make_key_order_hint());
  request.set_is_filter_implied(windows_.is_exact());
  // The documents of a sole stream need no sort keys: they precede those of its successors.
  request.set_packs_documents(allows_packing_ && !spilled_sort_ && !candidates_ &&
                              (!is_ordered_ || streams_.size() == 1));
  copy_intervals(stream.part.intervals, *request.mutable_intervals());
  request.set_restrict_to_owned(stream.part.owned_intervals != nullptr);
  if (stream.position) *request.mutable_position() = *stream.position;
  request.set_max_documents(limits.max_documents);
  request.set_max_bytes(limits.max_bytes);
  return request;
}

// A success without a batch means that the stream's lease has selected another way to read it.
Task<Status> ShardScan::scan_batch(Context& context, Dispatcher& dispatcher, ScanStream& stream,
                                   BatchLimits limits) {
  messages::ScanRequest request = make_request(dispatcher, stream, limits);
  messages::ScanReply reply;
  if (reads_snapshot(stream)) {
    Result<messages::ScanReply> result = co_await stream.lease->read_batch(context, request);
    if (!result.ok() && is_internal_code(result.error().code)) co_return {};
    CO_ASSIGN_OR_RETURN(reply, std::move(result));
  } else {
    const ReadSettings settings = get_read_settings(stream);
    Result<messages::ScanReply> result = co_await dispatcher.call_for_read(
        messages::shard_methods::scan_documents, stream.part.shard, request, settings);
    if (!result.ok() && stream.lease &&
        stream.lease->recover_from_log_failure(result.error(), runtime_.get_monotonic_time()))
      co_return {};
    CO_ASSIGN_OR_RETURN(reply, std::move(result));
    stream.lease = SnapshotLease::create(context, stream.part.shard, reply);
    stream.position_version = stream.part.shard_version;
    if (const std::uint64_t version = reply.next_position().write_set_version();
        version != 0 && context.transaction && !stream.used_version) {
      stream.used_version =
          std::make_shared<std::pair<ShardId, std::uint64_t>>(stream.part.shard, version);
      context.transaction->used_versions.push_back(stream.used_version);
    }
  }
  const bool is_packed = request.packs_documents() && reply.is_sorted();
  if (is_ordered_ && !is_packed && reply.sort_keys_size() != reply.documents_size()) {
    co_return make_error(ErrorCode::protocol_error, "a shard sent {} sort keys for {} documents",
                         reply.sort_keys_size(), reply.documents_size());
  }
  co_await accept_batch(stream, reply);
  co_return {};
}

Task<> ShardScan::accept_batch(ScanStream& stream, messages::ScanReply& reply) {
  stream.operation_time = std::max(stream.operation_time, HybridTime{reply.operation_time()});
  stream.needs_sort |= is_ordered_ && !reply.is_sorted();
  stream.is_complete = !reply.has_next_position();
  if (stream.is_complete) stream.lease.reset();
  stream.position = std::move(*reply.mutable_next_position());
  if (stream.position->cuts_intervals()) {
    const IntervalSet remaining{{.max = std::exchange(stream.position, {})->key()}};
    stream.part.intervals = document::intersect_interval_sets(stream.part.intervals, remaining);
    stream.is_complete = stream.part.intervals.empty();
  }
  if (is_ordered_ && reply.is_sorted()) stream.sorted_count += reply.documents_size();
  // The shard keeps no snapshot beyond the limit, and a spilled sort would read on to the end.
  if (scan_.limit() > 0 && stream.sorted_count >= scan_.limit()) {
    stream.is_complete = true;
    stream.lease.reset();
  }
  for (int index = 0; index < reply.documents_size(); ++index) {
    stream.buffer.append_entry({index < reply.sort_keys_size()
                                    ? std::move(*reply.mutable_sort_keys(index))
                                    : std::string(),
                                std::move(*reply.mutable_documents(index))});
    co_await yield_if_needed(runtime_);
  }
  if (!scan_.explain()) co_return;
  ShardStatistics& statistics = statistics_[stream.part.shard];
  // Only the first batch reports how the plan was selected.
  if (statistics.plan.empty()) statistics.plan = reply.plan();
  statistics.returned_count += reply.documents_size();
  statistics.examined_keys += reply.examined_keys();
  statistics.examined_documents += reply.examined_documents();
}

Task<Status> ShardScan::get_batch(Dispatcher& dispatcher, ScanStream& stream, BatchLimits limits) {
  IntervalSet& intervals = stream.part.intervals;
  messages::GetRequest request;
  dispatcher.fill_header(*view_.table, stream.part.shard, *request.mutable_header());
  for (const document::KeyInterval& interval : intervals) request.add_keys(interval.min);
  if (!can_omit_filter_) request.set_filter(get_window_filter());
  if (!scan_.projection().empty()) {
    request.set_projection(scan_.projection());
    request.set_projection_error_field(scan_.projection_error_field());
  }
  request.set_max_bytes(limits.max_bytes);
  if (!scan_.let_variables().empty()) request.set_let_variables(scan_.let_variables());
  const ReadSettings settings = get_read_settings(stream);
  CO_ASSIGN_OR_RETURN(messages::GetReply reply,
                      co_await dispatcher.call_for_read(messages::shard_methods::get_documents,
                                                        stream.part.shard, request, settings));
  if (reply.documents().empty() || reply.documents_size() > request.keys_size()) {
    co_return make_error(ErrorCode::protocol_error, "a shard answered {} of {} keys",
                         reply.documents_size(), request.keys_size());
  }
  for (std::string& document : *reply.mutable_documents()) {
    if (!document.empty()) stream.buffer.append_entry({{}, std::move(document)});
  }
  intervals.erase(intervals.begin(), intervals.begin() + reply.documents_size());
  stream.is_complete = intervals.empty();
  stream.operation_time = std::max(stream.operation_time, HybridTime{reply.operation_time()});
  co_return {};
}

Task<> ShardScan::sort_buffer(ScanStream& stream) {
  const std::uint64_t limit = scan_.limit();
  if (stream.buffer.get_bytes() <= max_inline_bytes) {
    stream.buffer.sort_entries(limit);
    co_return;
  }
  stream.buffer = co_await run_in_background(
      runtime_, ThreadPool::compute, [buffer = std::exchange(stream.buffer, {}), limit]() mutable {
        buffer.sort_entries(limit);
        return std::move(buffer);
      });
}

ScanStream* ShardScan::combine_buffers() {
  ScanStream* target = nullptr;
  for (ScanStream& stream : streams_) {
    if (!stream.needs_sort && !stream.is_complete) continue;
    if (target == nullptr) target = &stream;
    while (target != &stream && !stream.buffer.empty())
      target->buffer.append_entry(stream.buffer.take_first_entry());
  }
  return target;
}

Task<Status> ShardScan::sort_buffers(Context& context) {
  const std::uint64_t limit = scan_.limit();
  for (ScanStream& stream : streams_) {
    has_unsorted_stream_ |= stream.needs_sort;
    const bool has_surplus = limit > 0 && stream.buffer.size() / 2 >= limit;
    const bool is_final = stream.is_complete && windows_.empty();
    if (!stream.needs_sort || (!is_final && !has_surplus)) continue;
    co_await sort_buffer(stream);
    stream.needs_sort = !is_final;
  }
  // A merge of sorted batches holds one of each shard, however many documents match.
  if (!has_unsorted_stream_) co_return context.query_memory.raise_charge(get_buffered_bytes());
  // Only now, because the order of ties then depends on the batches.
  if (limit > 0 && get_buffered_bytes() > context.services.options.query_memory_bytes) {
    if (ScanStream* const stream = combine_buffers()) co_await sort_buffer(*stream);
  }
  if (get_buffered_bytes() > context.services.options.query_memory_bytes) {
    spilled_sort_ = std::make_unique<SpilledSort>(
        runtime_, get_stage_resources(context, allows_disk_use_), limit);
  }
  co_return context.query_memory.raise_charge(get_buffered_bytes());
}

Task<Status> ShardScan::spill_buffers(Context& context) {
  std::vector<ScanBuffer> buffers;
  for (ScanStream& stream : streams_) {
    buffers.push_back(std::exchange(stream.buffer, {}));
    stream.needs_sort = false;
  }
  CO_RETURN_IF_ERROR(co_await spilled_sort_->add_documents(context, std::move(buffers)));
  co_return context.query_memory.raise_charge(get_buffered_bytes());
}

// `documents` is one document or a packed batch, which may exceed the limit.
void ShardScan::return_documents(std::string documents, std::vector<std::string>& output) {
  std::size_t byte_count = 0;
  while (byte_count < documents.size() && !has_reached_limit()) {
    byte_count += get_first_document(std::string_view(documents).substr(byte_count)).size();
    ++returned_count_;
  }
  documents.resize(byte_count);
  output.push_back(std::move(documents));
}

void ShardScan::move_documents(std::size_t max_bytes, std::vector<std::string>& output) {
  const auto is_after = [](const ScanStream* left, const ScanStream* right) {
    const int order = left->buffer.get_first_sort_key().compare(right->buffer.get_first_sort_key());
    return order != 0 ? order > 0 : left > right;
  };
  std::vector<ScanStream*> heap;
  for (ScanStream& stream : streams_) {
    if (stream.can_return_document()) heap.push_back(&stream);
  }
  CHECK(!is_ordered_ || std::ranges::none_of(streams_, &ScanStream::needs_batch),
        "a merge of stream count={} lacks a stream's next document", streams_.size());
  std::ranges::make_heap(heap, is_after);
  for (std::size_t bytes = 0; !heap.empty() && bytes < max_bytes && !is_exhausted();) {
    std::ranges::pop_heap(heap, is_after);
    ScanStream& stream = *heap.back();
    do {
      return_documents(stream.buffer.take_first_entry().document, output);
      bytes += output.back().size();
    } while (!is_ordered_ && !stream.buffer.empty() && !is_exhausted());
    if (should_yield(runtime_)) break;
    if (!stream.buffer.empty()) {
      std::ranges::push_heap(heap, is_after);
    } else if (is_ordered_ && !stream.is_complete) {
      break;
    } else {
      heap.pop_back();
    }
  }
  std::erase_if(streams_, [](const ScanStream& stream) {
    return stream.is_complete && stream.buffer.empty();
  });
}

}  // namespace waybill::router
