#pragma once

#include "link/spool/export_file.h"
#include "ops/keys/keys.h"

namespace pgdiode {

// That of the plant key in use, as far as this side can tell.
Result<Secret> SealingKey(const Path& key_file);

// An export that is being written. It gets its name only once it is whole, and is otherwise removed.
class ExportDraft {
 public:
  // Fails if `out` exists.
  static Result<std::unique_ptr<ExportDraft>> Begin(const Keys& keys, const Path& out);
  ExportDraft(const ExportDraft&) = delete;
  ~ExportDraft();

  Result<> Add(const Frame& frame) { return Append(writer_.Add(frame)); }
  Result<> Finish();
  uint64_t size() const { return size_; }

 private:
  ExportDraft(const std::string& historian, const Secret& key, const Path& out)
      : writer_(historian, key), out_(out), draft_(out.string() + ".part") {}

  Result<> Append(ByteView bytes) { return file_->Write(std::exchange(size_, size_ + bytes.size()), bytes); }

  ExportWriter writer_;
  const Path out_;
  const Path draft_;
  std::shared_ptr<File> file_;
  uint64_t size_ = 0;
};

}  // namespace pgdiode
