// What a key file holds. docs/internals/spool-format.md has the format.
#pragma once

#include <optional>

#include "base/crypto/key_ring.h"
#include "base/crypto/signature.h"
#include "base/disk.h"

namespace pgdiode {

// Each file has only what its holder needs.
enum class Holder { kSender, kReceiver, kMirror, kEnrolment, kAuditor, kHub };

const char* HolderName(Holder holder);

// One generation of the plant's keys, which are made, enrolled and revoked together.
struct PlantKey : Verifier::Key {
  std::optional<Secret> signing;  // The sender's alone, until it moves on.
  std::optional<Secret> link;     // Until the sender moves on, or the key is revoked.
  std::optional<Secret> exports;  // Where there is no link key to derive it from.

  // It seals exports, and outlives a revocation so that old ones still open.
  std::optional<Secret> ExportKey() const {
    return link ? link->Derive("pgdiode exports", AsBytes("key")) : exports;
  }
  KeyId id() const { return IdOf(key); }
  // For people to compare. It begins with the id.
  std::string Fingerprint() const;
};

struct ChannelKey {
  KeyId id = 0;
  std::optional<Secret> secret;  // Until it is revoked. A hub has only what HubKeyOf() makes of it.
};

// All that may be told of a key.
struct KeyState {
  std::string kind;  // "plant" or "channel".
  std::string id;
  std::string state;  // One of those below.
  std::string until;  // For a revoked plant key, the last WAL position that it vouches for.

  static constexpr const char* kFormer = "former";  // These three are the sender's.
  static constexpr const char* kSigning = "signing";
  static constexpr const char* kNext = "next";
  static constexpr const char* kAccepted = "accepted";
  static constexpr const char* kRevoked = "revoked";

  std::string Name() const { return kind + " key " + id; }
  // "plant key 1a2b3c4d is revoked, and vouches for no WAL after 0/3000000".
  std::string Text() const;
  // Whether this takes back a revocation that the same key had `earlier`.
  bool Undoes(const KeyState& earlier) const;
  bool operator==(const KeyState&) const = default;
};

struct KeyFile {
  Holder holder = Holder::kAuditor;
  std::string historian;
  std::vector<PlantKey> plant;  // Both lists have the oldest first.
  std::vector<ChannelKey> channel;

  // Refuses a node's file if all users can read it.
  static Result<KeyFile> Read(const Path& path);
  // Atomic. A file that is replaced keeps its owner and mode. Root gives a new one to its directory's owner.
  Result<> Write(const Path& path) const;
  // Fails if `next`, in place of this file at `path`, would lose a key or its secret for exports, or undo a
  // revocation.
  Result<> CheckSuccessor(const KeyFile& next, const Path& path) const;

  // Without what `other` must not have.
  KeyFile For(Holder other) const;
  // Such as north.mirror.key.
  std::string UsualName() const;

  // The key that a sender signs with. Any later one waits its turn.
  const PlantKey* Signing() const;
  Verifier verifier() const;
  KeyRing export_keys() const;
  // Of a hub's keys, the secret text that the wrapper's option key_file names.
  std::string ForWrapper() const;
  // A line with each plant key's fingerprint, for people to compare.
  std::string Fingerprints() const;
  std::vector<KeyState> States() const;  // The plant's keys, then the channel's.
};

Result<> CheckHistorianName(const std::string& name);

}  // namespace pgdiode
