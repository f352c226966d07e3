#include "config/catalog/large_delta_encoder.h"

#include "config/testing/catalog_fixture.h"
#include "simulated_runtime/simulated_runtime.h"

namespace waybill::config {
namespace {

class LargeDeltaEncoderTest : public CatalogFixture {
 protected:
  using Encoding = std::shared_ptr<const LargeDeltaEncoder::Encoding>;

  LargeDeltaEncoderTest() {
    std::vector<std::string> keys;
    keys.reserve(10'000);
    for (int index = 1; index <= 10'000; ++index) keys.push_back(make_key(index * 10));
    commit_plan(plan_split(get_collection(), keys));
  }

  static std::string make_key(int index) { return fmt::format("{:07}", index); }

  // Runs `change_catalog` between the slices.
  template <typename Change>
  Task<> change_during_copy(Change change_catalog) {
    for (int step = 0; step < 20; ++step) {
      co_await yield(runtime_);
      change_catalog(step);
    }
  }

  template <typename Change>
  Encoding encode_during(RoutingVersion from_version, Change change_catalog) {
    TaskGroup changes(runtime_);
    changes.spawn(change_during_copy(change_catalog));
    return runtime_.run_task(encoder_.encode_delta(get_collection(), from_version));
  }

  simulated_runtime::World world_;
  simulated_runtime::SimulatedRuntime runtime_{world_, "config"};
  LargeDeltaEncoder encoder_{runtime_, catalog_, [] { return HybridTime{}; }};
};

TEST_F(LargeDeltaEncoderTest, EqualsTheInlineEncodingAfterChangesDuringTheCopy) {
  int offset = 0;
  for (const RoutingVersion from_version : {RoutingVersion{}, RoutingVersion{1}}) {
    ASSERT_TRUE(LargeDeltaEncoder::is_large(get_collection().ranges, from_version));
    const RoutingVersion start_version = get_table().get_version();
    std::map<RoutingVersion, std::string> expected;
    const Encoding encoding = encode_during(from_version, [&](int step) {
      // Behind, across and ahead of the copy's position.
      const int index = offset + 100 + step % 5 * 20'000 + step * 200;
      commit_plan(plan_split(get_collection(), std::vector{make_key(index + 5)}));
      commit_plan(
          plan_merge(catalog_, get_collection(), {make_key(index + 10), make_key(index + 90)}));
      expected[get_table().get_version()] =
          get_collection().ranges.encode_delta_since(from_version);
    });
    EXPECT_GT(to_underlying(encoding->position.version), to_underlying(start_version) + 10);
    EXPECT_TRUE(encoding->bytes == expected.at(encoding->position.version));
    offset += 10'000;
  }
  EXPECT_FALSE(LargeDeltaEncoder::is_large(get_collection().ranges, RoutingVersion{2}));
}

TEST_F(LargeDeltaEncoderTest, ReturnsNullAfterADrop) {
  const Encoding encoding = encode_during({}, [&](int step) {
    CatalogChange change;
    if (step == 2) change.add_removed_collections(name);
    catalog_.apply_change(change);
  });
  EXPECT_EQ(encoding, nullptr);
}

}  // namespace
}  // namespace waybill::config
