#include "tests/fixtures/wire_fixture.h"

using namespace pgdiode;

// Whatever is sealed either opens to the same packet or is malformed, and nothing opens once it is changed.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  PacketSealer sealer(LinkKey(), {});
  PacketOpener opener(LinkKey());
  // This can succeed, since the fuzzer sees the datagrams that are compared below.
  std::ignore = PacketOpener(LinkKey()).Open({data, size});
  for (ByteReader in({data, size}); !in.rest().empty();) {
    const Packet packet{static_cast<PacketType>(in.U8()), SymbolRange::Read(in), in.U32(), in.Raw(in.U16())};
    const Bytes datagram = Sealed(sealer, packet);
    Bytes changed = datagram;
    ApplyEdits(in.Raw(in.U8() % 16), changed);
    CHECK(changed == datagram || !opener.Open(changed));

    const auto opened = opener.Open(datagram);
    CHECK(opened || opened.error() == Rejection::kMalformed);
    if (!opened) continue;
    Bytes expected = Copy(packet.payload);
    if (packet.type != PacketType::kBeacon) expected.resize(packet.range.symbol_size);
    CHECK(opened->type == packet.type && opened->range == packet.range && opened->id == packet.id &&
          Copy(opened->payload) == expected);
    CHECK(opener.Open(datagram).error() == Rejection::kReplayed);
  }
  return 0;
}
