#!/usr/bin/env python3
"""Exhaustive state search of one watched transaction whose library can resend MULTI and EXEC without the WATCH.

Bounds: one slot, one user, up to two WATCH commands, two broken connections, one leader change, one restore, one write or TXN of another client,
one plain MULTI of the same user, and one request that is pipelined behind each EXEC. A node notices a broken connection at any later time, or
never. A TCP acknowledgement does not imply that the client reads the reply. The wait for open watches is a delay of the request, during which the
application can time out and use its connection to a former leader again. The model has no clock, so it does not check latency or how often a plain MULTI is refused.

Each row of CHECKS has the violations that are expected. The rows "0.3.0", "limit" and "variant" weaken a rule or an assumption, and show that the
search finds the resulting violation. The exit status is 1 if a result differs.

Usage: resent_exec.py [--traces] [PREFIX...]    runs the rows whose name starts with a PREFIX; --traces prints a shortest history for each violation.
"""
import os
import sys
from collections import deque
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from typing import NamedTuple

LOST, DOUBLE, FALSE = "lost update", "double execution", "false refusal"
NO_RETRY, NO_PLAIN = "retry is refused", "unrelated MULTI is refused without an open watch"
OWN_DIGEST, OTHER_DIGEST, OTHER_CONNECTION = "own", "other", -1
UNWATCH, EXEC_IN_OTHER_SLOT = "UNWATCH", "an EXEC in another slot"
EXEC_IN_WATCHED_SLOT = "an EXEC in a second slot that it has watched under the same leader"


@dataclass(frozen=True)
class Rule:
    """The defaults are the rules of internal/shard/kv/resent_exec.go."""
    # An EXEC without a watch is compared with the watches of its slot, and not only with those of its keys.
    is_by_slot: bool = True
    # What an EXEC does if all related watches are intact: "refuse", "run", "run and consume" them, or "run and store" its digest.
    intact_action: str = "refuse"
    # What deletes a digest: "next request", "tcp ack" or "request after tcp ack".
    delivery_proofs: tuple[str, ...] = ()
    exempts_older_connection: bool = False
    exempts_own_connection: bool = True
    fences_original: bool = True
    survives_restore: bool = True
    # A watch of a former leader that was open at the arrival of an EXEC refuses it, also if it ends before the decision.
    decides_on_arrival: bool = True
    # A former leader forwards the end of a watch only for an EXEC in a slot that the connection has watched under the same leader.
    ignores_other_slot: bool = True


@dataclass(frozen=True)
class Scenario:
    watched_keys: str = "a"  # Each character is the key of one WATCH command.
    has_one_watch_command: bool = False  # One command has all watched_keys instead.
    named_keys: str = "a"
    written_keys: str = "a"
    break_count: int = 0
    leader_change_count: int = 0
    restore_count: int = 0
    write_count: int = 1
    plain_multi_count: int = 0
    has_txn: bool = False
    is_pipelined: bool = False
    has_proxy: bool = False  # An acknowledged reply can be lost.
    sees_break_first: bool = False
    has_pool: bool = False  # The replacement connection can be older than the WATCH.
    has_fault_between_watches: bool = False
    has_expiry: bool = False
    requests_after_timeout: tuple[str, ...] = ()  # The application can stop waiting for its EXEC, and send one of these to a former leader.
    has_late_exec: bool = False  # That can happen before the EXEC has arrived.


class Connection(NamedTuple):
    term: int
    is_open: bool = True
    watched_keys: str = ""
    requests: tuple[str, ...] = ()
    reply: str = ""
    is_acknowledged: bool = False
    # Unless None, the first of requests is an EXEC that has arrived, and this says whether it met a watch of a former leader.
    has_met_inherited_watch: bool | None = None


class Watch(NamedTuple):
    connection: int
    key: str
    term: int
    is_intact: bool = True


class Digest(NamedTuple):
    connection: int
    value: str
    is_applied: bool


class State(NamedTuple):
    break_count: int
    leader_change_count: int
    restore_count: int
    write_count: int
    plain_multi_count: int
    connections: tuple[Connection, ...] = (Connection(0),)  # The client uses the last one.
    phase: str = "watch"
    watch_count: int = 0
    can_repeat_tryagain: bool = True
    term: int = 0
    watches: frozenset[Watch] = frozenset()
    digests: frozenset[Digest] = frozenset()
    fences: frozenset[tuple[int, str]] = frozenset()
    intent_key: str = ""  # An acknowledged TXN has written it, and its outcome is not logged.
    # The rule does not read the remaining fields.
    is_read_stale: bool = False
    execution_count: int = 0
    violation: str = ""


