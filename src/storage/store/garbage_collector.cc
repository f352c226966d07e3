#include "storage/store/garbage_collector.h"

#include <utility>

#include "runtime/executor.h"
#include "storage/values/value_file_engine.h"

namespace waybill::storage {
namespace {

// Snapshots end, and samples load, without a write-back.
constexpr Duration polling_interval = 1s;

class ValueFileMetrics {
 public:
  explicit ValueFileMetrics(MetricsRegistry& metrics)
      : file_count_(metrics.get_gauge("waybill_storage_value_files", "Number of value files.")),
        file_bytes_(
            metrics.get_gauge("waybill_storage_value_file_bytes", "Size of the value files.")),
        garbage_bytes_(
            metrics.get_gauge("waybill_storage_garbage_bytes",
                              "Estimated bytes of replaced and removed values in value files.")),
        is_converting_(
            metrics.get_gauge("waybill_storage_converting",
                              "1 while documents move from table files to value files.")),
        relocated_bytes_(
            metrics.get_counter("waybill_storage_relocated_bytes_total",
                                "Bytes that garbage collection and conversion have written.")),
        collected_files_(metrics.get_counter("waybill_storage_collected_files_total",
                                             "Value files that garbage collection has freed.")) {}

  void update_values(const ValueFileStatistics& statistics) {
    file_count_.set_value(double(statistics.file_count));
    file_bytes_.set_value(double(statistics.file_bytes));
    garbage_bytes_.set_value(double(statistics.garbage_bytes));
    is_converting_.set_value(statistics.is_converting ? 1 : 0);
    relocated_bytes_.increment(statistics.relocated_bytes - previous_.relocated_bytes);
    collected_files_.increment(statistics.collected_file_count - previous_.collected_file_count);
    previous_ = statistics;
  }

 private:
  Gauge& file_count_;
  Gauge& file_bytes_;
  Gauge& garbage_bytes_;
  Gauge& is_converting_;
  Counter& relocated_bytes_;
  Counter& collected_files_;
  ValueFileStatistics previous_;
};

struct StepResult {
  Result<CollectionStep> step;
  // Set at the end of a run of steps.
  std::optional<ValueFileStatistics> statistics;
};

}  // namespace

void GarbageCollector::watch_engine(std::shared_ptr<ValueFileEngine> engine) {
  tasks_.cancel_all();
  if (engine) tasks_.spawn(run_steps(std::move(engine)));
}

Task<> GarbageCollector::run_steps(std::shared_ptr<ValueFileEngine> engine) {
  using Next = CollectionStep::Next;
  ValueFileMetrics metrics(runtime_.get_metrics());
  Backoff backoff = make_damage_backoff();
  while (true) {
    const SpacePressure pressure = owner_.get_space_pressure();
    const auto [step, statistics] =
        co_await run_in_background(runtime_, ThreadPool::maintenance, [engine, pressure] {
          StepResult result{engine->run_collection_step(pressure)};
          if (!result.step.ok() || result.step->next != Next::step) {
            result.statistics = engine->get_statistics();
          }
          return result;
        });
    if (statistics) metrics.update_values(*statistics);
    if (!step.ok()) {
      if (step.error().code == ErrorCode::corruption) {
        owner_.scrubber.report_damage(step.error());
      } else if (step.error().code == ErrorCode::out_of_disk_space) {
        backoff.reset();
      } else {
        WAYBILL_LOG(runtime_, warning, "garbage_collection_failed", "{}", step.error().to_string());
      }
      co_await backoff.wait(runtime_);
    } else if (step->next == Next::step) {
      if (pressure < SpacePressure::full) {
        co_await owner_.io_budget.acquire_bytes(IoConsumer::collection, step->io_bytes);
      }
    } else {
      backoff.reset();
      if (step->next != Next::nothing) {
        WAYBILL_PROBE(runtime_, "values_relocated");
        owner_.request_write_back(step->next == Next::urgent_write);
      }
      co_await owner_.memtable_written.wait(runtime_.get_deadline_after(polling_interval));
    }
  }
}

}  // namespace waybill::storage
