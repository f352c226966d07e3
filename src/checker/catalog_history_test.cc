#include "checker/catalog_history.h"

#include <gtest/gtest.h>

#include <vector>

namespace waybill::checker {
namespace {

class CatalogHistoryTest : public testing::Test {
 protected:
  // Adds an operation that starts after all earlier completed ones have ended.
  CatalogOperation& add_operation(CatalogOperation operation,
                                  Outcome outcome = Outcome::completed) {
    operation.start_time = 2s * std::ssize(history_);
    if (outcome != Outcome::unknown) operation.end_time = operation.start_time + 1s;
    operation.outcome = outcome;
    return history_.emplace_back(std::move(operation));
  }
  void add_read(std::string name, std::optional<Definitions> definitions) {
    add_operation({.name = std::move(name), .definitions = std::move(definitions)});
  }

  const CatalogOperation definition_ = {CatalogAction::define, "live", "", "at", 7};
  const Definitions defined_ = {{"at", 7}};
  std::vector<CatalogOperation> history_;
};

TEST_F(CatalogHistoryTest, RenameMovesDefinitionsOnce) {
  add_operation(definition_);
  add_operation({CatalogAction::replace_target, "live", "old"}, Outcome::unknown);
  add_read("old", defined_);
  add_operation({CatalogAction::create, "live"});
  add_read("live", Definitions());
  EXPECT_TRUE(is_catalog_linearizable(history_));
  add_read("old", Definitions());
  EXPECT_FALSE(is_catalog_linearizable(history_));
}

TEST_F(CatalogHistoryTest, AcknowledgedCommandIsNotRepeated) {
  add_operation(definition_);
  add_operation({CatalogAction::undefine, "live", "", "at"});
  add_read("live", defined_);
  EXPECT_FALSE(is_catalog_linearizable(history_));
}

TEST_F(CatalogHistoryTest, RefusedCommandHasNoEffect) {
  add_operation(definition_, Outcome::refused);
  add_read("live", defined_);
  EXPECT_FALSE(is_catalog_linearizable(history_));
}

TEST_F(CatalogHistoryTest, UnknownCommandTakesEffectOnlyUntilItsEndTime) {
  add_operation(definition_, Outcome::unknown);
  const Duration drop_end_time = add_operation({CatalogAction::drop, "live"}).end_time;
  add_read("live", std::nullopt);
  add_read("live", defined_);
  EXPECT_TRUE(is_catalog_linearizable(history_));
  history_.front().end_time = drop_end_time;
  EXPECT_FALSE(is_catalog_linearizable(history_));
}

}  // namespace
}  // namespace waybill::checker
