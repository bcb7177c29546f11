// How a hub's session on a live standby asks the mirror for a server of the past. Each struct is one packet
// on the mirror's socket, and its texts end with a zero byte. docs/internals/restore.md has the design.
#pragma once

#include <array>
#include <cstdint>

namespace pgdiode {

// The server keeps its place for as long as this connection is open.
struct MomentRequest {
  std::array<char, 64> person;
  std::array<char, 64> moment;  // As the person typed it.
};

// Progress comes about once a second, until one of the others.
struct MomentAnswer {
  enum Kind : uint32_t { kProgress, kOpen, kRefused };

  Kind kind;
  std::array<char, 6> sqlstate;
  std::array<char, 1024> text;  // How far it has come, the server's ticket, or why there is none.
  std::array<char, 1024> hint;
};

}  // namespace pgdiode
