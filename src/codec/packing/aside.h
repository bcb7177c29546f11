// Bytes that travel behind packed ones as a skippable frame of zstd's, so that unpacking passes over them.
#pragma once

#include "base/bytes.h"

namespace pgdiode {

// `packed` is from PackPlain().
void AppendAside(Bytes& packed, ByteView aside);
// Empty if there is none.
ByteView FindAside(ByteView packed);

}  // namespace pgdiode
