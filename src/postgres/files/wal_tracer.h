#pragma once

#include "postgres/files/manifest.h"
#include "postgres/wal/record_scanner.h"

namespace pgdiode {

// Applies a stream of WAL to a Manifest. It does no I/O.
class WalTracer {
 public:
  struct Server {
    WalLayout layout;
    int version = 0;  // Of the standby's programs, as in server_version_num.
    uint32_t catalog_version = 0;
  };

  // Rewinds the manifest to the standby's redo point. It must outlive this.
  WalTracer(Manifest& manifest, const Server& server, Lsn redo);

  Lsn position() const { return scanner_.position(); }
  // Takes the bytes at position(), cut anywhere. Fails if they are not WAL.
  Result<> Feed(ByteView next);
  // The end of the last checkpoint record fed, or 0.
  Lsn last_checkpoint() const { return last_checkpoint_; }

 private:
  Result<> Trace(const WalRecord& record);

  Manifest& manifest_;
  Server server_;
  EffectReader effects_;
  RecordScanner scanner_;
  Bytes held_;  // The WAL up to position() since the last whole record.
  Lsn held_from_;
  Bytes joined_;
  Lsn last_checkpoint_ = 0;
};

}  // namespace pgdiode
