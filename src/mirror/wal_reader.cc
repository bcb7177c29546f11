#include "mirror/wal_reader.h"

#include "mirror/ancestry.h"

namespace pgdiode {

constexpr int kWaitingShare = 10;  // A receiver that keeps us waiting gets a tenth of our time.

std::optional<FetchRequest> ChooseRun(Lsn from, const Branch& branch, const Catalog& catalog,
                                      const LiveRuns& runs, const std::function<bool(RunId)>& usable,
                                      const RunSummary* incumbent) {
  if (const Lsn tip = branch.tip.point.lsn; from < tip) {
    // A run is one history, so the first leg's run also gives what came before the mirror was built.
    const auto [run, leg_end] = *branch.LegAt(std::max(from, branch.legs.front().from));
    return FetchRequest{run, from, std::min(leg_end, tip)};
  }
  // Runs usually agree. Where they do not, the newest is the one that the plant still writes, so a reader
  // moves to a newer run as soon as it can, before an older one can lead it past a fork.
  const auto rank = [&](const RunSummary& run) {
    return std::tuple(run.run == runs.latest, !runs.barred.contains(run.run), run.facts.time);
  };
  const auto candidate = [&](const RunSummary& run) {
    return !run.facts.is_copy && run.facts.system_id == branch.layout.system_id && usable(run.run);
  };
  // Another run stands in where the newest has a hole, or has fallen silent short of the plant's WAL, as an
  // export that was made since then shows too.
  const auto stands_in = [&](const RunSummary& run, const RunSummary& newest) {
    return !Holds(newest.held, from) && (NextAbove(newest.held, from) || run.facts.time > newest.facts.time ||
                                         (from < runs.unfinished && run.facts.time >= runs.forked_at));
  };
  const RunSummary* best = incumbent;
  for (const RunSummary& run : catalog.runs) {
    if (!candidate(run) || !Holds(run.held, from)) continue;
    if (!best || rank(run) > rank(*best) || stands_in(run, *best)) best = &run;
  }
  if (!best) return std::nullopt;
  FetchRequest request{best->run, from};
  for (const RunSummary& run : catalog.runs) {
    if (candidate(run) && rank(run) > rank(*best))
      request.until = std::min(request.until, NextAbove(run.held, from).value_or(UINT64_MAX));
  }
  return request;
}

Result<std::vector<RunSummary>> WalReader::Survey() {
  std::vector<RunSummary> runs;
  bool answered = false;
  for (Receiver& receiver : receivers_) {
    const Instant began = Now();
    receiver.catalog = {};
    if (began < receiver.next_survey) continue;
    if (Result<Catalog> catalog = receiver.describe()) {
      answered = true;
      receiver.catalog = std::move(*catalog);
      std::ranges::copy(receiver.catalog.runs, std::back_inserter(runs));
    } else if (receivers_.size() > 1) {
      receiver.next_survey = began + kWaitingShare * (Now() - began);
    }
  }
  if (!answered) return Fail("no receiver answers");
  return runs;
}

bool WalReader::Fetch(Lsn from, const Branch& branch, const LiveRuns& runs) {
  return FetchOnce(from, branch, runs) ||
         (from < branch.tip.point.lsn && TraceBackTo(from, branch) && FetchOnce(from, branch, runs));
}

bool WalReader::FetchOnce(Lsn from, Branch branch, const LiveRuns& runs) {
  if (!earlier_.empty() && earlier_.back().run == branch.legs.front().run) {
    branch.legs.erase(branch.legs.begin());
    branch.legs.insert(branch.legs.begin(), earlier_.begin(), earlier_.end());
  }
  const auto choose = [&](const Catalog& catalog) {
    return ChooseRun(from, branch, catalog, runs, [](RunId) { return true; });
  };
  // The database may depend on WAL that came before the news of a revocation.
  if (const auto own = choose({});
      own && own_spool_ && Buffer(*own, Verified(*own, own_spool_(*own), verifier_.OfWhatWasTaken())))
    return true;
  for (size_t tried = 0; tried < receivers_.size(); ++tried) {
    Receiver& receiver = receivers_.front();
    if (const auto request = choose(receiver.catalog)) {
      Result<std::vector<Frame>> answer = receiver.fetch(*request);
      if (!answer) receiver.catalog = {};
      if (Buffer(*request, Verified(*request, std::move(answer), verifier_))) return true;
    }
    std::rotate(receivers_.begin(), receivers_.begin() + 1, receivers_.end());
  }
  return false;
}

bool WalReader::Buffer(const FetchRequest& request, std::vector<Frame> frames) {
  frames_.assign(std::make_move_iterator(frames.begin()), std::make_move_iterator(frames.end()));
  next_ = request.from;
  until_ = request.until;
  return !frames_.empty();
}

// The frames of the answer, for as long as they are the plant's and follow on without a break.
std::vector<Frame> WalReader::Verified(const FetchRequest& request, Result<std::vector<Frame>> answer,
                                       const Verifier& verifier) {
  std::vector<Frame> verified;
  Lsn end = request.from;
  for (Frame& frame : std::move(answer).value_or(std::vector<Frame>())) {
    const FrameHeader& header = frame.header();
    if (end >= request.until || header.kind != FrameKind::kLog || header.place.segment.run != request.run ||
        header.start > end || header.end <= end || !frame.SignedBy(verifier))
      break;
    end = header.end;
    verified.push_back(std::move(frame));
  }
  return verified;
}

// The sender may have been restarted since the WAL at `from`, and before this mirror was built.
bool WalReader::TraceBackTo(Lsn from, Branch branch) {
  if (!Survey()) return false;
  const auto later = std::ssize(branch.legs) - 1;
  bool traced = false;
  for (const Receiver& receiver : receivers_) {
    const auto fetch = [&](RunId run, Lsn start, Lsn until) {
      const FetchRequest request{run, start, until};
      return Verified(request, receiver.fetch(request), verifier_);
    };
    traced |= TraceBack(branch, from, receiver.catalog.runs, fetch);
  }
  if (traced) earlier_.assign(branch.legs.begin(), branch.legs.end() - later);
  return traced;
}

Frame WalReader::TakeFrame() {
  Frame frame = std::move(frames_.front());
  frames_.pop_front();
  next_ = std::min(frame.header().end, until_);
  return frame;
}

Result<std::pair<WalFeed::Chunk, FrameNotes>> WalReader::Take() {
  const Lsn from = next_;
  const Frame frame = TakeFrame();
  const FrameHeader& header = frame.header();
  Frame::Opened opened = TRY(frame.Open());
  Bytes& bytes = opened.content;
  bytes.resize(next_ - header.start);
  bytes.erase(bytes.begin(), bytes.begin() + static_cast<ptrdiff_t>(from - header.start));
  return std::pair(WalFeed::Chunk{header.timeline, from, std::move(bytes)}, std::move(opened.notes));
}

}  // namespace pgdiode
