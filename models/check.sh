#!/usr/bin/env bash
# Verifies each model and mutant of backup/ and sites/ in a temporary directory (under $TMPDIR), and prints a table.
# Exits with status 1 if a result differs from the expected one, or if a search is incomplete.
# Usage: check.sh [PREFIX]        all configurations of the models with PREFIX, JOB_COUNT (default 2) at a time
#        check.sh MODEL FLAG      a shortest counterexample, such as: check.sh sites/identity NO_MOVE_DELAY
set -euo pipefail
model_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
export model_directory work_directory

if (($# == 2)); then
  cd "$work_directory"
  cp "$model_directory/$1.pml" model.pml
  # Breadth-first search does not support hidden variables.
  sed -i 's/^hidden //' model.pml
  spin "-D$2" -a model.pml
  gcc -O1 -w -DSAFETY -DBFS -DNOREDUCE -DMEMLIM=4096 -o pan pan.c
  ./pan -E >/dev/null
  spin "-D$2" -t -T -B model.pml
  exit
fi

# Prints one line per configuration: model, preprocessor flag, and "pass" or the violated assertion.
list_configurations() {
  while read -r model expected flags; do
    for flag in $flags; do echo "$model $flag $expected"; done
  done <<'TABLE'
backup/chain pass CORRECT
backup/collection pass CORRECT NO_DELETE_PERMISSION
backup/parent pass CORRECT
backup/fork pass CORRECT
backup/lease pass CORRECT
backup/witness pass CORRECT
backup/history pass CORRECT
backup/chain is_exact FROM_LAST_MARK SUCCESSOR_FINISHES_MARK SHARED_NAME NO_COVERAGE_CHECK UNSYNCED_CHANGES PUBLISH_DURING_GAP
backup/chain is_exact BASE_AFTER_MARK BASE_BEFORE_GAP KEEP_PIECES_BELOW_BASE OMIT_TRANSIENT_KEYS MERGE_AFTER_MARK
backup/chain is_continuable COPY_WITHOUT_CHANGES TRIM_ON_UPLOAD
backup/chain is_unreached CHECK_REACHABILITY
backup/collection is_restorable PUBLISH_BEFORE_DECISION ROOTS_FROM_MANIFESTS NO_HEAD_ROOT COLLECT_OPEN_JOBS ADOPT_CLOSED_JOB
backup/collection is_restorable NO_EXPIRY_RECORD RELEASE_BEFORE_SWITCH RESTORE_WITHOUT_HOLD
backup/collection is_retained STALE_HOLD_CHECK HOLD_FROM_MANIFEST EXTERNAL_RESTORE
backup/collection is_unreached CHECK_REACHABILITY
backup/parent is_restorable NO_RETAINED_ANCESTORS ONLY_DIRECT_PARENT NO_CATALOG_ROOT ANCESTORS_AS_OWN
backup/parent is_reclaimed NO_DISCARDED_ANCESTORS FORGET_UNUSED_PARENT
backup/parent is_unreached CHECK_REACHABILITY
backup/fork is_restorable SHARED_NAME SKIP_NUMBERS COLLECT_BEFORE_PUT COLLECT_ALL_NUMBERS
backup/fork is_listed NO_BYTE_COMPARISON NO_NEWEST_CHECK CHECK_BEFORE_PUT
backup/fork is_unreached CHECK_REACHABILITY
backup/history is_exact INDEX_ONLY REUSED_TERMS TERM_BOUND
backup/history is_unreached CHECK_REACHABILITY
backup/lease is_fenced NO_FENCE_RECORD NO_WAIT LEASE_FROM_REPLY GRANT_WITHOUT_TOPOLOGY
backup/lease is_unreached CHECK_REACHABILITY
backup/witness is_current NO_START_RECORD NO_RECORD_CHECK NO_PEER_RECORD_CHECK STOP_OF_ANY_START
backup/witness is_unreached CHECK_REACHABILITY
sites/identity pass CORRECT
sites/identity is_isolated NO_NAME_CHECK FORK_KEEPS_ID NO_ADDRESS_CHECK NO_MOVE_DELAY DELAY_WITHOUT_QUORUM EARLY_ADDRESS NO_IDLE_APPEND
sites/identity is_isolated REBUILD_AT_ANY_ADDRESS NO_OBSERVATION OBSERVATION_DURING_OUTAGE ADOPT_SKIPS_OBSERVATION SINGLE_WITNESS OUTAGE_SKIPS_OBSERVATION
sites/identity is_exclusive INHERITED_START_COUNTS INHERITED_INCARNATION_COUNTS NO_START_CLAIM
sites/identity is_available DISCARD_INHERITED_CLAIM CLAIM_BEFORE_CHECK FIRST_LEASE_FROM_COORDINATOR OUTAGE_BLOCKS_START
sites/identity is_current SKIP_NUMBERS NO_INCARNATION_CHECK OUTAGE_SKIPS_CHECK
sites/identity is_unreached CHECK_NODE_TAKEOVER CHECK_DOUBLE_VOTER CHECK_SERIES_TAKEOVER CHECK_OUTDATED_SERVICE
sites/standby pass CORRECT
sites/standby is_exclusive LEASE_FROM_REPLY CHECK_BEFORE_COMMIT NODE_IGNORES_FENCE FULL_NODE_LEASE DEPOSED_PRIMARY_GRANTS
sites/standby is_exclusive DEPOSED_STANDBY_GRANTS FIRST_LEASE_FROM_REPOSITORY EARLY_REGISTRATION STALE_CONSENT SEPARATE_OUTCOMES
sites/standby is_exclusive VOLATILE_PROMOTION NO_FENCE WAIT_BEFORE_FENCE SUCCESSOR_SKIPS_WAIT SOURCE_STOPPED_SKIPS_WAIT UNILATERAL_DETACH
sites/standby is_exclusive FALSE_SOURCE_STOPPED DETACH_WITH_SOURCE_STOPPED
sites/standby is_lossless STALE_SWITCHOVER CUT_BEFORE_SHARD_FENCE VOLATILE_SHARD_FENCE SKIP_FINAL_CUT SWITCHOVER_WITHOUT_OUTCOME
sites/standby is_lossless UNILATERAL_CANCEL STALE_REJECTION
sites/standby is_exact SERVE_PARTIAL_CUT REWIND_TO_OWN_CUT
sites/standby is_available REPOSITORY_ONLY STANDBY_ONLY
sites/standby is_unreached CHECK_REACHABILITY
TABLE
}

print_row() { printf '%-17s %-29s %-15s %-15s %10s  %s\n' "$@"; }

verify_configuration() {
  local model=$1 flag=$2 expected=$3 actual=error result=UNEXPECTED
  mkdir -p "$work_directory/$model-$flag" && cd "$work_directory/$model-$flag" || return 1
  cp "$model_directory/$model.pml" model.pml
  if [[ $expected != pass ]]; then
    # A mutant can violate several assertions, so only the expected one stays enabled.
    sed -i -E "s/assert\($expected\)/assert ($expected)/g; s/assert\(is_[a-z]+\)/skip/g" model.pml
  fi
  {
    spin "-D$flag" -a model.pml && gcc -O2 -w -DSAFETY -DMEMLIM=5120 -o pan pan.c && timeout 280 ./pan -E -n -w26 -m1000000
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
  print_row "$model" "$flag" "$expected" "$actual" "$(awk '/states, stored/ {print $1}' output)" "$result"
  [[ $result == ok ]]
}
export -f print_row verify_configuration

print_row MODEL FLAG EXPECTED ACTUAL STATES RESULT
list_configurations | grep "^${1:-}" | xargs -P "${JOB_COUNT:-2}" -L 1 bash -c 'verify_configuration "$@"' _ || exit 1
