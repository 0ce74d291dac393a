#!/usr/bin/env bash
# Verifies each model and its mutants in a temporary directory (under $TMPDIR), and prints a table.
# Exits with status 1 if a result differs from the expected one, or if a search is incomplete.
# Usage: check.sh          all configurations, JOB_COUNT (default 2) at a time
#        check.sh NAME     those of one model or with these flags, such as: check.sh NO_WAIT
set -euo pipefail
model_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
export model_directory work_directory

# Prints one line per configuration: model, comma-separated preprocessor flags, and "pass" or the violated assertion.
list_configurations() {
  while read -r model expected configurations; do
    for flags in $configurations; do echo "$model $flags $expected"; done
  done <<'TABLE'
timeline pass CORRECT LEASE_RULES_ONLY ONE_DISK,NODE_COUNT=3 ONE_DISK,TIMELINE_COUNT=4
timeline is_retained SERVE_AFTER_PREPARE IGNORE_MEMBER_LOGS ADOPT_WITHOUT_PREPARE MEMBERSHIP_BY_NODE_ID NO_HANDSHAKE_CHECK
timeline is_exclusive LEASE_WITHOUT_TIMELINE NO_WAIT WAIT_BEFORE_APPEND LEASE_FROM_REPLY ONLY_ANCESTORS_SUPERSEDED NUMBER_AS_ID
timeline is_remembered VOLATILE_MARK OUTAGE_CLEARS_MARK
timeline is_ordered NO_COMPARE
timeline is_available OUTAGE_BLOCKS_LEASE
timeline is_unreached CHECK_OUTAGE_OVERLAP CHECK_LAST_TIMELINE CHECK_LATE_APPEND
register pass CORRECT
register is_exclusive NO_POINTER NO_FOLLOW NO_LEGACY_FENCE CHECK_UNRECORDED_MOVE
register is_available OUTDATED_SUPERSEDES
register is_isolated FORK_KEEPS_REGISTER NO_OBSERVATION
feed pass CUT_COUNT=3 ENTRY_COUNT=3
feed is_exclusive NO_WAIT ACCEPT_IN_OWN_REGISTER
feed is_listed NO_GENERATION NO_CUT_TIMELINE NO_SECOND_READ
feed is_complete OVERWRITE_HEAD SKIP_TO_HEAD ENTER_BEFORE_FIRST_CUT
feed is_unreached CHECK_RETURN
TABLE
}

print_row() { printf '%-9s %-28s %-14s %-14s %10s  %s\n' "$@"; }

verify_configuration() {
  local model=$1 flags=$2 expected=$3 actual=error result=UNEXPECTED optimization=-O2 directory
  directory=$(mktemp -d -p "$work_directory") && cd "$directory" && cp "$model_directory/$model.pml" . || return 1
  if [[ $expected != pass ]]; then
    # A mutant can violate several assertions, so only the expected one stays enabled.
    sed -i -E "s/assert\($expected\)/assert ($expected)/g; s/assert\(is_[a-z]+\)/skip/g" "$model.pml"
    optimization=-O1
  fi
  {
    # shellcheck disable=SC2086
    spin -D${flags//,/ -D} -a "$model.pml" && gcc "$optimization" -w -DSAFETY -DNOREDUCE -DMEMLIM=5120 -o pan pan.c &&
      timeout 300 ./pan -E -n -w25 -m2000000
  } >output 2>&1
  if grep -q '^pan:1: assertion violated' output; then
    actual=$(awk '/^pan:1: assertion violated/ {print $4}' output)
  elif grep -Eq 'too small|not completed|MEMLIM' output; then
    actual=incomplete
  elif grep -q 'errors: 0' output; then
    actual=pass
  else
    cat output >&2
  fi
  [[ $actual == "$expected" ]] && result=ok
  print_row "$model" "$flags" "$expected" "$actual" "$(awk '/states, stored/ {print $1}' output)" "$result"
  [[ $result == ok ]]
}
export -f print_row verify_configuration

print_row MODEL FLAGS EXPECTED ACTUAL STATES RESULT
list_configurations | awk -v selected="${1:-}" 'selected == "" || $1 == selected || $2 == selected' |
  xargs -P "${JOB_COUNT:-2}" -L 1 bash -c 'verify_configuration "$@"' _ || exit 1
