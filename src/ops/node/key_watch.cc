#include "ops/node/key_watch.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "link/spool/state_file.h"
#include "ops/status/status.h"

namespace pgdiode {
namespace {

constexpr Duration kInterval = 500ms;
constexpr Duration kStrangerMemory = 5s;
// A file system's clock may be so coarse that a second change leaves a file's time as it was.
constexpr int kLoadsOfOneStamp = 6;
constexpr size_t kRoomBytes = 4 << 10;  // For about 70 keys.

const KeyState* Find(const std::vector<KeyState>& keys, const KeyState& wanted) {
  const auto found = std::ranges::find(keys, wanted.Name(), &KeyState::Name);
  return found == keys.end() ? nullptr : &*found;
}

// Whether the key file is still as it was when the record of keys was created. If so, that record can have
// known no other.
bool IsUnchangedSince(const Path& key_file, const Path& record) {
  struct statx keys {};
  struct statx made {};
  return statx(AT_FDCWD, key_file.c_str(), 0, STATX_CTIME, &keys) == 0 &&
         statx(AT_FDCWD, record.c_str(), 0, STATX_BTIME, &made) == 0 && (made.stx_mask & STATX_BTIME) != 0 &&
         std::pair(keys.stx_ctime.tv_sec, keys.stx_ctime.tv_nsec) <
             std::pair(made.stx_btime.tv_sec, made.stx_btime.tv_nsec);
}

}  // namespace

Result<> KeyWatch::Recall() {
  const Path path = config_.data_dir / kFileName;
  const Stored<Bytes> record = TRY(LoadBan(RealDisk(), path));
  if (record.damaged && !IsUnchangedSince(config_.keys.file, path)) {
    return Fail(fmt::format("{} is damaged, so it is not known which keys have been revoked", path.string()),
                fmt::format("make sure that {} is the latest key file, and then remove {} and {}",
                            config_.keys.file.string(), path.string(), TwinOf(path).string()));
  }
  const Bytes saved = record.content.value_or(Bytes());
  for (ByteReader in(saved); !in.rest().empty();)
    saved_.push_back({in.Text(), in.Text(), in.Text(), in.Text()});
  known_ = saved_;
  // That sets room aside, and mends a damaged copy.
  if (record.content) std::ignore = SaveBan(RealDisk(), path, saved, kRoomBytes);
  return Check(config_.keys.states, false);
}

Result<std::unique_ptr<KeyWatch>> KeyWatch::Start(const NodeConfig& config) {
  std::unique_ptr<KeyWatch> watch(new KeyWatch(config));
  TRY(watch->Recall());
  watch->Adopt(config.keys.states);
  watch->troubles_.Note("logbook", watch->Save());
  return watch;
}

Result<> KeyWatch::Check(const std::vector<KeyState>& next, bool running) const {
  const std::string file = config_.keys.file.string();
  for (const KeyState& was : known_) {
    const KeyState* now = Find(next, was);
    if (was.state == KeyState::kRevoked) {
      if (!now || !now->Undoes(was)) continue;
      return Fail(fmt::format("{} accepts {}, which has been revoked", file, was.Name()),
                  "this is an old copy of the file, so use the latest");
    }
    // A sender that went on under other keys would leave frames in its log that no mirror accepts.
    if (was.state == KeyState::kSigning && (!now || now->state == KeyState::kNext)) {
      return Fail(
          fmt::format(
              "{} was last signed for by {}, and {} is older or has the keys of another `pgdiode keygen`",
              config_.data_dir.string(), was.Name(), file),
          "put the earlier key file back and run `pgdiode keys rotate` on it, or empty data_dir. Nothing was "
          "changed");
    }
    if (running && !now) {
      return Fail(
          fmt::format("{} lacks {}, so it is an old copy or of another installation", file, was.Name()),
          "use the latest file. If this one is meant, restart the node");
    }
  }
  return {};
}

void KeyWatch::Adopt(const std::vector<KeyState>& next) {
  const auto note = [&](const std::string& text) {
    spdlog::info("{}", text);
    config_.logbook->Note("key", text);
  };
  std::vector<KeyState> known = next;
  for (const KeyState& was : known_) {
    if (Find(next, was)) continue;
    if (was.state == KeyState::kRevoked) {
      known.push_back(was);
    } else {
      note(was.Name() + " is gone from the key file");
    }
  }
  for (const KeyState& key : next) {
    if (const KeyState* was = Find(known_, key); !was || *was != key) note(key.Text());
  }
  known_ = std::move(known);
  in_force_.Set(next);
}

Result<> KeyWatch::Reload(const std::function<void()>& changed) {
  const Keys& keys = config_.keys;
  const Keys next = TRY(LoadKeys(keys.file));
  if (next.role != keys.role || next.verifier.historian() != keys.verifier.historian()) {
    return Fail(fmt::format("{} is now for a {} of historian \"{}\"", keys.file.string(), RoleName(next.role),
                            next.verifier.historian()),
                "put this node's file back");
  }
  const bool same_links = !keys.link || keys.link->tags() == next.link->tags();
  if (next.states == in_force_.Get() && same_links && keys.exports.tags() == next.exports.tags()) return {};
  TRY(Check(next.states, true));
  // A sender forgets each secret as it moves on. On the corporate side this may be the last copy.
  const auto is_kept = [&](KeyId tag) { return next.exports.Find(tag).has_value(); };
  if (!keys.signer && !std::ranges::all_of(keys.exports.tags(), is_kept)) {
    return Fail(fmt::format("{} stems from an old copy. It lacks the secret of a plant key, without which no "
                            "vault or export of that key's time opens",
                            keys.file.string()),
                "put the latest file back, and do not activate a new key on the plant until you have");
  }
  keys.Replace(next);
  changed();
  Adopt(next.states);
  return {};
}

Result<> KeyWatch::ReloadIfChanged(const std::function<void()>& changed) {
  struct stat file {};
  const bool found = stat(config_.keys.file.c_str(), &file) == 0;
  const std::array<int64_t, 3> stamp = {static_cast<int64_t>(file.st_ino), file.st_ctim.tv_sec,
                                        file.st_ctim.tv_nsec};
  if (!found || std::exchange(stamp_, stamp) != stamp) loads_ = 0;
  if (loads_ >= kLoadsOfOneStamp) return {};
  TRY(Reload(changed));
  ++loads_;
  return {};
}

// The logbook comes first, so a crash may repeat an entry but cannot lose one.
Result<> KeyWatch::Save() {
  TRY(config_.logbook->Flush());
  if (known_ == saved_) return {};
  Bytes bytes;
  for (const KeyState& key : known_) {
    for (const std::string& field : {key.kind, key.id, key.state, key.until}) ByteWriter(bytes).Text(field);
  }
  TRY(SaveBan(RealDisk(), config_.data_dir / kFileName, bytes, kRoomBytes));
  saved_ = known_;
  return {};
}

void KeyWatch::Poll(Instant now, const std::function<void()>& changed) {
  if (now >= due_) {
    due_ = now + kInterval;
    const Result<> reloaded = ReloadIfChanged(changed);
    troubles_.Set("key file", reloaded ? "" : "the keys in use stay, since " + reloaded.error().Text());
    const Verifier& verifier = config_.keys.verifier;
    const auto stranger = verifier.TakeStranger();
    const auto known = stranger ? verifier.Find(*stranger) : std::nullopt;
    if (known && known->revoked_at) {
      stranger_until_ = now + kStrangerMemory;
      troubles_.Set(
          "keys", fmt::format("frames have come that key {} signed after it was revoked, and no repair can "
                              "make them count. Hint: if a mirror waits for them, bring that WAL across with "
                              "`pgdiode export --wal-dir`, or reseed it from a newer base copy",
                              FormatKeyId(*stranger)));
    } else if (stranger && !known) {
      stranger_until_ = now + kStrangerMemory;
      troubles_.Set("keys",
                    fmt::format("something signed by key {} has come, which {} lacks. Hint: if the plant "
                                "has a new key, run `pgdiode site add`, or without a site file, run `pgdiode "
                                "enrol` and copy the new file here",
                                FormatKeyId(*stranger), config_.keys.file.string()));
    } else if (now >= stranger_until_) {
      troubles_.Set("keys", "");
    }
  }
  troubles_.Note("logbook", Save());
}

void KeyWatch::Describe(Json& status) const {
  status["keys"] = Json::array();
  for (const KeyState& key : in_force_.Get()) {
    status["keys"].push_back({{"kind", key.kind}, {"id", key.id}, {"state", key.state}});
    if (!key.until.empty()) status["keys"].back()["until_lsn"] = key.until;
  }
  AddTrouble(status, troubles_);
}

}  // namespace pgdiode
