#include "link/clocks/this_boot.h"

#include <gtest/gtest.h>

#include <fstream>

#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

class MachineIdTest : public ::testing::Test {
 protected:
  // As the kernel shows it. An `assign_type` of 0 means that the address is built in.
  void Add(const std::string& name, const std::string& device, const std::string& address,
           int assign_type = 0) {
    const Path interface = net / name;
    std::filesystem::create_directories(interface);
    std::ofstream(interface / "address") << address << "\n";
    std::ofstream(interface / "addr_assign_type") << assign_type << "\n";
    if (device.empty()) return;
    std::filesystem::create_directories(sys.path() / device);
    std::filesystem::create_directory_symlink(sys.path() / device, interface / "device");
  }

  ScratchDirectory sys;
  const Path net = sys.path() / "net";
};

TEST_F(MachineIdTest, OnlyAnAddressThatIsBuiltIntoAFixedCardCounts) {
  EXPECT_EQ(ReadMachineId(sys.path()), 0);
  Add("lo", "", "00:00:00:00:00:00");
  Add("docker0", "", "02:42:00:00:00:01");
  Add("idrac", "pci0/usb1/1-1", "02:00:00:00:00:02");
  Add("vf0", "pci1", "02:00:00:00:00:03", 1);
  EXPECT_EQ(ReadMachineId(sys.path()), 0);

  Add("eth0", "pci2", "52:54:00:00:00:01");
  const MachineId original = ReadMachineId(sys.path());
  EXPECT_NE(original, 0);
  Add("eth0", "", "52:54:00:00:00:02");
  EXPECT_NE(ReadMachineId(sys.path()), original);

  Add("eth0", "", "02:00:00:00:00:04", 3);
  std::filesystem::create_directory(net / "eth0/bonding_slave");
  std::ofstream(net / "eth0/bonding_slave/perm_hwaddr") << "52:54:00:00:00:01\n";
  EXPECT_EQ(ReadMachineId(sys.path()), original);
}

TEST_F(MachineIdTest, AContainerIsNamedByTheFirmwareIfItMayReadThat) {
  Add("eth0", "", "02:42:00:00:00:01", 3);
  const Path uuid = sys.path() / "dmi/id/product_uuid";
  std::filesystem::create_directories(uuid.parent_path());
  std::ofstream(uuid) << "5f0c7a52-0000-4000-8000-000000000001\n";
  const MachineId original = ReadMachineId(sys.path());
  EXPECT_NE(original, 0);
  std::ofstream(uuid) << "5f0c7a52-0000-4000-8000-000000000002\n";
  EXPECT_NE(ReadMachineId(sys.path()), original);
}

}  // namespace
}  // namespace pgdiode
