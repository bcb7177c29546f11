// Parquet files of sorted rows, which are named by their content and never change.
#pragma once

#include "lake/parquet/writer.h"
#include "past/history/list.h"

namespace pgdiode::history {

// One series' directory of such files.
class RowFiles {
 public:
  RowFiles(Path directory, parquet::WriterOptions options)
      : directory_(std::move(directory)), options_(options) {}

  // Only one can be under way in a directory.
  class Draft {
   public:
    Result<> Add(std::span<const parquet::Value> row);
    // Syncs the file, reads it back, and names it. A file without rows is not kept.
    Result<RowFile> Finish();

   private:
    friend class RowFiles;
    Draft(const RowFiles& files, std::shared_ptr<File> file, const std::vector<parquet::Field>& fields,
          parquet::WriterOptions options)
        : files_(files), file_(std::move(file)), writer_(*file_, fields, options) {}

    const RowFiles& files_;
    std::shared_ptr<File> file_;
    parquet::Writer writer_;
    RowFile written_;
    Bytes scratch_;
  };
  // The names of the fields must outlive the result. Give its number of `rows` if that is known.
  Result<std::unique_ptr<Draft>> Begin(const std::vector<parquet::Field>& fields, std::vector<size_t> order,
                                       uint64_t rows = UINT64_MAX) const;

  // Fails unless the file has all the bytes and rows that the list says.
  Result<> Verify(const RowFile& file) const;
  Result<> Remove(const std::string& sha256) const { return RealDisk().Remove(PathOf(sha256)); }
  Path PathOf(const std::string& sha256) const { return directory_ / (sha256 + ".parquet"); }

 private:
  Path directory_;
  parquet::WriterOptions options_;
};

// Its SHA-256, in hexadecimal.
Result<std::string> HashFile(const Path& path);
// Makes a file that its owner alone can read, unless the directory's default ACL lets a group in.
Result<std::shared_ptr<File>> OpenToWrite(const Path& path);

}  // namespace pgdiode::history
