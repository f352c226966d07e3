#include "config/balancer/key_profile.h"

#include <algorithm>

namespace waybill::config {
namespace {

// Absorbs the rounding of sums that are maintained by adding and subtracting.
constexpr double epsilon = 1e-6;

double get_load_per_sample(const messages::CollectionStatistics& statistics) {
  return statistics.operations_per_second() / std::max(statistics.sampled_keys_size(), 1);
}

}  // namespace

KeyProfile::KeyProfile(const messages::CollectionStatistics& statistics, Resolution resolution) {
  const double sample_load = get_load_per_sample(statistics);
  auto sample = statistics.sampled_keys().begin();
  for (const messages::SegmentStatistics& segment : statistics.segments()) {
    const std::size_t first_cell = cells_.size();
    cells_.push_back({{segment.interval().min(), segment.interval().max()}, {}});
    for (; sample != statistics.sampled_keys().end() && *sample < segment.interval().max();
         ++sample) {
      if (*sample < segment.interval().min()) continue;
      if (resolution == Resolution::sampled_keys && *sample != cells_.back().interval.min) {
        cells_.back().interval.max = *sample;
        cells_.push_back({{*sample, segment.interval().max()}, {}});
      }
      cells_.back().weight.load += sample_load;
    }
    for (std::size_t index = first_cell; index < cells_.size(); ++index) {
      cells_[index].weight.bytes = static_cast<double>(segment.document_bytes()) /
                                   static_cast<double>(cells_.size() - first_cell);
    }
  }
}

std::optional<WeightedInterval> KeyProfile::take_cold_data(Weight limit) {
  return take_best_window(limit, &Weight::bytes, &Weight::load);
}

std::optional<WeightedInterval> KeyProfile::take_hot_keys(Weight limit) {
  return take_best_window(limit, &Weight::load, &Weight::bytes);
}

std::optional<WeightedInterval> KeyProfile::take_first_keys(double max_bytes) {
  if (cells_.empty()) return std::nullopt;
  std::size_t end = 1;
  for (double bytes = cells_[0].weight.bytes; end < cells_.size() && follows_previous(end); ++end) {
    bytes += cells_[end].weight.bytes;
    if (bytes > max_bytes) break;
  }
  return take_cells(0, end);
}

// Slides the longest window that fits over the cells. A window's score is its sought quantity,
// reduced by up to half as it uses up the limit of the avoided one.
std::optional<WeightedInterval> KeyProfile::take_best_window(Weight limit, double Weight::* sought,
                                                             double Weight::* avoided) {
  double best_score = epsilon;
  std::size_t best_first = 0;
  std::size_t best_end = 0;
  Weight sum;
  for (std::size_t first = 0, last = 0; last < cells_.size(); ++last) {
    if (!follows_previous(last)) {
      first = last;
      sum = {};
    }
    sum = {sum.bytes + cells_[last].weight.bytes, sum.load + cells_[last].weight.load};
    while (first <= last && (sum.bytes > limit.bytes + epsilon || sum.load > limit.load + epsilon ||
                             cells_[first].weight.*sought == 0)) {
      sum = {sum.bytes - cells_[first].weight.bytes, sum.load - cells_[first].weight.load};
      ++first;
    }
    const double score = sum.*sought * (1 - sum.*avoided / (2 * (limit.*avoided + 1)));
    if (first <= last && score > best_score + epsilon) {
      best_score = score;
      best_first = first;
      best_end = last + 1;
    }
  }
  if (best_end == 0) return std::nullopt;
  return take_cells(best_first, best_end);
}

WeightedInterval KeyProfile::take_cells(std::size_t first, std::size_t end) {
  WeightedInterval taken{{cells_[first].interval.min, cells_[end - 1].interval.max}, {}};
  for (std::size_t index = first; index < end; ++index) {
    taken.weight.bytes += cells_[index].weight.bytes;
    taken.weight.load += cells_[index].weight.load;
  }
  cells_.erase(cells_.begin() + static_cast<std::ptrdiff_t>(first),
               cells_.begin() + static_cast<std::ptrdiff_t>(end));
  return taken;
}

bool KeyProfile::follows_previous(std::size_t index) const {
  return index > 0 && cells_[index - 1].interval.max == cells_[index].interval.min;
}

double get_hottest_key_load(const messages::CollectionStatistics& statistics) {
  const auto& keys = statistics.sampled_keys();
  int longest_run = 0;
  for (int index = 0, run = 0; index < keys.size(); ++index) {
    run = index > 0 && keys[index] == keys[index - 1] ? run + 1 : 1;
    longest_run = std::max(longest_run, run);
  }
  return longest_run * get_load_per_sample(statistics);
}

}  // namespace waybill::config
