#include "tests/fakes/memory_disk.h"

#include <cstring>

namespace pgdiode {
namespace {

std::string Name(const Path& path) {
  std::string name = path.lexically_normal();
  while (name.ends_with('/')) name.pop_back();
  return name == "." ? "" : name;
}

std::string Parent(const std::string& name) {
  const size_t slash = name.rfind('/');
  return slash == std::string::npos ? "" : name.substr(0, slash);
}

bool Within(const std::string& name, const std::string& top) {
  return name.starts_with(top) && (name.size() == top.size() || name[top.size()] == '/');
}

template <typename Names>
void Apply(const Names& change, Names& names) {
  for (const auto& [name, inode] : change) {
    names.erase(name);
    if (inode) names.emplace(name, inode);
  }
}

tl::unexpected<Error> IoError(std::string_view action) {
  return Fail(fmt::format("cannot {}: Input/output error", action), "check the disk");
}

tl::unexpected<Error> Missing(const Path& path) {
  return Fail(fmt::format("cannot open {}: No such file or directory", path.string()));
}

}  // namespace

class MemoryDisk::Handle final : public File {
 public:
  Handle(MemoryDisk& disk, std::shared_ptr<Inode> inode, Mode mode)
      : disk_(disk), inode_(std::move(inode)), mode_(mode), boot_(disk.boots_) {
    ++disk_.open_files_;
  }
  ~Handle() override {
    const std::lock_guard lock(disk_.mutex_);
    inode_->locks.erase(this);
    --disk_.open_files_;
  }

  Result<> Read(uint64_t offset, MutableBytes out) override {
    const std::lock_guard lock(disk_.mutex_);
    if (Gone() || disk_.Chance(disk_.faults_.read)) return IoError("read");
    disk_.bytes_read_ += out.size();
    while (!out.empty()) {
      const size_t size = std::min(out.size(), kBlockBytes - offset % kBlockBytes);
      const auto found = inode_->cached.blocks.find(offset / kBlockBytes);
      if (found == inode_->cached.blocks.end()) {
        std::memset(out.data(), 0, size);
      } else {
        std::memcpy(out.data(), found->second->data() + offset % kBlockBytes, size);
      }
      out = out.subspan(size);
      offset += size;
    }
    return {};
  }

  Result<> Write(uint64_t offset, ByteView bytes) override {
    const std::lock_guard lock(disk_.mutex_);
    if (Gone() || mode_ == Mode::kRead) return IoError("write");
    TRY(disk_.Spend());
    const bool fails = disk_.Chance(disk_.faults_.write);
    if (fails) bytes = bytes.first(disk_.random_() % (bytes.size() + 1));
    Content& content = inode_->cached;
    while (!bytes.empty()) {
      const uint64_t number = offset / kBlockBytes;
      if (disk_.faults_.capacity != UINT64_MAX && !content.blocks.contains(number) &&
          disk_.Used() + kBlockBytes > disk_.faults_.capacity) {
        return Fail(Error{"cannot write: No space left on device", "check the disk's free space", kDiskFull});
      }
      auto& block = content.blocks[number];
      if (block.use_count() != 1) block = block ? std::make_shared<Block>(*block) : std::make_shared<Block>();
      const size_t size = std::min(bytes.size(), kBlockBytes - offset % kBlockBytes);
      std::memcpy(block->data() + offset % kBlockBytes, bytes.data(), size);
      inode_->dirty.insert(number);
      bytes = bytes.subspan(size);
      offset += size;
      content.size = std::max(content.size, offset);
    }
    if (fails) return IoError("write");
    return {};
  }

  Result<uint64_t> Size() override {
    const std::lock_guard lock(disk_.mutex_);
    if (Gone()) return IoError("examine");
    return inode_->cached.size;
  }

  Result<> Sync() override {
    const std::lock_guard lock(disk_.mutex_);
    if (Gone()) return IoError("sync");
    TRY(disk_.Spend());
    const std::set<uint64_t> dirty = std::exchange(inode_->dirty, {});
    if (disk_.Chance(disk_.faults_.sync)) {
      if (disk_.Chance(0.5)) inode_->cached = inode_->durable;
      return IoError("sync");
    }
    for (const uint64_t number : dirty) inode_->durable.blocks[number] = inode_->cached.blocks.at(number);
    inode_->durable.size = inode_->cached.size;
    return {};
  }

