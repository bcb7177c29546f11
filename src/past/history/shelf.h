// One series on the disk. Its list and files lie in _records/NAME, and NAME has links to those that count.
#pragma once

#include "past/history/row_files.h"

namespace pgdiode::history {

// The series that a history's directory holds, whether or not they are still configured.
Result<std::vector<std::string>> ListSeries(const Path& directory);
// It is empty if there is none. This needs no lock.
Result<List> ReadList(const Path& directory, const std::string& name);
// The same, and it fails if the list is not as long as this mirror has known it.
Result<List> ReadKnownList(const Config& config, const std::string& name);
Path ListPath(const Path& directory, const std::string& name);
Path IndexPath(const Path& directory, const std::string& name);
// False if that file is missing, damaged or behind, until the next Shelf::Open().
bool HasIndexOf(const Path& directory, const std::string& name, const List& list);

Result<> MakeHistoryDirectory(const Path& directory);
// Makes the directory, and keeps other writers out for as long as the result lasts. Null if one is at work.
Result<std::shared_ptr<File>> LockToWrite(const Path& directory);

// For the holder of that lock. After a failure, throw it away.
class Shelf {
 public:
  // Finishes what a crash has cut short. Fails if the list is not as long as this mirror has known it.
  static Result<Shelf> Open(const Config& config, const std::string& name);

  // Each is durable when it returns.
  Result<> Begin(const Series& series);
  // It makes the copies that other programs need, but for those with converted values, which `shown` gives.
  Result<> Put(const Slice& slice, ShownFiles shown = {});
  Result<> Put(const Step& step) { return Write(list_.Put(step)); }
  Result<> Put(const Start& start) { return Write(list_.Put(start)); }
  Result<> Put(const TableIdentity& table, const std::vector<Rewrite>& rewrites);
  Result<> Decide(size_t rewrite, const std::string& expression);
  Result<> Expire(Micros until);
  // See columns_file.h.
  Result<> ShowColumns() const;

  // Whether other programs could be given that file, and what they need for it is not made yet, or is lost.
  bool LacksShownFile(const Slice& slice, const RowFile& file) const;
  // See CopyForOtherPrograms().
  std::optional<int> money_digits() const { return money_digits_; }
  void set_money_digits(int digits) { money_digits_ = digits; }

  const List& list() const { return list_; }
  const RowFiles& files() const { return files_; }
  // For a file beside the list.
  Path PathOf(std::string_view name) const { return directory_ / kRecords / name_ / name; }

 private:
  Shelf(const Config& config, std::string name, List list);

  Result<> Write(const std::string& line);
  Result<> WriteIndex() const;
  Result<> Link(const Slice& slice) const;
  Result<> LinkAll();
  Result<> RemoveDropped();

  Path directory_;
  Path heads_;
  std::string name_;
  List list_;
  RowFiles files_;
  std::optional<int> money_digits_;
};

// What is wrong with a series' list, files and links, in sentences. `progress` is given each file's size.
std::vector<std::string> Verify(const Path& directory, const std::string& name, const List& list,
                                const std::function<void(uint64_t)>& progress);

}  // namespace pgdiode::history
