#!/usr/bin/env bash
# Checks each model's full design and every line of flags that its header lists, and prints a table.
# Usage: check.sh [MODEL...]    JOB_COUNT (default 8) searches run in parallel, each within 5.5 GB.
# A line with a BUG_ or CHECK_ flag must produce a counterexample. That search is breadth-first, so
# DEPTH is the least possible, except in the models that check a history. Every other search must be
# exhaustive and find no error. If TRACE_DIRECTORY is the absolute path of a directory, the
# counterexamples are written there. Any other result exits with status 1.
set -euo pipefail
source_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# flags is FULL_DESIGN, or macro definitions joined by commas.
run_search() {
  local model=$1 flags=$2 expected=refuted actual=incomplete compiler_flags=(-O1) pan_flags=(-w25) spin_flags
  read -ra spin_flags <<<"-D${flags//,/ -D}"
  if [[ ! $flags =~ BUG_|CHECK_ ]]; then
    expected=verified compiler_flags=(-O2) pan_flags=(-w26 -m5000000)
  elif ! grep -q '"history.h"' "$source_directory/$model.pml"; then
    # A breadth-first search does not support hidden variables.
    spin_flags+=(-Dhidden=) compiler_flags=(-O1 -DBFS) pan_flags=(-w23)
  fi
  mkdir "$work_directory/$model.$flags" && cd "$work_directory/$model.$flags" || return 1
  cp "$source_directory/$model.pml" "$source_directory"/*.h .
  { spin "${spin_flags[@]}" -a "$model.pml" &&
    gcc -w "${compiler_flags[@]}" -DSAFETY -DNOREDUCE -DMEMLIM=5500 -o pan pan.c &&
    ./pan -n "${pan_flags[@]}"; } >output 2>&1
  if grep -qE '^pan:1: (assertion violated|invalid end state)' output && ! grep -q 'invalid array index' output; then
    actual=refuted
    if [[ -n ${TRACE_DIRECTORY:-} ]]; then
      { grep '^pan:1:' output; spin "${spin_flags[@]}" -t -T -B "$model.pml"; } >"$TRACE_DIRECTORY/$model.$flags.txt"
    fi
  elif grep -q 'errors: 0$' output && ! grep -qE 'not completed|too small' output; then
    actual=verified
  fi
  printf '%-13s %-52s %-10s %9s %7s %7s  %s\n' "$model" "$flags" "$actual" \
    "$(awk '/states, stored/ { print $1 }' output)" \
    "$(sed -nE 's/.*depth reached ([0-9]+).*/\1/p' output)" "$SECONDS" \
    "$([[ $actual == "$expected" ]] && echo ok || echo "UNEXPECTED, expected $expected")" >row
  rm -f pan pan.*
  [[ $actual == "$expected" ]] || { cat row; tail -n 20 output; return 1; } >&2
}
export -f run_search
export source_directory work_directory

list_searches() {
  local model
  for model in "$@"; do
    echo "$model FULL_DESIGN"
    sed -nE '/^ \*   -D/ { s/^ \*  (( -D[A-Z0-9_=]+)+).*/\1/; s/ -D/,/g; s/^,/'"$model"' /p; }' "$source_directory/$model.pml"
  done
}

models=("$@")
[[ $# -gt 0 ]] || models=(escrow double_read commit visibility straggler read_progress expiry)
searches=$(list_searches "${models[@]}")
exit_status=0
# The exhaustive searches take longest, so they start first.
{ grep -vE 'BUG_|CHECK_' <<<"$searches"; grep -E 'BUG_|CHECK_' <<<"$searches"; } |
  xargs -n 2 -P "${JOB_COUNT:-8}" bash -c 'run_search "$@"' run_search || exit_status=1
printf '%-13s %-52s %-10s %9s %7s %7s  %s\n' MODEL FLAGS RESULT STATES DEPTH SECONDS CHECK
cat "$work_directory"/*/row
exit "$exit_status"