Step = tuple[str, State]


def update_connection(state: State, index: int, **changes: object) -> State:
    connections = list(state.connections)
    connections[index] = connections[index]._replace(**changes)
    return state._replace(connections=tuple(connections))


def break_watches(state: State, keys: str) -> State:
    return state._replace(watches=frozenset(watch._replace(is_intact=False) if watch.key in keys else watch for watch in state.watches))


def record_write(scenario: Scenario, state: State, keys: str) -> State:
    return state._replace(is_read_stale=state.is_read_stale or any(key in scenario.watched_keys[:state.watch_count] for key in keys))


def close_watches(state: State, index: int, digest: str, is_applied: bool) -> State:
    remaining = frozenset(watch for watch in state.watches if watch.connection != index)
    return state._replace(watches=remaining, digests=state.digests | {Digest(index, digest, is_applied)})


def is_related(rule: Rule, watch: Watch, index: int, own_keys: str, named_keys: str) -> bool:
    return watch.connection != index and ((rule.is_by_slot and not own_keys) or (watch.key in named_keys and watch.key not in own_keys))


def decide_exec(rule: Rule, scenario: Scenario, state: State, index: int, own_keys: str, named_keys: str, digest: str) -> tuple[str, State]:
    """Applies rule to an EXEC on connection index. The reply is empty while the EXEC waits for an intent."""
    def is_live(owner: int) -> bool:
        return owner >= 0 and state.connections[owner].is_open and state.connections[owner].term == state.term

    def is_exempt(owner: int) -> bool:
        return rule.exempts_older_connection and scenario.has_pool and is_live(owner)

    def refuse_exec(reply: str) -> tuple[str, State]:
        fences = state.fences | {(watch.connection, digest) for watch in related if rule.fences_original}
        refused = state._replace(fences=fences)
        return ("null", close_watches(refused, index, digest, False)) if own_keys else (reply, refused)

    related = [watch for watch in state.watches if is_related(rule, watch, index, own_keys, named_keys) and not is_exempt(watch.connection)]
    if own_keys:  # A watched EXEC ignores a watch whose own EXEC is under way.
        related = [watch for watch in related if "exec" not in state.connections[watch.connection].requests]
    if scenario.has_one_watch_command:
        related = [watch for watch in state.watches if any(watch.connection == other.connection for other in related)]
    if any(Watch(index, key, state.term) not in state.watches for key in own_keys) or (own_keys and (index, digest) in state.fences):
        return refuse_exec("null")
    awaited_keys = own_keys + named_keys + "".join(watch.key for watch in related if rule.intact_action == "run and store")
    if state.intent_key and state.intent_key in awaited_keys:
        return "", state
    matches = [stored for stored in state.digests if stored.value == digest and not own_keys and not is_exempt(stored.connection)
               and not (rule.exempts_own_connection and stored.connection == index)
               and not ("tcp ack" in rule.delivery_proofs and is_live(stored.connection) and state.connections[stored.connection].is_acknowledged)]
    if matches:
        return refuse_exec("UNKNOWN" if any(stored.is_applied for stored in matches) else "TRYAGAIN")
    if rule.decides_on_arrival and index >= 0 and state.connections[index].has_met_inherited_watch:
        return refuse_exec("TRYAGAIN")
    if any(rule.intact_action == "refuse" or not watch.is_intact or watch.term != state.term for watch in related):
        return refuse_exec("TRYAGAIN")
    for watch in related:
        if rule.intact_action == "run and consume":
            state = close_watches(state, watch.connection, digest, True)
        elif rule.intact_action == "run and store":
            state = state._replace(digests=state.digests | {Digest(watch.connection, digest, True)}, fences=state.fences | {(watch.connection, digest)})
    return "OK", close_watches(state, index, digest, True) if own_keys else state


