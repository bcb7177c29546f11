#pragma once

#include "link/spool/spool.h"
#include "mirror/branch.h"

namespace pgdiode {

// Where a database is put together from pieces, or patched. What is done there outlives a restart. No standby
// is ever started there, so moving files in takes them out of service in one step.
class Workshop {
 public:
  // A sibling's pieces lie apart from the plant's, which no receiver may have any more.
  static constexpr const char* kForPlant = "building";
  static constexpr const char* kForSibling = "building-from-sibling";

  Workshop(Disk& disk, const Path& data_dir, const char* name = kForPlant)
      : disk_(disk), root_(data_dir / name) {}

  struct Notes {
    std::vector<RunSummary> passes;  // What of each is durable in pgdata().
    std::optional<Branch> branch;    // Once nothing more is needed from the receivers.
    bool patching = false;           // patch() has yet to be applied in full.
    bool summed = false;             // sums() covers pgdata(). Format 3 kept none.
    bool in_service = false;         // The files were taken from the database in service.

    Bytes Encode() const;
    static std::optional<Notes> Parse(ByteView bytes);
  };
  // Blank ones if they are missing or damaged.
  Result<Notes> Load() const;
  Result<> Save(const Notes& notes) const;

  // Whose pieces it holds. Empty if none.
  std::string sibling() const;
  Result<> NoteSibling(const std::string& name) const;

  const Path& root() const { return root_; }
  Path pgdata() const;
  Path patch() const { return root_ / "patch"; }
  Path sums() const { return root_ / "sums"; }

  // Whether only finishing is left to do.
  bool Stocked(const Notes& notes) const { return notes.branch && disk_.Exists(pgdata()); }
  Result<> Make() const;
  Result<> Clear() const;
  // Takes a stopped standby's files, for the patch that has been checked against them and summed.
  Result<> TakeForPatching(const Path& files, const Branch& branch, bool in_service) const;
  // Makes it the database in `directory`, which must not exist, once pgdata() is whole.
  Result<> Deliver(const Branch& branch, const Path& directory) const;
  // The same, if root() has its branch and WAL already.
  Result<> MoveTo(const Path& directory) const;

 private:
  Disk& disk_;
  const Path root_;
};

// Adds what `passes` hold to `runs`.
void AddPasses(const std::vector<RunSummary>& passes, std::vector<RunSummary>& runs);

// The passes to fetch for `copy`, oldest first, each holding what is `done` of it. Empty if one is unknown.
std::vector<RunSummary> PassesToFetch(const RunSummary& copy, const std::vector<RunSummary>& runs,
                                      const std::vector<RunSummary>& done);

}  // namespace pgdiode
