#include "storage/shared_dictionary.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <random>
#include <vector>

#include "storage/lz4_codec.h"

namespace waybill::storage {
namespace {

TEST(SharedDictionaryTest, EachBlockUsesItsOwnDictionaryWhileOthersComeAndGo) {
  std::mt19937_64 random(1);
  std::vector<SharedDictionary> dictionaries(5);
  for (int count = 0; count < 2000; ++count) {
    SharedDictionary& dictionary = dictionaries[random() % dictionaries.size()];
    if (!dictionary || random() % 8 == 0) {
      dictionary.reset();
      std::string bytes(1000, 0);
      std::ranges::generate(bytes, std::ref(random));
      dictionary = std::make_shared<const std::string>(std::move(bytes));
    }
    std::string expected = dictionary->substr(random() % 500);
    expected.append(random() % 20'000, 'x');
    std::string block(Lz4Encoder::bound_compressed_bytes(expected.size()), 0);
    block.resize(Lz4Encoder(*dictionary).compress_value(expected, block.data()));
    std::string value;
    ASSERT_TRUE(decompress_block(block, dictionary, expected.size(), value));
    ASSERT_TRUE(value == expected) << count;
    if (count % 3 == 0)
      EXPECT_FALSE(decompress_block(block, dictionary, expected.size() - 1, value));
  }
}

}  // namespace
}  // namespace waybill::storage