def list_client_steps(scenario: Scenario, state: State) -> Iterator[Step]:
    index, current = len(state.connections) - 1, state.connections[-1]
    reconnected = state._replace(connections=(*state.connections, Connection(state.term)), phase="send" if state.phase == "wait" else state.phase)
    if state.phase == "watch" and current.term == state.term:
        key = scenario.watched_keys[state.watch_count]
        if key != state.intent_key:
            watched = update_connection(state, index, watched_keys=current.watched_keys + key)
            yield f"c{index}: WATCH and GET {key}", watched._replace(
                watches=state.watches | {Watch(index, key, state.term)}, watch_count=state.watch_count + 1,
                phase="send" if state.watch_count + 1 == len(scenario.watched_keys) else "watch")
    if state.phase == "send":
        for follower in [(), ("next",)][:1 + scenario.is_pipelined]:
            sent = update_connection(state, index, requests=(*current.requests, "exec", *follower), is_acknowledged=False)
            yield f"c{index}: client sends EXEC{' and a further request' if follower else ''}", sent._replace(phase="wait")
    if current.term != state.term and (state.phase in ("watch", "send") or current.reply == "MOVED"):
        yield "client connects to the new leader", reconnected
    if state.phase == "wait" and current.reply not in ("", "MOVED"):
        yield f"application gets {current.reply}", state._replace(phase="refused" if current.reply in ("null", "TRYAGAIN") else "done")
        if current.reply == "TRYAGAIN" and state.can_repeat_tryagain:
            yield "library repeats after TRYAGAIN", update_connection(state, index, reply="")._replace(phase="send", can_repeat_tryagain=False)
    if state.break_count and can_inject_fault(scenario, state) and (scenario.has_proxy or not current.is_acknowledged):
        broken = reconnected._replace(break_count=state.break_count - 1)
        yield f"c{index}: breaks", update_connection(broken, index, is_open=False, requests=(), reply="")
        if scenario.sees_break_first:
            yield f"c{index}: breaks, and only the client notices", broken


def is_before_arrival(scenario: Scenario, state: State, connection: Connection) -> bool:
    """The arrival of an EXEC is a step of its own only in a scenario with a timeout."""
    return bool(scenario.requests_after_timeout) and "exec" in connection.requests and connection.term == state.term and connection.has_met_inherited_watch is None


def list_timeout_steps(rule: Rule, scenario: Scenario, state: State) -> Iterator[Step]:
    if state.phase == "wait" and scenario.requests_after_timeout:
        if scenario.has_late_exec or not any(is_before_arrival(scenario, state, connection) for connection in state.connections):
            yield "the application times out", state._replace(phase="timed out")
    for owner in {watch.connection for watch in state.watches if watch.term != state.term} if state.phase == "timed out" else ():
        for request in scenario.requests_after_timeout:
            if "exec" not in state.connections[owner].requests and (request in (UNWATCH, EXEC_IN_WATCHED_SLOT) or not rule.ignores_other_slot):
                remaining = frozenset(watch for watch in state.watches if watch.connection != owner)
                yield f"c{owner}: former leader gets {request}, and forwards the end of the watch", state._replace(watches=remaining)


def can_inject_fault(scenario: Scenario, state: State) -> bool:
    return state.phase in ("send", "wait") or (state.phase == "watch" and state.watch_count > 0 and scenario.has_fault_between_watches)


def list_exec_steps(rule: Rule, scenario: Scenario, state: State, index: int) -> Iterator[Step]:
    connection = state.connections[index]
    if connection.term != state.term:
        reply = "null" if connection.watched_keys else "MOVED"
        answered = update_connection(state, index, requests=connection.requests[1:], reply=reply, watched_keys="")
        yield f"c{index}: former leader answers {reply}", answered
        if connection.watched_keys and rule.is_by_slot:
            yield f"c{index}: former leader answers null, and forwards that", close_watches(answered, index, OWN_DIGEST, False)
        return
    if is_before_arrival(scenario, state, connection):
        has_met = any(watch.term != state.term and is_related(rule, watch, index, connection.watched_keys, scenario.named_keys) for watch in state.watches)
        yield f"c{index}: EXEC arrives", update_connection(state, index, has_met_inherited_watch=has_met)
        return
    reply, state = decide_exec(rule, scenario, state, index, connection.watched_keys, scenario.named_keys, OWN_DIGEST)
    if reply == "OK":
        violation = LOST if state.is_read_stale else DOUBLE if state.execution_count else ""
        state = break_watches(state, scenario.written_keys)._replace(execution_count=state.execution_count + 1, violation=violation)
    if reply:
        yield f"c{index}: node answers {reply}", update_connection(
            state, index, requests=connection.requests[1:], reply=reply, watched_keys="", has_met_inherited_watch=None)


