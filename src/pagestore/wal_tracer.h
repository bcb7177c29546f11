#pragma once

#include "pagestore/manifest.h"
#include "pgformat/record_scanner.h"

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
  // Null, or what is wrong with the record.
  const char* Trace(const WalRecord& record, const EffectReader::Sink& sink);
  void Apply(const Effect& effect);

  Manifest& manifest_;
  // Before 14.7 and 15.2, whether a page's LSN moves when it is made visible depends on the plant.
  const bool visible_is_unforeseen_;
  EffectReader effects_;
  RecordScanner scanner_;
  Lsn last_checkpoint_ = 0;
};

}  // namespace pgdiode
