// Tells a hub where the plant has given a built-in name another meaning, if the plant hides its catalogs.
#pragma once

namespace pgdiode {

// Defines pgdiode.overloads. It is a JSON object with rows of pg_proc, pg_operator and pg_cast: the functions
// and operators that have a built-in one's name, and the casts to built-in types. It has no function's code.
// It is empty except in a hub's own session, while the sender is of 0.5.1.
void DefineOverloads();

}  // namespace pgdiode