def list_node_steps(rule: Rule, scenario: Scenario, state: State) -> Iterator[Step]:
    for index, connection in enumerate(state.connections):
        is_current = index == len(state.connections) - 1
        if not connection.is_open:
            continue
        if not is_current:
            yield f"c{index}: node notices the end", update_connection(state, index, is_open=False, requests=(), reply="")
        if connection.reply and not connection.is_acknowledged and (is_current or scenario.has_proxy):
            yield f"c{index}: TCP acknowledges the reply", update_connection(state, index, is_acknowledged=True)
        if connection.requests[:1] == ("exec",):
            yield from list_exec_steps(rule, scenario, state, index)
        elif connection.requests:
            is_proof = "next request" in rule.delivery_proofs or ("request after tcp ack" in rule.delivery_proofs and connection.is_acknowledged)
            digests = frozenset(stored for stored in state.digests if not (is_proof and stored.connection == index and connection.term == state.term))
            yield f"c{index}: node reads the further request", update_connection(state, index, requests=connection.requests[1:])._replace(digests=digests)
    if state.intent_key:
        yield "the outcome of the TXN is logged", break_watches(state, state.intent_key)._replace(intent_key="")
    if scenario.has_expiry and (state.watches or state.digests):
        yield "the retention ends", state._replace(watches=frozenset(), digests=frozenset())


def list_environment_steps(rule: Rule, scenario: Scenario, state: State) -> Iterator[Step]:
    if state.write_count:
        for key in scenario.watched_keys[:state.watch_count]:
            written = record_write(scenario, state, key)._replace(write_count=state.write_count - 1)
            yield f"another client sets {key}", break_watches(written, key)
            if scenario.has_txn:
                yield f"a TXN sets {key}, and gets OK", written._replace(intent_key=key)
    if state.plain_multi_count:
        for digest, named_keys, written_keys in ((OTHER_DIGEST, "a", "a"), (OTHER_DIGEST, "z", "z"), (OWN_DIGEST, scenario.named_keys, scenario.written_keys)):
            reply, decided = decide_exec(rule, scenario, state, OTHER_CONNECTION, "", named_keys, digest)
            if reply == "OK":
                decided = break_watches(record_write(scenario, decided, written_keys), written_keys)
            elif reply and digest == OTHER_DIGEST and not state.watches:
                decided = decided._replace(violation=NO_PLAIN)
            if reply:
                yield f"a plain MULTI ({digest} commands, {named_keys}) gets {reply}", decided._replace(plain_multi_count=state.plain_multi_count - 1)
    if not can_inject_fault(scenario, state):
        return
    if state.leader_change_count:
        yield "the leader changes", state._replace(term=state.term + 1, leader_change_count=state.leader_change_count - 1)
    if state.restore_count:
        restored = state._replace(term=state.term + 1, restore_count=state.restore_count - 1, is_read_stale=True, intent_key="")
        if not rule.survives_restore:
            restored = restored._replace(watches=frozenset(), digests=frozenset(), fences=frozenset())
        yield "restore of an earlier snapshot", restored._replace(execution_count=0)
        if state.execution_count:
            yield "restore of a snapshot that has the EXEC", restored


def find_violation(rule: Rule, scenario: Scenario, state: State) -> str:
    if state.violation or state.phase != "refused":
        return state.violation
    if state.execution_count:
        return FALSE
    index = len(state.connections)
    retry = state._replace(connections=(*state.connections, Connection(state.term)), intent_key="",
                           watches=state.watches | {Watch(index, key, state.term) for key in scenario.watched_keys})
    return "" if decide_exec(rule, scenario, retry, index, scenario.watched_keys, scenario.named_keys, OWN_DIGEST)[0] == "OK" else NO_RETRY


def normalize_state(rule: Rule, scenario: Scenario, state: State) -> State:
    """Resets the fields that no later step of rule reads, which merges equivalent states."""
    reads_acknowledgement = any("tcp ack" in proof for proof in rule.delivery_proofs)
    connections = list(state.connections)
    for index, connection in enumerate(connections):
        is_current = index == len(connections) - 1 and state.phase not in ("done", "refused")
        if not rule.delivery_proofs:
            connection = connection._replace(requests=tuple(request for request in connection.requests if request == "exec"))
        if scenario.has_proxy and not reads_acknowledgement:
            connection = connection._replace(is_acknowledged=False)
        is_unused = not connection.requests and (connection.term != state.term or not (reads_acknowledgement or rule.exempts_older_connection))
        connections[index] = Connection(0, False) if not is_current and (is_unused or not connection.is_open) else connection
    is_pending = [connection.is_open and connection.term == state.term for connection in connections]
    return state._replace(
        connections=tuple(connections), fences=frozenset(fence for fence in state.fences if is_pending[fence[0]] and fence[1] == OWN_DIGEST),
        watches=frozenset(watch if watch.term == state.term else watch._replace(term=-1, is_intact=False) for watch in state.watches))


