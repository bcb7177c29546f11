#include "past/vault/sealed_file.h"

#include <zstd.h>

#include "base/crypto/aead.h"
#include "base/owned.h"
#include "base/scratch.h"

namespace pgdiode::vault {
namespace {

constexpr std::string_view kMagic = "PGDVAULT";
constexpr size_t kNumberBytes = 4;
constexpr size_t kMaxBlockBytes = 256 << 20;  // The list of a snapshot of two million files.
constexpr int kZstdLevel = 3;

struct ZstdContexts {
  Owned<ZSTD_CCtx, ZSTD_freeCCtx> compressor{ZSTD_createCCtx()};
  Owned<ZSTD_DCtx, ZSTD_freeDCtx> decompressor{ZSTD_createDCtx()};
};

uint8_t LatestVersion(const std::string& name) {
  return name.ends_with(kSnapshotSuffix) ? kFormatVersion : 1;
}

// The key depends on the version, so that no edit of a header can make an old file pass for a new one.
Secret FileKey(const Secret& seal, const Period& period, const std::string& name, uint8_t version,
               ByteView salt) {
  const std::string info = fmt::format("pgdiode vault {}/{}", period.name(), name);
  return seal.Derive(version == 1 ? info : fmt::format("{} {}", info, version), salt);
}

template <typename T>
Result<T> OrUnreadable(Result<T> outcome) {
  if (outcome) return outcome;
  return Fail(Error{outcome.error().message,
                    "check the disk and that file's owner, or put the file back from a copy of the vault",
                    kVaultUnreadable});
}

// The method, and then the content.
Bytes Compress(ByteView content, Compression compression) {
  Bytes packed{static_cast<uint8_t>(compression)};
  if (compression == Compression::kNone) {
    ByteWriter(packed).Raw(content);
    return packed;
  }
  packed.resize(1 + ZSTD_compressBound(content.size()));
  const size_t size = ZSTD_compressCCtx(Scratch<ZstdContexts>()->compressor.get(), &packed[1],
                                        packed.size() - 1, content.data(), content.size(), kZstdLevel);
  CHECK(!ZSTD_isError(size));
  packed.resize(1 + size);
  return packed;
}

std::optional<Bytes> Decompress(ByteView packed) {
  const auto compression = static_cast<Compression>(packed[0]);
  packed = packed.subspan(1);
  if (compression == Compression::kNone) return Bytes(packed.begin(), packed.end());
  const uint64_t size = ZSTD_getFrameContentSize(packed.data(), packed.size());  // An error reads as huge.
  if (compression != Compression::kZstd || size > kMaxBlockBytes) return std::nullopt;
  Bytes content(size);
  const size_t got = ZSTD_decompressDCtx(Scratch<ZstdContexts>()->decompressor.get(), content.data(), size,
                                         packed.data(), packed.size());
  return got == size ? std::optional(std::move(content)) : std::nullopt;
}

}  // namespace

Result<SealedWriter> SealedWriter::Create(const Period& period, const std::string& name, const char* suffix) {
  const std::vector<KeyRing::Key> seals = period.store().keys.seals.keys();
  if (seals.empty()) {
    return Fail("the key file has no export key, with which a vault is sealed",
                "write it again with `pgdiode keys reissue`");
  }
  const KeyRing::Key& newest = seals.back();
  const Secret salt = Secret::Random();
  SealedWriter writer(period, name, suffix,
                      FileKey(newest.secret, period, name, LatestVersion(name), salt.bytes()));
  TRY(period.disk().MakeDirectories(writer.path_.parent_path()));
  if (period.disk().Exists(writer.draft_)) TRY(period.disk().Remove(writer.draft_));
  writer.file_ = TRY(period.disk().Open(writer.draft_, Disk::Mode::kWrite));

  Bytes header;
  ByteWriter out(header);
  out.Raw(AsBytes(kMagic));
  out.U8(LatestVersion(name));
  out.U32(newest.tag);
  out.Raw(salt.bytes());
  out.U32(Crc32c(header));
  TRY(writer.Append(header));
  return writer;
}

Result<Bytes> SealedWriter::Seal(ByteView content, Compression compression, bool trailer) const {
  if (content.size() > kMaxBlockBytes)
    return Fail(fmt::format("a block of {} would take over {} bytes", path_.string(), kMaxBlockBytes));
  const Bytes plain = Compress(content, compression);
  Bytes block;
  ByteWriter(block).U32(plain.size() + Aead::kTagSize);
  block.resize(kNumberBytes + plain.size() + Aead::kTagSize);
  Aead(key_).Seal(size_, Bytes{trailer}, plain, MutableBytes(block).subspan(kNumberBytes));
  return block;
}

Result<> SealedWriter::Append(ByteView bytes) {
  CHECK(file_ != nullptr && bytes.size() <= UINT32_MAX - size_);
  std::shared_ptr<File> file = std::exchange(file_, nullptr);
  if (store_.reserve) TRY(store_.reserve(bytes.size()));
  TRY(file->Write(size_, bytes));
  size_ += bytes.size();
  if (store_.finished) sum_.Add(bytes);
  file_ = std::move(file);
  return {};
}

Result<uint32_t> SealedWriter::Add(ByteView content, Compression compression) {
  const uint32_t offset = size_;
  TRY(Append(TRY(Seal(content, compression, false))));
  return offset;
}

Result<> SealedWriter::Sync() {
  TRY(file_->Sync());
  return std::exchange(name_synced_, true) ? Result<>() : store_.disk->SyncDirectory(path_.parent_path());
}

Result<> SealedWriter::Finish(ByteView trailer) {
  Bytes end = TRY(Seal(trailer, Compression::kZstd, true));
  ByteWriter(end).U32(size_);
  TRY(Append(end));
  TRY(file_->Sync());
  // First, since a crash must leave no file in place whose sum is unlisted.
  if (store_.finished) store_.finished(path_.lexically_relative(store_.directory), sum_.value());
  TRY(store_.disk->Rename(draft_, path_));
  return store_.disk->SyncDirectory(path_.parent_path());
}

Result<SealedReader> SealedReader::Open(const Period& period, const std::string& name, const char* suffix) {
  const std::string stored = name + suffix;
  const Path path = period.PathOf(stored);
  const auto opened = period.disk().Open(path, Disk::Mode::kRead);
  if (!opened && !period.disk().Exists(path)) return period.Damaged(stored, "is missing");
  const std::shared_ptr<File> file = TRY(OrUnreadable(opened));
  Bytes header(kFirstBlock);
  TRY(OrUnreadable(file->Read(0, header)));
  ByteReader in(header);
  const std::string_view magic = AsText(in.Raw(kMagic.size()));
  const uint8_t version = in.U8();
  const KeyId tag = in.U32();
  const ByteView salt = in.Raw(Secret::kSize);
  if (magic != kMagic || in.U32() != Crc32c(ByteView(header).first(kFirstBlock - kNumberBytes)))
    return period.Damaged(stored, "is damaged in its header");
  if (version > LatestVersion(name)) {
    return Fail(fmt::format("{} has version {} of the vault's format, and this release reads version {}",
                            path.string(), version, LatestVersion(name)),
                "upgrade pgdiode");
  }
  const std::optional<Secret> seal = period.store().keys.seals.Find(tag);
  if (!seal) {
    return Fail(fmt::format("{} is sealed with a key that the key file lacks", path.string()),
                "use the latest key file of the historian whose vault this is");
  }
  return SealedReader(period, stored, FileKey(*seal, period, name, version, salt), file,
                      TRY(OrUnreadable(file->Size())), version);
}

Result<uint32_t> SealedReader::ReadNumber(uint64_t offset) const {
  std::array<uint8_t, kNumberBytes> bytes{};
  TRY(OrUnreadable(file_->Read(offset, bytes)));
  return ByteReader(bytes).U32();
}

Result<SealedReader::Block> SealedReader::Unseal(uint32_t offset, bool trailer) const {
  const auto damaged = [&] {
    return period_.Damaged(name_, trailer ? "is cut short, or damaged at its end"
                                          : fmt::format("is damaged at byte {}", offset));
  };
  const uint64_t size = TRY(ReadNumber(offset));
  const uint64_t next = offset + kNumberBytes + size;
  const bool fits = trailer ? next + kNumberBytes == size_ : next <= size_;
  if (size <= Aead::kTagSize || !fits || next > UINT32_MAX) return damaged();
  Bytes sealed(size);
  TRY(OrUnreadable(file_->Read(offset + kNumberBytes, sealed)));
  Bytes plain(size - Aead::kTagSize);
  if (!Aead(key_).Open(offset, Bytes{trailer}, sealed, plain)) return damaged();
  std::optional<Bytes> content = Decompress(plain);
  if (!content) return Malformed();
  return Block{std::move(*content), static_cast<uint32_t>(next)};
}

Result<Bytes> SealedReader::ReadTrailer() const {
  return TRY(Unseal(TRY(ReadNumber(size_ - kNumberBytes)), true)).content;
}

Result<> SealedReader::ForEachBlock(const std::function<Result<>(const Block&)>& visit) const {
  const uint32_t trailer = TRY(ReadNumber(size_ - kNumberBytes));
  for (uint32_t offset = kFirstBlock; offset != trailer;) {
    const Block block = TRY(Read(offset));
    TRY(visit(block));
    offset = block.next;
  }
  TRY(ReadTrailer());  // It proves that the blocks did not end early.
  return {};
}

}  // namespace pgdiode::vault
