// The keys of a node, ready for use. No node on the corporate side can sign.
#pragma once

#include "base/crypto/key_ring.h"
#include "ops/keys/key_file.h"

namespace pgdiode {

enum class Role { kSender, kReceiver, kMirror };  // In the order of Holder.

inline const char* RoleName(Role role) { return HolderName(static_cast<Holder>(role)); }

// Copies are views of the same keys.
struct Keys {
  Role role;
  Verifier verifier;
  std::optional<Signer> signer;    // The sender's alone.
  std::optional<KeyRing> link;     // Seals packets: the sender and receivers.
  std::optional<KeyRing> channel;  // Receivers and mirrors.
  Path file;
  std::vector<KeyState> states;            // As they were when the file was read.
  KeyRing exports{std::vector<Secret>()};  // Seals a mirror's vault.

  // Puts `other`'s keys in place of these, everywhere. It must be of the same role.
  void Replace(const Keys& other) const;
};

Result<Keys> LoadKeys(const Path& path);

}  // namespace pgdiode
