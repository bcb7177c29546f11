#include "past/vault/data_files.h"

#include "pagestore/file_name.h"
#include "past/vault/page_group.h"

namespace pgdiode::vault {
namespace {

using Block = SealedReader::Block;

constexpr uint8_t kOfStandby = 1;  // A data file's trailer is this byte, or empty.

std::optional<Block> UnpackGroup(const Block& block) {
  std::optional<Bytes> pages = ParsePageGroup(block.content);
  return pages ? std::optional(Block{std::move(*pages), block.next}) : std::nullopt;
}

// Its signature was checked when it was stored. Since then the seal vouches for it, as for any other page.
std::optional<Block> UnpackFrame(const Block& block) {
  const std::optional<Frame> frame = Frame::Parse(block.content);
  if (!frame) return std::nullopt;
  auto opened = frame->Open();
  return opened ? std::optional(Block{std::move(opened->content), block.next}) : std::nullopt;
}

}  // namespace

bool IsOfStandby(const Period& period, DataId id) {
  const Result<SealedReader> file = SealedReader::Open(period, DataName(id));
  return file && file->ReadTrailer() == Bytes{kOfStandby};
}

Result<BlockAddress> DataWriter::Add(ByteView content, uint32_t items, Compression compression) {
  if (file_ && file_->size() >= file_bytes_) TRY(FinishFile());
  if (!file_) {
    files_.emplace_back(FreshNumber(), 0);
    file_ = TRY(SealedWriter::Create(period_, DataName(files_.back().first)));
  }
  files_.back().second += items;
  return BlockAddress{files_.back().first, TRY(file_->Add(content, compression))};
}

Result<> DataWriter::FinishFile() {
  if (file_) TRY(file_->Finish(signed_copy_ ? Bytes() : Bytes{kOfStandby}));
  file_.reset();
  return {};
}

template <typename Value, typename Parse>
Result<std::shared_ptr<const Value>> DataReader::Load(Recent<BlockAddress, Value>& cache,
                                                      const BlockAddress& address, Parse parse) {
  return cache.Get(address, [&]() -> Result<Value> {
    const auto file =
        TRY(files_.Get(address.file, [&] { return SealedReader::Open(period_, DataName(address.file)); }));
    std::optional<Value> value = parse(TRY(file->Read(address.offset)));
    if (!value) return file->Malformed();
    return std::move(*value);
  });
}

Result<std::shared_ptr<const PieceList>> DataReader::Pieces(const SnapshotFile& file) {
  return Load(pieces_, file.pieces, [](const Block& block) { return ParsePieceList(block.content); });
}

Result<std::shared_ptr<const PageList>> DataReader::Pages(const SnapshotFile& file, uint64_t piece) {
  const auto pieces = TRY(Pieces(file));
  if (piece >= pieces->size()) return std::make_shared<const PageList>();
  return Load(lists_, (*pieces)[piece], [](const Block& block) { return PageList::Parse(block.content); });
}

Result<> DataReader::ReadPage(PageAddress address, MutableBytes out) {
  while (!out.empty()) {
    const auto block = TRY(address.kind == PageAddress::kInGroup ? Load(groups_, address.block, UnpackGroup)
                                                                 : Load(frames_, address.block, UnpackFrame));
    if (address.at > block->content.size())
      return period_.Damaged(DataName(address.block.file), "lacks a page");
    const size_t size = std::min(out.size(), block->content.size() - address.at);
    std::ranges::copy(ByteView(block->content).subspan(address.at, size), out.begin());
    out = out.subspan(size);
    address.block.offset = block->next;
    address.at = 0;
  }
  return {};
}

Result<> DataReader::Read(const std::string& path, const SnapshotFile& file, uint64_t offset,
                          MutableBytes out) {
  const uint32_t first_block = FileName::Of(path).segment * kPagesPerSegment;
  std::shared_ptr<const PageList> list;
  std::array<uint8_t, kPageBytes> buffer;
  while (!out.empty()) {
    const size_t in_piece = offset % CopyPiece::kBytes;
    if (!list || in_piece == 0) list = TRY(Pages(file, offset / CopyPiece::kBytes));
    if (in_piece >= list->bytes) return Fail(fmt::format("the snapshot's {} has no byte {}", path, offset));
    const size_t in_page = offset % kPageBytes;
    const PageAddress& address = list->pages[in_piece / kPageBytes].address;
    const MutableBytes page(buffer.data(), std::min(kPageBytes, list->bytes - (in_piece - in_page)));
    TRY(ReadPage(address, page));
    if (address.kind == PageAddress::kInFrameUnsummed && page.size() == kPageBytes)
      SetChecksum(page, first_block + offset / kPageBytes);
    const size_t size = std::min(out.size(), page.size() - in_page);
    std::ranges::copy(page.subspan(in_page, size), out.begin());
    out = out.subspan(size);
    offset += size;
  }
  return {};
}

}  // namespace pgdiode::vault
