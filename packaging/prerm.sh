#!/bin/sh
# Keys, configuration and data stay, even on a purge.
set -e
# dpkg gives an action, and rpm the number of versions that will remain.
if { [ "$1" = remove ] || [ "$1" = 0 ]; } && [ -d /run/systemd/system ]; then
  systemctl stop 'pgdiode-*.service'
fi
