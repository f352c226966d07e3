#include "query/expression/iso_date.h"

#include <gtest/gtest.h>

namespace waybill::query {
namespace {

constexpr std::int64_t midnight_ms = 1'705'276'800'000;
constexpr std::int64_t hour_ms = 3'600'000;

// The expected results are those of $toDate in MongoDB 7.0.
TEST(IsoDateTest, ParsesEachFormOfADay) {
  for (const char* text :
       {"2024-01-15", "20240115", "2024-1-15", "2024-W03-1", "2024W031", "2024-W03", "2024W03",
        "2024-015", "2024015", "+2024-01-15", "2024-01-15Z", " 2024-01-15 "}) {
    EXPECT_EQ(parse_iso_date(text), midnight_ms) << text;
  }
  EXPECT_EQ(parse_iso_date("2024-01"), 1'704'067'200'000);
  EXPECT_EQ(parse_iso_date("2024-W53-1"), 1'735'516'800'000);
  EXPECT_EQ(parse_iso_date("-0001-01-15"), -62'197'545'600'000);
}

TEST(IsoDateTest, ParsesEachFormOfATime) {
  for (const char* text :
       {"20240115T100000Z", "20240115T10", "20240115T120000+0200", "2024-01-15T10Z",
        "2024-01-15T12+02", "2024-W03-1T10:00:00Z", "2024-015T10:00:00Z", "2024-01-15t10:00:00z",
        "2024-01-15 10:00", "2024-01-15 12:00:00 +02:00", "2024-01-15T08:30:00.000-01:30"}) {
    EXPECT_EQ(parse_iso_date(text), midnight_ms + 10 * hour_ms) << text;
  }
  EXPECT_EQ(parse_iso_date("2024-01-15T00:00:00.123456789Z"), midnight_ms + 123);
  EXPECT_EQ(parse_iso_date("2024-01-15T00:00:00.5Z"), midnight_ms + 500);
}

TEST(IsoDateTest, ParsesAnOffsetAfterADayAndSpaces) {
  for (const char* text : {"2024-01-15 -10:00", "20240115  -1000", "2024-W03-1 -10",
                           "2024-01-15\t10:00", "2024-01-15 T10:00"}) {
    EXPECT_EQ(parse_iso_date(text), midnight_ms + 10 * hour_ms) << text;
  }
  EXPECT_EQ(parse_iso_date("2024-01-15 Z"), midnight_ms);
}

TEST(IsoDateTest, RoundsMicrosecondsToward1970) {
  EXPECT_EQ(parse_iso_date("1969-12-31T23:59:59.9995Z"), 0);
  EXPECT_EQ(parse_iso_date("1969-12-31T23:59:59.999Z"), -1);
  EXPECT_EQ(parse_iso_date("1960-01-01T00:00:00.123001Z"), -315'619'199'876);
  EXPECT_EQ(parse_iso_date("1960-01-01T00:00:00.1230009Z"), -315'619'199'877);
  EXPECT_EQ(parse_iso_date("1970-01-01T00:30:00.1234+01:00"), -1'799'876);
  EXPECT_EQ(parse_iso_date("1969-12-31T23:30:00.1234-01:00"), 1'800'123);
}

TEST(IsoDateTest, RefusesInvalidDates) {
  for (const char* text :
       {"", "2024", "202401", "2024-02-30", "2024-13-01", "2024-01-00", "2023-366", "2024-000",
        "2024-W54-1", "2024-01-15T24:00:00Z", "2024-01-15T23:59:60Z", "2024-01-15T10:00:00+25:00",
        "2024-01-15T10:00:00,5Z", "2024-01-15 10", "2024-01-15T+01:00"}) {
    EXPECT_EQ(parse_iso_date(text), std::nullopt) << text;
  }
}

}  // namespace
}  // namespace waybill::query
