#include "ops/audit/logbook.h"

#include <fcntl.h>
#include <sys/file.h>

#include <boost/algorithm/hex.hpp>
#include <sstream>

#include "base/crypto/sha256.h"
#include "base/fd.h"
#include "base/text/byte_order_mark.h"
#include "base/text/json.h"
#include "base/units.h"

namespace pgdiode {
namespace {

constexpr size_t kMaxWaiting = 10'000;  // While the disk refuses them. Later ones are dropped.
constexpr size_t kMaxText = 4096;
constexpr size_t kTail = 64 << 10;  // Holds any line, however much of its text needs escaping.

// A copy may have been saved with other line ends.
std::string HashOf(std::string_view line) {
  line = WithoutByteOrderMark(line);
  if (line.ends_with('\r')) line.remove_suffix(1);
  Sha256 hash;
  hash.Add(AsBytes(line));
  return boost::algorithm::hex_lower(std::string(AsText(hash.value())));
}

// A write that is cut short leaves the start of an entry, and a power cut may leave zeros in place of any
// part.
bool MayBeTorn(std::string_view line, const Json& parsed) {
  constexpr std::string_view kStart = R"({"time":")";
  line = WithoutByteOrderMark(line);
  if (line.ends_with('\r')) line.remove_suffix(1);
  return !line.empty() && parsed.is_discarded() &&
         kStart.starts_with(line.substr(0, std::min(line.find('\0'), kStart.size())));
}

// A restore or a drill appends from a process of its own. A simulated disk has no file to lock.
Result<Fd> LockForAppend(const Path& path) {
  Fd file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  for (int tries = 200; file && flock(file.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
       Sleep(10ms, {})) {
    if (--tries == 0) return Fail("another process keeps " + path.string() + " locked");
  }
  return file;
}

}  // namespace

void Logbook::Note(const std::string& event, const std::string& text) {
  waiting_.With([&](std::deque<Entry>& waiting) {
    if (waiting.size() < kMaxWaiting)
      waiting.push_back({FormatTime(WallNow()), event, text.substr(0, kMaxText)});
  });
}

Result<> Logbook::Flush() {
  const std::lock_guard one_at_a_time(flush_mutex_);
  const std::deque<Entry> entries = waiting_.Get();
  if (entries.empty()) return {};
  // Entries are rare, so the end of the file is read each time, whatever a crash has left there.
  const auto file = TRY(disk_.Open(path_, Disk::Mode::kWrite));
  const Fd lock = TRY(LockForAppend(path_));
  uint64_t size = TRY(file->Size());
  // A try that failed is written over. This one begins with the same bytes, and is no shorter. What another
  // process has appended since is left alone.
  if (failed_from_ <= size && size - failed_from_ <= failed_lines_.size()) {
    Bytes found(size - failed_from_);
    TRY(file->Read(failed_from_, found));
    const auto ours_or_lost = [](uint8_t byte, char ours) {
      return byte == 0 || byte == static_cast<uint8_t>(ours);
    };
    if (std::equal(found.begin(), found.end(), failed_lines_.begin(), ours_or_lost)) size = failed_from_;
  }
  Bytes tail(std::min<uint64_t>(size, kTail));
  TRY(file->Read(size - tail.size(), tail));
  std::string_view last = AsText(tail);
  std::string lines = last.empty() || last.ends_with('\n') ? "" : "\n";
  if (last.ends_with('\n')) last.remove_suffix(1);
  std::string previous = HashOf(last.substr(last.rfind('\n') + 1));
  for (const Entry& entry : entries) {
    const std::string line =
        Dump({{"time", entry.time}, {"event", entry.event}, {"text", entry.text}, {"previous", previous}});
    previous = HashOf(std::string_view(line).substr(0, line.size() - 1));
    lines += line;
  }
  failed_from_ = size;
  failed_lines_ = lines;
  TRY(file->Write(size, AsBytes(lines)));
  TRY(file->Sync());
  TRY(disk_.SyncDirectory(path_.parent_path()));
  failed_lines_.clear();
  waiting_.With([&](std::deque<Entry>& waiting) {
    waiting.erase(waiting.begin(), waiting.begin() + std::ssize(entries));
  });
  return {};
}

Logbook::Contents Logbook::Parse(std::string_view text) {
  std::istringstream lines{std::string(text)};
  std::vector<Entry> entries;
  Contents contents = Read(lines, [&](Entry entry) { entries.push_back(std::move(entry)); });
  contents.entries = std::move(entries);
  return contents;
}

Logbook::Contents Logbook::Read(std::istream& lines, const std::function<void(Entry)>& each) {
  Contents contents{.head = HashOf("")};
  std::vector<size_t> foreign;  // No crash leaves such lines, and no later entry vouches for them.
  std::string line;
  for (size_t number = 1; contents.faults() < kMaxFaults && std::getline(lines, line); ++number) {
    const Json json = Json::parse(line.substr(0, kTail), nullptr, false);
    const auto field = [&](const char* name) { return TextAt(json, name); };
    if (field("previous").empty()) {
      contents.torn.push_back(number);
      if (!MayBeTorn(line, json)) foreign.push_back(number);
    } else {
      foreign.clear();
      each({field("time"), field("event"), field("text")});
      if (field("previous") != contents.head) contents.altered.push_back(number - 1);
    }
    contents.head = HashOf(line);
  }
  std::erase_if(contents.torn, [&](size_t number) { return std::ranges::binary_search(foreign, number); });
  contents.altered.insert(contents.altered.end(), foreign.begin(), foreign.end());
  return contents;
}

}  // namespace pgdiode
