#!/bin/sh
set -e
[ "$1" = configure ] || exit 0

# A mirror exits in its turn among its siblings, and systemd starts it again. Up to 0.4.0 it ignores the command.
restart_in_turn() {
  name=${1#pgdiode-mirror@}
  [ "$name" != "$1" ] && dpkg --compare-versions "$2" gt 0.4.0 &&
    runuser -u pgdiode -- pgdiode restart --config "/etc/pgdiode/mirror/${name%.service}.toml" </dev/null
}

systemd-sysusers pgdiode.conf
systemd-tmpfiles --create pgdiode.conf
if [ -d /run/systemd/system ]; then
  # All the files are read again, so that an administrator's own value still wins.
  /lib/systemd/systemd-sysctl --prefix=/net/core/rmem_max || true
  systemctl daemon-reload
  # After an upgrade, whatever was running goes on with the new program.
  [ -n "$2" ] || exit 0
  systemctl list-units --state=active,activating --plain --no-legend --full 'pgdiode-*.service' | while read -r unit _; do
    restart_in_turn "$unit" "$2" || systemctl --no-block try-restart "$unit"
  done
fi
