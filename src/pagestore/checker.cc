#include "pagestore/checker.h"

#include <spdlog/spdlog.h>

#include "base/thread.h"

namespace pgdiode {
namespace {

// A read can overlap a write of the same page, and see half of it.
constexpr int kLooks = 3;
constexpr Duration kBetweenLooks = 50ms;

}  // namespace

Result<> WritePages(const Path& path, const std::map<uint32_t, Bytes>& pages) {
  if (pages.empty()) return {};
  const auto file = TRY(RealDisk().Open(path, Disk::Mode::kWrite));
  for (const auto& [index, page] : pages) TRY(file->Write(uint64_t{index} * kPageBytes, page));
  return file->Sync();
}

FileChecker::FileChecker(Path pgdata, Manifest& manifest, const WalTracer::Server& server,
                         const ControlFile& control, WitnessWal& wal)
    : pgdata_(std::move(pgdata)),
      manifest_(manifest),
      server_(server),
      control_(control),
      wal_(wal),
      tracer_(std::in_place, manifest, server, control.redo) {}

Result<> FileChecker::CatchUp(const std::stop_token& stop) {
  const uint64_t seals_end = TRY(seal_log_.End());
  TRY(TraceTo(wal_.Given(), stop));
  return seal_log_.ApplyUpTo(seals_end, manifest_);
}

Result<> FileChecker::TraceTo(Lsn target, const std::stop_token& stop) {
  while (tracer_->position() < std::max(target, manifest_.position())) {
    if (stop.stop_requested()) return Fail("stopping");
    const Lsn from = tracer_->position();
    const Result<Bytes> bytes = wal_.ReadAt(from, stop);
    Result<> fed = bytes && bytes->empty() ? Fail("it has not come") : Result<>();
    if (!bytes) fed = Fail(bytes.error());
    if (fed && !(fed = tracer_->Feed(*bytes))) tracer_.emplace(manifest_, server_, manifest_.settled());
    TRY(manifest_.blocks().Check());
    if (!fed) {
      return Fail(Error{fmt::format("its files cannot be checked without the WAL at {}: {}", FormatLsn(from),
                                    fed.error().message),
                        {},
                        kWalMissing});
    }
  }
  return {};
}

Result<bool> FileChecker::Mend(const Slice& slice) {
  const std::map<uint32_t, Bytes> pages = MendTornPages(manifest_, slice);
  TRY(manifest_.blocks().Check());
  if (pages.empty()) return false;
  TRY(WritePages(pgdata_ / slice.path, pages));
  spdlog::info("{} had {} torn or doubtful pages from page {} on, which were made good", slice.path,
               pages.size(), pages.begin()->first);
  return true;
}

Result<FileChecker::Checked> FileChecker::Check(std::string_view path, uint32_t first_page, Mode mode,
                                                const std::stop_token& stop) {
  finding_.reset();
  const FileName name = FileName::Of(path);
  if (name.kind == FileName::kFreeSpaceMap) return Checked{};  // No answer depends on it.
  const Slice slice = TRY(ReadAndCompare(reader_, path, first_page, mode, stop));
  const uint64_t pages =
      std::max<uint64_t>(slice.file_bytes.value_or(0) / kPageBytes, ExpectedPages(manifest_, path));
  Checked checked{slice.bytes.size(), name.has_pages() && first_page + Slice::kPages <
                                                              std::min<uint64_t>(pages, kPagesPerSegment)};
  checked.slice = slice;
  if (name.kind == FileName::kLog) checked.log = slice.bytes;
  if (name.kind != FileName::kVisibilityMap) return checked;
  checked.map = slice.bytes;
  for (uint32_t index = first_page; index < first_page + Slice::kPages; ++index)
    checked.unsettled_map |= PageLsn(slice.Page(index)) > manifest_.settled();
  if (mode != Mode::kTooEarly) checked.wrong_bits = TRY(JudgeMap(slice, mode, stop));
  if (mode == Mode::kTooEarly || mode == Mode::kStopped) TRY(Mend(slice));
  return checked;
}

Result<Slice> FileChecker::ReadAndCompare(SliceReader& reader, std::string_view path, uint32_t first_page,
                                          Mode mode, const std::stop_token& stop) {
  const auto from = mode == Mode::kScrub ? SliceReader::From::kDisk : SliceReader::From::kCache;
  const bool may_be_torn =
      (mode == Mode::kTooEarly || mode == Mode::kStopped) && FileName::Of(path).kind == FileName::kPages;
  for (int look = 1;; ++look) {
    const bool awaits = wal_.Awaits();
    Slice slice = TRY(reader.Read(path, first_page, from));
    TRY(CatchUp(stop));
    if (may_be_torn && TRY(Mend(slice))) slice = TRY(reader.Read(path, first_page, from));
    if (mode == Mode::kTooEarly) return slice;
    std::optional<std::string> mismatch = Compare(manifest_, slice, pg::FormatOf(server_.version / 10000));
    TRY(manifest_.blocks().Check());
    if (!mismatch && mode == Mode::kStopped) mismatch = FindLostPage(manifest_, slice, manifest_.settled());
    // Replay puts any other page right that is too new, but would copy this one into another database.
    if (!mismatch && mode == Mode::kStopped && manifest_.CopiesAgain() && !control_.within_copy)
      mismatch = FindPageBeyond(slice, control_.reach);
    if (!mismatch) return slice;
    // Replay changes files other than pages without a word in pg_control, and a power cut may have kept that.
    if (mode == Mode::kStopped && awaits) {
      return Fail(Error{
          fmt::format("{}, which WAL that has yet to come back may explain", *mismatch), {}, kWalMissing});
    }
    if (look == kLooks) {
      finding_ = {std::string(path), *mismatch,
                  static_cast<uint32_t>(slice.file_bytes.value_or(0) / kPageBytes), manifest_.settled()};
      return FailDamaged(*mismatch);
    }
    if (look == 1) TRY(TraceTo(wal_.Held(), stop));
    Sleep(kBetweenLooks, stop);
  }
}

// The table's own pages have the last word on whether they are all-visible.
Result<FileChecker::WrongBits> FileChecker::JudgeMap(const Slice& map, Mode mode,
                                                     const std::stop_token& stop) {
  WrongBits wrong = WrongBits::kNone;
  std::string path;
  uint32_t slice_start = 0;
  for (const DoubtfulBit& bit : FindDoubtfulBits(manifest_, map)) {
    if (path.empty() || bit.block - slice_start >= Slice::kPages) {
      slice_start = bit.block - bit.block % Slice::kPages;
      path = SegmentOfFork(FileName::Of(map.path).relation, bit.block / kPagesPerSegment);
      TRY(ReadAndCompare(table_reader_, path, slice_start % kPagesPerSegment, mode, stop));
    }
    if (IsDoubtful(manifest_, path, bit.block % kPagesPerSegment))
      wrong = std::max(wrong, bit.unsettled ? WrongBits::kUnsettled : WrongBits::kSettled);
  }
  TRY(manifest_.blocks().Check());
  return wrong;
}

Result<> FileChecker::Check(const PageAlarm& alarm, Mode mode, const std::stop_token& stop) {
  const uint32_t first_page = alarm.index - alarm.index % Slice::kPages;
  TRY(Check(alarm.path, first_page, mode, stop));
  const Expectation* file = manifest_.Find(alarm.path);
  if (file == nullptr || file->rotten.contains(alarm.index)) return {};
  const uint32_t block = FileName::Of(alarm.path).segment * kPagesPerSegment + alarm.index;
  for (int look = 1; look <= kLooks; ++look, Sleep(kBetweenLooks, stop)) {
    const Slice slice = TRY(reader_.Read(alarm.path, first_page, SliceReader::From::kCache));
    if (StateOfPage(slice.Page(alarm.index), block) != PageState::kInvalid) return {};
  }
  return FailDamaged(fmt::format("{} fails its checksum at page {}", alarm.path, alarm.index));
}

}  // namespace pgdiode
