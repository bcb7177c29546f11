#include "primary/backup/backup_archive.h"

#include <archive.h>
#include <archive_entry.h>
#include <gmock/gmock.h>

#include "base/owned.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

using ::testing::HasSubstr;

using Files = std::vector<std::pair<std::string, std::string>>;

Bytes Pack(const Files& files) {
  size_t size = 1024;
  for (const auto& [path, content] : files) size += 2048 + path.size() + content.size();
  Bytes packed(size);
  const Owned<archive, archive_write_free> tar(archive_write_new());
  archive_write_set_format_gnutar(tar.get());
  archive_write_set_bytes_in_last_block(tar.get(), 1);
  EXPECT_EQ(archive_write_open_memory(tar.get(), packed.data(), packed.size(), &size), ARCHIVE_OK);
  for (const auto& [path, content] : files) {
    const Owned<archive_entry, archive_entry_free> header(archive_entry_new());
    archive_entry_set_pathname(header.get(), path.c_str());
    archive_entry_set_mode(header.get(), AE_IFREG | 0600);
    archive_entry_set_size(header.get(), std::ssize(content));
    EXPECT_EQ(archive_write_header(tar.get(), header.get()), ARCHIVE_OK);
    EXPECT_EQ(archive_write_data(tar.get(), content.data(), content.size()), std::ssize(content));
  }
  EXPECT_EQ(archive_write_close(tar.get()), ARCHIVE_OK);
  packed.resize(size);
  return packed;
}

Files BackupWith(const std::string& path, const std::string& content) {
  return {{"backup_label", "label"}, {path, content}, {"global/pg_control", "control"}};
}

class BackupArchiveTest : public ::testing::Test {
 protected:
  Result<> Unpack(ByteView archive, size_t piece_bytes = 1000) const {
    std::filesystem::remove_all(pgdata);
    return UnpackBackup(pgdata, [&] {
      const ByteView piece = archive.first(std::min(piece_bytes, archive.size()));
      archive = archive.subspan(piece.size());
      return Bytes(piece.begin(), piece.end());
    });
  }

  ScratchDirectory scratch;
  Path pgdata = scratch.path() / "data";
};

TEST_F(BackupArchiveTest, FilesArriveWholeAndPrivate) {
  std::string large;
  for (int n = 0; large.size() < 9 << 20; ++n) large += std::to_string(n);
  Files files = BackupWith("pg_tblspc/16384/PG_15_202209061/5/16385_vm.1", large);
  for (int n = 0; n < 100; ++n)
    files.insert(files.begin(), {fmt::format("base/1/{}", n), std::string(n, 'x')});
  ASSERT_TRUE(Unpack(Pack(files), 70001));
  for (const auto& [path, content] : files)
    EXPECT_TRUE(RealDisk().ReadFile(pgdata / path).value() == content) << path;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(scratch.path())) {
    EXPECT_EQ(static_cast<int>(entry.status().permissions()), entry.is_directory() ? 0700 : 0600)
        << entry.path();
  }
}

TEST_F(BackupArchiveTest, PathsOutsideTheListAreRefused) {
  const std::string outside = scratch.path() / "escaped";
  for (const char* path : {"../escaped", "base/1/../../../escaped", outside.c_str(), "postgresql.auto.conf",
                           "tablespace_map", "pg_wal/000000010000000000000001", "base/1/1\n"}) {
    EXPECT_THAT(Unpack(Pack(BackupWith(path, "x"))).error().message, HasSubstr("does not belong")) << path;
  }
  EXPECT_FALSE(RealDisk().Exists(outside));
  EXPECT_THAT(Unpack(Pack(BackupWith("backup_label", "again"))).error().message, HasSubstr("File exists"));
}

TEST_F(BackupArchiveTest, LinksAreRefused) {
  constexpr size_t kHeader = 1024;  // The second file's.
  for (const char type : {'1', '2'}) {
    Bytes archive = Pack(BackupWith("base/1/1", ""));
    // The link's target, the type, and then the header's checksum.
    archive[kHeader + 157] = '.';
    archive[kHeader + 156] = type;
    int sum = 8 * ' ';
    for (size_t i = 0; i < 512; ++i) sum += i >= 148 && i < 156 ? 0 : archive[kHeader + i];
    fmt::format_to(&archive[kHeader + 148], "{:06o}", sum);
    EXPECT_THAT(Unpack(archive).error().message, HasSubstr("does not belong")) << type;
  }
}

TEST_F(BackupArchiveTest, ArchiveCutShortIsRefused) {
  const Bytes archive = Pack(BackupWith("base/1/1", std::string(1000, 'x')));
  const size_t content_end = AsText(archive).rfind("control") + 7;
  for (size_t size = 0; size < content_end; size += 128)
    EXPECT_FALSE(Unpack(ByteView(archive).first(size))) << size;
}

TEST_F(BackupArchiveTest, SourceErrorCountsEvenAfterTheLastFile) {
  Bytes archive = Pack(BackupWith("base/1/1", "x"));
  const Result<> unpacked = UnpackBackup(pgdata, [&]() -> Result<Bytes> {
    if (archive.empty()) return Fail("bad signature");
    return std::exchange(archive, {});
  });
  EXPECT_EQ(unpacked.error().message, "bad signature");
  EXPECT_THAT(UnpackBackup(pgdata, [] { return Bytes(); }).error().message, HasSubstr("not empty"));
}

}  // namespace
}  // namespace pgdiode
