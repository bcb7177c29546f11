#include "mirror/workshop.h"

#include "link/spool/state_file.h"
#include "mirror/seeder.h"
#include "mirror/succession.h"

namespace pgdiode {
namespace {

constexpr const char* kNotesName = "progress";
constexpr const char* kSiblingName = "sibling";
constexpr uint8_t kPatching = 1, kSummed = 2, kInService = 4;

}  // namespace

Bytes Workshop::Notes::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U8((patching ? kPatching : 0) | (summed ? kSummed : 0) | (in_service ? kInService : 0));
  out.Sized(branch ? branch->Encode() : Bytes());
  for (const RunSummary& pass : passes) {
    out.U64(pass.run);
    pass.facts.Write(out);
    WriteIntervals(out, pass.held);
  }
  return bytes;
}

std::optional<Workshop::Notes> Workshop::Notes::Parse(ByteView bytes) {
  ByteReader in(bytes);
  const uint8_t flags = in.U8();
  Notes notes{.patching = (flags & kPatching) != 0,
              .summed = (flags & kSummed) != 0,
              .in_service = (flags & kInService) != 0};
  if (const ByteView branch = in.Sized(); !branch.empty() && !(notes.branch = Branch::Parse(branch)))
    return std::nullopt;
  while (!in.rest().empty()) notes.passes.push_back({in.U64(), RunFacts::Read(in), ReadIntervals(in)});
  return in.ok() ? std::optional(std::move(notes)) : std::nullopt;
}

Result<Workshop::Notes> Workshop::Load() const {
  const auto saved = TRY(LoadState(disk_, root_ / kNotesName));
  return (saved ? Notes::Parse(*saved) : std::nullopt).value_or(Notes{});
}

Result<> Workshop::Save(const Notes& notes) const {
  return SaveState(disk_, root_ / kNotesName, notes.Encode());
}

std::string Workshop::sibling() const { return disk_.ReadFile(root_ / kSiblingName).value_or(""); }

Result<> Workshop::NoteSibling(const std::string& name) const {
  return disk_.ReplaceFile(root_ / kSiblingName, name);
}

Path Workshop::pgdata() const { return PgdataOf(root_); }

Result<> Workshop::Make() const {
  TRY(disk_.MakeDirectories(root_));
  return disk_.SyncDirectory(root_.parent_path());
}

// The notes go first, so that they never speak of files that are gone.
Result<> Workshop::Clear() const {
  if (!disk_.Exists(root_)) return {};
  TRY(disk_.Remove(root_ / kNotesName));
  if (disk_.Exists(root_ / kSiblingName)) TRY(disk_.Remove(root_ / kSiblingName));
  TRY(disk_.SyncDirectory(root_));
  return disk_.Remove(root_);
}

Result<> Workshop::TakeForPatching(const Path& files, const Branch& branch, bool in_service) const {
  TRY(Save({.branch = branch, .patching = true, .summed = true, .in_service = in_service}));
  TRY(disk_.Rename(files, pgdata()));
  TRY(disk_.SyncDirectory(root_));
  return disk_.SyncDirectory(files.parent_path());
}

Result<> Workshop::Deliver(const Branch& branch, const Path& directory) const {
  TRY(disk_.Remove(patch()));
  TRY(disk_.Remove(sums()));
  TRY(FinishDatabase(disk_, root_, branch));
  return MoveTo(directory);
}

Result<> Workshop::MoveTo(const Path& directory) const {
  TRY(disk_.Remove(root_ / kSiblingName));
  TRY(disk_.Rename(root_, directory));
  TRY(disk_.SyncDirectory(directory.parent_path()));
  return disk_.Remove(directory / kNotesName);
}

void AddPasses(const std::vector<RunSummary>& passes, std::vector<RunSummary>& runs) {
  for (const RunSummary& pass : passes) {
    auto found = std::ranges::find(runs, pass.run, &RunSummary::run);
    if (found == runs.end()) found = runs.insert(found, pass);
    if (!found->facts.is_copy) found->facts = pass.facts;
    found->held += pass.held;
  }
}

std::vector<RunSummary> PassesToFetch(const RunSummary& copy, const std::vector<RunSummary>& runs,
                                      const std::vector<RunSummary>& done) {
  // Pieces of a later pass may hold changes from beyond this copy's end.
  const bool overtaken = std::ranges::any_of(
      done, [&](const RunSummary& pass) { return pass.facts.log_start > copy.facts.log_start; });
  std::vector<RunSummary> passes;
  const auto add = [&](const RunSummary& pass) {
    const auto found = overtaken ? done.end() : std::ranges::find(done, pass.run, &RunSummary::run);
    passes.insert(passes.begin(), {pass.run, pass.facts, found == done.end() ? Intervals() : found->held});
  };
  add(copy);
  for (const EarlierPass& earlier : EarlierPasses(copy, runs)) {
    if (!passes.front().held.empty()) break;
    if (!earlier.held) return {};
    add(*earlier.held);
  }
  return passes;
}

}  // namespace pgdiode
