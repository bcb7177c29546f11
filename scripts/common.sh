# shellcheck shell=bash
# Sourced by the other scripts.
set -euo pipefail

checkout=$(dirname "$(dirname "$(realpath "${BASH_SOURCE[0]}")")")
python=/usr/bin/python3 # Debian's own, which sees Debian's modules.

# conda_create DIRECTORY PACKAGE...: installs packages from conda-forge.
conda_create() {
  micromamba create --yes --quiet --prefix "$1" --override-channels --channel conda-forge "${@:2}" >&2
}

# jobs_for CORES MEGABYTES: how many jobs with those needs fit this machine.
jobs_for() {
  local bytes limit jobs
  bytes=$(($(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo) * 1024))
  limit=$(cat /sys/fs/cgroup/memory.max 2>/dev/null || true)
  if [[ $limit =~ ^[0-9]+$ ]] && ((limit < bytes)); then bytes=$limit; fi
  jobs=$(($(nproc) / $1))
  if ((bytes / ($2 << 20) < jobs)); then jobs=$((bytes / ($2 << 20))); fi
  echo $((jobs > 1 ? jobs : 1))
}

# run_lab_module NAME ARGS...: becomes a command of the Python package in tools/lab.
run_lab_module() {
  "$checkout/scripts/install" run
  PYTHONPATH=$checkout/tools exec "$python" -P -m "lab.$1" "${@:2}"
}
