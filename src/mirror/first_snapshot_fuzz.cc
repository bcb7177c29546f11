#include "pgformat/first_snapshot.h"
#include "tests/fakes/wal_history.h"

using namespace pgdiode;

// Records of any kind and content, in sound WAL.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  WalHistory wal({.system_id = 1, .segment_bytes = 1 << 20});
  for (ByteReader in({data, size}); !in.rest().empty() && wal.end() < wal.begin() + (1 << 20);) {
    const uint8_t rmid = in.U8();
    const uint8_t info = in.U8();
    wal.Append(rmid, in.Raw(in.U8()), info);
  }
  FirstSnapshot snapshot(wal.layout(), wal.begin());
  CHECK(snapshot.Feed(wal.Read(wal.begin(), wal.end())));
  return 0;
}
