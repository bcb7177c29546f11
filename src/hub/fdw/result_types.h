// Tells clients that a column of type pgdiode.opaque is text, whose forms it has on the wire. Some drivers,
// such as Npgsql, read no type that they do not know.
#pragma once

namespace pgdiode::hub {

void InstallResultTypes();

}  // namespace pgdiode::hub
