#include "bench/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "document/json.h"

namespace waybill::bench {
namespace {

constexpr std::int64_t format_version = 1;

struct Group {
  std::string_view name;
  Report::Numbers Report::* numbers;
  bool is_maximum;
  bool is_detail;
};

constexpr std::array<Group, 7> groups = {{
    {"operations_by_second", &Report::operations_by_second, false, true},
    {"errors_by_second", &Report::errors_by_second, false, true},
    {"max_latency_us_by_second", &Report::max_latency_us_by_second, true, true},
    {"server_cpu_us_by_process", &Report::server_cpu_us_by_process, true, true},
    {"max_stall_us", &Report::max_stall_us, true, false},
    {"errors_by_code", &Report::errors_by_code, false, false},
    {"totals", &Report::totals, false, false},
}};

double get_total(const Report& report, const std::string& name) {
  const auto entry = report.totals.find(name);
  return entry == report.totals.end() ? 0 : static_cast<double>(entry->second);
}

double divide_or_zero(double dividend, double divisor) {
  return divisor > 0 ? dividend / divisor : 0;
}

struct Rates {
  explicit Rates(const Report& report) {
    double server_cpu_us = 0;
    for (const auto& [process, cpu_us] : report.server_cpu_us_by_process) {
      server_cpu_us += static_cast<double>(cpu_us);
    }
    const double operation_total = get_total(report, "operations");
    const auto duration_us = static_cast<double>(report.duration_us);
    operations_per_second = divide_or_zero(operation_total * 1e6, duration_us);
    server_cores = divide_or_zero(server_cpu_us, duration_us);
    server_cpu_us_per_operation = divide_or_zero(server_cpu_us, operation_total);
    generator_cpu_us_per_operation =
        divide_or_zero(get_total(report, "generator_cpu_us"), operation_total);
  }

  double operations_per_second;
  double server_cores;
  double server_cpu_us_per_operation;
  double generator_cpu_us_per_operation;
};

std::string format_numbers(const Report::Numbers& numbers) {
  std::vector<std::string> entries;
  for (const auto& [name, value] : numbers) {
    entries.push_back(fmt::format("{}:{}", quote_json(name), value));
  }
  return fmt::format("{{{}}}", fmt::join(entries, ","));
}

Result<document::DocumentView> get_object(document::DocumentView parent, std::string_view name) {
  const document::ValueView value = parent.get(name);
  if (value.is_document()) return value.as_document();
  return make_error(ErrorCode::bad_value, "field {} is missing; expected a file from --output",
                    name);
}

}  // namespace

void Report::add_report(const Report& other) {
  duration_us = std::max(duration_us, other.duration_us);
  for (const Group& group : groups) {
    for (const auto& [name, value] : other.*group.numbers) {
      std::int64_t& target = (this->*group.numbers)[name];
      target = group.is_maximum ? std::max(target, value) : target + value;
    }
  }
  for (const auto& [name, histogram] : other.latencies) latencies[name].add_histogram(histogram);
}

bool Report::is_correct() const {
  return get_total(*this, "violations") == 0 && get_total(*this, "failed_verifications") == 0;
}

std::string Report::to_json(bool includes_details) const {
  std::vector<std::string> histograms;
  histograms.reserve(latencies.size());
  for (const auto& [name, histogram] : latencies) {
    histograms.push_back(
        fmt::format("{}:{}", quote_json(name), histogram.to_json(includes_details)));
  }
  std::string json = fmt::format(R"({{"format_version":{},"latencies":{{{}}})", format_version,
                                 fmt::join(histograms, ","));
  for (const Group& group : groups) {
    if (group.is_detail && !includes_details) continue;
    json += fmt::format(R"(,"{}":{})", group.name, format_numbers(this->*group.numbers));
  }
  const Rates rates(*this);
  return json +
         fmt::format(R"(,"duration_us":{},"operations_per_second":{:.1f},"server_cores":{:.2f},)"
                     R"("server_cpu_us_per_operation":{:.2f},)"
                     R"("generator_cpu_us_per_operation":{:.2f},"correct":{}}})",
                     duration_us, rates.operations_per_second, rates.server_cores,
                     rates.server_cpu_us_per_operation, rates.generator_cpu_us_per_operation,
                     is_correct());
}

Result<Report> Report::parse_json(std::string_view json) {
  ASSIGN_OR_RETURN(const std::string bytes, document::parse_json(json));
  const document::DocumentView fields(bytes);
  if (fields.get("format_version").to_exact_int64() != format_version) {
    return make_error(ErrorCode::unsupported_format, "format_version is {}, expected {}",
                      document::format_value(fields.get("format_version")), format_version);
  }
  Report report;
  report.duration_us = fields.get("duration_us").to_exact_int64().value_or(0);
  for (const Group& group : groups) {
    ASSIGN_OR_RETURN(const auto numbers, get_object(fields, group.name));
    for (const auto& [name, value] : numbers) {
      if (!value.is_integer()) {
        return make_error(ErrorCode::bad_value, "{}.{} is not an integer", group.name, name);
      }
      (report.*group.numbers)[std::string(name)] = value.to_int64();
    }
  }
  ASSIGN_OR_RETURN(const auto histograms, get_object(fields, "latencies"));
  for (const auto& [name, value] : histograms) {
    ASSIGN_OR_RETURN(const auto histogram, get_object(histograms, name));
    ASSIGN_OR_RETURN(report.latencies[std::string(name)],
                     LatencyHistogram::from_document(histogram));
  }
  return report;
}

std::string Report::format_summary() const {
  std::string text;
  if (!latencies.empty()) {
    text += fmt::format("{:<26}{:>11}{:>10}{:>10}{:>10}{:>10}\n", "latency (ms)", "count", "p50",
                        "p99", "p99.9", "max");
  }
  for (const auto& [name, histogram] : latencies) {
    text += fmt::format("{:<26}{:>11}", name, histogram.get_count());
    for (const double quantile : {0.5, 0.99, 0.999, 1.0}) {
      text +=
          fmt::format("{:>10.2f}", static_cast<double>(histogram.get_quantile_us(quantile)) / 1e3);
    }
    text += '\n';
  }
  const Rates rates(*this);
  text += fmt::format("{:.0f} operations/s, {} errors, {} retries, {} range moves\n",
                      rates.operations_per_second, get_total(*this, "errors"),
                      get_total(*this, "retries"), get_total(*this, "moves"));
  if (!server_cpu_us_by_process.empty()) {
    text += fmt::format("server CPU: {:.1f} us per operation on {:.1f} cores\n",
                        rates.server_cpu_us_per_operation, rates.server_cores);
  }
  return text + fmt::format("{}: {} violations; {} shipments verified at the end\n",
                            is_correct() ? "CORRECT" : "FAILED", get_total(*this, "violations"),
                            get_total(*this, "verified_shipments"));
}

}  // namespace waybill::bench
