#include "past/history/shelf.h"

#include <sys/stat.h>

#include "lake/parquet/file_reader.h"
#include "past/history/columns_file.h"
#include "past/history/index.h"
#include "past/history/shown_files.h"

namespace pgdiode::history {
namespace {

constexpr uint64_t kLongestList = uint64_t{4} << 30;

// As OpenToWrite().
Result<> MakeDirectory(const Path& path, mode_t mode = 0750) {
  if (mkdir(path.c_str(), mode) == 0) return RealDisk().SyncDirectory(path / "..");
  return errno == EEXIST ? Result<>() : FailErrno("cannot make " + path.string());
}

Result<Json> ReadHeads(const Path& path) {
  if (!RealDisk().Exists(path)) return Json::object();
  const Json heads = Json::parse(TRY(RealDisk().ReadFile(path)), nullptr, false);
  return heads.is_object() ? heads : Json::object();
}

bool IsSameFile(const Path& one, const Path& other) {
  std::error_code error;
  return std::filesystem::equivalent(one, other, error);
}

}  // namespace

Path ListPath(const Path& directory, const std::string& name) {
  return directory / kRecords / name / "list.jsonl";
}

Path IndexPath(const Path& directory, const std::string& name) {
  return directory / kRecords / name / HistoryIndex::kFileName;
}

Result<std::vector<std::string>> ListSeries(const Path& directory) {
  if (!RealDisk().Exists(directory / kRecords)) return std::vector<std::string>();
  std::vector<std::string> names = TRY(RealDisk().List(directory / kRecords));
  std::erase_if(names, [&](const std::string& name) {
    return name.starts_with('_') || !RealDisk().Exists(ListPath(directory, name));
  });
  return names;
}

Result<List> ReadList(const Path& directory, const std::string& name) {
  const Path path = ListPath(directory, name);
  if (!RealDisk().Exists(path)) return List();
  Result<List> list = List::Parse(TRY(RealDisk().ReadFile(path, kLongestList)));
  if (!list) return Fail(path.string() + ": " + list.error().message, "put it back from a copy");
  return list;
}

Result<List> ReadKnownList(const Config& config, const std::string& name) {
  const Json heads = TRY(ReadHeads(config.heads));  // A packing writes it after the list.
  List list = TRY(ReadList(config.directory, name));
  if (const std::string head = TextAt(heads, name); !head.empty() && !list.Passed(head)) {
    return Fail(fmt::format("{} is missing, or older than this mirror has known it",
                            ListPath(config.directory, name).string()),
                fmt::format("mount its disk, or put it back. To go on from what is there, remove {}",
                            config.heads.string()));
  }
  return list;
}

bool HasIndexOf(const Path& directory, const std::string& name, const List& list) {
  return list.size() == 0 || RealDisk().ReadFile(IndexPath(directory, name), kLongestList) == IndexOf(list);
}

Result<> MakeHistoryDirectory(const Path& directory) {
  TRY(RealDisk().MakeDirectories((directory / "").parent_path().parent_path()));
  return MakeDirectory(directory, 0700);
}

Result<std::shared_ptr<File>> LockToWrite(const Path& directory) {
  TRY(MakeHistoryDirectory(directory));
  TRY(MakeDirectory(directory / kRecords));
  std::shared_ptr<File> lock = TRY(RealDisk().Open(directory / kRecords / "_lock", Disk::Mode::kWrite));
  return TRY(lock->TryLock(File::Lock::kExclusive)) ? lock : nullptr;
}

Shelf::Shelf(const Config& config, std::string name, List list)
    : directory_(config.directory),
      heads_(config.heads),
      name_(std::move(name)),
      list_(std::move(list)),
      files_(directory_ / kRecords / name_, {.basic_encodings = config.basic_encodings}) {}

Result<Shelf> Shelf::Open(const Config& config, const std::string& name) {
  Shelf shelf(config, name, TRY(ReadKnownList(config, name)));
  TRY(MakeDirectory(config.directory / kRecords / name));
  TRY(MakeDirectory(config.directory / name));
  if (!HasIndexOf(config.directory, name, shelf.list_)) TRY(shelf.WriteIndex());
  TRY(shelf.LinkAll());
  return shelf;
}

Result<> Shelf::Begin(const Series& series) {
  if (list_.size() > 0) return list_.CheckFits(series);
  if (!TRY(RealDisk().List(directory_ / name_)).empty()) {
    return Fail(fmt::format("{} has files, and no list names them", (directory_ / name_).string()),
                fmt::format("put {} back from a copy, or move those files aside",
                            ListPath(directory_, name_).string()));
  }
  return Write(list_.Begin(series));
}

bool Shelf::LacksShownFile(const Slice& slice, const RowFile& file) const {
  const ShownFile* const shown = list_.ShownFor(file);
  return file.role <= RowFile::Role::kLate &&
         (shown == nullptr || shown->conversions != list_.ConversionsOf(slice, file) ||
          (shown->sha256 != file.sha256 && !RealDisk().Exists(files_.PathOf(shown->sha256))));
}

Result<> Shelf::Put(const Slice& slice, ShownFiles shown) {
  for (const RowFile& file : slice.files) {
    if (!LacksShownFile(slice, file) || !list_.ConversionsOf(slice, file).empty()) continue;
    const Result<std::optional<RowFile>> copy = CopyForOtherPrograms(files_, file, money_digits_);
    if (!copy && copy.error().code != parquet::kDamaged) return Fail(copy.error());
    if (const auto made = copy.value_or(std::nullopt)) shown[file.sha256] = {made->sha256, made->bytes};
  }
  TRY(Write(list_.Put(slice, shown)));
  TRY(Link(slice));
  return RemoveDropped();
}

Result<> Shelf::Put(const TableIdentity& table, const std::vector<Rewrite>& rewrites) {
  TRY(Write(list_.Put(table, rewrites)));
  return LinkAll();
}

Result<> Shelf::Decide(size_t rewrite, const std::string& expression) {
  TRY(Write(list_.Decide(rewrite, expression)));
  return LinkAll();
}

Result<> Shelf::Expire(Micros until) {
  TRY(Write(list_.Expire(until)));
  TRY(RemoveDropped());
  return ShowColumns();
}

Result<> Shelf::ShowColumns() const { return history::ShowColumns(list_, files_, directory_ / name_); }

Result<> Shelf::Write(const std::string& line) {
  const Path path = ListPath(directory_, name_);
  const auto file = TRY(OpenToWrite(path));
  const uint64_t at = list_.size() - line.size();
  if (TRY(file->Size()) > at && truncate(path.c_str(), static_cast<off_t>(at)) != 0)
    return FailErrno("cannot cut the torn line off " + path.string());
  // Its end comes last, so that no crash leaves a line that is ended and not whole.
  TRY(file->Write(at, AsBytes(line).first(line.size() - 1)));
  TRY(file->Sync());
  TRY(file->Write(at + line.size() - 1, AsBytes("\n")));
  TRY(file->Sync());
  if (at == 0) TRY(RealDisk().SyncDirectory(path.parent_path()));
  Json heads = TRY(ReadHeads(heads_));
  heads[name_] = list_.head();
  TRY(RealDisk().ReplaceFile(heads_, Dump(heads)));
  return WriteIndex();
}

Result<> Shelf::WriteIndex() const {
  return RealDisk().ReplaceFile(IndexPath(directory_, name_), IndexOf(list_));
}

Result<> Shelf::Link(const Slice& slice) const {
  const Path staged = directory_ / kRecords / name_ / "link.part";
  const auto visible = list_.Visible(slice);
  for (const RowFile& file : slice.files) {
    if (file.visible() && !visible.contains(slice.NameOf(file)))
      TRY(RealDisk().Remove(directory_ / name_ / slice.NameOf(file)));
  }
  for (const auto& [name, sha256] : visible) {
    const Path file = files_.PathOf(sha256);
    // `verify` names a file that is lost. It must not stop the days to come.
    if (IsSameFile(file, directory_ / name_ / name) || !RealDisk().Exists(file)) continue;
    TRY(RealDisk().Remove(staged));
    if (link(file.c_str(), staged.c_str()) != 0)
      return FailErrno("cannot link " + file.string(),
                       "history.directory needs a file system with hard links");
    TRY(RealDisk().Rename(staged, directory_ / name_ / name));
  }
  return {};
}

Result<> Shelf::LinkAll() {
  for (const auto& slice : list_.slices()) TRY(Link(slice.second));
  return RemoveDropped();
}

Result<> Shelf::RemoveDropped() {
  const List::Dropped dropped = list_.TakeDropped();
  for (const std::string& name : dropped.names) TRY(RealDisk().Remove(directory_ / name_ / name));
  for (const std::string& sha256 : dropped.files) TRY(files_.Remove(sha256));
  return RealDisk().SyncDirectory(directory_ / name_);
}

std::vector<std::string> Verify(const Path& directory, const std::string& name, const List& list,
                                const std::function<void(uint64_t)>& progress) {
  const RowFiles files(directory / kRecords / name, {});
  std::vector<std::string> faults;
  std::set<std::string> listed;
  if (IsColumnsFile(directory / name / kColumnsFileName)) listed.insert(kColumnsFileName);
  for (const auto& [from, slice] : list.slices()) {
    for (const RowFile& file : slice.files) {
      if (const Result<> sound = files.Verify(file); !sound)
        faults.push_back(fmt::format("{} of {}: {}", NameOfTime(from), name, sound.error().message));
      const ShownFile* const shown = list.ShownFor(file);
      if (shown != nullptr && shown->sha256 != file.sha256 &&
          HashFile(files.PathOf(shown->sha256)) != shown->sha256)
        faults.push_back(files.PathOf(shown->sha256).string() + " is missing or damaged");
      // 0.6.0 also showed the days that are in doubt.
      if (shown == nullptr && file.visible()) listed.insert(slice.NameOf(file));
      progress(file.bytes + (shown == nullptr || shown->sha256 == file.sha256 ? 0 : shown->bytes));
    }
    for (const auto& [link, sha256] : list.Visible(slice)) {
      listed.insert(link);
      const Path path = directory / name / link;
      // A copy may have files in place of the links.
      if (!IsSameFile(path, files.PathOf(sha256)) && HashFile(path).value_or("") != sha256)
        faults.push_back(path.string() + " is missing, or is not the file that the list names");
    }
  }
  for (const std::string& link : RealDisk().List(directory / name).value_or(std::vector<std::string>())) {
    if (!listed.contains(link)) faults.push_back((directory / name / link).string() + " is not in the list");
  }
  return faults;
}

}  // namespace pgdiode::history
