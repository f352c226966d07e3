#include "shard/index/array_comparison.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <bit>
#include <string>

#include "base/identifiers.h"
#include "document/key_encoding.h"

namespace waybill::shard {
namespace {

using document::ValueView;
using Input = ArrayComparisonCache::Input;

// The versions of the array that have a row, as a bit set.
enum Versions : std::uint8_t { in_old = 1, in_new = 2, in_both = in_old | in_new };

// Returns the size of a common prefix, which is within one block of the longest.
std::size_t count_common_bytes(std::string_view left, std::string_view right) {
  constexpr std::size_t block_bytes = 256;
  const std::size_t max_count = std::min(left.size(), right.size());
  std::size_t count = 0;
  while (count < max_count) {
    const std::size_t size = std::min(block_bytes, max_count - count);
    if (left.substr(count, size) != right.substr(count, size)) break;
    count += size;
  }
  return count;
}

class Comparator {
 public:
  explicit Comparator(const Input& input)
      : input_(input),
        width_(input.suffixes.size()),
        scalar_slots_(
            std::min(max_slot_count, std::bit_ceil(input.new_array.payload().size() / 8))) {}

  std::optional<ArrayComparison> compare_elements() && {
    const std::string_view old_bytes = input_.old_array.as_document().get_element_bytes();
    const std::string_view new_bytes = input_.new_array.as_document().get_element_bytes();
    const std::size_t max_common_bytes = count_common_bytes(old_bytes, new_bytes);
    std::size_t common_bytes = 0;
    auto old_element = input_.old_array.as_document().begin();
    const std::default_sentinel_t end;
    for (; old_element != end; ++old_element) {
      if (common_bytes + old_element->get_bytes().size() > max_common_bytes) break;
      common_bytes += old_element->get_bytes().size();
      if (!add_element(old_element->value, in_both)) return std::nullopt;
    }
    document::DocumentView::Iterator new_element(new_bytes.data() + common_bytes);
    for (; old_element != end; ++old_element) {
      if (!add_element(old_element->value, in_old)) return std::nullopt;
    }
    for (; new_element != end; ++new_element) {
      if (!add_element(new_element->value, in_new)) return std::nullopt;
    }
    collect_distinct_rows();
    return std::move(result_);
  }

 private:
  struct Row {
    std::uint32_t key_bytes = 0;
    std::uint8_t versions = 0;
  };

  // A cache entry that spares a repeated element its encoding.
  struct ScalarSlot {
    std::array<std::uint64_t, 2> words{};
    std::optional<std::size_t> row_index;
  };
  static constexpr std::size_t max_slot_count = 16'384;

  bool add_element(ValueView element, Versions versions) {
    ScalarSlot* const slot = find_scalar_slot(element);
    if (slot != nullptr && slot->row_index) return add_row(rows_[*slot->row_index], versions);
    values_.cells.erase(values_.cells.begin(), values_.cells.end());
    if (!query::append_element_rows(element, input_.suffixes, values_).ok()) return false;
    for (std::span<const ValueView> rest(values_.cells); !rest.empty();
         rest = rest.subspan(width_)) {
      const std::span<const ValueView> cells = rest.first(width_);
      if (input_.omits_missing_rows && std::ranges::all_of(cells, &ValueView::is_missing)) continue;
      if (!add_row(find_row(cells), versions)) return false;
      if (slot != nullptr) slot->row_index = last_row_index_;
    }
    return true;
  }

  // Returns null unless `element` is short and no container, so that it gives at most one row.
  ScalarSlot* find_scalar_slot(ValueView element) {
    const std::string_view payload = element.payload();
    if (element.is_container() || payload.size() >= sizeof(ScalarSlot::words)) return nullptr;
    decltype(ScalarSlot::words) words{};
    for (std::size_t index = 0; index < payload.size(); ++index)
      words[index / 8] |= std::uint64_t{static_cast<std::uint8_t>(payload[index])} << index % 8 * 8;
    // The type and the payload's own bytes determine its size.
    words[1] |= std::uint64_t{to_underlying(element.type())} << 56;
    ScalarSlot& slot = scalar_slots_[absl::HashOf(words[0], words[1]) & (scalar_slots_.size() - 1)];
    if (slot.words[0] != words[0] || slot.words[1] != words[1]) slot = {words};
    return &slot;
  }

