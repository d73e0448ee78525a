#!/bin/sh
# Usage: check_mutations.sh SIMULATOR
# Fails unless, for each CLEAT_MUTATION in src/, the lowest seed that fails with it passes without it.
# Those in sweep/mutations.txt have tests of their own.
set -eu
simulator=$1
directory=$(dirname "$0")
max_seed_count=5000

# Usage: find_lowest_failure [FLAG...]
# Prints the lowest failing seed and its violation, or nothing. Each range of seeds runs to its end,
# so the result does not depend on the workers' timing.
find_lowest_failure() {
  first_seed=1
  while [ $first_seed -le $max_seed_count ]; do
    seed_count=$((8 + first_seed / 2))
    remaining_count=$((max_seed_count + 1 - first_seed))
    [ $seed_count -le $remaining_count ] || seed_count=$remaining_count
    "$simulator" "$@" --first-seed $first_seed --seeds $seed_count --max-failures $seed_count |
      sed -n '/^seed /{s///p;q;}' | grep . && return
    first_seed=$((first_seed + seed_count))
  done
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
  failure=$(find_lowest_failure "$@" --mutation "$mutation")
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
