#include "base/metrics.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

namespace waybill {
namespace {

std::string format_sample(std::string_view name, std::string_view labels, auto value) {
  return labels.empty() ? fmt::format("{} {}\n", name, value)
                        : fmt::format("{}{{{}}} {}\n", name, labels, value);
}

std::string format_series(const std::string& name, const std::string& labels, const auto& metric) {
  return format_sample(name, labels, metric.get_value());
}

std::string format_series(const std::string& name, const std::string& labels,
                          const Histogram& histogram) {
  std::string text;
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < Histogram::bucket_count; ++index) {
    count += histogram.get_buckets()[index];
    const std::string bound = index + 1 == Histogram::bucket_count
                                  ? "+Inf"
                                  : fmt::to_string(to_seconds(Histogram::get_upper_bound(index)));
    text += format_sample(name + "_bucket",
                          fmt::format("{}{}le=\"{}\"", labels, labels.empty() ? "" : ",", bound),
                          count);
  }
  return text + format_sample(name + "_sum", labels, to_seconds(histogram.get_sum())) +
         format_sample(name + "_count", labels, count);
}

}  // namespace

void Histogram::record_duration(Duration duration) {
  const std::uint64_t multiple = (std::max(duration, 1ns) - 1ns) / get_upper_bound(0);
  ++buckets_[std::min<std::size_t>(std::bit_width(multiple), bucket_count - 1)];
  sum_ += duration;
}

template <typename Metric>
Metric& MetricsRegistry::get_series(std::string_view name, std::string_view help,
                                    std::string_view labels) {
  Family& family = families_[std::string(name)];
  if (family.help.empty()) family.help = help;
  return std::get<Metric>(
      family.series_by_labels.try_emplace(std::string(labels), Metric{}).first->second);
}

Counter& MetricsRegistry::get_counter(std::string_view name, std::string_view help,
                                      std::string_view labels) {
  return get_series<Counter>(name, help, labels);
}

Gauge& MetricsRegistry::get_gauge(std::string_view name, std::string_view help,
                                  std::string_view labels) {
  return get_series<Gauge>(name, help, labels);
}

Histogram& MetricsRegistry::get_histogram(std::string_view name, std::string_view help,
                                          std::string_view labels) {
  return get_series<Histogram>(name, help, labels);
}

const std::map<std::string, MetricsRegistry::Series>& MetricsRegistry::list_series(
    const std::string& name) const {
  static const Family empty_family;
  const auto found = families_.find(name);
  return (found == families_.end() ? empty_family : found->second).series_by_labels;
}

std::string MetricsRegistry::render_text() const {
  constexpr std::string_view type_names[] = {"counter", "gauge", "histogram"};
  std::string text;
  for (const auto& [name, family] : families_) {
    text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, family.help,
                        type_names[family.series_by_labels.begin()->second.index()]);
    for (const auto& [labels, series] : family.series_by_labels) {
      text += std::visit([&](const auto& metric) { return format_series(name, labels, metric); },
                         series);
    }
  }
  return text;
}

}  // namespace waybill