def search_states(rule: Rule, scenario: Scenario) -> tuple[int, dict[str, list[str]]]:
    """Returns the number of states, and a shortest history for each kind of violation."""
    initial = State(scenario.break_count, scenario.leader_change_count, scenario.restore_count, scenario.write_count, scenario.plain_multi_count)
    parents: dict[State, Step | None] = {initial: None}
    queue, histories = deque([initial]), {}
    while queue:
        state = queue.popleft()
        if violation := find_violation(rule, scenario, state):
            if violation not in histories:
                history, step = [], parents[state]
                while step:
                    history.insert(0, step[0])
                    step = parents[step[1]]
                histories[violation] = history
            continue
        for label, successor in (*list_client_steps(scenario, state), *list_timeout_steps(rule, scenario, state),
                                 *list_node_steps(rule, scenario, state), *list_environment_steps(rule, scenario, state)):
            successor = normalize_state(rule, scenario, successor)
            if successor not in parents:
                parents[successor] = (label, state)
                queue.append(successor)
    return len(parents), histories


VERSION_5 = Rule()
RELEASE_0_3_0 = Rule(is_by_slot=False, intact_action="run", delivery_proofs=("next request", "tcp ack"), exempts_own_connection=False,
                     fences_original=False, survives_restore=False)
ONE_BREAK = Scenario(break_count=1)
CONNECTION_FAULTS = Scenario(break_count=2, plain_multi_count=1, has_txn=True, is_pipelined=True, has_proxy=True, sees_break_first=True, has_pool=True)
ALL_FAULTS = replace(CONNECTION_FAULTS, leader_change_count=1, restore_count=1)
TIMEOUT = replace(CONNECTION_FAULTS, leader_change_count=1, requests_after_timeout=(UNWATCH, EXEC_IN_OTHER_SLOT, EXEC_IN_WATCHED_SLOT))
LATE_EXEC = replace(TIMEOUT, requests_after_timeout=(EXEC_IN_OTHER_SLOT,), has_late_exec=True)

