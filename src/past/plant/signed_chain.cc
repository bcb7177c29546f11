#include "past/plant/signed_chain.h"

#include "base/units.h"
#include "link/wire/copy_basis.h"
#include "standby/feed/wal_records.h"

namespace pgdiode {

Result<Bytes> SignedChain::Add(const Frame& frame) {
  const std::string key = FormatKeyId(frame.key());
  switch (frame.Judge(verifier_)) {
    case Verifier::Verdict::kGood:
      break;
    case Verifier::Verdict::kUnknownKey:
      return Fail(fmt::format("a frame is signed by key {}, which is not known to be the plant's", key),
                  "if your own records have a fingerprint that begins so, give that too");
    case Verifier::Verdict::kRevoked:
      return Fail(fmt::format("a frame is signed by key {}, which has been revoked", key));
    case Verifier::Verdict::kForged:
      return Fail(fmt::format("a frame has a false signature of key {}", key));
  }
  Frame::Opened opened = TRY(frame.Open());
  TRY(copy_ && !TakesPatch(frame.header()) ? AddToWal(frame.header(), opened)
                                           : AddToCopy(frame.header(), opened.notes));
  return std::move(opened.content);
}

bool SignedChain::TakesPatch(const FrameHeader& first) const {
  const Lsn since = CopyBasis::Of(first).since;
  return copy_ && consistent() && since != 0 && first.start == 0 && since <= end() && end() <= first.mark &&
         first.system_id == branch_.layout.system_id;
}

// A patch or a last pass has a digest of each page that it leaves out, so those need no other proof.
Result<> SignedChain::AddToCopy(const FrameHeader& header, const FrameNotes& notes) {
  const RunId run = header.place.segment.run;
  if (header.kind == FrameKind::kLog || (header.start != 0 && (run != pass_ || header.start != pass_bytes_)))
    return Fail("a part of the base copy is missing");
  if (const CopyBasis basis = CopyBasis::Of(header);
      !basis.pieces || (basis.since != 0) != whole_copy_.has_value())
    return Fail("the base copy is a patch, or is from a sender older than 0.3.0");
  copy_.reset();
  hasher_.reset();
  prover_ = {};
  last_commit_.reset();
  tablespaces_.clear();
  pass_ = run;
  pass_bytes_ = header.end;
  if (header.start == 0 || notes.log_run != 0) branch_ = Branch::OfCopy(header, notes);
  if (header.kind != FrameKind::kCopyEnd) return {};
  if (!std::has_single_bit(branch_.layout.segment_bytes) || !std::has_single_bit(branch_.layout.page_bytes))
    return Fail("the base copy does not describe its WAL");
  branch_ = branch_.Offshoot(header.timeline, header.mark, notes.consistent_at);
  branch_.legs.front().from = end();
  copy_ = header;
  if (!whole_copy_) whole_copy_ = header;
  records_.emplace(branch_.layout, end()).Gather(branch_.layout.page_bytes);
  commits_.emplace(branch_.layout, end());
  return {};
}

Result<> SignedChain::AddToWal(const FrameHeader& header, Frame::Opened& opened) {
  if (header.kind != FrameKind::kLog || header.start > end() || header.end <= end())
    return Fail(fmt::format("the WAL at {} is missing", FormatLsn(end())));
  LogHasher hasher = HasherBefore(header);
  const Kinship kinship = Continue(hasher, branch_.tip.point.timeline, header, opened);
  // One run is one history, and the copy names the run that makes it consistent.
  const bool proven = !branch_.BeginsLeg(header) || (consistent() && kinship == Kinship::kSame);
  if (!proven || kinship == Kinship::kDiffers || header.system_id != branch_.layout.system_id)
    return Fail(fmt::format("the WAL at {} is not proven to continue what comes before", FormatLsn(end())));
  opened.content.erase(opened.content.begin(),
                       opened.content.end() - static_cast<ptrdiff_t>(header.end - end()));
  WalProver prover = prover_;
  TRY(prover.Add(header.timeline, end(), opened.content));
  TRY(Scan(opened.content));
  prover_ = std::move(prover);
  hasher_ = std::move(hasher);
  branch_.Advance(header, opened.notes);
  return {};
}

Result<> SignedChain::Scan(ByteView wal) {
  RecordScanner records = *records_;
  std::vector<NewTablespace> tablespaces;
  bool minimal = false;
  TRY(records.Feed(wal, [&](const WalRecord& record) {
    if (record.start < copy_->mark) return;
    minimal |= ChangesParameters(record.rmid, record.info) && LowersWalLevel(records.bytes());
    if (CreatesTablespace(record.rmid, record.info)) {
      tablespaces.push_back({TablespaceOid(records.bytes()), TablespacePath(records.bytes()),
                             record.start < branch_.pinned_until});
    }
  }));
  if (minimal) return Fail("the plant went on with wal_level = minimal, so its WAL lacks changes");
  TRY(commits_->Feed(wal, [&](const vault::CommitScanner::Record& record) {
    if (record.committed) last_commit_ = record.committed;
  }));
  records_.emplace(std::move(records));
  tablespaces_.insert(tablespaces_.end(), tablespaces.begin(), tablespaces.end());
  return {};
}

std::string SignedChain::DescribeEnd() const {
  return fmt::format("{} ({})", last_commit_ ? FormatTime(*last_commit_) : "the base copy's start",
                     FormatLsn(end()));
}

}  // namespace pgdiode
