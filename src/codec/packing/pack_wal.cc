#include "codec/packing/pack_wal.h"

#include <spdlog/spdlog.h>
#include <zstd.h>

#include <mutex>

#include "base/owned.h"
#include "codec/packing/flat_wal.h"
#include "codec/packing/plan.h"
#include "codec/packing/room.h"
#include "codec/packing/tables.h"

namespace pgdiode {
namespace {

using packing::Framing;
using packing::Payload;
using packing::Room;

enum Method : uint8_t { kPlain, kTables };

constexpr int kZstdLevel = 1;
constexpr size_t kZstdOverhead = 32;  // About what it spends on the simplest input.
constexpr size_t kMinTrialBytes = 8192;

size_t MaxPayload(size_t size) { return 2 * size + 64; }

size_t Checked(size_t zstd_result) {
  CHECK(!ZSTD_isError(zstd_result));
  return zstd_result;
}

struct Zstd {
  Zstd() { CHECK(compressor != nullptr && decompressor != nullptr); }

  Owned<ZSTD_CCtx, ZSTD_freeCCtx> compressor{ZSTD_createCCtx()};
  Owned<ZSTD_DCtx, ZSTD_freeDCtx> decompressor{ZSTD_createDCtx()};
};

ZSTD_CCtx* FreshCompressor(Zstd& zstd) {
  Checked(ZSTD_CCtx_reset(zstd.compressor.get(), ZSTD_reset_session_and_parameters));
  return zstd.compressor.get();
}

Result<Bytes> CompressBlocks(const Payload& payload) {
  const Scratch<Zstd> zstd;
  ZSTD_CCtx* context = FreshCompressor(*zstd);
  Checked(ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, kZstdLevel));
  Checked(ZSTD_CCtx_setPledgedSrcSize(context, payload.bytes.size()));
  // A block that does not shrink is stored, behind a header of three bytes.
  const Room packed(PackedBound(payload.bytes.size()) + 3 * payload.block_ends.size());
  const MutableBytes room = packed.bytes();
  room[0] = kTables;
  ZSTD_outBuffer out{room.data(), room.size(), 1};
  ZSTD_inBuffer in{payload.bytes.data(), 0, 0};
  for (const size_t end : payload.block_ends) {
    in.size = end;
    const ZSTD_EndDirective then = end < payload.bytes.size() ? ZSTD_e_flush : ZSTD_e_end;
    if (ZSTD_compressStream2(context, &out, &in, then) != 0) return Fail("zstd did not finish a block");
  }
  return Bytes(room.data(), room.data() + out.pos);
}

Result<ByteView> Decompress(ByteView frame, MutableBytes room) {
  const Scratch<Zstd> zstd;
  const size_t size =
      ZSTD_decompressDCtx(zstd->decompressor.get(), room.data(), room.size(), frame.data(), frame.size());
  if (ZSTD_isError(size)) return Fail(fmt::format("zstd says \"{}\"", ZSTD_getErrorName(size)));
  return ByteView(room.first(size));
}

Result<> Unpack(ByteView packed, Lsn start, MutableBytes wal) {
  if (packed.empty()) return Fail("it is empty");
  if (packed[0] == kPlain) {
    const size_t size = TRY(Decompress(packed.subspan(1), wal)).size();
    if (size != wal.size()) return Fail(fmt::format("it holds {} bytes, not {}", size, wal.size()));
    return {};
  }
  if (packed[0] != kTables) return Fail(fmt::format("method {} is unknown", packed[0]));

  const ByteView frame = packed.subspan(1);
  // A size that is missing or malformed reads as huge.
  const Room payload(
      std::min<uint64_t>(ZSTD_getFrameContentSize(frame.data(), frame.size()), MaxPayload(wal.size())));
  ByteReader in(TRY(Decompress(frame, payload.bytes())));
  const Framing framing{start, in.U32(), in.U32(), start - in.U64()};
  if (!framing.Valid()) return Fail(fmt::format("its pages have {} bytes", framing.page_bytes));
  const Room flat(wal.size());
  TRY(packing::ReadTables(in, flat.bytes()));
  if (!in.rest().empty()) return Fail("bytes follow its last table");
  packing::Unflatten(framing, flat.bytes(), wal);
  return {};
}

bool UnpacksTo(ByteView packed, Lsn start, ByteView wal) {
  const Room room(wal.size());
  const MutableBytes again = room.bytes();
  if (Unpack(packed, start, again) && std::equal(wal.begin(), wal.end(), again.begin())) return true;
  static std::once_flag once;
  std::call_once(once, [&] {
    spdlog::error(
        "the {} bytes of WAL at {} did not survive packing, so they are sent with zstd alone. "
        "No data is harmed. Please report this bug",
        wal.size(), FormatLsn(start));
  });
  return false;
}

// Tables can hide long repeats from zstd. A trial on 3% of the WAL shows whether zstd alone comes
// close. It does better on the whole than on a part, hence the margin.
bool PlainMayWin(ByteView wal, size_t to_beat) {
  const size_t size = std::max(wal.size() / 32, kMinTrialBytes);
  if (2 * size >= wal.size()) return true;
  const size_t trial = PackPlain(wal.subspan((wal.size() - size) / 2, size)).size();
  const size_t guess = (trial - std::min(trial, kZstdOverhead)) * wal.size() / size;
  return guess < to_beat + to_beat / 8;
}

}  // namespace

