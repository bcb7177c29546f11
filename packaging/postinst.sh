#!/bin/sh
set -e
# dpkg gives an action and the previous version. rpm gives the number of versions that are now installed.
upgrade=''
case $1 in
  configure) upgrade=$2 ;;
  1) ;;
  [2-9]) upgrade=yes ;;
  *) exit 0 ;;
esac

# A mirror exits in its turn among its siblings, and systemd starts it again.
restart_in_turn() {
  if [ "$1" = pgdiode-site.service ]; then
    runuser -u pgdiode -- pgdiode site restart </dev/null
    return
  fi
  name=${1#pgdiode-mirror@}
  [ "$name" != "$1" ] &&
    runuser -u pgdiode -- pgdiode restart --config "/etc/pgdiode/mirror/${name%.service}.toml" </dev/null
}

systemd-sysusers pgdiode.conf
systemd-tmpfiles --create pgdiode.conf
if [ -d /run/systemd/system ]; then
  # All the files are read again, so that an administrator's own value still wins.
  /lib/systemd/systemd-sysctl --prefix=/net/core/rmem_max || true
  systemctl daemon-reload
  # After an upgrade, whatever was running goes on with the new program.
  [ -n "$upgrade" ] || exit 0
  systemctl list-units --state=active,activating --plain --no-legend --full 'pgdiode-*.service' | while read -r unit _; do
    restart_in_turn "$unit" || systemctl --no-block try-restart "$unit"
  done
fi
