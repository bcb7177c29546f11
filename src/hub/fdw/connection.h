// A session's connection to one of a historian's mirrors, which closes by itself when it is idle.
#pragma once

#include <csignal>
#include <utility>

#include "hub/fdw/digests.h"
#include "hub/fdw/hub_keys.h"
#include "hub/fdw/options.h"

namespace pgdiode::hub {

int64 MonotonicMs();

// Counts a socket against the process's limit on files, or raises an error. ReleaseExternalFD() undoes it.
void ReserveSocket();

// How a session logs in to one historian's mirrors.
struct Login {
  const char* role = nullptr;  // The plant's. Null if no user mapping applies to the session's user.
  const char* database = "";
  const char* key_file = "";
};

// What a session asks of the mirror at its login. A text that is empty is not sent.
struct SessionRequest {
  const char* kind;  // See hub_login.h.
  const char* options;
  const char* client_encoding = "";
  const char* application_name = "";
};

// Begins to log in for the session's user, without waiting. The caller must call ReleaseExternalFD() after
// PQfinish().
PGconn* BeginLogin(const MirrorAddress& mirror, const Login& login, const HubKey& key,
                   const SessionRequest& request);

// Whether the supervisor has found that the mirror does not answer.
bool IsUnhealthy(const MirrorAddress& mirror);

// What the hub knows of a mirror's session, while its connection is open.
struct MirrorSession {
  bool is_spent = false;   // It has run a reader's own query, which may have left anything behind.
  bool has_check = false;  // It has prepared the check of redefinitions.h.
  RecentDigests prepared;  // Of the other statements that it has prepared.
  // The objections of which it has found none since its pgdiode.changes became `changes`.
  RecentDigests passed;
  std::array<char, 48> changes{};
};

// It must stay in place for the rest of the session, since a timer's signal handler visits it.
class Connection {
 public:
  // Takes up the idle connection, if there is one to that mirror with that login.
  bool Resume(const MirrorAddress& mirror, const Login& login);
  // Whether it was opened to that mirror with that login.
  bool IsFor(const MirrorAddress& mirror, const Login& login) const;
  // Begins to connect, without waiting.
  void Open(const MirrorAddress& mirror, const Login& login, const HubKey& key);
  // Ends the open transaction without waiting, or else closes the connection. It keeps nothing that a
  // function of the plant's has SET.
  void SendRollback();
  // Whether the replies to SendRollback() are still to be read. The caller must then read them.
  bool TakeUnreadRollback() { return std::exchange(unread_rollback_, false); }
  MirrorSession& session() { return session_; }
  // Never waits. The mirror ends a running statement within 100 ms.
  void Close();

  PGconn* get() const { return connection_; }

 private:
  friend class ConnectionPool;

  // Leaves it open for pgdiode.idle_connection_timeout.
  void Rest();
  static void ShutIdleSockets(int signal);

  PGconn* connection_ = nullptr;
  char* identity_ = nullptr;  // The mirror and the login.
  // While this is not -1, the signal handler may shut the socket down. It then sets this to -1.
  volatile sig_atomic_t idle_socket_ = -1;
  volatile int64 idle_until_ms_ = 0;
  bool unread_rollback_ = false;
  MirrorSession session_;
  bool taken_ = false;
  bool listed_ = false;
  Connection* volatile next_ = nullptr;
};

// A session's connections to one historian. It needs several if statements overlap, as with a cursor.
class ConnectionPool {
 public:
  // The idle connection, or else a closed one.
  Connection& Take();
  // At most one stays open. It must be in no transaction.
  void GiveBack(Connection& connection);

 private:
  List* connections_ = NIL;
};

}  // namespace pgdiode::hub
