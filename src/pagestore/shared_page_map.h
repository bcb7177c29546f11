// The standby's library includes this too, and links with nothing but the C library. So all of it is inline.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <charconv>
#include <cstdio>
#include <cstring>
#include <optional>
#include <span>
#include <string_view>

#include "pagestore/failed_record.h"
#include "pagestore/page_seal.h"
#include "pagestore/page_tag.h"
#include "pagestore/waypoint_board.h"
#include "pagestore/write_marks.h"

namespace pgdiode {

// One postmaster's index to the page map, by which it verifies each page that it reads. The page must be what
// it last wrote there, or else have the tag that the mirror has published. A page that was cut off, or was
// never part of its file, must be zeros. Of any other page it knows nothing, and passes whatever comes. Most
// tags and marks are in blocks of the file, which a BlockReader fetches.
//
// It lies in memory that the mirror shares with all processes of that server, begins as zeros, and takes
// memory only where it is used. Nobody waits for anybody, so any process may freeze or die at any point.
// PostgreSQL itself never has two accesses to one page under way, nor one to a page that it is cutting off.
class PageLedger {
 public:
  // The descriptor under which the server inherits it, and the name of its file.
  static constexpr int kFd = 6;
  static constexpr const char* kName = "pgdiode-page-map";
  static constexpr uint32_t kMaxFiles = WriteMarks::kMaxFiles;  // Of relations.
  static constexpr uint32_t kSlruPages = 32;                    // In an SLRU segment.
  using Name = std::array<char, 96>;

  // Nothing is known through one whose file has been removed, even if another now has that path.
  struct File {
    uint32_t number = 0;      // 0 for none.
    uint32_t generation = 0;  // Of an SLRU segment, the digits of its name that its number leaves out.
    explicit operator bool() const { return number != 0; }
    bool operator==(const File&) const = default;
  };
  // Paths are from the data directory.
  File Find(std::string_view path) const {
    if (!IsRelation(path)) return FindSlru(path);
    for (;;) {
      const uint32_t removals = removals_;
      File file;
      uint32_t number = chains_[Hash(path) % chains_.size()];
      for (; number != 0 && !file && removals_ == removals; number = records_[number - 1].next) {
        if (records_[number - 1].path.data() == path) file = {number, records_[number - 1].generation};
      }
      // Otherwise a record on the way may have moved to another chain.
      if (removals_ == removals) return file;
    }
  }

  // These two are for one process at a time: the mirror, and from the server's start on, its replay. A file
  // must be added before the server can open it, and only the mirror may give it pages.
  File Add(std::string_view path, uint32_t pages = 0) {
    if (!IsRelation(path) || Find(path) || IsFull()) return {};
    const uint32_t number = free_ != 0 ? free_ : ++used_;
    Record& record = records_[number - 1];
    if (free_ != 0) free_ = record.next;
    record.path = {};
    std::ranges::copy(path, record.path.begin());
    record.is_map = path.find("_vm", path.rfind('/')) != std::string_view::npos;
    record.is_filenode_map = path.ends_with(kFilenodeMap);
    record.segment = 0;
    if (const size_t dot = path.find('.', path.rfind('/')); dot != std::string_view::npos)
      std::from_chars(path.begin() + dot + 1, path.end(), record.segment);
    record.pages = record.tagged_pages = std::min(pages, kFilePages);
    std::atomic<uint32_t>& chain = chains_[Hash(path) % chains_.size()];
    record.next = chain.load();
    chain = number;
    return {number, record.generation};
  }
  // Call before the file goes. Any process may remove an SLRU segment.
  void Remove(File file) {
    Cut(file, 0);
    if (!IsLive(file) || IsSlru(file)) return;
    Record& record = records_[file.number - 1];
    std::atomic<uint32_t>* link = &chains_[Hash(record.path.data()) % chains_.size()];
    while (*link != file.number) link = &records_[*link - 1].next;
    *link = record.next.load();
    ++removals_;
    ++record.generation;
    record.has_chunks = false;
    record.next = free_;
    free_ = file.number;
  }
  bool IsFull() const { return free_ == 0 && used_ == kMaxFiles; }

  // With this, the page may instead have any LSN after the redo point.
  static constexpr PageTag kOrUnsettled = kNotAllVisible;

