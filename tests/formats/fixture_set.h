// Finds the directories of fixtures, for the tests that open them.
#pragma once

#include <gtest/gtest.h>

#include "base/disk.h"

namespace pgdiode {

// Those that have this subdirectory.
inline std::vector<std::string> Versions(const char* with = ".") {
  std::vector<std::string> names = RealDisk().List(PGDIODE_FIXTURES).value();
  std::erase_if(names,
                [&](const std::string& name) { return !is_directory(Path(PGDIODE_FIXTURES) / name / with); });
  return names;
}

// A ScratchDirectory would make root's tests run as nobody, who may be unable to reach the checkout.
inline Path EmptyDirectory() {
  Path directory = Path(PGDIODE_COPIES) / ::testing::UnitTest::GetInstance()->current_test_info()->name();
  remove_all(directory);
  create_directories(directory);
  return directory;
}

// Nodes write to what they open, and refuse key files that all can read, as those of a checkout are.
inline Path PrivateCopy(const std::string& version) {
  namespace fs = std::filesystem;
  Path copy = EmptyDirectory();
  fs::copy(Path(PGDIODE_FIXTURES) / version, copy, fs::copy_options::recursive);
  for (const auto& entry : fs::recursive_directory_iterator(copy)) permissions(entry, fs::perms::owner_all);
  return copy;
}

}  // namespace pgdiode
