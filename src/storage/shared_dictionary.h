#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

namespace waybill::storage {

// An LZ4 dictionary that does not change. Null is an empty one.
using SharedDictionary = std::shared_ptr<const std::string>;

// Sets `value`, and returns false unless `block` decompresses to exactly `value_bytes`. LZ4 is
// three times as fast if its output directly follows the dictionary, so each thread keeps copies of
// the few that it uses most.
[[nodiscard]] bool decompress_block(std::string_view block, const SharedDictionary& dictionary,
                                    std::size_t value_bytes, std::string& value);

}  // namespace waybill::storage
