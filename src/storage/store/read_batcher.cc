#include "storage/store/read_batcher.h"

#include "runtime/executor.h"

namespace waybill::storage {

Task<OptionalValues> ReadBatcher::read_keys(std::shared_ptr<const EngineSnapshot> base,
                                            std::span<const std::string> keys) {
  if (!open_batch_) {
    open_batch_ = std::make_shared<Batch>(runtime_);
    tasks_.spawn(run_batch(open_batch_));
  }
  const std::shared_ptr<Batch> batch = open_batch_;
  const auto first_index = std::ssize(batch->keys);
  batch->base = std::move(base);
  batch->keys.insert(batch->keys.end(), keys.begin(), keys.end());
  if (batch->keys.size() >= full_key_count) open_batch_.reset();
  co_await batch->finished.wait();
  const auto first = std::make_move_iterator(batch->values.begin() + first_index);
  co_return OptionalValues(first, first + std::ssize(keys));
}

Task<> ReadBatcher::run_batch(std::shared_ptr<Batch> batch) {
  if (batch == open_batch_) co_await wait_for_end_of_turn(runtime_);
  if (batch == open_batch_) open_batch_.reset();
  if (batch->keys.size() > 1) WAYBILL_PROBE(runtime_, "reads_batched");
  const std::size_t key_count = batch->keys.size();
  const std::size_t initial_count = miss_limit_.record_start(key_count);
  const MonotonicTime submit_time = runtime_.get_scheduler().get_recent_time();
  auto read = [&runtime = runtime_, submit_time, base = std::move(batch->base),
               keys = std::move(batch->keys)] {
    const Duration delay = runtime.get_monotonic_time() - submit_time;
    return std::pair(base->get_many(keys), delay);
  };
  auto [values, delay] = co_await run_in_background(runtime_, ThreadPool::read, std::move(read));
  const MonotonicTime now = runtime_.get_scheduler().get_recent_time();
  miss_limit_.record_finish(key_count, initial_count, delay, std::max(now - submit_time, delay),
                            now);
  batch->values = std::move(values);
  batch->finished.notify_all();
}

}  // namespace waybill::storage