CHECKS: list[tuple[str, Rule, Scenario, set[str]]] = [
    ("0.3.0: one break, one leader change (control)", RELEASE_0_3_0, replace(ONE_BREAK, leader_change_count=1), set()),
    ("0.3.0: pipelined request", RELEASE_0_3_0, replace(ONE_BREAK, is_pipelined=True), {LOST, DOUBLE}),
    ("0.3.0: second WATCH", RELEASE_0_3_0, replace(ONE_BREAK, watched_keys="ba"), {LOST}),
    ("0.3.0: MULTI names no watched key", RELEASE_0_3_0, Scenario(named_keys="z", written_keys="z", leader_change_count=1), {LOST}),
    ("0.3.0: acknowledged TXN", RELEASE_0_3_0, replace(ONE_BREAK, watched_keys="ab", has_one_watch_command=True, has_txn=True), {LOST}),
    ("0.3.0: plain write instead of the TXN (control)", RELEASE_0_3_0, replace(ONE_BREAK, watched_keys="ab", has_one_watch_command=True), set()),
    ("0.3.0: proxy drops the reply", RELEASE_0_3_0, replace(ONE_BREAK, has_proxy=True, sees_break_first=True), {LOST, DOUBLE}),
    ("0.3.0: two breaks", RELEASE_0_3_0, Scenario(break_count=2), {FALSE}),
    ("0.3.0: restore", RELEASE_0_3_0, Scenario(restore_count=1), {LOST}),
    ("0.3.0: original arrives after its resend", RELEASE_0_3_0, replace(ONE_BREAK, sees_break_first=True, named_keys="az", written_keys="z"), {DOUBLE}),
    ("version 5: one WATCH", VERSION_5, ALL_FAULTS, set()),
    ("version 5: MULTI only reads the watched key", VERSION_5, replace(ALL_FAULTS, named_keys="az", written_keys="z"), set()),
    ("version 5: MULTI names no watched key", VERSION_5, replace(ALL_FAULTS, named_keys="z", written_keys="z"), set()),
    ("version 5: two WATCHes, one key named", VERSION_5, replace(ALL_FAULTS, watched_keys="ba"), set()),
    ("version 5: fault between two WATCHes, both keys named", VERSION_5,
     replace(ALL_FAULTS, watched_keys="ba", named_keys="ab", written_keys="ab", has_fault_between_watches=True), set()),
    ("version 5: timeout, EXEC has arrived", VERSION_5, TIMEOUT, set()),
    ("version 5: timeout, EXEC arrives after the next transaction", VERSION_5, LATE_EXEC, set()),
    ("limit: timeout, EXEC arrives after UNWATCH", VERSION_5, replace(LATE_EXEC, requests_after_timeout=(UNWATCH,)), {LOST, DOUBLE}),
    ("limit: timeout, watches in two slots, EXEC arrives after one in the second", VERSION_5,
     replace(LATE_EXEC, requests_after_timeout=(EXEC_IN_WATCHED_SLOT,)), {LOST, DOUBLE}),
    ("limit: fault between two WATCHes, first key not named", VERSION_5, replace(ONE_BREAK, watched_keys="ba", has_fault_between_watches=True), {LOST}),
    ("limit: resend after the retention", VERSION_5, replace(ONE_BREAK, has_expiry=True), {LOST, DOUBLE}),
    ("variant: by key", Rule(is_by_slot=False), replace(CONNECTION_FAULTS, named_keys="z", written_keys="z"), {LOST, DOUBLE, FALSE}),
    ("variant: older connections are exempt", Rule(exempts_older_connection=True), CONNECTION_FAULTS, {LOST, DOUBLE, FALSE}),
    ("variant: next request is proof", Rule(delivery_proofs=("next request",)), CONNECTION_FAULTS, {LOST, DOUBLE, FALSE}),
    ("variant: TCP acknowledgement is proof", Rule(delivery_proofs=("tcp ack",)), CONNECTION_FAULTS, {LOST, DOUBLE, FALSE}),
    ("variant: request after the acknowledgement is proof", Rule(delivery_proofs=("request after tcp ack",)), CONNECTION_FAULTS, {LOST, DOUBLE, FALSE}),
    ("variant: the same without a proxy", Rule(delivery_proofs=("request after tcp ack",)), replace(CONNECTION_FAULTS, has_proxy=False), set()),
    ("variant: timeout, EXEC waits for a watch of a former leader", Rule(decides_on_arrival=False), TIMEOUT, {LOST, DOUBLE}),
    ("variant: timeout, any EXEC ends a watch of a former leader", Rule(ignores_other_slot=False), LATE_EXEC, {LOST, DOUBLE}),
    ("variant: no fence", Rule(fences_original=False), CONNECTION_FAULTS, {FALSE}),
    ("variant: nothing survives a restore", Rule(survives_restore=False), Scenario(restore_count=1), {LOST}),
    ("variant: EXEC consumes intact watches", Rule(intact_action="run and consume"), CONNECTION_FAULTS, {LOST, DOUBLE, FALSE}),
    ("variant: EXEC runs on intact watches, and stores its digest", Rule(intact_action="run and store"), replace(CONNECTION_FAULTS, watched_keys="ba"), set()),
]


def run_checks() -> int:
    mismatch_count = 0
    prefixes = tuple(argument for argument in sys.argv[1:] if argument != "--traces") or ("",)
    checks = [check for check in CHECKS if check[0].startswith(prefixes)]
    if not checks:
        sys.exit(f"no row of CHECKS starts with one of {prefixes}")
    executor = ProcessPoolExecutor(int(os.environ.get("JOB_COUNT", "2")))
    results = executor.map(search_states, [check[1] for check in checks], [check[2] for check in checks])
    for (name, _, _, expected), (state_count, histories) in zip(checks, results):
        is_expected = set(histories) == expected
        mismatch_count += not is_expected
        print(f"{'ok' if is_expected else 'MISMATCH':8} {name}: {state_count} states, {', '.join(sorted(histories)) or 'no violation'}", flush=True)
        for violation, history in sorted(histories.items()) if "--traces" in sys.argv or not is_expected else ():
            print(f"           {violation}: {'; '.join(history)}")
    return 1 if mismatch_count else 0


if __name__ == "__main__":
    sys.exit(run_checks())
