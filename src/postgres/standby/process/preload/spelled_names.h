// The words of a statement that may be names, and the schemas in which each is looked for. All is allocated
// in PostgreSQL's current memory context.
#pragma once

#include <cstdint>

namespace pgdiode {

struct Word {
  const char* text;
  const char* qualifier;  // The word before its dot, or null.
  bool is_keyword;
  bool follows_as;
  bool before_dot, before_parenthesis;
  const Word* next;
};
// Keywords are among them, since most can be names too. Literals and comments are not.
[[gnu::visibility("hidden")]] const Word* WordsOf(const char* statement);

// The schemas that had a name at the active snapshot, and have it now. Either may be 0.
struct Place {
  uint32_t then, now;
  const Place* next;
};
[[gnu::visibility("hidden")]] const Place* PlaceNamed(const char* schema);
// In order, without those that the role may not use.
[[gnu::visibility("hidden")]] const Place* SearchPath();

}  // namespace pgdiode
