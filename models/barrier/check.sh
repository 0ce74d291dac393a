#!/usr/bin/env bash
# Runs every line of flags in the headers of the models, and prints a table. Needs spin and gcc.
# A line with a BUG_ or CHECK_ flag must violate a property. Every other search must be exhaustive and find no error.
# Any other result exits with status 1. The optional argument is a regular expression that selects lines, such as ^window.
# JOB_COUNT (default 3) searches run in parallel, each within MEMORY_MB (default 12000).
set -euo pipefail
source_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# The arguments are the line number, the model, and macro definitions joined by commas.
run_search() {
  local number=$1 model=$2 flags=$3 expected=verified actual=incomplete optimization=-O2 hash_bits=26 spin_flags
  read -ra spin_flags <<<"-D${flags//,/ -D}"
  if [[ $flags =~ BUG_|CHECK_ ]]; then
    expected=refuted optimization=-O1 hash_bits=24
  fi
  mkdir "$work_directory/$number" && cd "$work_directory/$number" || return 1
  cp "$source_directory/$model.pml" .
  { spin "${spin_flags[@]}" -a "$model.pml" &&
    gcc -w "$optimization" -DSAFETY -DNOREDUCE "-DMEMLIM=${MEMORY_MB:-12000}" -o pan pan.c &&
    ./pan -E -n "-w$hash_bits"; } >output 2>&1
  # The assertion on committed_writes checks the abstraction of Raft, and refutes no rule.
  if grep '^pan:1: assertion violated' output | grep -qvE 'committed_writes|invalid array index'; then
    actual=refuted
  elif grep -q 'errors: 0$' output && ! grep -qE 'not completed|too small' output; then
    actual=verified
  fi
  printf '%-18s %-56s %-10s %10s %7s  %s\n' "$model" "$flags" "$actual" "$(awk '/states, stored/ { print $1 }' output)" "$SECONDS" \
    "$([[ $actual == "$expected" ]] && echo ok || echo "UNEXPECTED, expected $expected")" >row
  cat row >&2
  [[ $actual == "$expected" ]] || { head -n 12 output | cut -c 1-200; return 1; } >&2
}
export -f run_search
export source_directory work_directory

list_searches() {
  local model
  for model in stand_ins transaction_reads window; do
    sed -nE '/^ \*   -D/ { s/^ \*  (( -D[A-Z0-9_=]+)+).*/\1/; s/ -D/,/g; s/^,/'"$model"' /p; }' "$source_directory/$model.pml"
  done
}

exit_status=0
list_searches | grep -E "${1:-.}" | nl -n rz -w 2 |
  xargs -n 3 -P "${JOB_COUNT:-3}" bash -c 'run_search "$@"' run_search || exit_status=1
printf '%-18s %-56s %-10s %10s %7s  %s\n' MODEL FLAGS RESULT STATES SECONDS CHECK
cat "$work_directory"/*/row
exit "$exit_status"