  // A map's page keeps its LSN as bits are cleared, so its tag covers its checksum too.
  static PageTag TagOfMap(const char* bytes) { return TagOfLsn(Hash({bytes, kHeadBytes})); }

  // At any time, for bytes that were read from an SLRU's file and verified. If the server has ever begun to
  // write or cut that page, they may be out of date, and do not count.
  void PublishSlru(File file, uint32_t page, const char* bytes) {
    Mark unwritten = kUnwritten;
    if (std::atomic<Mark>* mark = IsSlru(file) ? DirectMark(file, page) : nullptr)
      mark->compare_exchange_strong(unwritten, MarkOf(file, bytes));
  }

  // For the mirror, at any time. The DigestOfLog() that an old SLRU segment had at the server's start, or
  // nothing to take that back.
  void ExpectDigest(File file, std::optional<uint32_t> digest) {
    if (IsSlru(file)) digests_[file.number - kMaxFiles - 1] = digest ? uint64_t{1} << 32 | *digest : 0;
  }
  // That digest, until any page of the segment has been verified, written or cut.
  std::optional<uint32_t> PendingDigest(File file) const {
    const uint64_t digest = IsSlru(file) ? digests_[file.number - kMaxFiles - 1].load() : 0;
    const auto is_unwritten = [](const std::atomic<Mark>& mark) { return mark == kUnwritten; };
    if (digest == 0 || !std::ranges::all_of(slrus_[file.number - kMaxFiles - 1], is_unwritten))
      return std::nullopt;
    return static_cast<uint32_t>(digest);
  }

  // A write lies between these two. Without the second, nothing is known of the page. If the first fails,
  // there is no room for its mark, and it must not be written.
  bool BeginWrite(File file, uint32_t page) { return Note(file, page, kUnknown); }
  void EndWrite(File file, uint32_t page, const char* bytes) {
    Note(file, page, MarkOf(file, bytes));
    if (!IsLive(file) || IsSlru(file) || page >= kFilePages) return;
    std::atomic<uint32_t>& pages = records_[file.number - 1].pages;
    for (uint32_t before = pages; before <= page && !pages.compare_exchange_weak(before, page + 1);) {
    }
  }
  // Call before the file is cut to so many pages.
  void Cut(File file, uint32_t pages) {
    if (!IsLive(file)) return;
    if (IsSlru(file)) {
      for (uint32_t page = pages; page < kSlruPages; ++page) *DirectMark(file, page) = kUnknown;
      return;
    }
    Record& record = records_[file.number - 1];
    if (pages < record.pages) record.pages = pages;
    if (pages < record.tagged_pages) record.tagged_pages = pages;
    for (uint32_t page = pages; page < kFirstPages; ++page) record.first_written[page] = kUnwritten;
    if (!record.has_chunks) return;
    uint32_t page = pages;
    for (; page < kFilePages && page % WriteMarks::kChunkPages != 0; ++page) {
      if (written_.HasChunk(file.number - 1, page))
        Note(file, page, MarkOfBytes({kZeroHead.data(), kHeadBytes}));
    }
    for (; page < kFilePages; page += WriteMarks::kChunkPages) written_.ClearChunk(file.number - 1, page);
  }

  // Stands for what a page must be.
  using Mark = WriteMarks::Mark;
  // No page fits it. Its block of the page map is damaged or cannot be read, or with kNo, has yet to be.
  static constexpr Mark kUnreadable = 2;
  Mark Expected(File file, uint32_t page, BlockReader& reader,
                BlockReader::Wait wait = BlockReader::Wait::kYes) {
    if (!IsLive(file)) return kUnknown;
    Mark mark = kUnwritten;
    if (const std::atomic<Mark>* direct = DirectMark(file, page)) {
      mark = *direct;
    } else if (!IsSlru(file) && page < kFilePages && records_[file.number - 1].has_chunks) {
      mark = written_.Get(file.number - 1, page, reader, wait).value_or(kUnreadable);
    }
    if (mark == kUnwritten && !IsSlru(file)) {
      const std::optional<PageTag> tag = PublishedTag(records_[file.number - 1], page, reader, wait);
      mark = tag ? kTagged | *tag : kUnreadable;
    }
    return mark != kUnwritten && mark != (kTagged | kUnlearnedTag) && IsLive(file) ? mark : kUnknown;
  }
  // A pg_filenode.map counts as a relation's file with one page, of any length. It is read and written whole.
  static constexpr std::string_view kFilenodeMap = "/pg_filenode.map";
  bool IsFilenodeMap(File file) const {
    return file && !IsSlru(file) && records_[file.number - 1].is_filenode_map;
  }
  void NoteFilenodeMap(File file, std::string_view written) { Note(file, 0, MarkOfBytes(written)); }
  bool FitsFilenodeMap(File file, std::string_view bytes) const {
    const Record& record = records_[file.number - 1];
    Mark mark = record.first_written[0];
    if (mark == kUnwritten) mark = record.tagged_pages > 0 && record.published ? record.first : kUnknown;
    return mark == kUnknown || mark == MarkOfBytes(bytes) || !IsLive(file);
  }
  // A cache of the catalogs counts only under the value that this had when the cache was written. Each start
  // begins with another, and each removal of a cache moves it on.
  std::atomic<uint64_t>& cache_epoch() { return cache_epoch_; }
  // The counts of records that have been appended to the log of seals, and that have been synced.
  std::atomic<uint64_t>& seals_logged() { return seals_logged_; }
  std::atomic<uint64_t>& seals_synced() { return seals_synced_; }
  // Of a relation's file.
  const Name& PathOf(File file) const { return records_[file.number - 1].path; }

