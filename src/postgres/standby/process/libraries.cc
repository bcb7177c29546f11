#include "postgres/replay/carried.h"

// The build writes carried.inc, with a CARRY(major, path) for each library.
#define CARRY(major, path)                                                                                  \
  asm(".pushsection .rodata\nkReplay" #major ": .incbin \"" path "\"\nkReplayEnd" #major ":\n.popsection"); \
  extern "C" const char kReplay##major[], kReplayEnd##major[];
#include "carried.inc"
#undef CARRY

namespace pgdiode {

std::string_view CarriedReplayLibrary([[maybe_unused]] int major) {
#define CARRY(carried, path) \
  if (major == (carried)) return {&kReplay##carried[0], &kReplayEnd##carried[0]};
#include "carried.inc"
#undef CARRY
  return {};
}

}  // namespace pgdiode
