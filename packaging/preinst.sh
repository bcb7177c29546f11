#!/bin/sh
# Refuses an upgrade of the corporate side while a sender or a node is older than 0.5.1. It asks through the program that
# is to be replaced, so a refusal leaves all as it was.
set -e
# dpkg gives an action, and rpm the number of versions that will be installed.
case $1 in
  upgrade | [2-9]) ;;
  install | 1) command -v pgdiode >/dev/null || exit 0 ;; # pgdiode and pgdiode-static replace each other.
  *) exit 0 ;;
esac

for file in "$DPKG_ROOT"/etc/pgdiode/site.toml "$DPKG_ROOT"/etc/pgdiode/mirror/*.toml; do
  [ -e "$file" ] || continue
  found=$(pgdiode status --json --config "$file" 2>/dev/null </dev/null |
    grep -E -o '"(sender_)?version": "0\.([0-4]\.[0-9]+|5\.0)[^"0-9]*"' | sort -u)
  [ -n "$found" ] || continue
  cat >&2 <<END
pgdiode: this release does not work with programs older than 0.5.1, and the nodes of $file report:
$found
Hint: upgrade the corporate side to 0.5.1, then each sender, and then install this release. The versions are in
\`pgdiode status --json --config $file\`. If a plant is gone for good, retire its historian or stop its mirrors.
END
  exit 1
done
