#include "primary/backup/tar.h"

#include <archive.h>
#include <archive_entry.h>

namespace pgdiode {
namespace {

std::string_view Complaint(archive* archive) {
  const char* text = archive_error_string(archive);
  return text ? text : "it is malformed";
}

}  // namespace

TarReader::TarReader(Source source) : source_(std::move(source)), archive_(archive_read_new()) {
  CHECK(archive_ != nullptr);
  archive_read_support_format_tar(archive_);
  archive_read_support_format_empty(archive_);
}

TarReader::~TarReader() { archive_read_free(archive_); }

Result<ByteView> TarReader::Pull() {
  if (source_error_) return Fail(*source_error_);
  if (source_ended_) return ByteView();
  Result<ByteView> piece = source_();
  if (!piece) source_error_ = piece.error();
  source_ended_ = piece && piece->empty();
  return piece;
}

Result<std::optional<TarEntry>> TarReader::Next() {
  const auto pull = [](archive*, void* self, const void** data) -> la_ssize_t {
    const Result<ByteView> piece = static_cast<TarReader*>(self)->Pull();
    if (!piece) return ARCHIVE_FATAL;
    *data = piece->data();
    return std::ssize(*piece);
  };
  if (!std::exchange(opened_, true) &&
      archive_read_open(archive_, this, nullptr, pull, nullptr) != ARCHIVE_OK) {
    return Failure();
  }

  archive_entry* header = nullptr;
  const int status = archive_read_next_header(archive_, &header);
  if (status == ARCHIVE_EOF) {
    while (!TRY(Pull()).empty()) {
    }
    return std::nullopt;
  }
  // A warning is about a name that is not in this locale's encoding.
  if (status != ARCHIVE_OK && status != ARCHIVE_WARN) return Failure();

  const char* name = archive_entry_pathname(header);
  std::string_view path = name ? name : "";
  if (path.starts_with("./")) path.remove_prefix(2);
  if (path.ends_with('/')) path.remove_suffix(1);
  TarEntry entry{std::string(path), TarEntry::Kind::kOther, archive_entry_size(header)};
  if (!archive_entry_hardlink(header) && archive_entry_sparse_count(header) == 0) {
    if (archive_entry_filetype(header) == AE_IFREG) entry.kind = TarEntry::Kind::kFile;
    if (archive_entry_filetype(header) == AE_IFDIR) entry.kind = TarEntry::Kind::kDirectory;
  }
  offset_ = 0;
  return entry;
}

Result<ByteView> TarReader::Read() {
  const void* data = nullptr;
  size_t size = 0;
  la_int64_t offset = 0;
  const int status = archive_read_data_block(archive_, &data, &size, &offset);
  if (status == ARCHIVE_EOF) return ByteView();
  if (status != ARCHIVE_OK || offset != offset_) return Failure();
  offset_ += static_cast<int64_t>(size);
  return ByteView(static_cast<const uint8_t*>(data), size);
}

tl::unexpected<Error> TarReader::Failure() const {
  if (source_error_) return Fail(*source_error_);
  return Fail(fmt::format("cannot read the base copy's archive: {}", Complaint(archive_)));
}

}  // namespace pgdiode