  // Has the disk fetch what Expected() will need, beside the page itself.
  void Prefetch(File file, uint32_t page, BlockReader& reader) {
    Expected(file, page, reader, BlockReader::Wait::kNo);
  }
  static bool IsTag(Mark mark) { return (mark & (kWritten | kTagged)) == kTagged; }
  bool Fits(File file, Mark mark, const char* bytes) const {
    if (!IsTag(mark)) return mark == kUnknown || mark == MarkOf(file, bytes);
    const auto tag = static_cast<PageTag>(mark & ~kOrUnsettled);
    if (IsMap(file)) return tag == TagOfMap(bytes);
    // PostgreSQL refuses any other page that begins so.
    if (memcmp(bytes, kZeroHead.data(), kHeadBytes) == 0) return tag == kZeroTag;
    const uint64_t lsn = page_layout::LsnOf(bytes);
    return tag == TagOfPage(lsn, bytes) || tag == TagOfLsn(lsn) || ((mark & kOrUnsettled) && lsn > settled_);
  }
  // The file is at least so long. A visibility map may lose any part of itself.
  uint32_t LeastPages(File file) const {
    if (IsSlru(file)) {
      uint32_t pages = kSlruPages;
      while (pages > 0 && !(slrus_[file.number - kMaxFiles - 1][pages - 1] & kWritten)) --pages;
      return pages;
    }
    const uint32_t pages =
        !file || IsMap(file) || IsFilenodeMap(file) ? 0 : records_[file.number - 1].pages.load();
    return IsLive(file) ? pages : 0;
  }
  static bool IsSlru(File file) { return file.number > kMaxFiles; }
  bool IsMap(File file) const { return file && !IsSlru(file) && records_[file.number - 1].is_map; }
  // Of a relation's file. A block counts from the start of the relation.
  uint32_t FirstBlock(File file) const { return records_[file.number - 1].segment * kFilePages; }

  // A MiB of a relation's file in which pages may be wrong, so that only replay can read those. Or all of a
  // visibility map, which then reads as empty.
  struct Withheld {
    static constexpr uint32_t kPages = 128, kMapFork = 2;

    Name path;                                                 // Replay may have yet to make that file.
    uint32_t tablespace, database, number, fork, first_block;  // As the server names its buffers.
    std::array<std::atomic<uint64_t>, kPages / 64> pages;
    std::atomic<uint64_t> evict_at, evicted_at;  // Buffers may hold its pages unless these are equal.
    std::atomic<uint64_t> exposed_at;     // By alerts(). An older transaction may have read one from there.
    std::atomic<uint64_t> exposed_until;  // By alerts(). An older session may have cached rows of one.

