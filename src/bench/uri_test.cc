#include "bench/uri.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace waybill::bench {
namespace {

TEST(UriTest, ParsesCredentialsHostsAndOptions) {
  const Result<Uri> uri = parse_uri("mongodb://ana:p%40ss@a,b:1/?tlsCAFile=%2Fca.pem&authSource=x");
  ASSERT_TRUE(uri.ok());
  EXPECT_THAT(uri->addresses, testing::ElementsAre("a:27017", "b:1"));
  EXPECT_EQ(uri->user, "ana");
  EXPECT_EQ(uri->password, "p@ss");
  EXPECT_EQ(uri->authentication_database, "x");
  EXPECT_EQ(uri->tls_ca_file, "/ca.pem");
  EXPECT_TRUE(uri->uses_tls);
}

TEST(UriTest, RefusesMalformedTextAndUnsupportedOptions) {
  for (const char* text : {"", "http://a", "mongodb://", "mongodb://a:x", "mongodb://u:%4@a"}) {
    EXPECT_FALSE(parse_uri(text).ok()) << text;
  }
  EXPECT_THAT(parse_uri("mongodb://a/?compressors=zlib").error().message,
              testing::HasSubstr("compressors"));
}

}  // namespace
}  // namespace waybill::bench
