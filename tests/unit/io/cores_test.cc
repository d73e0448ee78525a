#include "base/cores.h"

#include <fstream>

#include "unit/io/io_test_support.h"

namespace cleat {
namespace {

TEST(CoresTest, QuotaIsTheLowestOfTheControlGroupAndItsAncestors) {
  const TemporaryDirectory root;
  const auto write_file = [&](const std::string& name, const std::string& contents) {
    std::filesystem::create_directories(root.GetPath(name).parent_path());
    std::ofstream(root.GetPath(name)) << contents;
  };
  EXPECT_EQ(ReadCpuQuota(root.GetPath("")), std::nullopt);
  write_file("proc/self/cgroup", "1:name=systemd:/other\n0::/pod/database\n");
  write_file("sys/fs/cgroup/pod/database/cpu.max", "max 100000\n");
  EXPECT_EQ(ReadCpuQuota(root.GetPath("")), std::nullopt);
  write_file("sys/fs/cgroup/cpu.max", "800000 100000\n");
  EXPECT_EQ(ReadCpuQuota(root.GetPath("")), 8.0);
  write_file("sys/fs/cgroup/pod/cpu.max", "75000 50000\n");
  EXPECT_EQ(ReadCpuQuota(root.GetPath("")), 1.5);
  EXPECT_FALSE(HasCoresForSpinning(root.GetPath("")));
}

}  // namespace
}  // namespace cleat