    bool Has(uint32_t index) const {
      return fork == kMapFork ? HasAny() : index < kPages && (pages[index / 64] >> index % 64 & 1);
    }
    bool HasAny() const { return (pages[0] | pages[1]) != 0; }
  };
  std::span<Withheld> withheld() { return {withheld_.data(), std::min<size_t>(pieces_, withheld_.size())}; }
  // For the mirror, which must fill it in before it gives it pages. Null if there is no room.
  Withheld* AddWithheld() {
    const uint32_t place = pieces_;
    return place < withheld_.size() ? (++pieces_, &withheld_[place]) : nullptr;
  }
  Withheld* FindWithheld(File file, uint32_t page) {
    const auto pieces = withheld();
    const auto found = std::ranges::find_if(pieces, [&](const Withheld& piece) {
      return piece.Has(page - piece.first_block % kFilePages) && !IsSlru(file) &&
             piece.path == records_[file.number - 1].path;
    });
    return found != pieces.end() ? &*found : nullptr;
  }
  // One of its pages is in the buffers, or is about to be.
  void Expose(Withheld& piece) {
    ++piece.evict_at;
    piece.exposed_at = ++alerts_;
  }
  // The buffers hold none of its pages. `evict_at` must have been read before that was established.
  void NoteEvicted(Withheld& piece, uint64_t evict_at) {
    piece.exposed_until = ++alerts_;
    piece.evicted_at = evict_at;
  }
  // Whether a page of a table or an index has been withheld at any time in this start.
  bool HasWithheldPages() {
    return std::ranges::any_of(withheld(),
                               [](const Withheld& piece) { return piece.fork != Withheld::kMapFork; });
  }
  // The WAL can bring a map's page whole, with no read.
  void EvictMapsAgain() {
    for (Withheld& piece : withheld()) piece.evict_at += piece.fork == Withheld::kMapFork;
  }
  uint64_t alerts() const { return alerts_; }
  // A map's page with no later LSN has no wrong bit, or is withheld.
  uint64_t maps_judged_to() const { return maps_judged_to_; }
  void NoteMapsJudged(uint64_t lsn) { maps_judged_to_ = lsn; }
  // For what every query may need.
  std::atomic<bool>& withholds_all() { return withholds_all_; }
  // The position of the stand-in checkpoint for which the mirror has prepared this start, or 0.
  uint64_t stand_in() const { return stand_in_; }
  // As in Manifest::Head.
  uint64_t map_only_after() const { return map_only_after_; }
  void set_map_only_after(uint64_t lsn) { map_only_after_ = lsn; }
  WaypointBoard& waypoints() { return waypoints_; }
  // The standby has started on files that are yet to be checked. Until their tags are published, a read of a
  // table's or an index's page waits, unless this start has written that page.
  std::atomic<bool>& awaits_tags() { return awaits_tags_; }
  bool MustAwaitTag(File file, uint32_t page, BlockReader& reader) {
    return awaits_tags_ && !IsSlru(file) && !IsMap(file) && Expected(file, page, reader) == kUnknown;
  }

  // The server has been refused a page. One that comes before the mirror has taken the last is dropped.
  struct Refusal {
    Name path;
    uint32_t page;
    Mark expected;  // 0 if the file as a whole was refused.
  };
  void Refuse(File file, uint32_t page, Mark expected) {
    if (Post empty = Post::kEmpty; !post_.compare_exchange_strong(empty, Post::kFilling)) return;
    refusal_ = {IsSlru(file) ? NameOfSlru(file) : records_[file.number - 1].path, page, expected};
    post_ = Post::kFull;
  }
  std::optional<Refusal> TakeRefusal() {
    if (post_ != Post::kFull) return std::nullopt;
    Refusal refusal = refusal_;
    refusal.path.back() = '\0';
    post_ = Post::kEmpty;
    return refusal;
  }

  // Replay sets it as it dies, and the mirror reads it afterwards.
  FailedRecord& failed_record() { return failed_record_; }

  // The server has read a relation's page with a wrong checksum. Only the latest of these are kept.
  void NoteBadPage(File file, uint32_t page) {
    bad_pages_[bad_pages_noted_++ % bad_pages_.size()] = uint64_t{file.number} << 32 | page;
  }

