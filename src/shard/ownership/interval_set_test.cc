#include "shard/ownership/interval_set.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <bitset>

namespace waybill::shard {
namespace {

constexpr int key_count = 12;

// Pairs of keys share their first 16 bytes, or differ only by a trailing zero.
std::string make_key(int index) {
  const int pair = index / 2;
  return std::string(pair % 2 == 0 ? 1 : 16, static_cast<char>('a' + pair)).append(index % 2, '\0');
}

RC_GTEST_PROP(IntervalSetTest, AgreesWithBitset, ()) {
  IntervalSet set;
  std::bitset<key_count> expected;
  for (int step = 0; step < 20; ++step) {
    const int min = *rc::gen::inRange(0, key_count);
    const int max = *rc::gen::inRange(min + 1, key_count + 1);
    const KeyInterval interval{make_key(min), make_key(max)};
    std::bitset<key_count> keys;
    for (int index = min; index < max; ++index) keys.set(index);
    RC_ASSERT(set.contains(interval) == ((expected & keys) == keys));
    RC_ASSERT(set.overlaps(interval) == (expected & keys).any());

    const bool is_addition = *rc::gen::arbitrary<bool>();
    const IntervalSet::Edit edit =
        is_addition ? set.plan_addition(interval) : set.plan_removal(interval);
    for (const std::string& removed : edit.removed_mins) set.remove_stored(removed);
    for (const KeyInterval& inserted : edit.inserted) set.insert_stored(inserted.min, inserted.max);
    expected = is_addition ? expected | keys : expected & ~keys;
    for (int index = 0; index < key_count; ++index) {
      RC_ASSERT(set.contains(make_key(index)) == expected.test(index));
    }
  }
}

}  // namespace
}  // namespace waybill::shard
