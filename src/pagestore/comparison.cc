#include "pagestore/comparison.h"

#include <fmt/format.h>

#include "pagestore/seals.h"
#include "pgformat/native.h"

namespace pgdiode {
namespace {

constexpr uint32_t kPagesPerMapPage = (kPageBytes - kPageHeaderBytes) * 4;
constexpr size_t kLogSegmentBytes = 32 * kPageBytes;
const Expectation kNothing;

using Mismatch = std::string;

Mismatch Wrong(const Slice& slice, std::string_view how) { return fmt::format("{} {}", slice.path, how); }

uint32_t PagesIn(const Slice& slice) { return slice.bytes.size() / kPageBytes; }

// Calls `visit(path, block)` for each page of the table that the map calls visible or frozen.
template <typename Visit>
void ForEachVisible(const Slice& map, const FileName& name, Visit visit) {
  std::string path;
  for (uint32_t index = map.first_page; index < map.first_page + PagesIn(map); ++index) {
    // The server reads a bad page of the map as zeros, which is always safe.
    if (name.segment != 0 || StateOfPage(map.Page(index), index) != PageState::kSound) continue;
    const ByteView bits = map.Page(index).subspan(kPageHeaderBytes);
    for (uint32_t i = 0, segment = UINT32_MAX; i < kPagesPerMapPage; ++i) {
      if ((bits[i / 4] >> (i % 4 * 2) & 3) == 0) continue;
      const uint32_t block = index * kPagesPerMapPage + i;
      if (std::exchange(segment, block / kPagesPerSegment) != block / kPagesPerSegment)
        path = SegmentOfFork(name.relation, segment);
      visit(path, block);
    }
  }
}

// Replay would not clear a bit beyond the table's end when it adds the page.
bool MayBeVisible(const Expectation* table, uint32_t index) {
  return table != nullptr && index < table->tags.size() && !(table->tags[index] & kNotAllVisible);
}

// The WAL has long since moved on from such a segment, and there can be gigabytes of them. A copy's WAL may
// still write to any segment of commit times, so only Manifest::Settle() turns those into digests.
bool IsFinishedSegment(const Manifest& manifest, const Slice& slice, const FileName& name) {
  return name.directory != kCommitLog && name.directory != kCommitTimes &&
         slice.bytes.size() == kLogSegmentBytes &&
         manifest.Find(SegmentOfLog(name.directory, name.segment + 2, name.long_name)) != nullptr;
}

void LearnImage(Manifest& manifest, const Slice& slice) {
  manifest.Edit(slice.path) = {.form = Expectation::kImage, .image = {manifest.blocks(), slice.bytes}};
}

void LearnDigest(Manifest& manifest, const Slice& slice) {
  Expectation& file = manifest.Edit(slice.path);
  file = {.form = Expectation::kDigest, .written_at = file.written_at, .digest = DigestOfLog(slice.bytes)};
}

PageTag TagOf(ByteView page, PageState state) {
  return state == PageState::kZero ? kZeroTag : TagOfPage(PageLsn(page), page.data());
}

bool IsSettledPage(const Manifest& manifest, const Expectation* table, const std::string& path,
                   uint32_t index) {
  return table != nullptr && manifest.IsSettled(*table, index) && !table->steps.contains(index) &&
         index < manifest.UnsettledFrom(path).value_or(kPagesPerSegment);
}

bool IsOnItsWay(const Expectation& file, uint32_t index, PageTag found) {
  const auto steps = file.steps.find(index);
  if (steps == file.steps.end() || index >= file.tags.size()) return false;
  const auto fits = [&](PageTag tag) { return tag == found || tag == kUnlearnedTag; };
  return fits(file.tags[index] & ~kNotAllVisible) ||
         std::ranges::any_of(steps->second, fits, &Expectation::Step::before);
}

// A page lacks the seal that it needs only if a release up to 0.5.1 wrote it, or the disk had no room for
// that.
bool KeepsSeal(Manifest& manifest, const Expectation& file, std::string_view path, uint32_t index,
               ByteView page) {
  const PageSeal known = SealOf(file, index);
  const bool needs_seal = NeedsSeal(page.data());
  if (!needs_seal && known == PageSeal()) return true;
  const PageSeal found = PageSeal::Of(page.data());
  if (known.head == found.head) return known == found;
  if (needs_seal) SetSeal(manifest, path, index, found);
  return true;
}

std::optional<Mismatch> ComparePages(Manifest& manifest, const Slice& slice, const FileName& name) {
  if (IsUnlogged(manifest, name)) return std::nullopt;
  const Expectation* known = manifest.Find(slice.path);
  const Expectation& file = known != nullptr ? *known : kNothing;
  const std::optional<uint32_t> cut = manifest.UnsettledFrom(slice.path);
  const auto is_settled = [&](uint32_t index) {
    return index < cut.value_or(kPagesPerSegment) && manifest.IsSettled(file, index);
  };
  // Only its first segment makes a relation exist.
  if (!slice.file_bytes && known != nullptr && name.segment == 0 && !manifest.IsBusy(slice.path))
    return Wrong(slice, "is missing");
  if (slice.file_bytes && known == nullptr && !cut && name.fork != name.relation &&
      manifest.Find(name.relation))
    return Wrong(slice, "is not the plant's, and would have a start empty its relation");

  for (uint32_t index = slice.first_page; index < slice.first_page + Slice::kPages; ++index) {
    if (!is_settled(index) || file.rotten.contains(index)) continue;
    const uint32_t block = name.segment * kPagesPerSegment + index;
    const ByteView page = slice.Page(index);
    const PageState state = StateOfPage(page, block);
    const auto mark = file.marked.find(index);
    const bool marked = mark != file.marked.end();
    const auto wrong = [&](std::string_view how) {
      return Wrong(slice, fmt::format("{} at page {}", how, index));
    };
    if (state == PageState::kInvalid) return wrong("fails its checksum");
    const PageTag expected = index < file.tags.size() ? file.tags[index] & ~kNotAllVisible : kZeroTag;
    const PageTag found = TagOf(page, state);
    const PageTag older_form = state == PageState::kSound ? TagOfLsn(PageLsn(page)) : found;
    if (IsOnItsWay(file, index, found) || IsOnItsWay(file, index, older_form)) continue;
    if (marked && state == PageState::kSound &&
        (found == mark->second.before || older_form == mark->second.before ||
         mark->second.before == kUnlearnedTag ||
         (PageLsn(page) >= mark->second.first && PageLsn(page) <= mark->second.last))) {
      if (!mark->second.digest) manifest.Edit(slice.path).marked[index].digest = DigestWithoutHints(page);
    } else if (expected == kUnlearnedTag || (expected == older_form && expected != found)) {
      manifest.Edit(slice.path)
          .tags.Set(manifest.blocks(), index, (file.tags[index] & kNotAllVisible) | found);
    } else if (found != expected) {
      if (!slice.file_bytes) return Wrong(slice, "is missing");
      return wrong(index >= slice.first_page + PagesIn(slice) ? "ends too soon,"
                   : state == PageState::kZero                ? "holds only zeros"
                                                              : "is not as the plant's WAL left it");
    }
    if (state == PageState::kSound && !KeepsSeal(manifest, file, slice.path, index, page))
      return wrong("has changed under the same checksum");
    // The WAL does not say this of a page that it gives as an image.
    if (IsAllVisible(page) && !MayBeVisible(known, index) && !marked)
      manifest.Edit(slice.path).tags.Set(manifest.blocks(), index, file.tags[index] & ~kNotAllVisible);
  }

  // The server sees no further than the first segment that is not full.
  if (slice.first_page == 0 && slice.file_bytes.value_or(0) < uint64_t{kPagesPerSegment} * kPageBytes &&
      !cut) {
    const std::string next_path = SegmentOfFork(name.fork, name.segment + 1);
    const Expectation* next = manifest.Find(next_path);
    for (uint32_t index = 0; next != nullptr && index < next->tags.size(); ++index) {
      if ((next->tags[index] & ~kNotAllVisible) != kZeroTag &&
          IsSettledPage(manifest, next, next_path, index))
        return Wrong(slice, "ends too soon, and hides the rest of its relation");
    }
  }
  return std::nullopt;
}

std::map<uint32_t, Bytes> ClearDoubtfulBits(const Manifest& manifest, const Slice& map,
                                            const FileName& name) {
  std::map<uint32_t, Bytes> cleared;
  ForEachVisible(map, name, [&](const std::string& path, uint32_t block) {
    if (MayBeVisible(manifest.Find(path), block % kPagesPerSegment)) return;
    const ByteView before = map.Page(block / kPagesPerMapPage);
    Bytes& page = cleared.try_emplace(block / kPagesPerMapPage, before.begin(), before.end()).first->second;
    page[kPageHeaderBytes + block % kPagesPerMapPage / 4] &= ~(3 << block % 4 * 2);
  });
  for (auto& [index, page] : cleared) SetChecksum(page, index);
  return cleared;
}

std::optional<Mismatch> CompareImage(const Expectation& file, const Slice& slice, const FileName& name,
                                     const pg::Format& format) {
  Bytes expected = file.image.ToVector();
  Bytes found(slice.bytes.begin(), slice.bytes.end());
  expected.resize(kLogSegmentBytes);
  found.resize(kLogSegmentBytes);
  for (const Expectation::Span& span : file.unsettled_spans) {
    for (size_t at = span.offset; at < span.offset + span.size; ++at)
      found[at] = (found[at] & ~span.mask) | (expected[at] & span.mask);
  }
  // Of the minor releases with offsets of 32 bits, only some write the next multixact's ahead of its record.
  const bool releases_differ =
      name.directory == kMultiOffsets && format.multixact_offset_bytes == sizeof(uint32_t);
  for (size_t at = 0; at < kLogSegmentBytes; at += 4) {
    const auto want = LoadNative<uint32_t>(expected, at);
    const auto have = LoadNative<uint32_t>(found, at);
    if (want == have) continue;
    if (releases_differ && (want == 0 || (have == 0 && file.early.contains(at)))) continue;
    return Wrong(slice,
                 slice.file_bytes ? fmt::format("contradicts the plant's WAL at byte {}", at) : "is missing");
  }
  return std::nullopt;
}

// By its bytes: pg_filenode.map ends with its own CRC, so the CRC of the whole is the same for every version.
std::optional<Mismatch> CompareWhole(const Manifest& manifest, const Slice& slice) {
  const Expectation* file = manifest.Find(slice.path);
  if (file == nullptr || manifest.IsBusy(slice.path)) return std::nullopt;
  if (!slice.file_bytes) return Wrong(slice, "is missing");
  const bool has_image = file->form == Expectation::kImage;  // Release 0.2.0 kept only that CRC.
  if (has_image ? !std::ranges::equal(slice.bytes, file->image.ToVector())
                : Crc32c(slice.bytes) != file->digest)
    return Wrong(slice, "has changed");
  return std::nullopt;
}

// For a segment of commit times that is not known whole. It must have the settled commits that are known, and
// without any of those, be what it was. But a sibling may have taken that digest after records that are
// unsettled here.
std::optional<Mismatch> CompareKnownCommits(const Expectation& file, const Slice& slice, bool busy) {
  constexpr size_t kEntryBytes = 10;
  std::set<size_t> unsettled;
  for (const Expectation::Span& span : file.unsettled_spans) unsettled.insert(span.offset);
  Bytes rest(slice.bytes.begin(), slice.bytes.end());
  const Bytes image = file.image.ToVector();
  rest.resize(std::max(rest.size(), image.size()));
  for (size_t page = 0; page < image.size(); page += kPageBytes) {
    for (size_t at = page; at + kEntryBytes <= std::min(page + kPageBytes, image.size()); at += kEntryBytes) {
      const ByteView known = ByteView(image).subspan(at, kEntryBytes);
      if (std::ranges::none_of(known, std::identity())) continue;
      const MutableBytes found = MutableBytes(rest).subspan(at, kEntryBytes);
      if (!unsettled.contains(at) && !std::ranges::equal(known, found))
        return Wrong(slice, fmt::format("contradicts the plant's WAL at byte {}", at));
      std::ranges::fill(found, 0);
    }
  }
  if (file.form == Expectation::kDigest && !busy && DigestOfLog(rest) != file.digest)
    return Wrong(slice, "has changed");
  return std::nullopt;
}

std::optional<Mismatch> CompareLog(Manifest& manifest, const Slice& slice, const FileName& name,
                                   const pg::Format& format) {
  const Expectation* file = manifest.Find(slice.path);
  const bool busy = manifest.IsBusy(slice.path);
  if (file != nullptr && file->form == Expectation::kImage) {
    if (auto mismatch = CompareImage(*file, slice, name, format);
        mismatch || busy || manifest.blocks().failed())
      return mismatch;
    // A word that the file has once had at rest, it must keep.
    const auto is_there = [&](uint32_t at) {
      return at + 4 <= slice.bytes.size() && LoadNative<uint32_t>(slice.bytes, at) != 0;
    };
    if (std::ranges::any_of(file->early, is_there)) std::erase_if(manifest.Edit(slice.path).early, is_there);
    if (IsFinishedSegment(manifest, slice, name)) LearnDigest(manifest, slice);
    return std::nullopt;
  }
  if (manifest.UnsettledFrom(slice.path)) return std::nullopt;
  if (file != nullptr) {
    if (!slice.file_bytes && !busy && file->form == Expectation::kDigest) return Wrong(slice, "is missing");
    if (auto mismatch = CompareKnownCommits(*file, slice, busy)) return mismatch;
    if (file->form == Expectation::kDigest && file->image.empty()) return std::nullopt;
  }
  if (!busy && slice.file_bytes && (file != nullptr || name.directory == kCommitTimes))
    LearnDigest(manifest, slice);
  return std::nullopt;
}

}  // namespace

ByteView Slice::Page(uint32_t index) const {
  static constexpr std::array<uint8_t, kPageBytes> kZeros{};
  const size_t offset = size_t{index - first_page} * kPageBytes;
  return offset + kPageBytes <= bytes.size() ? bytes.subspan(offset, kPageBytes) : kZeros;
}

// Zeros may stand for an all-visible page that the plant had yet to write.
PageTag TagOfCopiedPage(ByteView page, PageState state) {
  return TagOf(page, state) | (IsAllVisible(page) || state == PageState::kZero ? 0 : kNotAllVisible);
}

bool Learn(Manifest& manifest, const Slice& slice, Provenance provenance) {
  const FileName name = FileName::Of(slice.path);
  if (name.kind == FileName::kWhole ||
      (name.kind == FileName::kLog && !IsFinishedSegment(manifest, slice, name))) {
    LearnImage(manifest, slice);
  } else if (name.kind == FileName::kLog) {
    LearnDigest(manifest, slice);
  }
  if (name.kind != FileName::kPages) return true;

  bool sound = true;
  Expectation& file = manifest.Edit(slice.path);
  file.tags.Resize(slice.first_page + PagesIn(slice));
  for (uint32_t index = slice.first_page; index < file.tags.size(); ++index) {
    const ByteView page = slice.Page(index);
    const PageState state = StateOfPage(page, name.segment * kPagesPerSegment + index);
    if (state != PageState::kInvalid) {
      file.tags.Set(manifest.blocks(), index, TagOfCopiedPage(page, state));
      if (NeedsSeal(page.data())) SetSeal(manifest, slice.path, index, PageSeal::Of(page.data()));
      continue;
    }
    file.tags.Set(manifest.blocks(), index, kUnlearnedTag);
    if (provenance == Provenance::kPlant) file.rotten.insert(index);
    sound &= provenance == Provenance::kPlant;
  }
  return sound;
}

std::optional<Mismatch> Compare(Manifest& manifest, const Slice& slice, const pg::Format& format) {
  const FileName name = FileName::Of(slice.path);
  if (name.kind == FileName::kPages) return ComparePages(manifest, slice, name);
  if (name.kind == FileName::kLog) return CompareLog(manifest, slice, name, format);
  if (name.kind == FileName::kWhole) return CompareWhole(manifest, slice);
  return std::nullopt;
}

bool IsUnlogged(const Manifest& manifest, const FileName& name) {
  return name.fork == name.relation && manifest.Find(std::string(name.fork) + "_init") != nullptr;
}

bool IsDoubtful(const Manifest& manifest, const std::string& table_path, uint32_t index) {
  const Expectation* table = manifest.Find(table_path);
  // However busy the page is, the map must have had the record that cleared its bit.
  return table != nullptr && !MayBeVisible(table, index) &&
         table->unsettled_pages.HiddenAt(index) <= manifest.settled() &&
         index < manifest.UnsettledFrom(table_path).value_or(kPagesPerSegment);
}

std::vector<DoubtfulBit> FindDoubtfulBits(const Manifest& manifest, const Slice& map) {
  std::vector<DoubtfulBit> bits;
  ForEachVisible(map, FileName::Of(map.path), [&](const std::string& path, uint32_t block) {
    if (IsDoubtful(manifest, path, block % kPagesPerSegment))
      bits.push_back({block, PageLsn(map.Page(block / kPagesPerMapPage)) > manifest.settled()});
  });
  return bits;
}

std::map<uint32_t, Bytes> MendTornPages(const Manifest& manifest, const Slice& slice) {
  std::map<uint32_t, Bytes> mended;
  const FileName name = FileName::Of(slice.path);
  if (name.kind == FileName::kVisibilityMap) return ClearDoubtfulBits(manifest, slice, name);
  if (name.kind != FileName::kPages || !manifest.IsBusy(slice.path)) return mended;
  const Expectation* known = manifest.Find(slice.path);
  const Expectation& file = known != nullptr ? *known : kNothing;
  const uint32_t cut = manifest.UnsettledFrom(slice.path).value_or(kPagesPerSegment);
  for (uint32_t index = slice.first_page; index < slice.first_page + PagesIn(slice); ++index) {
    const ByteView page = slice.Page(index);
    const uint32_t block = name.segment * kPagesPerSegment + index;
    const bool rebuilt = manifest.CanRebuild(slice.path, index, manifest.settled());
    const auto mark = file.marked.find(index);
    const bool guarded = mark != file.marked.end() && mark->second.digest;
    if ((!rebuilt && index < cut && !guarded) || StateOfPage(page, block) != PageState::kInvalid) continue;
    if (rebuilt) {
      MakeBlankPage(mended[index] = Bytes(kPageBytes), block);
    } else if (index >= cut) {
      // No sibling may have it any more. With that LSN, replay skips the records before its removal.
      MakeBlankPage(mended[index] = Bytes(kPageBytes), block, manifest.RemovedAt(slice.path, index));
    } else if (mark->second.digest == DigestWithoutHints(page)) {
      RestoreVisiblePage(mended[index] = {page.begin(), page.end()}, block, mark->second.first);
    }
  }
  return mended;
}

bool HasInvalidPage(const Slice& slice) {
  const FileName name = FileName::Of(slice.path);
  if (name.kind != FileName::kPages) return false;
  for (uint32_t index = slice.first_page; index < slice.first_page + PagesIn(slice); ++index) {
    if (StateOfPage(slice.Page(index), name.segment * kPagesPerSegment + index) == PageState::kInvalid)
      return true;
  }
  return false;
}

std::optional<Mismatch> FindLostPage(const Manifest& manifest, const Slice& slice, Lsn from) {
  const FileName name = FileName::Of(slice.path);
  const Expectation* file = manifest.Find(slice.path);
  if (name.kind != FileName::kPages || file == nullptr || IsUnlogged(manifest, name)) return std::nullopt;
  const uint32_t cut = manifest.UnsettledFrom(slice.path).value_or(kPagesPerSegment);
  for (uint32_t index = slice.first_page; index < slice.first_page + PagesIn(slice); ++index) {
    // Compare() sees to the settled ones.
    if ((index >= cut || !manifest.IsSettled(*file, index)) && !file->rotten.contains(index) &&
        !manifest.CanRebuild(slice.path, index, from) &&
        StateOfPage(slice.Page(index), name.segment * kPagesPerSegment + index) == PageState::kInvalid)
      return Wrong(slice, fmt::format("fails its checksum at page {}", index));
  }
  return std::nullopt;
}

std::optional<Mismatch> FindPageBeyond(const Slice& slice, Lsn reach) {
  const FileName name = FileName::Of(slice.path);
  if (name.kind != FileName::kPages) return std::nullopt;
  for (uint32_t index = slice.first_page; index < slice.first_page + PagesIn(slice); ++index) {
    const ByteView page = slice.Page(index);
    const uint32_t block = name.segment * kPagesPerSegment + index;
    // MendTornPages() gives some blank pages a later LSN.
    if (PageLsn(page) > reach && StateOfPage(page, block) == PageState::kSound && !IsBlankPage(page, block))
      return Wrong(slice, fmt::format("is newer than global/pg_control at page {}", index));
  }
  return std::nullopt;
}

std::set<uint32_t> UnguardedSlices(const Manifest& manifest, std::string_view path) {
  std::set<uint32_t> slices;
  const Expectation* file = manifest.Find(path);
  if (file == nullptr || file->marked.empty()) return slices;
  const uint32_t cut = manifest.UnsettledFrom(path).value_or(kPagesPerSegment);
  for (const auto& [index, mark] : file->marked) {
    if (!mark.digest && index < cut && manifest.IsSettled(*file, index) && !file->rotten.contains(index))
      slices.insert(index - index % Slice::kPages);
  }
  return slices;
}

uint32_t ExpectedPages(const Manifest& manifest, std::string_view path) {
  const Expectation* file = manifest.Find(path);
  return file != nullptr ? file->tags.size() : 0;
}

}  // namespace pgdiode
