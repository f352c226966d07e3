#include "cluster/control_groups.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

namespace waybill::cluster {
namespace {

class ControlGroupsTest : public testing::Test {
 protected:
  ~ControlGroupsTest() override { std::filesystem::remove_all(root); }

  void write_file(const std::string& name, std::string_view content) const {
    const std::filesystem::path path = root + name;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream(path) << content;
  }

  const std::string root = testing::TempDir() + "control_groups_" + std::to_string(getpid());
};

TEST_F(ControlGroupsTest, HasNoLimitWithoutGroups) {
  EXPECT_EQ(read_group_limits(root).memory_bytes, UINT64_MAX);
}

TEST_F(ControlGroupsTest, TakesTheTightestAncestorInVersion2) {
  write_file("/proc/self/cgroup", "0::/pod/member\n");
  write_file("/sys/fs/cgroup/pod/member/memory.max", "max\n");
  write_file("/sys/fs/cgroup/pod/member/pids.max", "100\n");
  write_file("/sys/fs/cgroup/pod/member/pids.current", "30\n");
  write_file("/sys/fs/cgroup/pod/memory.max", "9000\n");
  write_file("/sys/fs/cgroup/pod/memory.high", "8000\n");
  write_file("/sys/fs/cgroup/pod/memory.stat", "anon 1000\nfile 5000\n");
  const GroupLimits limits = read_group_limits(root);
  EXPECT_EQ(limits.memory_bytes, 8000);
  EXPECT_EQ(limits.free_memory_bytes, 7000);
  EXPECT_EQ(limits.free_thread_count, 70);
}

TEST_F(ControlGroupsTest, ReadsTheCpuQuotaOfBothVersions) {
  write_file("/proc/self/cgroup", "2:cpu:/member\n0::/member\n");
  write_file("/sys/fs/cgroup/member/cpu.max", "max 100000\n");
  write_file("/sys/fs/cgroup/cpu/member/cpu.cfs_quota_us", "-1\n");
  write_file("/sys/fs/cgroup/cpu/member/cpu.cfs_period_us", "100000\n");
  EXPECT_EQ(read_group_limits(root).cpu_count, UINT64_MAX);
  write_file("/sys/fs/cgroup/member/cpu.max", "850000 100000\n");
  EXPECT_EQ(read_group_limits(root).cpu_count, 8);
  write_file("/sys/fs/cgroup/cpu/member/cpu.cfs_quota_us", "300000\n");
  EXPECT_EQ(read_group_limits(root).cpu_count, 3);
}

TEST_F(ControlGroupsTest, ReadsAContainersOwnMountInVersion1) {
  write_file("/proc/self/cgroup", "8:pids:/docker/a\n4:memory:/docker/a\n0::/\n");
  write_file("/sys/fs/cgroup/memory/memory.limit_in_bytes", "4000\n");
  write_file("/sys/fs/cgroup/memory/memory.stat", "rss 10\ntotal_cache 900\ntotal_rss 500\n");
  const GroupLimits limits = read_group_limits(root);
  EXPECT_EQ(limits.memory_bytes, 4000);
  EXPECT_EQ(limits.free_memory_bytes, 3500);
}

}  // namespace
}  // namespace waybill::cluster