  Result<bool> TryLock(Lock wanted) override {
    const std::lock_guard lock(disk_.mutex_);
    if (Gone()) return IoError("lock");
    for (const auto& [holder, held] : inode_->locks) {
      if (holder != this && (held == Lock::kExclusive || wanted == Lock::kExclusive)) return false;
    }
    inode_->locks[this] = wanted;
    return true;
  }

 private:
  bool Gone() const { return boot_ != disk_.boots_ || disk_.faults_.dies_after == 0; }

  MemoryDisk& disk_;
  std::shared_ptr<Inode> inode_;
  Mode mode_;
  uint64_t boot_;
};

bool MemoryDisk::Chance(double chance) { return chance > 0 && std::bernoulli_distribution(chance)(random_); }

Result<> MemoryDisk::Spend() {
  if (faults_.dies_after == 0) return IoError("reach the disk");
  if (faults_.dies_after != UINT64_MAX) --faults_.dies_after;
  return {};
}

bool MemoryDisk::IsDirectory(const std::string& name) const {
  return name.empty() || directories_.contains(name);
}

void MemoryDisk::Change(const Names& change) {
  Apply(change, names_);
  unsynced_changes_[++changes_] = change;
  for (const auto& entry : change) changes_by_directory_[Parent(entry.first)].push_back(changes_);
}

Result<std::shared_ptr<File>> MemoryDisk::Open(const Path& path, Mode mode) {
  const std::lock_guard lock(mutex_);
  const std::string name = Name(path);
  if (!names_.contains(name)) {
    if (mode == Mode::kRead || !IsDirectory(Parent(name)) || IsDirectory(name)) return Missing(path);
    TRY(Spend());
    Change({{name, std::make_shared<Inode>()}});
  }
  return std::make_shared<Handle>(*this, names_.at(name), mode);
}

bool MemoryDisk::Exists(const Path& path) {
  const std::lock_guard lock(mutex_);
  return names_.contains(Name(path)) || IsDirectory(Name(path));
}

Result<std::vector<std::string>> MemoryDisk::List(const Path& directory) {
  const std::lock_guard lock(mutex_);
  const std::string top = Name(directory);
  if (!IsDirectory(top)) return Missing(directory);
  std::vector<std::string> found;
  const auto consider = [&](const std::string& name) {
    if (Parent(name) == top) found.push_back(Path(name).filename());
  };
  for (const auto& entry : names_) consider(entry.first);
  for (const std::string& name : directories_) consider(name);
  std::sort(found.begin(), found.end());
  return found;
}

Result<> MemoryDisk::MakeDirectories(const Path& directory) {
  const std::lock_guard lock(mutex_);
  // Parents first, so that a power cut leaves no orphan.
  std::set<std::string> missing;
  for (std::string name = Name(directory); !IsDirectory(name); name = Parent(name)) missing.insert(name);
  for (const std::string& name : missing) {
    TRY(Spend());
    directories_.insert(name);
  }
  return {};
}

Result<> MemoryDisk::Remove(const Path& path) {
  const std::lock_guard lock(mutex_);
  TRY(Spend());
  const std::string top = Name(path);
  if (names_.contains(top)) Change({{top, nullptr}});
  if (!directories_.contains(top)) return {};
  const auto inside = [&](const auto& entry) { return Within(entry.first, top); };
  std::erase_if(names_, inside);
  std::erase_if(durable_names_, inside);
  for (auto& change : unsynced_changes_) std::erase_if(change.second, inside);
  std::erase_if(directories_, [&](const std::string& name) { return Within(name, top); });
  return {};
}

Result<> MemoryDisk::Rename(const Path& from, const Path& to) {
  const std::lock_guard lock(mutex_);
  TRY(Spend());
  if (!names_.contains(Name(from))) return Fail("cannot rename " + from.string() + ": it is not a file");
  if (!IsDirectory(Parent(Name(to)))) return Missing(to);
  Change({{Name(to), names_.at(Name(from))}, {Name(from), nullptr}});
  return {};
}

Result<> MemoryDisk::SyncDirectory(const Path& directory) {
  const std::lock_guard lock(mutex_);
  TRY(Spend());
  const std::string top = Name(directory);
  if (!IsDirectory(top)) return Missing(directory);
  if (Chance(faults_.sync)) return IoError("sync " + top);
  for (const uint64_t number : std::exchange(changes_by_directory_[top], {})) {
    if (const auto change = unsynced_changes_.extract(number)) Apply(change.mapped(), durable_names_);
  }
  return {};
}

void MemoryDisk::SetFaults(const Faults& faults) {
  const std::lock_guard lock(mutex_);
  faults_ = faults;
}

bool MemoryDisk::dead() const {
  const std::lock_guard lock(mutex_);
  return faults_.dies_after == 0;
}

void MemoryDisk::Tear(Inode& inode) {
  const double survival = std::uniform_real_distribution<>()(random_);
  if (Chance(0.7)) inode.durable.size = inode.cached.size;
  for (const uint64_t number : inode.dirty) {
    const uint64_t start = number * kBlockBytes;
    if (start >= inode.durable.size) break;
    auto& block = inode.durable.blocks[number];
    block = block ? std::make_shared<Block>(*block) : std::make_shared<Block>();
    for (size_t at = 0; at < kBlockBytes && start + at < inode.durable.size; at += kSectorBytes) {
      const size_t size = std::min(kSectorBytes, inode.durable.size - start - at);
      if (Chance(survival)) std::memcpy(&(*block)[at], &(*inode.cached.blocks.at(number))[at], size);
    }
  }
}

void MemoryDisk::CutPower(Unsynced fate) {
  const std::lock_guard lock(mutex_);
  for (const auto& [number, change] : std::exchange(unsynced_changes_, {})) {
    if (fate == Unsynced::kTorn && Chance(0.5)) Apply(change, durable_names_);
  }
  for (auto& [name, inode] : durable_names_) {
    if (fate == Unsynced::kTorn) Tear(*inode);
    inode = std::make_shared<Inode>(Inode{inode->durable, inode->durable, {}});
  }
  names_ = durable_names_;
  faults_.dies_after = UINT64_MAX;
  ++boots_;
}

bool MemoryDisk::Flip(Inode& inode, uint64_t offset) {
  const uint64_t number = offset / kBlockBytes;
  if (offset >= inode.cached.size || !inode.cached.blocks.contains(number)) return false;
  for (Content* content : {&inode.cached, &inode.durable}) {
    const auto found = content->blocks.find(number);
    if (offset >= content->size || found == content->blocks.end()) continue;
    found->second = std::make_shared<Block>(*found->second);
    (*found->second)[offset % kBlockBytes] ^= 1 << offset % 8;
  }
  return true;
}

bool MemoryDisk::FlipBit(const Path& path, uint64_t offset) {
  const std::lock_guard lock(mutex_);
  const auto found = names_.find(Name(path));
  return found != names_.end() && Flip(*found->second, offset);
}

bool MemoryDisk::FlipRandomBit(std::string_view part) {
  const std::lock_guard lock(mutex_);
  std::vector<Inode*> files;
  for (const auto& [name, inode] : names_) {
    if (name.find(part) != std::string::npos && !inode->cached.blocks.empty()) files.push_back(inode.get());
  }
  if (files.empty()) return false;
  Inode& inode = *files[random_() % files.size()];
  const auto& blocks = inode.cached.blocks;
  const uint64_t start =
      std::next(blocks.begin(), static_cast<ptrdiff_t>(random_() % blocks.size()))->first * kBlockBytes;
  return Flip(inode, start + random_() % std::min(kBlockBytes, inode.cached.size - start));
}

uint64_t MemoryDisk::Used() const {
  uint64_t blocks = 0;
  for (const auto& entry : names_) blocks += entry.second->cached.blocks.size();
  return blocks * kBlockBytes;
}

uint64_t MemoryDisk::used() const {
  const std::lock_guard lock(mutex_);
  return Used();
}

MemoryDisk::Image MemoryDisk::Snapshot() const {
  const std::lock_guard lock(mutex_);
  Image image;
  image.directories_ = directories_;
  for (const auto& [name, inode] : names_) image.files_[name] = inode->cached;
  return image;
}

void MemoryDisk::Restore(const Image& image) {
  const std::lock_guard lock(mutex_);
  directories_ = image.directories_;
  names_.clear();
  for (const auto& [name, content] : image.files_) {
    names_[name] = std::make_shared<Inode>(Inode{content, content, {}});
  }
  durable_names_ = names_;
  unsynced_changes_.clear();
  ++boots_;
}

}  // namespace pgdiode