 private:
  friend class PageMapPublisher;
  static constexpr uint32_t kFilePages = WriteMarks::kFilePages, kSlruFiles = 1 << 18;
  static constexpr uint32_t kFirstPages = 32;  // Their marks are in the file's record.
  static constexpr uint32_t kBlockTags = BlockRef::kBytes / sizeof(PageTag);
  // From PostgreSQL 19 on, the names of members have 15 digits and never wrap around. The last seven tell
  // apart 64 TB of them. They come last in kSlrus, since they need more places.
  static constexpr uint32_t kLongMemberFiles = 1 << 28;
  static constexpr size_t kLongNameDigits = 15;
  static constexpr std::array<std::string_view, 6> kSlrus = {"pg_xact/",
                                                             "pg_subtrans/",
                                                             "pg_commit_ts/",
                                                             "pg_multixact/offsets/",
                                                             "pg_multixact/members/",
                                                             "pg_multixact/members/"};
  static constexpr uint32_t kLongMembers = kSlrus.size() - 1;
  static constexpr size_t kSlruPlaces = (kSlrus.size() - 1) * kSlruFiles + kLongMemberFiles;
  static constexpr Mark kUnwritten = 0, kUnknown = 1, kTagged = 1U << 30, kWritten = 1U << 31;
  // It has a relation's page's LSN and checksum, and PostgreSQL holds the rest against that checksum.
  static constexpr size_t kHeadBytes = 16;
  static constexpr std::array<char, kHeadBytes> kZeroHead{};

  // The tags of kBlockTags pages: a block of the file, or else so many in `tags_`, and then zeros.
  struct TagBlock {
    BlockRef stored;
    uint32_t first_tag, tags;
  };
  // Pages that replay will write or read again have this tag in place of their block's.
  struct TagRun {
    uint32_t first_page, end_page;
    PageTag tag;
  };
  struct Record {
    Name path;
    uint32_t segment;
    std::atomic<uint32_t> generation;
    std::atomic<uint32_t> next;  // In its chain, or among the free ones.
    std::atomic<uint32_t> pages;
    std::atomic<uint32_t> tagged_pages;  // Those that it had at the start, and has not lost since.
    // Of a visibility map, `first` is in `tags_`, with one for each page. Of a pg_filenode.map it is the
    // mark of the bytes. Of any other file, it is in `tag_blocks_`.
    uint32_t first, first_run, runs;
    std::atomic<bool> published;   // Those three are set.
    std::atomic<bool> has_chunks;  // In `written_`. Even to read shared memory takes it.
    bool is_map, is_filenode_map;
    std::array<std::atomic<Mark>, kFirstPages> first_written;
  };
  enum class Post : uint8_t { kEmpty, kFilling, kFull };

  static uint32_t Hash(std::string_view bytes) {
    uint64_t hash = bytes.size();
    for (; !bytes.empty(); bytes.remove_prefix(std::min(bytes.size(), sizeof hash))) {
      uint64_t word = 0;
      __builtin_memcpy(&word, bytes.data(), std::min(bytes.size(), sizeof word));
      hash = (hash ^ word) * 0x9E3779B97F4A7C15;
      hash ^= hash >> 29;
    }
    return static_cast<uint32_t>(hash * 0x9E3779B97F4A7C15 >> 32);
  }
  static Mark MarkOfBytes(std::string_view bytes) { return kWritten | Hash(bytes); }
  // Replay must not build on a damaged page that needs a seal, since the result would get one.
  Mark MarkOf(File file, const char* bytes) const {
    return MarkOfBytes({bytes, IsSlru(file) || (!IsMap(file) && NeedsSeal(bytes)) ? kPageBytes : kHeadBytes});
  }

  // No answer depends on a free space map.
  static bool IsRelation(std::string_view path) {
    std::string_view name = path;
    name.remove_prefix(path.rfind('/') + 1);
    return (path.starts_with("base/") || path.starts_with("global/") || path.starts_with("pg_tblspc/")) &&
           path.size() < Name().size() && !name.empty() &&
           ((name[0] >= '0' && name[0] <= '9') || path.ends_with(kFilenodeMap)) &&
           name.find("_fsm") == std::string_view::npos && path.find("/pgsql_tmp") == std::string_view::npos;
  }
  // Any process may make an SLRU's file, so each has a place of its own.
  static File FindSlru(std::string_view path) {
    for (uint32_t slru = kSlrus.size(); slru-- > 0;) {
      if (!path.starts_with(kSlrus[slru])) continue;
      const std::string_view name = path.substr(kSlrus[slru].size());
      uint64_t segment = UINT64_MAX;
      if (std::from_chars(name.begin(), name.end(), segment, 16).ptr != name.end() ||
          (slru == kLongMembers ? name.size() != kLongNameDigits : segment >= kSlruFiles))
        continue;
      return {kMaxFiles + 1 + slru * kSlruFiles + static_cast<uint32_t>(segment % kLongMemberFiles),
              static_cast<uint32_t>(segment / kLongMemberFiles)};
    }
    return {};
  }
  static Name NameOfSlru(File file) {
    const uint32_t place = file.number - kMaxFiles - 1;
    const uint32_t slru = std::min<uint32_t>(place / kSlruFiles, kSlrus.size() - 1);
    const uint32_t segment = place - slru * kSlruFiles;
    Name name{};
    if (slru == kLongMembers) {
      snprintf(name.data(), name.size(), "%s%08X%07X", kSlrus[slru].data(), file.generation, segment);
    } else {
      snprintf(name.data(), name.size(), "%s%04X", kSlrus[slru].data(), segment);
    }
    return name;
  }

