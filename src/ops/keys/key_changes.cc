#include "ops/keys/key_changes.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/fd.h"

namespace pgdiode {
namespace {

// Keeps two operators from losing each other's change.
Result<Fd> Lock(const Path& directory) {
  Fd lock(open((directory / ".").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || flock(lock.get(), LOCK_EX) != 0) return FailErrno("cannot open " + directory.string());
  return lock;
}

Result<KeyFile> ReadAs(Holder holder, const Path& path) {
  KeyFile keys = TRY(KeyFile::Read(path));
  if (keys.holder == holder) return keys;
  return Fail(fmt::format(R"({} has the role "{}", and this needs "{}")", path.string(),
                          HolderName(keys.holder), HolderName(holder)),
              "give it " + keys.For(holder).UsualName());
}

// Writes `keys` to `path`, and then a file for each of `others` beside it. That order is safe in a crash,
// since the other files can be made again from the one at `path`.
Result<KeyChange> Save(const KeyFile& keys, const Path& path, std::initializer_list<Holder> others) {
  for (const Holder holder : others) {
    const KeyFile part = keys.For(holder);
    const Path beside = path.parent_path() / part.UsualName();
    const Result<KeyFile> held = KeyFile::Read(beside);
    if (held && holder != Holder::kEnrolment) TRY(held->CheckSuccessor(part, beside));
  }
  TRY(keys.Write(path));
  KeyChange change{keys, {{keys.holder, path}}};
  for (const Holder holder : others) {
    const KeyFile part = keys.For(holder);
    TRY(part.Write(change.written[holder] = path.parent_path() / part.UsualName()));
  }
  return change;
}

constexpr std::initializer_list<Holder> kCorporate = {Holder::kMirror, Holder::kAuditor, Holder::kHub};

template <typename Edit>
Result<KeyChange> Change(Holder holder, const Path& path, std::initializer_list<Holder> others, Edit edit) {
  const Fd lock = TRY(Lock(path.parent_path()));
  KeyFile keys = TRY(ReadAs(holder, path));
  TRY(edit(keys));
  return Save(keys, path, others);
}

void AddPlantKey(KeyFile& keys) {
  const Secret signing = Secret::Random();
  keys.plant.push_back({{Signer(keys.historian, signing).public_key()}, signing, Secret::Random()});
}

void AddChannelKey(KeyFile& keys) {
  const Secret secret = Secret::Random();
  keys.channel.push_back({secret.Tag(), secret});
}

Result<> Merge(const PlantKey& offered, KeyFile& keys) {
  const auto held = std::ranges::find(keys.plant, offered.id(), &PlantKey::id);
  if (held == keys.plant.end()) {
    keys.plant.push_back(offered);
  } else if (held->key != offered.key) {
    return Fail(fmt::format("another key with the id {} is enrolled already", FormatKeyId(offered.id())),
                "compare fingerprints with the plant side. Nothing was changed");
  } else if (held->revoked_at && offered.link) {
    return Fail(
        fmt::format("plant key {} has been revoked, and cannot be enrolled again", FormatKeyId(offered.id())),
        "run `pgdiode keys rotate` on the plant side for a new one. Nothing was changed");
  } else if (!held->link) {
    held->link = offered.link;
  }
  return {};
}

}  // namespace

Result<KeyChange> GenerateKeys(const std::string& historian, const Path& directory) {
  TRY(CheckHistorianName(historian));
  TRY(RealDisk().MakeDirectories(directory));
  const Fd lock = TRY(Lock(directory));
  KeyFile keys{Holder::kSender, historian};
  const Path path = directory / keys.UsualName();
  if (RealDisk().Exists(path)) {
    return Fail(path.string() + " exists already, and nothing was written",
                "to change its key, run `pgdiode keys rotate` on it");
  }
  AddPlantKey(keys);
  return Save(keys, path, {Holder::kEnrolment});
}

Result<KeyChange> RotatePlantKey(const Path& sender_file) {
  return Change(Holder::kSender, sender_file, {Holder::kEnrolment}, [](KeyFile& keys) -> Result<> {
    if (PlantKey& last = keys.plant.back(); &last != keys.Signing()) last = {{last.key}};
    AddPlantKey(keys);
    return {};
  });
}

Result<KeyChange> ActivatePlantKey(const Path& sender_file) {
  return Change(Holder::kSender, sender_file, {}, [](KeyFile& keys) -> Result<> {
    if (keys.Signing() == &keys.plant.back()) {
      return Fail(fmt::format("plant key {} is signing, and no key waits its turn",
                              FormatKeyId(keys.Signing()->id())),
                  "run `pgdiode keys rotate` first, and enrol its key on the corporate side");
    }
    for (PlantKey& key : std::span(keys.plant).first(keys.plant.size() - 1)) key = {{key.key}};
    return {};
  });
}

Result<KeyChange> Enrol(const Path& enrolment, const Path& directory) {
  return EnrolKeys(TRY(ReadAs(Holder::kEnrolment, enrolment)), directory);
}

Result<KeyChange> EnrolKeys(const KeyFile& offered, const Path& directory) {
  Disk& disk = RealDisk();
  TRY(disk.MakeDirectories(directory));
  const Fd lock = TRY(Lock(directory));
  KeyFile keys{Holder::kReceiver, offered.historian};
  const Path path = directory / keys.UsualName();
  if (disk.Exists(path)) {
    keys = TRY(ReadAs(Holder::kReceiver, path));
    if (keys.historian != offered.historian)
      return Fail(fmt::format("{} is of historian \"{}\"", path.string(), keys.historian), "rename it");
  } else {
    for (const Holder holder : kCorporate) {
      const Path other = directory / keys.For(holder).UsualName();
      if (!disk.Exists(other)) continue;
      return Fail(fmt::format("{} is here without {}", other.string(), keys.UsualName()),
                  "enrol where the receivers' file is, and copy the others from there. Nothing was changed");
    }
    AddChannelKey(keys);
  }
  for (const PlantKey& key : offered.plant) TRY(Merge(key, keys));
  return Save(keys, path, kCorporate);
}

Result<KeyChange> RotateChannelKey(const Path& receiver_file) {
  return Change(Holder::kReceiver, receiver_file, kCorporate, [](KeyFile& keys) -> Result<> {
    AddChannelKey(keys);
    return {};
  });
}

Result<KeyChange> Reissue(const Path& receiver_file) {
  return Change(Holder::kReceiver, receiver_file, kCorporate, [](KeyFile&) { return Result<>(); });
}

Result<KeyChange> RevokeKey(const Path& receiver_file, KeyId id, const Extent& at,
                            const Extent& abandoned_at) {
  return Change(Holder::kReceiver, receiver_file, kCorporate, [&](KeyFile& keys) -> Result<> {
    if (const auto key = std::ranges::find(keys.plant, id, &PlantKey::id); key != keys.plant.end()) {
      // Keeps only the public key, and the secret that opens old exports.
      *key = {{key->key, at}, {}, {}, key->ExportKey()};
      if (abandoned_at > at) key->abandoned_at = abandoned_at;
      return {};
    }
    const auto key = std::ranges::find(keys.channel, id, &ChannelKey::id);
    if (key == keys.channel.end()) {
      return Fail(fmt::format("{} has no key {}", receiver_file.string(), FormatKeyId(id)),
                  "`pgdiode keys show` lists them");
    }
    key->secret.reset();
    if (std::ranges::any_of(keys.channel, [](const ChannelKey& other) { return other.secret.has_value(); }))
      return {};
    return Fail(fmt::format("channel key {} is the only one in force", FormatKeyId(id)),
                "run `pgdiode keys rotate` on this file first. Nothing was changed");
  });
}

}  // namespace pgdiode
