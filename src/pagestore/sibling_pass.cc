#include "pagestore/sibling_pass.h"

#include "link/spool/state_file.h"
#include "pagestore/file_name.h"
#include "primary/backup/backup_files.h"

namespace pgdiode {
namespace {

// A file that is written twice within one tick of its file system's clock keeps its stamp.
constexpr Duration kStampTick = 2s;

// What is held of the very file that is planned, if that is of a table or an index. A standby that has been
// put back to an earlier restartpoint has older pages than those held.
const PassFile* FindHeld(const PassFiles::value_type& planned, const PassFiles& held) {
  const auto found = held.find(planned.first);
  const bool same = found != held.end() && found->second.stamp.inode == planned.second.stamp.inode &&
                    found->second.redo <= planned.second.redo;
  return same && IsMainFork(planned.first) ? &found->second : nullptr;
}

}  // namespace

Bytes EncodePassFiles(const PassFiles& files) {
  Bytes bytes;
  ByteWriter out(bytes);
  for (const auto& [path, file] : files) {
    out.Text(path);
    for (const uint64_t field :
         {file.stamp.inode, file.stamp.changed_ns, file.stamp.bytes, file.redo, file.bytes})
      out.U64(field);
  }
  return bytes;
}

std::optional<PassFiles> ParsePassFiles(ByteView bytes) {
  ByteReader in(bytes);
  PassFiles files;
  while (in.ok() && !in.rest().empty())
    files.insert(files.end(), {in.Text(), {{in.U64(), in.U64(), in.U64()}, in.U64(), in.U64()}});
  return in.ok() ? std::optional(std::move(files)) : std::nullopt;
}

// Replay makes and removes files and directories meanwhile, and the copy's WAL does that again.
Result<PassPlan> PlanPass(const Path& pgdata, Lsn redo, WallTime now) {
  const uint64_t recent_ns = (now - kStampTick).time_since_epoch() / 1ns;
  PassPlan plan;
  for (std::vector<Path> pending = {"", "pg_logical"}; !pending.empty();) {
    const Path directory = std::move(pending.back());
    pending.pop_back();
    const auto names = RealDisk().List(pgdata / directory);
    if (!names && RealDisk().Exists(pgdata / directory)) return Fail(names.error());
    if (!names) continue;
    if (IsBackupDirectory(directory.string())) plan.directories.insert(directory);
    for (const std::string& name : *names) {
      const std::string path = directory / name;
      if (!IsBackupFile(path)) {
        if (HoldsBackupFiles(path)) pending.emplace_back(path);
      } else if (std::optional<FileStamp> stamp = TRY(ReadStamp(pgdata / path))) {
        if (stamp->changed_ns >= recent_ns) stamp->changed_ns = 0;
        plan.files[path] = {*stamp, redo, stamp->bytes};
      }
    }
  }
  // Of an unlogged relation, a copy has only the init fork.
  std::erase_if(plan.files, [&](const auto& file) {
    const FileName name = FileName::Of(file.first);
    return name.has_pages() && !name.fork.ends_with("_init") &&
           plan.files.contains(std::string(name.relation) + "_init");
  });
  plan.files.erase("backup_label");
  plan.files.erase("global/pg_control");
  return plan;
}

uint64_t UnchangedBytes(const PassFiles::value_type& planned, const PassFiles& held) {
  const PassFile* had = FindHeld(planned, held);
  const FileStamp& stamp = planned.second.stamp;
  if (had == nullptr || had->stamp != stamp || stamp.changed_ns == 0) return 0;
  return had->bytes >= stamp.bytes ? stamp.bytes : had->bytes - had->bytes % CopyPiece::kBytes;
}

Result<CopyListing> SendPass(const PassPlan& plan, const PassFiles& held, const PieceReader& read,
                             const std::function<Result<>(const CopyPiece&)>& send) {
  CopyListing listing{.directories = plan.directories};
  for (const PassFiles::value_type& planned : plan.files) {
    const auto& [path, file] = planned;
    const PassFile* had = FindHeld(planned, held);
    listing.files[path] = file.bytes;
    for (uint64_t at = UnchangedBytes(planned, held); at < std::max<uint64_t>(file.bytes, 1);
         at += CopyPiece::kBytes) {
      CopyPiece piece{path, file.bytes, static_cast<uint32_t>(at / CopyPiece::kBytes)};
      if (!TRY(read(piece))) {
        listing.files.erase(path);
        break;
      }
      piece.bytes.resize(piece.size());  // The WAL cuts or extends the file again.
      if (had != nullptr && at + piece.size() <= had->bytes) piece.LeaveOutBefore(had->redo);
      TRY(send(piece));
    }
  }
  return listing;
}

Result<PassRecord> PassRecord::Load(Disk& disk, const Path& directory) {
  PassRecord record(disk, directory);
  const Bytes saved = TRY(LoadState(disk, directory / kPlanName)).value_or(Bytes());
  ByteReader in(saved);
  const uint64_t number = in.U64();
  std::optional<PassFiles> held = ParsePassFiles(in.Sized());
  const std::optional<PassFiles> planned = ParsePassFiles(in.rest());
  if (!in.ok() || !held || !planned) return record;
  record.number_ = number;
  record.held_ = std::move(*held);

  const Bytes saved_position = TRY(LoadState(disk, directory / kPositionName)).value_or(Bytes());
  ByteReader position(saved_position);
  const uint64_t of_pass = position.U64();
  const auto last = planned->find(position.Text());
  const uint64_t bytes = position.U64();
  if (!position.ok() || of_pass != number) return record;
  // A piece of a file that is not planned comes after all that are.
  for (auto file = planned->begin(); file != last; ++file) record.held_[file->first] = file->second;
  if (last != planned->end()) record.held_[last->first] = {last->second.stamp, last->second.redo, bytes};
  return record;
}

// A file that this pass will write to may end up with pages of both passes, so its stamp no longer counts.
Result<> PassRecord::Begin(const PassFiles& planned) {
  if (number_ == 0) TRY(Remove());
  PassFiles kept;
  for (const PassFiles::value_type& file : planned) {
    const PassFile* had = FindHeld(file, held_);
    if (had == nullptr) continue;
    PassFile& keep = kept[file.first] = *had;
    keep.bytes = std::min(keep.bytes, file.second.bytes);
    if (had->stamp != file.second.stamp) keep.stamp.changed_ns = 0;
  }
  Bytes bytes;
  ByteWriter out(bytes);
  out.U64(++number_);
  out.Sized(EncodePassFiles(kept));
  out.Raw(EncodePassFiles(planned));
  return SaveState(disk_, directory_ / kPlanName, bytes);
}

Result<> PassRecord::Advance(const CopyPiece& piece) const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U64(number_);
  out.Text(piece.path);
  out.U64(piece.offset() + piece.size());
  return SaveState(disk_, directory_ / kPositionName, bytes);
}

Result<> PassRecord::Remove() const {
  TRY(disk_.Remove(directory_ / kPositionName));
  TRY(disk_.Remove(directory_ / kPlanName));
  return disk_.SyncDirectory(directory_);
}

}  // namespace pgdiode
