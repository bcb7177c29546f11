#include "past/restore/sparse_files.h"

#include <dlfcn.h>
#include <fcntl.h>
#include <gmock/gmock.h>

#include <random>

#include "standby/process/libraries.h"
#include "tests/testing/postgres_server.h"

namespace pgdiode {
namespace {

constexpr size_t kFiles = 40;
constexpr size_t kPages = 150;

// No page is all zeros, and neighbours differ.
class PatternSource final : public RestoreSource {
 public:
  PatternSource() {
    for (size_t file = 1; file <= kFiles; ++file)
      listing_.files[fmt::format("base/5/{}", file)] = kPages * kPageBytes;
  }

  const CopyListing& listing() const override { return listing_; }
  Result<> Read(const std::string& path, uint64_t offset, MutableBytes out) override {
    for (uint8_t& byte : out) byte = static_cast<uint8_t>(path.back() + offset++ / kPageBytes);
    return {};
  }
  Result<std::optional<WalFeed::Chunk>> ReadWal(Lsn /*from*/) override { return std::nullopt; }

 private:
  CopyListing listing_;
};

// The shim's versions of the C library's functions, as a server that has inherited `overlay` gets them.
class Shim {
 public:
  Shim(const Path& directory, int overlay) {
    CHECK(RealDisk().ReplaceFile(directory / "shim.so", ShimLibrary()));
    const Fd saved(dup(SnapshotOverlay::kFd));
    dup2(overlay, SnapshotOverlay::kFd);
    library_ = dlopen((directory / "shim.so").c_str(), RTLD_NOW | RTLD_LOCAL);
    CHECK(library_ != nullptr &&
          (saved ? dup2(saved.get(), SnapshotOverlay::kFd) : close(SnapshotOverlay::kFd)) >= 0);
  }

  template <typename Value = int, typename... Arguments>
  Value Call(const char* name, Arguments... arguments) const {
    return reinterpret_cast<Value (*)(Arguments...)>(dlsym(library_, name))(arguments...);
  }

 private:
  void* library_;
};

TEST(SparseFiles, ReadAsPlainFilesWouldWhateverIsWrittenCutOrRemoved) {
  const ScratchDirectory scratch;
  PatternSource source;
  const auto files = SparseFiles::LayOut(source, scratch.path() / "pgdata", 1).value();
  const Shim shim(scratch.path(), files->descriptor());
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)

  for (const auto& [name, size] : source.listing().files) {
    const std::string path = scratch.path() / "pgdata" / name;
    Bytes model(size);
    ASSERT_TRUE(source.Read(name, 0, model));
    for (int step = 0; step < 12; ++step) {
      const size_t choice = random() % 24;
      const size_t offset = random() % kPages * kPageBytes;
      const auto at = static_cast<off_t>(offset);
      if (choice == 0) shim.Call("unlink", path.c_str());
      if (choice == 2) shim.Call("truncate", path.c_str(), at);
      const int fd = shim.Call("open", path.c_str(), O_RDWR | O_CREAT | (choice == 1 ? O_TRUNC : 0), 0600U);
      if (choice == 3) shim.Call("ftruncate", fd, at);
      if (choice <= 3) model.resize(choice <= 1 ? 0 : offset);
      // As when PostgreSQL extends a file by fallocate(), which writes nothing.
      ASSERT_EQ(ftruncate(fd, static_cast<off_t>(size)), 0);
      model.resize(size);
      std::fill_n(&model[offset], kPageBytes, step % 2);
      ASSERT_EQ(shim.Call<ssize_t>("pwrite", fd, &model[offset], kPageBytes, at), kPageBytes);

      Bytes read(size);
      ASSERT_EQ(shim.Call<ssize_t>("pread", fd, &read[offset], size - offset, at), size - offset);
      ASSERT_EQ(shim.Call<ssize_t>("read", fd, read.data(), offset), offset);
      ASSERT_TRUE(read == model) << name << ", step " << step << ", choice " << choice;
      shim.Call("close", fd);
    }
  }
}

}  // namespace
}  // namespace pgdiode
