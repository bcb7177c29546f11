#include "standby/process/bulletin.h"

#include <fmt/format.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>

namespace pgdiode {
namespace {

// After a suspend, the plant's last word seems as young as it was before. By then it counts no more.
constexpr Duration kDoubtAfterSuspend = 2500ms;
constexpr Duration kLeastSuspend = 50ms;
constexpr Duration kReadersLease = 10s;

template <size_t kSize>
std::array<char, kSize> OneLine(std::string_view text) {
  std::array<char, kSize> line{};
  std::ranges::replace_copy_if(
      text.substr(0, kSize - 1), line.begin(), [](uint8_t c) { return c < ' '; }, ' ');
  return line;
}

}  // namespace

Result<std::unique_ptr<Bulletin>> Bulletin::Make() {
  Fd file(memfd_create(BulletinPage::kName, MFD_CLOEXEC));
  if (!file || ftruncate(file.get(), sizeof(BulletinPage)) != 0)
    return FailErrno("cannot make a file in memory");
  void* page = mmap(nullptr, sizeof(BulletinPage), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (page == MAP_FAILED) return FailErrno("cannot share memory with the standby");
  return std::unique_ptr<Bulletin>(new Bulletin(std::move(file), *static_cast<BulletinPage*>(page)));
}

Bulletin::~Bulletin() { munmap(&page_, sizeof page_); }

void Bulletin::ExpectServer() {
  page_.ready = page_.consistent = page_.activity.replay_lacks_lock_room = false;
  page_.loading_library = 0;
  page_.failed_reads = 0;
  page_.last_failure = {};
  page_.activity.worker = 0;
}

Duration Bulletin::TimeSuspended() {
  // We may lose the processor between two clocks.
  while (true) {
    const Instant before = Now();
    const Duration up(UptimeNs());
    if (Now() - before < 1ms) return up - before.time_since_epoch();
  }
}

void Bulletin::PostState(std::string_view state, std::string_view reason, Instant expiry,
                         Duration suspended) {
  const std::lock_guard lock(mutex_);
  const auto uptime = [&](Instant instant) { return (instant.time_since_epoch() + suspended).count(); };
  const Instant now = Now();
  if (suspended - std::exchange(suspended_, suspended) > kLeastSuspend)
    doubted_until_ = now + kDoubtAfterSuspend;
  if (state == "live" && now < doubted_until_) {
    state = "stale";
    reason = "this machine has just woken from a suspend";
  }
  const bool expired = uptime(now) >= state_.expiry;
  if (state != "live") {
    state_.live_since = 0;
  } else if (expired || state_.live_since == 0) {
    state_.before = expired ? BulletinPage::kSilence : state_.notice;
    state_.live_since = uptime(now);
  }
  state_.notice = {OneLine<sizeof state_.notice.state>(state), OneLine<sizeof state_.notice.reason>(reason)};
  state_.expiry = uptime(expiry);
  // Live data is under 2.5 s old when that state expires, and the strict port allows 5 s.
  if (state == "live") page_.strict_until = uptime(std::min(expiry, now + 1h) + 2500ms);
  page_.state.Write([&](BulletinPage::State& posted) { posted = state_; });
}

void Bulletin::RenewReadersLease() { page_.readers_until = UptimeNs() + kReadersLease / 1ns; }

void Bulletin::PostClosed(const std::set<uint32_t>& databases) {
  const std::lock_guard lock(mutex_);
  page_.closed.Write([&](BulletinPage::Databases& closed) {
    closed.count = databases.size();
    if (closed.count <= closed.oids.size()) std::ranges::copy(databases, closed.oids.begin());
  });
}

void Bulletin::PostHistory(const ServedHistory& history) {
  const std::lock_guard lock(mutex_);
  page_.history.Write([&](ServedHistory::Text& posted) { posted = history.Format(); });
}

void Bulletin::PostHubAccess(const HubAccess& access) {
  const std::lock_guard lock(mutex_);
  page_.hub_access.Write([&](HubAccess& posted) { posted = access; });
}

Result<> Bulletin::PostFile(std::string_view name, std::string_view text) {
  const size_t index = std::ranges::find(BulletinPage::kFiles, name) - BulletinPage::kFiles.begin();
  CHECK(index < page_.files.size());
  return Post(page_.files[index], name, text);
}

Result<> Bulletin::PostShadows(const std::map<std::string, std::string>& files) {
  std::string all;
  for (const auto& [name, text] : files) {
    const auto size = std::bit_cast<std::array<char, 4>>(static_cast<uint32_t>(text.size()));
    all.append(name, 0, name.find('\0')).append(1, '\0').append(size.data(), size.size()).append(text);
  }
  return Post(page_.shadows, "time zones", all);
}

Result<> Bulletin::Post(Posted<BulletinPage::File>& place, std::string_view name, std::string_view text) {
  if (text.size() > sizeof(BulletinPage::File::text)) {
    return Fail(fmt::format("the standby's {} would take {} bytes, which is too many", name, text.size()),
                "on the plant, have fewer readers or settings");
  }
  const std::lock_guard lock(mutex_);
  place.Write([&](BulletinPage::File& file) {
    file.size = static_cast<uint32_t>(text.size());
    std::ranges::copy(text, file.text.begin());
  });
  return {};
}

}  // namespace pgdiode
