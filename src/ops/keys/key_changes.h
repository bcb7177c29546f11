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
// Adds a plant key, which signs nothing until ActivatePlantKey(). An earlier key that was never activated
// may have been stolen, so its secrets are dropped.
Result<KeyChange> RotatePlantKey(const Path& sender_file);

// Makes the newest plant key the one that signs, and drops the secrets of all earlier keys.
Result<KeyChange> ActivatePlantKey(const Path& sender_file);

// On the corporate side. These write the mirrors', auditors' and hubs' files beside the receivers'.
// Adds the enrolment's keys to those in `directory`. A historian's first enrolment also makes a channel key.
Result<KeyChange> Enrol(const Path& enrolment, const Path& directory);
Result<KeyChange> EnrolKeys(const KeyFile& offered, const Path& directory);
Result<KeyChange> RotateChannelKey(const Path& receiver_file);
// Writes the files again, and changes no key.
Result<KeyChange> Reissue(const Path& receiver_file);
// Revokes a plant key or a channel key. What a plant key signed up to `at` stays valid.
Result<KeyChange> RevokeKey(const Path& receiver_file, KeyId id, const Extent& at,
                            const Extent& abandoned_at = {});

}  // namespace pgdiode
