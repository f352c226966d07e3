#include "storage/shared_dictionary.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/bytes.h"
#include "storage/lz4_codec.h"

namespace waybill::storage {
namespace {

// Most matches of a longer value are in the value itself.
constexpr std::size_t max_adjacent_value_bytes = 16 * kibibyte;
constexpr std::size_t copy_count = 3;

class DictionaryCopies {
 public:
  // Returns the dictionary followed by max_adjacent_value_bytes, or null. A copy costs as much as
  // one decompression saves, so only a dictionary that misses twice in a row gets one.
  char* find_copy(const SharedDictionary& dictionary) {
    const auto found = std::ranges::find(copies_, dictionary, &Copy::dictionary);
    if (found != copies_.end()) return found->bytes.data();
    if (std::exchange(last_missed_, dictionary.get()) != dictionary.get()) return nullptr;
    Copy& copy = copies_.at(replacement_count_++ % copy_count);
    copy.dictionary = dictionary;
    copy.bytes.resize(dictionary->size() + max_adjacent_value_bytes);
    std::ranges::copy(*dictionary, copy.bytes.begin());
    return copy.bytes.data();
  }

 private:
  struct Copy {
    // Keeps another dictionary from getting its address.
    SharedDictionary dictionary;
    std::string bytes;
  };

  std::array<Copy, copy_count> copies_;
  std::size_t replacement_count_ = 0;
  const std::string* last_missed_ = nullptr;
};

}  // namespace

bool decompress_block(std::string_view block, const SharedDictionary& dictionary,
                      std::size_t value_bytes, std::string& value) {
  thread_local DictionaryCopies copies;
  char* const copy = dictionary && value_bytes <= max_adjacent_value_bytes
                         ? copies.find_copy(dictionary)
                         : nullptr;
  if (copy == nullptr) {
    value.resize(value_bytes);
    return decompress_lz4(block, dictionary ? std::string_view(*dictionary) : "", value);
  }
  char* const output = copy + dictionary->size();
  if (!decompress_lz4(block, {copy, output}, {output, value_bytes})) return false;
  value.assign(output, value_bytes);
  return true;
}

}  // namespace waybill::storage
