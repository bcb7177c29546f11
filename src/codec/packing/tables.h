// Stores any byte string as a Plan says. Nothing here knows about WAL.
#pragma once

#include "base/result.h"
#include "codec/packing/payload.h"
#include "codec/packing/plan.h"

namespace pgdiode::packing {

// Fails unless the plan covers `bytes` exactly. With `decimals`, each table goes through decimals.h.
Result<> WriteTables(const Plan& plan, ByteView bytes, bool decimals, Payload& out);
// Fills `bytes`, or fails.
Result<> ReadTables(ByteReader& in, bool decimals, MutableBytes bytes);

}  // namespace pgdiode::packing
