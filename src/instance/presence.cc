#include "instance/presence.h"

namespace pgdiode {

Bytes Presence::Encode() const {
  Bytes bytes;
  ByteWriter out(bytes);
  out.U8(phase);
  out.U8(role);
  out.U64(rank);
  out.Text(name);
  return bytes;
}

Result<Presence> Presence::Parse(ByteView bytes) {
  ByteReader in(bytes);
  Presence presence{static_cast<Phase>(in.U8()), static_cast<Role>(in.U8()), in.U64(), in.Text()};
  if (!in.ok() || presence.phase > kOut || presence.role > kAudit)
    return Fail("a sibling's presence is malformed");
  return presence;
}

}  // namespace pgdiode
