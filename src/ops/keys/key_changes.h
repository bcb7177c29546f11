// How key files are made and changed. docs/security.md has the order of the steps. Each returns the keys as
// they now are. None replaces a key in use, and each may be run again after a crash.
#pragma once

#include <map>

#include "ops/keys/key_file.h"

namespace pgdiode {

struct KeyChange {
  KeyFile keys;
  std::map<Holder, Path> written;
};

// On the plant side. These write an enrolment beside the sender's file, with the newest key.
Result<KeyChange> GenerateKeys(const std::string& historian, const Path& directory);
// Adds a key that waits its turn. One that waited already may have been stolen, and loses its secrets.
Result<KeyChange> RotatePlantKey(const Path& sender_file);

// Moves on to the waiting key, and drops the secrets of the one before.
Result<KeyChange> ActivatePlantKey(const Path& sender_file);

// On the corporate side. These write the mirrors', auditors' and hubs' files beside the receivers'.
// Adds the enrolment's keys to those in `directory`. The first also makes a channel key.
Result<KeyChange> Enrol(const Path& enrolment, const Path& directory);
Result<KeyChange> RotateChannelKey(const Path& receiver_file);
// Changes no key.
Result<KeyChange> Reissue(const Path& receiver_file);
// A plant key goes on vouching for what it signed up to `at`.
Result<KeyChange> RevokeKey(const Path& receiver_file, KeyId id, const Extent& at);

}  // namespace pgdiode
