// What lies within a seal.
#include "past/vault/page_group.h"
#include "past/vault/snapshot_format.h"
#include "past/vault/wal_format.h"

using namespace pgdiode;
using namespace pgdiode::vault;

namespace {

template <typename T>
void ParseTwice(ByteView input) {
  if (const std::optional<T> parsed = T::Parse(input))
    CHECK(T::Parse(parsed->Encode()).value().Encode() == parsed->Encode());
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const ByteView input(data, size);
  ParseTwice<WalBlock>(input);
  ParseTwice<WalContext>(input);
  ParseTwice<PageList>(input);
  ParseTwice<SnapshotSummary>(input);
  ParseTwice<SnapshotIndex>(input);
  if (const auto entries = ParseEntries(input)) CHECK(ParseEntries(EncodeEntries(*entries)) == entries);
  if (const auto pieces = ParsePieceList(input)) CHECK(AsText(EncodePieceList(*pieces)) == AsText(input));
  std::ignore = ParsePageGroup(input);
  Bytes pages(input.begin(), input.end());
  pages.resize(size + kPageBytes, 7);
  CHECK(ParsePageGroup(EncodePageGroup(pages)) == pages);
  return 0;
}
