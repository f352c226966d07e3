#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <variant>

#include "base/time.h"

namespace waybill {

class Counter {
 public:
  void increment(std::uint64_t amount = 1) { value_ += amount; }
  std::uint64_t get_value() const { return value_; }

 private:
  std::uint64_t value_ = 0;
};

class Gauge {
 public:
  void set_value(double value) { value_ = value; }
  void add_value(double amount) { value_ += amount; }
  double get_value() const { return value_; }

 private:
  double value_ = 0;
};

// A latency histogram. Bucket i counts durations of at most 32 us * 2^i; the last has no bound.
class Histogram {
 public:
  static constexpr std::size_t bucket_count = 21;
  using Buckets = std::array<std::uint64_t, bucket_count>;

  static constexpr Duration get_upper_bound(std::size_t index) { return 32us * (1LL << index); }

  void record_duration(Duration duration);
  // Counts per bucket, not cumulative.
  const Buckets& get_buckets() const { return buckets_; }
  Duration get_sum() const { return sum_; }

 private:
  Buckets buckets_{};
  Duration sum_{};
};

// One node's metrics; loop thread only. The getters create the series on first use and return a
// reference that is valid for the registry's lifetime, so look a series up once and keep it.
// `labels` is Prometheus label text without braces, such as kind="delta".
class MetricsRegistry {
 public:
  Counter& get_counter(std::string_view name, std::string_view help, std::string_view labels = {});
  Gauge& get_gauge(std::string_view name, std::string_view help, std::string_view labels = {});
  Histogram& get_histogram(std::string_view name, std::string_view help,
                           std::string_view labels = {});

  using Series = std::variant<Counter, Gauge, Histogram>;
  // Returns the series of `name` by their labels.
  const std::map<std::string, Series>& list_series(const std::string& name) const;
  // For a family whose labels change. Invalidates the references to its series.
  void remove_family(const std::string& name) { families_.erase(name); }

  // Returns the Prometheus text exposition format.
  std::string render_text() const;

 private:
  struct Family {
    std::string help;
    std::map<std::string, Series> series_by_labels;
  };

  template <typename Metric>
  Metric& get_series(std::string_view name, std::string_view help, std::string_view labels);

  std::map<std::string, Family> families_;
};

}  // namespace waybill
