#pragma once

#include <sys/stat.h>
#include <unistd.h>

#include "base/disk.h"
#include "base/fd.h"

namespace pgdiode {

// While it lives, a process of root's acts as another user. Any other process stays as it is.
class ActingAs {
 public:
  ActingAs(uid_t user, gid_t group) : changed_(geteuid() == 0 && user != 0) {
    if (changed_) CHECK(setegid(group) == 0 && seteuid(user) == 0);
  }
  ActingAs(const ActingAs&) = delete;
  ActingAs& operator=(const ActingAs&) = delete;
  ~ActingAs() {
    if (changed_) CHECK(seteuid(0) == 0 && setegid(group_) == 0);
  }

  // The owner of the key directory is the user that the nodes run as.
  static ActingAs OwnerOf(const Path& directory) {
    struct stat owner {};
    std::ignore = stat(directory.c_str(), &owner);
    return {owner.st_uid, owner.st_gid};
  }

 private:
  const gid_t group_ = getegid();
  const bool changed_;
};

// Replaces a configuration file in one step, with one that the nodes' user can read. With `private_like`,
// only the file's owner and that directory's group can.
Result<> WriteConfigFile(const Path& path, std::string_view text, const Path& private_like = {});

// Waits for the lock, which lasts as long as the descriptor.
Result<Fd> LockDirectoryOf(const Path& file);

}  // namespace pgdiode
