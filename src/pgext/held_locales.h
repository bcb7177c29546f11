// Keeps the plant's locales in the postmaster's memory, where sessions inherit them. So what the mirror has
// compared with the plant's is what every reader gets, whatever happens to this machine's files afterwards.
#pragma once

namespace pgdiode {

// Defines pgdiode.locales, in which the mirror lists their names, with spaces between.
void DefineHeldLocales();

}  // namespace pgdiode
