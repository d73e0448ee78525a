#!/bin/sh
# The short form of the outside check: one scenario of each family, sized for two cores.
# Usage: tests/fault/run_short_check.sh [FLAG...]
set -eu
directory=$(mktemp --directory --tmpdir cleat-short-check-XXXXXX)
"$(dirname "$0")/run_check.py" --output "$directory/output" --duration 0 \
  --data-parent "${CLEAT_TEST_DIRECTORY:-$directory}" \
  --chunkservers 4 --volumes 1 --chunks 2 --region-mib 4 --write-rate 500 --read-rate 60 \
  --chunkserver-setting 'log_size = "64MiB"' \
  --chunkserver-setting 'polling = false' \
  --scenarios kill_primary replace_running_writer kill_primary_of_lagging_backup isolate_primary \
  split_primary_with_clients falsify_primary_clock kill_writer fail_controller_leader_and_primary \
  fail_etcd_member_and_primary kill_all_while_backup_is_down lose_one_of_two_copies corrupt_disk \
  rebuild_dead_chunkserver delete_volume_in_use kill_nbd_clients snapshot_during_failover "$@" || {
  echo "The histories and logs are in $directory/output" >&2
  exit 1
}
rm -r "$directory"
