#include "ops/keys/keys.h"

#include <boost/range/adaptor/reversed.hpp>

namespace pgdiode {
namespace {

// The newest is preferred.
template <typename Key>
KeyRing RingOf(const std::vector<Key>& keys, std::optional<Secret> Key::*field) {
  std::vector<Secret> secrets;
  for (const Key& key : boost::adaptors::reverse(keys)) {
    if (key.*field) secrets.push_back(*(key.*field));
  }
  return KeyRing(secrets);
}

}  // namespace

void Keys::Replace(const Keys& other) const {
  CHECK(role == other.role);
  verifier.Replace(other.verifier);
  if (signer) signer->Replace(*other.signer);
  if (link) link->Replace(*other.link);
  if (channel) channel->Replace(*other.channel);
  exports.Replace(other.exports);
}

Result<Keys> LoadKeys(const Path& path) {
  TRY(WithHint(RealDisk().Open(path, Disk::Mode::kRead),
               "check key_file, and run as a user who can read it, as with `sudo -u pgdiode`"));
  const KeyFile file = TRY(KeyFile::Read(path));
  if (file.holder == Holder::kHub)
    return Fail(path.string() + " is a hub's file, and no other node runs on that", "give this node its own");
  if (file.holder > Holder::kMirror) {
    return Fail(
        fmt::format("{} is an {}'s file, and no node runs on that", path.string(), HolderName(file.holder)),
        "`pgdiode enrol` makes the receivers' and mirrors' key files from an enrolment");
  }
  Keys keys{.role = static_cast<Role>(file.holder),
            .verifier = file.verifier(),
            .file = path,
            .states = file.States(),
            .exports = file.export_keys()};
  if (const PlantKey* current = file.Signing()) {
    keys.signer.emplace(file.historian, *current->signing,
                        std::vector<Verifier::Key>(file.plant.begin(), file.plant.end()));
    keys.link = *current->link;
  } else {
    if (keys.role == Role::kReceiver) keys.link = RingOf(file.plant, &PlantKey::link);
    keys.channel = RingOf(file.channel, &ChannelKey::secret);
  }
  return keys;
}

}  // namespace pgdiode
