#include "past/vault/snapshot_writer.h"

#include "pagestore/take_in.h"
#include "past/vault/page_group.h"
#include "pgformat/native.h"

namespace pgdiode::vault {
namespace {

// By then, most pages that will soon change again have done so.
constexpr Duration kSettled = 24h;

// A few lasting pages would keep a whole data file from expiring, so they move out once half of it is unused.
std::set<DataId> FilesToRetire(const Snapshot& parent, const SnapshotWriter::Options& options) {
  std::map<DataId, uint64_t> used;
  for (const auto& [path, file] : parent.index.files) {
    for (const auto& [id, items] : file.items) used[id] += items;
  }
  std::set<DataId> retired = options.damaged;
  for (const auto& [id, file] : parent.summary.data) {
    if (2 * used[id] < file.items && options.age - file.age >= kSettled) retired.insert(id);
  }
  return retired;
}

// Every index keeps some special space at a page's end.
bool IsTablePage(ByteView page) {
  constexpr size_t kSpecialOffset = 16;  // Of pd_special, in storage/bufpage.h.
  return LoadNative<uint16_t>(page, kSpecialOffset) == kPageBytes;
}

// The plant's page and the mirror's differ in hints and free space, which the mask leaves out. A page with a
// bad checksum must never stand in for a sound one.
//
// Only a table's page is masked. Its hints tell how the transactions that it names have ended, and so stay
// true. An index's mark on a dead entry does not: a later row can have the same key and address.
auto DigestOf(ByteView page, uint32_t block, bool main_fork) {
  std::array<uint8_t, kPageBytes> masked;
  const bool has_mask = main_fork && page.size() == kPageBytes && IsTablePage(page) &&
                        StateOfPage(page, block) == PageState::kSound && MaskPage(page, block, masked);
  Sha256 hash;
  hash.Add(std::array<uint8_t, 2>{has_mask, has_mask && IsAllVisible(page)});
  hash.Add(has_mask ? masked : page);
  decltype(PageList::Page::digest) digest;
  std::copy_n(hash.value().begin(), digest.size(), digest.begin());
  return digest;
}

// The digest of a table's page leaves out its LSN. If the page has changed since `start`, replay would apply
// those changes again to a like page with an older LSN, and the WAL may have no image of it first.
bool IsAheadOf(ByteView page, Lsn start) {
  return page.size() == kPageBytes && IsTablePage(page) && PageLsn(page) > start;
}

ByteView PageOf(const CopyPiece& piece, size_t page) {
  const ByteView rest = ByteView(piece.bytes).subspan(page * kPageBytes);
  return rest.first(std::min(kPageBytes, rest.size()));
}

}  // namespace

SnapshotWriter::SnapshotWriter(const Period& period, Snapshot parent, Lsn start, const Options& options)
    : parent_(std::move(parent)),
      start_(start),
      age_(options.age),
      retired_(FilesToRetire(parent_, options)),
      reader_(period),
      changed_(period, options.file_bytes, options.signed_copy),
      moved_(period, options.file_bytes, options.signed_copy) {}

bool SnapshotWriter::Keep(const std::string& path, const FileStamp& stamp) {
  const auto old = parent_.index.files.find(path);
  if (old == parent_.index.files.end() || stamp.changed_ns == 0 || old->second.stamp != stamp) return false;
  for (const auto& [id, items] : old->second.items) {
    if (retired_.contains(id)) return false;
  }
  index_.files.insert(*old);
  return true;
}

Result<> SnapshotWriter::StorePages(DataWriter& writer, const CopyPiece& piece, std::span<const size_t> pages,
                                    PageList& list) {
  while (!pages.empty()) {
    const std::span<const size_t> members = pages.first(std::min(pages.size(), kPagesPerGroup));
    pages = pages.subspan(members.size());
    Bytes group;
    for (const size_t page : members) ByteWriter(group).Raw(PageOf(piece, page));
    PageAddress address{TRY(writer.Add(EncodePageGroup(group), members.size()))};
    for (const size_t page : members) {
      list.pages[page].address = address;
      address.at += kPageBytes;
    }
  }
  return {};
}

Result<std::optional<PageList>> SnapshotWriter::BeginPiece(const CopyPiece& piece, const FileStamp& stamp) {
  const auto parent = parent_.index.files.find(piece.path);
  if (piece.index == 0 && (piece.path != path_ || !pieces_.empty())) {
    TRY(EndFile());
    path_ = piece.path;
    file_ = {stamp};
    if (parent != parent_.index.files.end()) {
      if (const auto pieces = reader_.Pieces(parent->second)) parent_pieces_ = **pieces;
    }
  }
  if (piece.path != path_ || piece.index != pieces_.size() || piece.file_bytes != file_.stamp.bytes)
    return Fail(fmt::format("MiB {} of {} is out of order", piece.index, piece.path));

  std::optional<PageList> old;
  if (piece.index < parent_pieces_.size()) {
    if (const auto pages = reader_.Pages(parent->second, piece.index)) old = **pages;
  }
  return old;
}

void SnapshotWriter::EndPiece(const BlockAddress& address, const PageList& list) {
  pieces_.push_back(address);
  ++file_.items[address.file];
  for (const PageList::Page& page : list.pages) ++file_.items[page.address.block.file];
}

Result<bool> SnapshotWriter::KeepPiece(const CopyPiece& piece, const FileStamp& stamp) {
  const std::optional<PageList> old = TRY(BeginPiece(piece, stamp));
  if (!old || old->bytes != piece.size() || stamp.inode == 0 ||
      parent_.index.files.at(piece.path).stamp.inode != stamp.inode ||
      !MayShare(parent_pieces_[piece.index]) ||
      !std::ranges::all_of(old->pages, [&](const auto& page) { return MayShare(page.address.block); })) {
    return false;
  }
  // The stamp may cover writes from after this snapshot's start, which the parent's piece lacks.
  file_.stamp.changed_ns = 0;
  EndPiece(parent_pieces_[piece.index], *old);
  return true;
}

// Whatever cannot be read of the parent is stored afresh.
Result<> SnapshotWriter::Put(const CopyPiece& piece, const FileStamp& stamp, const Locate& locate) {
  CHECK(piece.left_out.none() && piece.bytes.size() == piece.size());
  const std::optional<PageList> old = TRY(BeginPiece(piece, stamp));
  PageList list{static_cast<uint32_t>(piece.size())};
  std::vector<size_t> changed;
  std::vector<size_t> moved;
  const bool main_fork = IsMainFork(piece.path);
  const uint32_t first_block = piece.first_block();
  for (size_t i = 0; i * kPageBytes < piece.size(); ++i) {
    const ByteView bytes = PageOf(piece, i);
    PageList::Page& page = list.pages.emplace_back();
    page.digest = DigestOf(bytes, first_block + i, main_fork);
    const bool same = old && i < old->pages.size() && old->pages[i].digest == page.digest &&
                      !(main_fork && IsAheadOf(bytes, start_));
    if (const auto stored = locate ? locate(i * kPageBytes, bytes.size()) : std::nullopt) {
      page.address = *stored;
    } else if (same && MayShare(old->pages[i].address.block)) {
      page.address = old->pages[i].address;
    } else {
      (same ? moved : changed).push_back(i);
    }
  }
  TRY(StorePages(changed_, piece, changed, list));
  TRY(StorePages(moved_, piece, moved, list));

  const bool shared = old == list && MayShare(parent_pieces_[piece.index]);
  DataWriter& writer = changed.empty() && !moved.empty() ? moved_ : changed_;
  EndPiece(shared ? parent_pieces_[piece.index] : TRY(writer.Add(list.Encode(), 1)), list);
  return {};
}

Result<> SnapshotWriter::EndFile() {
  if (path_.empty()) return {};
  if (pieces_.size() * CopyPiece::kBytes < file_.stamp.bytes) {
    incomplete_.insert(path_);
    while (pieces_.size() < parent_pieces_.size()) pieces_.push_back(parent_pieces_[pieces_.size()]);
  }
  const auto parent = parent_.index.files.find(path_);
  const bool shared = !pieces_.empty() && pieces_ == parent_pieces_ && MayShare(parent->second.pieces);
  file_.pieces = shared ? parent->second.pieces : TRY(changed_.Add(EncodePieceList(pieces_), 1));
  ++file_.items[file_.pieces.file];
  index_.files[std::exchange(path_, {})] = std::exchange(file_, {});
  pieces_.clear();
  parent_pieces_.clear();
  return {};
}

Result<> SnapshotWriter::FinishData() {
  TRY(EndFile());
  TRY(changed_.FinishFile());
  return moved_.FinishFile();
}

Result<Snapshot> SnapshotWriter::Interrupt() {
  TRY(FinishData());
  Snapshot snapshot{parent_.summary, std::move(index_)};
  snapshot.index.files.insert(parent_.index.files.begin(), parent_.index.files.end());
  for (const auto& [id, items] : changed_.files()) snapshot.summary.data[id] = {items, age_};
  return snapshot;
}

Result<Snapshot> SnapshotWriter::Finish(const CopyListing& listing, const DataWriter* frames) {
  TRY(FinishData());
  Snapshot snapshot{{age_}, {listing.directories}};
  std::map<DataId, SnapshotSummary::DataFile> known = parent_.summary.data;
  for (const DataWriter* writer : {&changed_, &moved_}) {
    for (const auto& [id, items] : writer->files()) known[id] = {items, age_};
  }
  if (frames != nullptr) {
    for (const auto& [id, items] : frames->files()) {
      snapshot.summary.data[id] = known[id] = {items, age_};
      snapshot.summary.frames.push_back(id);
    }
  }
  std::map<std::string, uint64_t> sizes = listing.files;
  for (const std::string& path : HiddenSegments(listing.files)) sizes.erase(path);
  for (const auto& [path, size] : sizes) {
    const auto file = index_.files.find(path);
    if (file == index_.files.end() || file->second.stamp.bytes != size || incomplete_.contains(path))
      return Fail(fmt::format("the base backup lacks part of {}", path));
    for (const auto& [id, items] : file->second.items) snapshot.summary.data[id] = known[id];
    snapshot.index.files.insert(index_.files.extract(file));
  }
  return snapshot;
}

Result<Bytes> SnapshotWriter::ReadParent(const CopyPiece& piece) {
  const auto parent = parent_.index.files.find(piece.path);
  if (parent == parent_.index.files.end()) return Bytes();
  Bytes bytes(std::min<size_t>(piece.size(), TRY(reader_.Pages(parent->second, piece.index))->bytes));
  TRY(reader_.Read(piece.path, parent->second, piece.offset(), bytes));
  return bytes;
}

Result<CopyListing> StorePass(const PassPlan& plan, const ChangedPieces* changed, const PieceReader& read,
                              SnapshotWriter& writer) {
  CopyListing listing{.directories = plan.directories};
  for (const auto& [path, file] : plan.files) {
    bool present = true;
    const uint64_t bytes = writer.Keep(path, file.stamp) ? 0 : std::max<uint64_t>(file.bytes, 1);
    for (CopyPiece piece{path, file.bytes}; present && piece.offset() < bytes; ++piece.index) {
      const bool same = changed != nullptr && !changed->MayHaveChanged(path, piece.index);
      if (same && TRY(writer.KeepPiece(piece, file.stamp))) continue;
      present = TRY(read(piece));
      piece.bytes.resize(piece.size());  // The WAL cuts or extends the file again.
      if (present) TRY(writer.Put(piece, file.stamp));
    }
    if (present) listing.files[path] = file.bytes;
  }
  return listing;
}

}  // namespace pgdiode::vault