  bool IsLive(File file) const {
    return IsSlru(file) || (file && records_[file.number - 1].generation == file.generation);
  }
  // Null unless the page's mark has a fixed place.
  std::atomic<Mark>* DirectMark(File file, uint32_t page) {
    if (IsSlru(file)) return page < kSlruPages ? &slrus_[file.number - kMaxFiles - 1][page] : nullptr;
    return page < kFirstPages ? &records_[file.number - 1].first_written[page] : nullptr;
  }
  bool Note(File file, uint32_t page, Mark mark) {
    if (!IsLive(file)) return true;
    if (std::atomic<Mark>* direct = DirectMark(file, page)) {
      *direct = mark;
    } else if (!IsSlru(file) && page < kFilePages) {
      if (std::atomic<bool>& has_chunks = records_[file.number - 1].has_chunks; !has_chunks)
        has_chunks = true;
      return written_.Set(file.number - 1, page, mark);
    }
    return true;
  }
  std::optional<PageTag> PublishedTag(const Record& record, uint32_t page, BlockReader& reader,
                                      BlockReader::Wait wait) const {
    if (page >= record.tagged_pages) return record.is_map ? TagOfMap(kZeroHead.data()) : kZeroTag;
    if (!record.published) return kUnlearnedTag;
    if (record.is_map) return tags_[record.first + page].load();
    const std::span runs = std::span(tag_runs_).subspan(record.first_run, record.runs);
    const auto run = std::ranges::upper_bound(runs, page, {}, &TagRun::end_page);
    if (run != runs.end() && run->first_page <= page) return run->tag;
    const TagBlock& block = tag_blocks_[record.first + page / kBlockTags];
    const uint32_t index = page % kBlockTags;
    const auto tag = index < block.tags ? tags_[block.first_tag + index].load()
                                        : reader.Get<PageTag>(block.stored, index, wait);
    return tag ? std::optional<PageTag>(*tag & ~kNotAllVisible) : std::nullopt;
  }

  WriteMarks written_;
  std::array<std::array<std::atomic<Mark>, kSlruPages>, kSlruPlaces> slrus_;
  std::array<std::atomic<uint64_t>, kSlruPlaces> digests_;
  // The mirror fills these three from the front.
  std::array<std::atomic<PageTag>, size_t{1} << 31> tags_;
  std::array<TagBlock, size_t{1} << 28> tag_blocks_;
  std::array<TagRun, size_t{1} << 29> tag_runs_;
  std::array<std::atomic<uint32_t>, 1 << 19> chains_;  // By the hash of a path, its first record's number.
  std::atomic<uint32_t> removals_;
  std::array<Record, kMaxFiles> records_;
  uint32_t used_;
  uint32_t free_;
  uint64_t tags_used_;
  std::atomic<uint64_t> settled_;
  std::atomic<Post> post_;
  Refusal refusal_;
  FailedRecord failed_record_;
  std::atomic<uint32_t> bad_pages_noted_;
  std::array<std::atomic<uint64_t>, 64> bad_pages_;
  std::array<Withheld, 4096> withheld_;
  std::atomic<uint32_t> pieces_;
  std::atomic<uint64_t> alerts_;
  std::atomic<uint64_t> stand_in_;
  std::atomic<uint64_t> map_only_after_;
  std::atomic<bool> withholds_all_;
  std::atomic<bool> awaits_tags_;
  std::atomic<uint64_t> maps_judged_to_;
  std::atomic<uint64_t> cache_epoch_;
  std::atomic<uint64_t> seals_logged_, seals_synced_;
  WaypointBoard waypoints_;
};

}  // namespace pgdiode
