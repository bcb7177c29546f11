#pragma once

#include <optional>

#include "pgext/shared/board.h"
#include "postgres/client/connection.h"

namespace pgdiode {

// Keeps buffers free for replay, which dies if readers' open cursors have pinned them all. PostgreSQL does
// not say who has a pin, but each cursor takes memory. So the reader with the most is disconnected.
class BufferRoom {
 public:
  explicit BufferRoom(const StandbyBoard& board) : board_(board) {}

  // Call often, after a query.
  Result<> Tend(Connection& session);
  // For a minute after it has disconnected any.
  std::optional<std::string> warning() const;

 private:
  const StandbyBoard& board_;
  pid_t ended_ = 0;
  Instant ended_at_;
};

}  // namespace pgdiode
