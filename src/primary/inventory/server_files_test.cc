#include "primary/inventory/server_files.h"

#include <gtest/gtest.h>

#include <fstream>

#include "base/thread.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

TEST(FileDigests, SeesEachKindOfChangeToATreeThatHasLongBeenStill) {
  namespace fs = std::filesystem;
  const auto write = [](const Path& file, const char* text) { std::ofstream(file) << text; };
  const std::vector<std::function<void(const Path&)>> changes = {
      [&](const Path& home) { write(home / "zones/Europe/Oslo", "OSLO"); },
      [&](const Path& home) { write(home / "zones/Europe/Rome", "rome"); },
      [&](const Path& home) { write(home / "zones/UTC", "utc"); },
      [&](const Path& home) { write(home / "outside", "OUTSIDE"); },
      [&](const Path& home) { write(home / "missing", "found"); },
      [&](const Path& home) { fs::remove(home / "zones/Europe/Oslo"); },
      [&](const Path& home) { fs::rename(home / "zones", home / "gone"); }};
  std::vector<ScratchDirectory> homes(changes.size());
  for (const ScratchDirectory& home : homes) {
    fs::create_directories(home.path() / "zones/Europe");
    write(home.path() / "zones/Europe/Oslo", "oslo");
    write(home.path() / "outside", "outside");
    fs::create_symlink("../outside", home.path() / "zones/link");
    fs::create_symlink("../missing", home.path() / "zones/dangling");
  }
  Sleep(3100ms, {});  // Only stamps that are so old are trusted.
  for (size_t i = 0; i < changes.size(); ++i) {
    const Path zones = homes[i].path() / "zones";
    FileDigests digests;
    const Digests before = digests.Take(zones);
    EXPECT_EQ(before.size(), 2);
    EXPECT_EQ(digests.Take(zones), before);
    changes[i](homes[i].path());
    EXPECT_NE(digests.Take(zones), before) << i;
    EXPECT_EQ(digests.Take(zones), FileDigests().Take(zones)) << i;
  }
}

}  // namespace
}  // namespace pgdiode