  bool add_row(Row& row, Versions versions) {
    row.versions |= versions;
    return ((versions & in_old) == 0 || count_row(row, result_.old_version)) &&
           ((versions & in_new) == 0 || count_row(row, result_.new_version));
  }

  std::span<const ValueView> get_cells(std::size_t row_index) const {
    return std::span(cells_).subspan(row_index * width_, width_);
  }

  // Adds the row if it is new.
  Row& find_row(std::span<const ValueView> cells) {
    // The last row often repeats, for example where the elements lack a field.
    if (!rows_.empty() &&
        std::ranges::equal(cells, get_cells(last_row_index_), &ValueView::is_identical)) {
      return rows_[last_row_index_];
    }
    key_.clear();
    for (const ValueView cell : cells)
      document::append_key(key_, cell.is_missing() ? document::null_value : cell);
    const auto [entry, is_new] = row_indexes_.try_emplace(key_, rows_.size());
    if (is_new) {
      rows_.push_back({static_cast<std::uint32_t>(key_.size())});
      cells_.insert(cells_.end(), cells.begin(), cells.end());
    }
    last_row_index_ = entry->second;
    return rows_[last_row_index_];
  }

  static bool count_row(const Row& row, ArrayComparison::Version& version) {
    ++version.row_count;
    version.byte_count += row.key_bytes;
    return version.byte_count <= document::max_document_bytes;
  }

  void collect_distinct_rows() {
    const auto count_distinct_row = [](const Row& row, ArrayComparison::Version& version) {
      ++version.distinct_count;
      version.distinct_bytes += row.key_bytes;
      version.max_row_bytes = std::max<std::size_t>(version.max_row_bytes, row.key_bytes);
    };
    // The common rows stay in cells_.
    auto common_end = cells_.begin();
    for (std::size_t row_index = 0; row_index < rows_.size(); ++row_index) {
      const Row& row = rows_[row_index];
      if ((row.versions & in_old) != 0) count_distinct_row(row, result_.old_version);
      if ((row.versions & in_new) != 0) count_distinct_row(row, result_.new_version);
      auto& version = row.versions == in_old ? result_.old_version : result_.new_version;
      for (const ValueView cell : get_cells(row_index)) {
        (row.versions == in_both ? *common_end++ : version.own_cells.emplace_back()) = cell;
      }
    }
    cells_.erase(common_end, cells_.end());
    result_.common_cells = std::move(cells_);
  }

  const Input& input_;
  std::size_t width_;
  // The size is a power of two.
  std::vector<ScalarSlot> scalar_slots_;
  // The distinct rows, their cells, and their indexes by key.
  std::vector<Row> rows_;
  std::vector<ValueView> cells_;
  absl::flat_hash_map<std::string, std::size_t> row_indexes_;
  std::size_t last_row_index_ = 0;
  // Buffers for one element.
  query::PathValues values_;
  std::string key_;
  ArrayComparison result_;
};

}  // namespace

const ArrayComparison* ArrayComparisonCache::compare_arrays(const Input& input) {
  auto entry = std::ranges::find_if(comparisons_, [&](const auto& compared) {
    const Input& other = compared.first;
    return other.old_array.payload().data() == input.old_array.payload().data() &&
           other.new_array.payload().data() == input.new_array.payload().data() &&
           other.suffixes == input.suffixes && other.omits_missing_rows == input.omits_missing_rows;
  });
  if (entry == comparisons_.end()) {
    entry = comparisons_.emplace(entry, input, Comparator(input).compare_elements());
  }
  return entry->second ? &*entry->second : nullptr;
}

}  // namespace waybill::shard