size_t PackedBound(size_t size) { return 1 + ZSTD_compressBound(size); }

Bytes PackPlain(ByteView wal) {
  const Scratch<Zstd> zstd;
  const Room packed(PackedBound(wal.size()));
  const MutableBytes room = packed.bytes();
  room[0] = kPlain;
  const size_t size = Checked(ZSTD_compressCCtx(FreshCompressor(*zstd), &room[1], room.size() - 1, wal.data(),
                                                wal.size(), kZstdLevel));
  return Bytes(room.data(), room.data() + 1 + size);
}

Result<Bytes> PackAsTables(const WalLayout& layout, Lsn start, ByteView wal) {
  if (!Framing{start, layout.page_bytes}.Valid()) return Fail("the pages are too small");
  const Room room(wal.size());
  const MutableBytes flat = room.bytes();
  const Framing framing = packing::Flatten(layout, start, wal, flat);

  const Scratch<Payload> scratch;
  Payload& payload = *scratch;
  payload.bytes.clear();
  payload.block_ends.clear();
  ByteWriter out(payload.bytes);
  out.U32(framing.page_bytes);
  out.U32(framing.first_record);
  out.U64(start - framing.first_link);
  TRY(packing::WriteTables(packing::MakePlan(framing, flat), flat, payload));
  if (payload.bytes.size() > MaxPayload(wal.size())) return Fail("the tables are too large");
  payload.EndBlock();
  return CompressBlocks(payload);
}

Bytes PackWal(const WalLayout& layout, Lsn start, ByteView wal) {
  Result<Bytes> tables = PackAsTables(layout, start, wal);
  if (!tables) return PackPlain(wal);
  if (tables->size() > PackedBound(wal.size()) || PlainMayWin(wal, tables->size())) {
    Bytes plain = PackPlain(wal);
    if (plain.size() <= tables->size()) return plain;
  }
  // Nothing sent through a diode can be asked for again, so a bug in packing must not reach a mirror.
  return UnpacksTo(*tables, start, wal) ? std::move(*tables) : PackPlain(wal);
}

Result<Bytes> UnpackWal(ByteView packed, Lsn start, size_t size) {
  Bytes wal(size);
  if (const Result<> done = Unpack(packed, start, wal); !done) {
    return Fail(fmt::format("the packed WAL at {} is malformed: {}", FormatLsn(start), done.error().message));
  }
  return wal;
}

}  // namespace pgdiode
