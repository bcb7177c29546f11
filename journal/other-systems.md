# Plants on other systems

## The problem

A test plant that reported glibc 2.34, with `en_US.UTF-8`, was refused by a mirror on Debian 12. That was right, but the only cure was a corporate machine on the
plant's system, for which there was no package. It also tied each mirror's machine to the day on which its plant upgrades.

## Running PostgreSQL in another root

Only the last option was built. The others were rejected on reading, and have no figures.

| Option | Verdict |
|---|---|
| The root's loader with `--library-path`, and `LOCPATH` | It needs nothing of the kernel. But glibc ignores a locale archive when `LOCPATH` is set, and falls back to this machine's locales. Time zones, run paths, absolute links and each extension's data have fixed paths too. Each one that is missed gives wrong answers silently |
| systemd's `RootDirectory=` | pgdiode itself would have to run there, one service could have only one root, and `check` and `restore` run outside systemd |
| bubblewrap | It needs the same namespaces, and puts a process between the mirror and the postmaster, whose pid and signals we rely on |
| A user and mount namespace, made between fork and exec | One rule covers every file. The service must allow those namespaces, so seccomp takes them away again from PostgreSQL and from a site's other programs |

What was not expected:

- The shim and the extension needed glibc 2.34, for `dlsym`, `dladdr`, timers and three kinds of `stat`. That would have excluded RHEL 8, Debian 11 and
  Ubuntu 20.04. Built on Debian 13 they needed 2.38, whose headers rename `strtoul` and `sscanf`. The linker now wraps all those, and a test holds the libraries to 2.28.
- The mirror reads zones and dictionaries itself, to compare them with the plant's. Debian links dictionaries by absolute paths, so a prefix is not enough.
  `openat2(RESOLVE_IN_ROOT)` would follow such links rightly, but the service's `RestrictSUIDSGID` denies that call.
- Allowing the namespaces in the packaged unit took its exposure by `systemd-analyze security` to 2.1, over our limit of 2.0. Few sites need another root, so
  the permission is a drop-in.
- The mirror used to ask for a missing locale first, and to name the wrong glibc only once that was installed. It now names the version first.
- A standby keeps the directories that were bound at its start. When a link to the root was moved, the mirror judged the new root's dictionaries, released them,
  and the standby answered from the old ones, with no restart. So the mirror now reads through the postmaster's `/proc/PID/root`, and restarts once the two differ.

## The static sender

It is linked from the ordinary build's object files, so it is the code that the tests ran, and costs one link. Debian has no archives of Kerberos, libsystemd, fmt,
spdlog, toml++ or ISA-L. Kerberos is refused, `sd_notify` is one datagram, and the next three are compiled from their headers. ISA-L must be built by hand.
Its `gf_mul` collides with an unrelated one in OpenSSL, so the build renames it.

## The bill of materials

A list kept by hand drifts, and a scan of the finished program misses header-only libraries. So it comes from Ninja's record of headers and the linker's of its inputs.
