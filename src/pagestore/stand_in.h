// The mirror's side of a stand-in checkpoint: whether a start may use it. See docs/internals/restarts.md.
#pragma once

#include "pagestore/control_file.h"
#include "pagestore/manifest.h"
#include "pagestore/stamps.h"
#include "pagestore/stand_in_header.h"

namespace pgdiode {

// Nothing unless the bytes are a whole stand-in that was made together with that pg_control.
std::optional<StandInHeader> ParseStandIn(ByteView bytes, const ControlFile& control);
std::optional<StandInHeader> ReadStandIn(const Path& pgdata, const ControlFile& control);

// Whether the file is as long as the WAL up to `position` made it. The manifest must know the tags there.
bool HasLengthAt(const Manifest& manifest, Lsn position, const std::string& path, const FileStamp& stamp);

// Manifest::EncodeUndo(), in a file beside the stand-in. Losing it only makes the next start slower.
// It fits only one save of the page map. So draft it before that save, and keep it afterwards.
Result<> DraftTagUndo(const Path& pgdata, const Manifest& manifest);
Result<> KeepTagUndo(const Path& pgdata);
void LoadTagUndo(const Path& pgdata, Manifest& manifest);

}  // namespace pgdiode
