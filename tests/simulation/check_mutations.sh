#!/bin/sh
# Usage: check_mutations.sh SIMULATOR
# Fails unless, for each CLEAT_MUTATION in src/, some seed fails with it and passes without it.
# Those in sweep/mutations.txt have tests of their own.
set -eu
simulator=$1
directory=$(dirname "$0")
max_seed_count=5000

# Usage: find_caused_failure MAX_FAILURE_COUNT [FLAG...]
# Prints a failure whose seed passes without $mutation.
find_caused_failure() {
  max_failure_count=$1
  shift
  "$simulator" "$@" --mutation "$mutation" --seeds $max_seed_count \
    --max-failures "$max_failure_count" |
    sed -n 's/^seed //p' | {
    while read -r failure; do
      if "$simulator" "$@" --first-seed "${failure%%:*}" --seeds 1 > /dev/null; then
        echo "$failure"
        exit 0
      fi
      echo "$mutation: seed ${failure%%:*} also fails without it" >&2
    done
    exit 1
  }
}

mutations=$(grep -rhoE --include='*.cc' 'CLEAT_MUTATION\("[a-z_]+' "$directory/../../src" |
  cut -d '"' -f 2 | sort -u)
[ -n "$mutations" ]
exit_status=0
for mutation in $mutations; do
  grep -q "^$mutation " "$directory/sweep/mutations.txt" && continue
  faults=$(sed -n "s/^$mutation //p" "$directory/mutations.txt")
  set --
  [ -z "$faults" ] || set -- --faults "$faults"
  # The first failure depends on the workers' timing, and may be that of an open bug.
  if failure=$(find_caused_failure 1 "$@" || find_caused_failure 10 "$@"); then
    echo "$mutation: caught by seed $failure"
  else
    echo "$mutation: NOT CAUGHT in $max_seed_count seeds"
    exit_status=1
  fi
done
exit $exit_status
