// How a hub logs in to a mirror. The wrapper, the extension and the mirror's process share this header, and
// docs/internals/hub.md has the design.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace pgdiode {

// The user in a hub's startup packet. PostgreSQL reserves the prefix, so no plant has such a role, and a
// server without our extension refuses the login. The extension overwrites the name with that of the plant's
// role, so it is as long as a name can be.
inline constexpr const char* kHubUser = "pg_hub_________________________________________________________";
static_assert(std::string_view(kHubUser).size() == 63);

// The packet's `options` begin with a word for the kind of session, the ID of the channel key, and then the
// role, the person and the person's address. Each of those three is at most 63 bytes, in hexadecimal.
// PostgreSQL's own options follow.
inline constexpr const char* kHubOptionsToPrint = "%s %08x %s %s %s %s";
inline constexpr const char* kHubOptionsToScan =
    "%126[a-z,] %8[0-9a-f] %126[0-9a-f] %126[0-9a-f] %126[0-9a-f] %n";

// The kinds of session. The hub writes the statements of the first, and the person those of a route.
inline constexpr const char* kScanSession = "hub";
inline constexpr const char* kRoutedSession = "route";
// A route's word may go on with these: it has the strict port's promise; it is to a server of the past; the
// mirror must log its statements.
inline constexpr const char* kStrictRoute = ",strict";
inline constexpr const char* kPastRoute = ",past";
inline constexpr const char* kLoggedRoute = ",logged";
// At a route's login, the mirror reports these as parameters, with pgdiode.state, pgdiode.reason and
// pgdiode.runs.
inline constexpr const char* kReplayedParameter = "pgdiode.replayed";       // The WAL position, in decimal.
inline constexpr const char* kLastCommitParameter = "pgdiode.last_commit";  // Its TimestampTz, or 0.
// It reports this one only if the login has pgdiode.history on, and it keeps none.
inline constexpr const char* kLacksHistoryParameter = "pgdiode.lacks_history";
// The same if it keeps history, but a sibling may have earlier days.
inline constexpr const char* kLacksDaysParameter = "pgdiode.lacks_days";

// A third kind only asks a mirror for a server of the past, whose moment is in this option.
inline constexpr const char* kMomentSession = "moment";
inline constexpr const char* kMomentOption = "pgdiode.moment";
inline constexpr const char* kServesNoPast = "this mirror serves no past";  // Its error, if it has no vault.
// That login reports the first parameter while it waits, and then the second: the server's port, a space and
// a random word. The server reports its ticket too, since another may have got its port meanwhile.
inline constexpr const char* kProgressParameter = "pgdiode.progress";
inline constexpr const char* kTicketParameter = "pgdiode.ticket";

// What a hub's statements call each member of a family of tables. See member_bounds.h.
inline constexpr const char* kMemberAlias = "pgdiode member";

// It begins a statement of a person who has no route. See checked_calls.h. A mirror that heeds it has the
// setting.
inline constexpr const char* kCheckedCallsComment = "/* pgdiode: checked calls */";
inline constexpr const char* kChecksCallsSetting = "pgdiode.checks_calls";

// The comment on that user's line of pg_hba.conf while the file admits no reader.
inline constexpr const char* kClosedComment = " # closed";

// The comment on that file's last line, which refuses whomever the plant's rights do not admit.
inline constexpr const char* kNoRightComment = " # no right";
// The detail of such a refusal has the mirror's state, its position and the time of its last commit.
inline constexpr const char* kRefusalDetailStart = "The mirror's state is ";
inline constexpr const char* kRefusalDetailToPrint = "The mirror's state is %s (%lu, %ld).";
inline constexpr const char* kRefusalDetailToScan = "The mirror's state is %31[a-z_] (%lu, %ld).";

// What a mirror lets hubs do. An entry that is all zeros is unused.
struct HubAccess {
  static constexpr size_t kMostKeys = 16;
  static constexpr size_t kMostRoles = 256;

  struct Key {
    uint32_t id;
    std::array<char, 160> scram_secret;  // As in pg_authid.rolpassword.
  };
  std::array<Key, kMostKeys> keys;
  std::array<std::array<char, 64>, kMostRoles> roles;
};

}  // namespace pgdiode
