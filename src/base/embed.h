#pragma once

// Puts the bytes of the file at `path` into the program, from `name` up to `nameEnd`.
#define EMBED(name, path)                                                                   \
  asm(".pushsection .rodata\n" #name ": .incbin \"" path "\"\n" #name "End:\n.popsection"); \
  extern "C" const char name[], name##End[];  // NOLINT(bugprone-macro-parentheses)
