// Writes tests/formats/version-N.vault: each file of a small vault, as its path and its content, both sized.
#include "tests/fakes/memory_disk.h"
#include "tests/formats/vault_sample.h"

int main(int argc, char** argv) {
  using namespace pgdiode;
  if (argc != 2 || RealDisk().Exists(argv[1])) {
    fmt::print(stderr, "usage: make_vault_fixture NEW_FILE\n");
    return 2;
  }
  MemoryDisk disk;
  CHECK(vault::WriteSampleVault(disk, "vault"));
  Bytes bytes;
  for (const Path& path : vault::FilesUnder(disk, "vault")) {
    ByteWriter(bytes).Text(path.native());
    ByteWriter(bytes).Text(disk.ReadFile(path).value());
  }
  CHECK(RealDisk().ReplaceFile(argv[1], AsText(bytes)));
  return 0;
}
