#!/usr/bin/env bash
# Runs a plan on this machine, with a network namespace for each of its machines, and prints the report. It needs root.
# Usage: rehearse.sh DIRECTORY SERVER_COUNT GENERATOR_COUNT STORE_COUNT [ARGUMENT of run]...
set -euo pipefail
directory=$1 servers=$2 generators=$3 stores=$4 program=$(dirname "$0") prefix=fullsize-$$
indexes=$(seq 0 $((servers + generators + stores - 1)))
clean_up() {
  jobs -pr | xargs -r kill
  wait
  for name in $indexes bridge; do ip netns delete "$prefix-$name"; done
}
trap clean_up EXIT
ip netns add "$prefix-bridge"
ip -n "$prefix-bridge" link add bridge0 up type bridge
for index in $indexes; do
  ip netns add "$prefix-$index"
  ip -n "$prefix-bridge" link add "port$index" up master bridge0 type veth peer eth0 netns "$prefix-$index"
  ip -n "$prefix-$index" address add "198.18.1.$index/16" dev eth0
  ip -n "$prefix-$index" link set eth0 up
  ip -n "$prefix-$index" link set lo up
  ip netns exec "$prefix-$index" python3 "$program" run --index "$index" --hosts '198.18.1.{}' --servers "$servers" --generators "$generators" --stores "$stores" \
    --state "$directory/state/$index" --output "$directory/output/$index" --memory 512MiB "${@:5}" &
done
wait
python3 "$program" report "$directory/output"
