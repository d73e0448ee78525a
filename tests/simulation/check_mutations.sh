#!/bin/sh
# Usage: check_mutations.sh SIMULATOR
# Fails unless, for each CLEAT_MUTATION in src/, some seed fails with it and passes without it.
# Those in sweep/mutations.txt have tests of their own.
set -eu
simulator=$1
directory=$(dirname "$0")
max_seed_count=5000

mutations=$(grep -rhoE --include='*.cc' 'CLEAT_MUTATION\("[a-z_]+' "$directory/../../src" |
  cut -d '"' -f 2 | sort -u)
[ -n "$mutations" ]
exit_status=0
for mutation in $mutations; do
  grep -q "^$mutation " "$directory/sweep/mutations.txt" && continue
  faults=$(sed -n "s/^$mutation //p" "$directory/mutations.txt")
  set --
  [ -z "$faults" ] || set -- --faults "$faults"
  failure=$("$simulator" "$@" --mutation "$mutation" --seeds $max_seed_count --max-failures 1 |
    sed -n '/^seed /{s///p;q;}')
  if [ -z "$failure" ]; then
    echo "$mutation: NOT CAUGHT in $max_seed_count seeds"
    exit_status=1
  elif ! "$simulator" "$@" --first-seed "${failure%%:*}" --seeds 1 > /dev/null; then
    echo "$mutation: seed ${failure%%:*} ALSO FAILS WITHOUT IT"
    exit_status=1
  else
    echo "$mutation: caught by seed $failure"
  fi
done
exit $exit_status
