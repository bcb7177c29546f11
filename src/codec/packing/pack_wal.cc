#include "codec/packing/pack_wal.h"

#include <spdlog/spdlog.h>
#include <zstd.h>

#include <mutex>
#include <optional>

#include "base/owned.h"
#include "codec/packing/flat_wal.h"
#include "codec/packing/lift.h"
#include "codec/packing/plan.h"
#include "codec/packing/room.h"
#include "codec/packing/tables.h"

namespace pgdiode {
namespace {

using packing::Framing;
using packing::Payload;
using packing::Room;

enum Method : uint8_t { kPlain, kTables, kLifted };

constexpr int kZstdLevel = 1;
constexpr size_t kZstdOverhead = 32;  // About what it spends on the simplest input.
constexpr size_t kMinTrialBytes = 8192;
// A Huffman code takes tens of bytes to describe, and as long to make as several kilobytes of WAL take to
// pack.
constexpr size_t kHardBlockBytes = 200;
constexpr size_t kQuickBlockBytes = 500;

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

Result<> CompressBlocks(const Payload& payload, Bytes& to) {
  const Scratch<Zstd> zstd;
  ZSTD_CCtx* context = FreshCompressor(*zstd);
  Checked(ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, kZstdLevel));
  Checked(ZSTD_CCtx_setPledgedSrcSize(context, payload.bytes.size()));
  // A block that does not shrink is stored, behind a header of three bytes.
  const Room packed(PackedBound(payload.bytes.size()) + 3 * payload.block_ends.size());
  const MutableBytes room = packed.bytes();
  ZSTD_outBuffer out{room.data(), room.size(), 0};
  ZSTD_inBuffer in{payload.bytes.data(), 0, 0};
  for (const size_t end : payload.block_ends) {
    in.size = end;
    const ZSTD_EndDirective then = end < payload.bytes.size() ? ZSTD_e_flush : ZSTD_e_end;
    if (ZSTD_compressStream2(context, &out, &in, then) != 0) return Fail("zstd did not finish a block");
  }
  ByteWriter(to).Raw(room.first(out.pos));
  return {};
}

Result<ByteView> Decompress(ByteView frame, MutableBytes room) {
  const Scratch<Zstd> zstd;
  const size_t size =
      ZSTD_decompressDCtx(zstd->decompressor.get(), room.data(), room.size(), frame.data(), frame.size());
  if (ZSTD_isError(size)) return Fail(fmt::format("zstd says \"{}\"", ZSTD_getErrorName(size)));
  return ByteView(room.first(size));
}

// The packer knows what its own zstd frame holds, and gives that as `known_payload`.
Result<> Unpack(ByteView packed, Lsn start, MutableBytes wal, ByteView known_payload = {}) {
  if (packed.empty()) return Fail("it is empty");
  if (packed[0] == kPlain) {
    const size_t size = TRY(Decompress(packed.subspan(1), wal)).size();
    if (size != wal.size()) return Fail(fmt::format("it holds {} bytes, not {}", size, wal.size()));
    return {};
  }
  if (packed[0] > kLifted) {
    return Fail(fmt::format("method {} is unknown. If the sender is of a later release, upgrade this node",
                            packed[0]));
  }

  const bool lifted = packed[0] == kLifted;
  ByteReader parts(packed.subspan(1));
  const size_t rest_bytes = lifted ? parts.U32() : wal.size();
  const ByteView coded = lifted ? parts.Sized() : ByteView();
  if (!parts.ok() || rest_bytes > wal.size()) return Fail("its sizes are impossible");
  const ByteView frame = parts.rest();
  // A size that is missing or malformed reads as huge.
  const size_t payload_bytes =
      std::min<uint64_t>(ZSTD_getFrameContentSize(frame.data(), frame.size()), MaxPayload(wal.size()));
  const bool known = !known_payload.empty() && known_payload.size() == payload_bytes;
  const Room payload(known ? 0 : payload_bytes);
  ByteReader in(known ? known_payload : TRY(Decompress(frame, payload.bytes())));
  const Framing framing{start, in.U32(), in.U32(), start - in.U64()};
  if (!framing.Valid()) return Fail(fmt::format("its pages have {} bytes", framing.page_bytes));
  // `wal` is free until the last step.
  const Room flat(wal.size());
  const MutableBytes rest = lifted ? wal.first(rest_bytes) : flat.bytes();
  TRY(packing::ReadTables(in, lifted, rest));
  if (!in.rest().empty()) return Fail("bytes follow its last table");
  if (lifted) TRY(packing::Restore(framing.first_record, coded, rest, flat.bytes()));
  packing::Unflatten(framing, flat.bytes(), wal);
  return {};
}

struct Tabulated {
  Bytes packed;
  Scratch<Payload> payload;
};

// It checks all of our own steps. zstd is trusted, as it is for a frame that has nothing else.
bool UnpacksTo(const Tabulated& tables, Lsn start, ByteView wal) {
  const Room room(wal.size());
  const MutableBytes again = room.bytes();
  if (Unpack(tables.packed, start, again, tables.payload->bytes) &&
      std::equal(wal.begin(), wal.end(), again.begin()))
    return true;
  static std::once_flag once;
  std::call_once(once, [&] {
    spdlog::error(
        "the {} bytes of WAL at {} did not survive packing, so they are sent with zstd alone. "
        "No data is harmed. Please report this bug",
        wal.size(), FormatLsn(start));
  });
  return false;
}

Result<Tabulated> Tabulate(const WalLayout& layout, Lsn start, ByteView wal, Effort effort) {
  if (!Framing{start, layout.page_bytes}.Valid()) return Fail("the pages are too small");
  const Room room(wal.size());
  const MutableBytes flat = room.bytes();
  const Framing framing = packing::Flatten(layout, start, wal, flat);

  const size_t body_bytes = framing.BodyBytes(flat.size());
  const bool hard = effort == Effort::kHard;
  Bytes packed{hard ? kLifted : kTables};
  ByteView rest = flat;
  if (hard) {
    Bytes coded;
    rest = flat.first(packing::Lift(framing.first_record, body_bytes, flat, coded));
    ByteWriter(packed).U32(rest.size());
    ByteWriter(packed).Sized(coded);
  }

  Scratch<Payload> scratch;
  Payload& payload = *scratch;
  payload.bytes.clear();
  payload.block_ends.clear();
  payload.cheap_bytes = 0;
  payload.own_block_bytes = hard ? kHardBlockBytes : kQuickBlockBytes;
  ByteWriter out(payload.bytes);
  out.U32(framing.page_bytes);
  out.U32(framing.first_record);
  out.U64(start - framing.first_link);
  TRY(packing::WriteTables(packing::MakePlan(rest, framing.first_record, flat.size() - body_bytes), rest,
                           hard, payload));
  if (payload.bytes.size() > MaxPayload(wal.size())) return Fail("the tables are too large");
  payload.EndBlock();
  TRY(CompressBlocks(payload, packed));
  return Tabulated{std::move(packed), std::move(scratch)};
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

// A checkpoint at the peak load writes some 230 MB/s, which is 500 Mbit/s when packed quickly and sent in
// waves.
Effort EffortFor(double link_mbit_s) { return link_mbit_s < 500 ? Effort::kHard : Effort::kQuick; }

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

Result<Bytes> PackAsTables(const WalLayout& layout, Lsn start, ByteView wal, Effort effort) {
  return TRY(Tabulate(layout, start, wal, effort)).packed;
}

Bytes PackWal(const WalLayout& layout, Lsn start, ByteView wal, Effort effort) {
  Result<Tabulated> quick = Tabulate(layout, start, wal, Effort::kQuick);
  if (!quick) return PackPlain(wal);
  std::optional<Tabulated> lifted;
  if (effort == Effort::kHard) {
    // Where many tags are scanned at the same times, zstd finds one leaf again in the next, and tables win.
    Result<Tabulated> tried = Tabulate(layout, start, wal, effort);
    if (tried && tried->packed.size() < quick->packed.size()) lifted.emplace(std::move(*tried));
  }
  Tabulated& tables = lifted ? *lifted : *quick;
  const size_t size = tables.packed.size();
  // zstd alone pays more than a cheap row's cost for its CRC, its link and its matches.
  const bool mostly_cheap = quick->payload->cheap_bytes > wal.size() / 4 * 3;
  if (size > PackedBound(wal.size()) || (!mostly_cheap && PlainMayWin(wal, size))) {
    Bytes plain = PackPlain(wal);
    if (plain.size() <= size) return plain;
  }
  // Nothing sent through a diode can be asked for again, so a bug in packing must not reach a mirror.
  if (!UnpacksTo(tables, start, wal)) return PackPlain(wal);
  return std::move(tables.packed);
}

Result<Bytes> UnpackWal(ByteView packed, Lsn start, size_t size) {
  Bytes wal(size);
  if (const Result<> done = Unpack(packed, start, wal); !done) {
    return Fail(fmt::format("the packed WAL at {} is malformed: {}", FormatLsn(start), done.error().message));
  }
  return wal;
}

}  // namespace pgdiode
