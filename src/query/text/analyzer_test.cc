#include "query/text/analyzer.h"

#include <fmt/ranges.h>
#include <gtest/gtest.h>

namespace waybill::query::text {
namespace {

std::string analyze_text(std::string_view language, std::string_view text) {
  return fmt::format("{}", fmt::join(list_terms(text, *find_language(language)), " "));
}

// Text indexes store these. The last English words are among those that Snowball 3 stems otherwise.
TEST(AnalyzerTest, TermsAreThoseOfStoredIndexes) {
  EXPECT_EQ(
      analyze_text("english", "The driver's CAFÉS weren't delivering—damaged; added university"),
      "driver cafe deliv damag ad univers");
  EXPECT_EQ(analyze_text("de", "Die beschädigten Pakete"), "beschadigt paket");
  EXPECT_EQ(analyze_text("french", "l'adresse des livraisons"), "adress livraison");
  EXPECT_EQ(analyze_text("none",
                         "The parcels\xff"
                         "arrived"),
            "the parcels arrived");
}

}  // namespace
}  // namespace waybill::query::text
