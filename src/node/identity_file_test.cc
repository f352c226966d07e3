#include "node/identity_file.h"

#include <gmock/gmock.h>

#include "base/cluster_uuid.h"
#include "simulated_runtime/simulated_runtime.h"

namespace waybill::node {
namespace {

class IdentityFileTest : public testing::Test {
 protected:
  Result<DirectoryCluster> claim(const rpc::Identity& identity) {
    return claim_data_directory(runtime_.get_file_system(), "/data", identity);
  }

  simulated_runtime::World world_{1};
  simulated_runtime::SimulatedRuntime runtime_{world_, "host"};
  rpc::Identity owner_{"cluster", "shard0-0", "shard0"};
};

TEST_F(IdentityFileTest, RefusesAnotherMemberOrCluster) {
  ASSERT_TRUE(claim(owner_).ok());
  EXPECT_THAT(claim({"cluster", "shard0-1", "shard0"}).error().message,
              testing::HasSubstr("belongs to member shard0-0"));
  EXPECT_FALSE(claim({"other", "shard0-0", "shard0"}).ok());
  EXPECT_TRUE(claim(owner_).ok());
}

TEST_F(IdentityFileTest, ChangesItsFormatOnlyWithTheClusterVersion) {
  FileSystem& file_system = runtime_.get_file_system();
  EXPECT_EQ(claim(owner_).value(), DirectoryCluster());
  EXPECT_THAT(read_file(file_system, "/data/identity").value(),
              testing::StartsWith("waybill data directory, format 1\n"));

  const DirectoryCluster cluster{ClusterVersion::release_0_3, derive_cluster_uuid(7)};
  ASSERT_TRUE(write_identity_file(file_system, "/data", owner_, cluster).ok());
  EXPECT_EQ(claim(owner_).value(), cluster);
  EXPECT_THAT(read_file(file_system, "/data/identity").value(),
              testing::StartsWith("waybill data directory, format 2\n"));
}

TEST_F(IdentityFileTest, RefusesALaterFormatButRepairsDamage) {
  ASSERT_TRUE(claim(owner_).ok());
  runtime_.get_host().disk.corrupt_byte("/data/identity", 31);
  EXPECT_TRUE(claim(owner_).ok());

  const std::string body = "waybill data directory, format 99\n";
  const std::string content = fmt::format("{}{:016x}\n", body, compute_checksum(body));
  ASSERT_TRUE(replace_file(runtime_.get_file_system(), "/data/identity", content).ok());
  EXPECT_EQ(claim(owner_).error().code, ErrorCode::unsupported_format);
}

}  // namespace
}  // namespace waybill::node
