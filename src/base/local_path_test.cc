#include "base/local_path.h"

#include <gtest/gtest.h>

namespace waybill {
namespace {

TEST(LocalPathTest, RefusesRemoteLocationsAndStandardStreams) {
  for (const char* path : {"s3://bucket/monday", "s3:/bucket", "file:///backups", "https://host",
                           "operator@host:/backups", "operator@host:backups", "-"}) {
    EXPECT_FALSE(validate_local_path(path).ok()) << path;
  }
}

TEST(LocalPathTest, AcceptsColonsInLocalNames) {
  for (const char* path :
       {"", "backups", "2027-01-10T06:00/full", "/mnt/s3://x", "./s3://x", "./-"}) {
    EXPECT_TRUE(validate_local_path(path).ok()) << path;
  }
}

}  // namespace
}  // namespace waybill
