#!/usr/bin/env python3
"""Reads a snapshot or recovery point without Stillpoint, following docs/snapshot-format.md.

Prints the key count, logical bytes, content digest and has_whole_transactions that `stillpoint snapshot verify --json`
prints. It checks every hash, but not the signature. It holds the snapshot in memory, and needs the
zstandard package and, for an encrypted repository, the age program.
"""

import argparse
import binascii
import collections
import datetime
import functools
import hashlib
import json
import pathlib
import re
import subprocess
import sys

import zstandard

SLOT_COUNT = 16384
STAGED_INDEX = 1
MAX_FRAME_BYTES = 256 << 20
ID_PATTERN = r"[0-9a-z]{1,64}-[0-9]{6,}(-[0-9a-z]{8})?"
NAME_PATTERN = r"[0-9A-Za-z][0-9A-Za-z._-]{0,99}"
ID_ADVICE = "give the id of a snapshot, or the exact cut_time of a recovery point"
RECORD_HEADER, RECORD_INTENT, RECORD_VALUE, RECORD_TRANSACTION, RECORD_BUCKETED_TRANSACTION = 0x00, 0x01, 0x10, 0x11, 0x12
RECORD_VOTE_UPDATES, RECORD_VOTE_PAGE = 0x05, 0x06
IGNORED_RECORDS = (0x02, 0x03, 0x04, 0x0F)
EFFECT_READ, EFFECT_SET, EFFECT_DELETE, EFFECT_INCREMENT, EFFECT_BOUND = range(1, 6)
OUTCOME_ABORTED, OUTCOME_COMMITTED, OUTCOME_STAGED = 1, 2, 4
VOTE_PENDING, VOTE_COMMITTED, VOTE_REFUSED = 0, 1, 3
UPDATE_NONE, UPDATE_COMMITTED, UPDATE_REFUSED, UPDATE_RELEASED = range(4)
UPDATE_BLOCK_PAGE_COUNT = 16
HEADER_IS_FENCED, HEADER_HAS_SUM = 2, 16
COUNTED_FLAG, CHECKSUM_MODULUS = 2**62, 2**64

Piece = collections.namedtuple("Piece", "pack offset length root_length root_hash after_index applied_index")
Intent = collections.namedtuple("Intent", "id attempt participant state clock effects")
Transaction = collections.namedtuple("Transaction", "version outcome attempt participants")


def require(condition, message):
    if not condition:
        raise ValueError(message)


class Decoder:
    def __init__(self, data):
        self.data, self.offset = data, 0

    def has_more(self):
        return self.offset < len(self.data)

    def read_exactly(self, length):
        require(self.offset + length <= len(self.data), f"field of {length} bytes at offset {self.offset} is truncated")
        self.offset += length
        return self.data[self.offset - length : self.offset]

    def read_u8(self):
        return self.read_exactly(1)[0]

    def read_uvarint(self):
        value = 0
        for shift in range(0, 70, 7):
            byte = self.read_u8()
            value |= (byte & 0x7F) << shift
            if byte < 0x80:
                return value
        raise ValueError("uvarint is longer than 10 bytes")

    def read_uvarints(self, count):
        return tuple(self.read_uvarint() for _ in range(count))

    def read_varint(self):
        number = self.read_uvarint()
        return -(number + 1) // 2 if number % 2 else number // 2

    def read_bytes(self):
        return self.read_exactly(self.read_uvarint())

    def read_list(self, read_element):
        return [read_element() for _ in range(self.read_uvarint())]

    def read_rest(self):
        return self.read_exactly(len(self.data) - self.offset)

    def read_version(self):
        version = self.read_u8()
        require(version in (1, 2), f"format version is {version}, expected 1 or 2")
        return version


def encode_bytes(data):
    prefix, length = bytearray(), len(data)
    while length >= 0x80:
        prefix.append(length & 0x7F | 0x80)
        length >>= 7
    return bytes(prefix) + bytes([length]) + data


def compute_slot(key):
    tag, closing_brace, _ = key.partition(b"{")[2].partition(b"}")
    return binascii.crc_hqx(tag if tag and closing_brace else key, 0) % SLOT_COUNT


def open_frame(frame, expected_hash):
    require(hashlib.sha256(frame).digest() == expected_hash, f"frame does not have the hash {expected_hash.hex()}")
    require(0 <= zstandard.frame_content_size(frame) <= MAX_FRAME_BYTES, f"frame exceeds {MAX_FRAME_BYTES} bytes")
    return Decoder(zstandard.ZstdDecompressor().decompress(frame))


def read_envelope(path, kind):
    signed, checksum, _ = path.read_bytes().rsplit(b"\n", 2)
    require(hashlib.sha256(signed + b"\n").hexdigest().encode() == checksum, f"{path} has a wrong checksum")
    title, document, _ = signed.decode().split("\n")
    require(title in (f"stillpoint {kind} 1", f"stillpoint {kind} 2"), f"{path} has the unsupported title {title!r}")
    return json.loads(document)


def read_manifest(repository, snapshot_id):
    require(re.fullmatch(ID_PATTERN, snapshot_id), f"invalid snapshot id {snapshot_id!r}")
    require(not (repository / f"deletions/{snapshot_id}.deleted").exists(), "the snapshot has a deletion record")
    failures = [*repository.glob(f"snapshots/{snapshot_id}.failed"), *sorted(repository.glob(f"failures/{snapshot_id}/" + "[0-9]" * 12))]
    require(not failures or read_envelope(failures[-1], "failure").get("is_repaired"), "the snapshot has a failure record")
    manifest = read_envelope(repository / f"snapshots/{snapshot_id}.manifest", "manifest")
    require(manifest["id"] == snapshot_id, f"the manifest is that of {manifest['id']!r}")
    return manifest


def parse_time(text):
    """Returns (whole seconds, nanoseconds), because datetime keeps only microseconds."""
    match = re.fullmatch(r"(.{19})(?:\.([0-9]{1,9}))?(Z|[+-][0-9:]{5})", text)
    require(match, f"{text!r} is not an RFC 3339 time")
    return datetime.datetime.fromisoformat(match[1] + match[3].replace("Z", "+00:00")), int((match[2] or "").ljust(9, "0"))


def read_head(directory):
    return read_envelope(min(directory.glob("[0-9]" * 9 + "/" + "[0-9]" * 3)), "statement")


def find_recovery_point(repository, time, cluster_id):
    """Returns the manifest of the newest recovery point at or before time. It refuses a time that the recovery points do not cover."""
    directories = [path for path in repository.glob("sequence/*") if cluster_id in (None, path.name)]
    require(len(directories) == 1, f"{len(directories)} clusters match, expected 1; give --source-cluster")
    head = read_head(directories[0])
    next_run, next_manifest = None, None
    for run in reversed(head.get("runs", [])):
        if run.get("is_replaced"):
            next_run, next_manifest = None, None
            continue
        if next_run and not next_run.get("is_adjacent"):
            next_manifest = None
        for number in range(run["last"]["number"], run["first"]["number"] - 1, -1):
            name = f"{999_999_999_999 - number:012}"
            manifest = read_envelope(directories[0] / name[:9] / name[9:], "statement")["manifest"]
            if time == "now":
                require_newest_state(repository, head, manifest)
                return manifest
            if parse_time(manifest["cut_time"]) <= parse_time(time):
                is_covered = next_manifest is not None and next_manifest["generation"] == manifest["generation"]
                require(is_covered or parse_time(manifest["cut_time"]) == parse_time(time), f"the recovery points end or have a gap after {manifest['id']}; {ID_ADVICE}")
                return manifest
            next_manifest = manifest
        next_run = run
    raise LookupError("no recovery point is that old")


def read_start_time(repository, series):
    """Returns the time of the first history record of series, or None if it has none."""
    path = repository / "history" / series / f"{1:012}"
    events = read_envelope(path, "history").get("events") if path.exists() else None
    return parse_time(events[-1]["time"]) if events else None


def has_continued_in(repository, directory, series, cut_time):
    """Reports whether the series in directory supersedes the cut of series at cut_time. A clone, which started before that cut, needs a newer selectable cut."""
    head, start_time, own_start_time = read_head(directory), read_start_time(repository, directory.name), read_start_time(repository, series)
    if series.startswith(directory.name) or (start_time and own_start_time and start_time < own_start_time):
        return False
    if start_time is None or start_time >= cut_time:
        return parse_time(head["time"]) > cut_time
    cuts = [run["last"] for run in head.get("runs", []) if not run.get("is_replaced")]
    if head.get("manifest") and not head["manifest"].get("is_replaced") and head["manifest"]["kind"] != "safety":
        cuts.append(head["manifest"])
    return any(parse_time(cut["cut_time"]) > cut_time for cut in cuts)


def require_newest_state(repository, head, point):
    """Fails if repository shows a later cut, series or restore than point, or a move of the cluster. head is that of the series of point."""
    series = head["cluster_id"]
    require(head["manifest"]["id"] == point["id"], f"the newest cut is {head['manifest']['id']}, not the recovery point {point['id']}; {ID_ADVICE}")
    cluster_id = re.sub(r"(?<=.{8})(0[0-9a-f]{8})+$", "", series)
    for directory in repository.glob(f"sequence/{cluster_id}*"):
        is_later = directory.name != series and has_continued_in(repository, directory, series, parse_time(point["cut_time"]))
        require(not is_later, f"the cluster has continued in the series {directory.name}; {ID_ADVICE}")
    records = [head, *(read_envelope(path, "history") for path in repository.glob(f"history/{series}/" + "[0-9]" * 12))]
    restores = [event for record in records for event in record.get("events", []) if event["kind"] == "restore" and event["generation"] > point["generation"]]
    source_id = max(restores, key=lambda event: event["generation"])["snapshot"]["id"] if restores else point["id"]
    require(source_id == point["id"], f"a restore of {source_id} has replaced the data of {point['id']}; {ID_ADVICE}")
    for path in sorted(repository.glob(f"witness/{series}/registers/notice/" + "[0-9]" * 12))[-1:]:
        notice = read_envelope(path, "register")
        require(notice.get("stored_in") in (None, notice["repository"]), f"the cluster has moved to the repository {notice['repository']}; {ID_ADVICE}")


def read_piece(pack, piece):
    """Yields (record key, record value), with None as the value of a tombstone."""
    offset, end = piece.offset, piece.offset + piece.length
    root = open_frame(pack[end - piece.root_length : end], piece.root_hash)
    root.read_bytes()  # salt
    index = root.read_list(lambda: (root.read_bytes(), root.read_uvarint(), root.read_bytes()))
    blocks = [root]
    for _, frame_length, frame_hash in index:
        blocks.append(open_frame(pack[offset : offset + frame_length], frame_hash))
        offset += frame_length
    for block in blocks:
        key = b""
        while block.has_more():
            key = key[: block.read_uvarint()] + block.read_bytes()
            tag = block.read_uvarint()
            yield key, block.read_exactly(tag - 1) if tag else None


def read_object(repository, snapshot_id, name):
    require(re.fullmatch(ID_PATTERN, snapshot_id) and re.fullmatch(NAME_PATTERN, name), f"invalid object {snapshot_id!r} {name!r}")
    return (repository / "data" / snapshot_id / name).read_bytes()


def read_pack_fields(decoder):
    pack = decoder.read_bytes().decode(), decoder.read_bytes().decode(), decoder.read_bytes()
    decoder.read_uvarints(2)  # size and checksum
    return pack


def read_piece_fields(decoder, pack):
    offset, length, root_length, applied_index, *_ = decoder.read_uvarints(8)
    return Piece(pack, offset, length, root_length, decoder.read_bytes(), 0, applied_index)


def read_format_1_table(repository, snapshot_id, expected_hash):
    """Returns the base tables, and (inherited count, pieces) for each shard."""
    table = open_frame(read_object(repository, snapshot_id, "shards"), expected_hash)
    require(table.read_version() == 1, "the shard table does not have version 1")
    bases = table.read_list(lambda: (table.read_bytes().decode(), table.read_uvarint(), table.read_bytes()))
    packs = table.read_list(lambda: read_pack_fields(table))
    shards = []
    for shard_id in range(1, table.read_uvarint() + 1):
        require(table.read_uvarints(4)[0] == shard_id, f"the shard table of {snapshot_id} lacks shard {shard_id}")
        shards.append((table.read_uvarint(), table.read_list(lambda: read_piece_fields(table, packs[table.read_uvarint()]))))
    return bases, shards


def build_format_1_chain(tables, shard_index):
    inherited_count, pieces = tables[0][shard_index]
    inherited = build_format_1_chain(tables[1:], shard_index)[:inherited_count] if inherited_count else []
    require(len(inherited) == inherited_count, f"the base tables lack pieces of shard {shard_index + 1}")
    return inherited + pieces


def read_format_1_chains(repository, manifest):
    bases, shards = read_format_1_table(repository, manifest["id"], bytes.fromhex(manifest["shard_table_hash"]))
    require(len(shards) == manifest["shard_count"], "the shard table and the manifest differ in shard count")
    tables = [shards] + [read_format_1_table(repository, base_id, base_hash)[1] for base_id, _, base_hash in bases]
    return [(build_format_1_chain(tables, shard_index), 0, False) for shard_index in range(len(shards))]


def reduce_chain(pieces):
    """Drops each piece whose range lies within another's, and orders the rest."""
    chain = []
    for piece in sorted(pieces, key=lambda piece: (piece.applied_index, -piece.after_index)):
        chain = [kept for kept in chain if kept.after_index < piece.after_index] + [piece]
    return chain


def read_chains(repository, manifest):
    """Returns the chain of each shard, the clock in its newest entry, and whether it inherits its base."""
    clocks = [0] * manifest["shard_count"]
    chains, applied_indexes = [[] for _ in range(manifest["shard_count"])], [STAGED_INDEX] * manifest["shard_count"]
    inherits_base = [True] * manifest["shard_count"]
    has_gap = [False] * manifest["shard_count"]
    for table in manifest["tables"]:
        location = Piece(None, 0, table["size"], table["root_length"], bytes.fromhex(table["root_hash"]), 0, 0)
        entries = [Decoder(value) for _, value in read_piece(read_object(repository, table["id"], table["name"]), location)]
        require(len(entries) == len(chains), "a shard table and the manifest differ in shard count")
        for index, entry in enumerate(entries):
            shard_id, after_index, applied_index, _, _, clocks[index] = entry.read_uvarints(6)
            require(shard_id == index + 1, "the entries of a shard table are out of order")
            has_gap[index] = after_index > 0 and (has_gap[index] or after_index > applied_indexes[index])
            applied_indexes[index] = applied_index
            if after_index == 0:
                chains[index], inherits_base[index] = [], False
            for _ in range(entry.read_uvarint()):
                pack = read_pack_fields(entry)
                entry.read_uvarint()  # header bytes
                chains[index].append(read_piece_fields(entry, pack)._replace(after_index=entry.read_uvarints(2)[0]))
    inherits_base = [inherits and all(piece.after_index for piece in pieces) for pieces, inherits in zip(chains, inherits_base)]
    for index, is_broken in enumerate(has_gap):
        require(not is_broken and ("parent" in manifest or not inherits_base[index]), f"the chain of shard {index + 1} has a gap")
    return list(zip(map(reduce_chain, chains), clocks, inherits_base))


def read_shards(repository, manifest, identity_path):
    """Yields the merged records of each shard and the clock of its entry, in order."""

    @functools.cache
    def load_pack(snapshot_id, name, key_id):
        data = read_object(repository, snapshot_id, name)
        if not key_id:
            return data
        require(identity_path, f"pack {snapshot_id}/{name} is encrypted; give --identity")
        return subprocess.run(["age", "--decrypt", "--identity", identity_path], input=data, stdout=subprocess.PIPE, check=True).stdout

    inherited = read_restored_records(repository, manifest["parent"], identity_path) if "parent" in manifest else []
    chains = read_chains(repository, manifest) if "tables" in manifest else read_format_1_chains(repository, manifest)
    for index, (chain, entry_clock, inherits_base) in enumerate(chains):
        records = inherited[index] if inherits_base else {}
        for piece in chain:
            records.update(read_piece(load_pack(*piece.pack), piece))
        yield {key: value for key, value in records.items() if value is not None}, entry_clock


def read_restored_records(repository: pathlib.Path, manifest: dict, identity_path: str | None) -> list[dict[bytes, bytes]]:
    """Returns the value records of each shard after a restore of manifest. Its transaction records decide no later intent."""
    shards: list[dict[bytes, bytes]] = [{} for _ in range(manifest["shard_count"])]
    contents, _ = resolve_contents(read_shards(repository, manifest, identity_path), False, collections.Counter())
    for key, (expiry_time, data) in contents.items():
        slot = compute_slot(key)
        shards[slot * len(shards) // SLOT_COUNT][slot.to_bytes(2, "big") + bytes([RECORD_VALUE]) + key] = b"\1" + expiry_time.to_bytes(8, "big") + data
    return shards


def read_header(decoder):
    """Returns whether the shard is fenced, its clock, its oldest live bucket and its sum."""
    version, flags, clock = decoder.read_version(), decoder.read_u8(), decoder.read_varint()
    is_fenced = bool(flags & HEADER_IS_FENCED)
    if version == 1:
        return is_fenced, clock, 0, 0
    open_bucket = decoder.read_uvarints(10)[8]
    oldest_bucket = min(decoder.read_list(lambda: decoder.read_uvarints(2)[0]), default=open_bucket)
    header_sum = int.from_bytes(decoder.read_exactly(8), "little") if flags & HEADER_HAS_SUM else 0
    return is_fenced, clock, oldest_bucket, header_sum


def read_effect(decoder, version):
    """Returns the kind, the key, and the new value or the delta."""
    kind, key, argument = decoder.read_u8(), decoder.read_bytes(), None
    require(EFFECT_READ <= kind <= EFFECT_BOUND, f"unknown effect kind {kind}")
    if kind == EFFECT_SET:
        argument = decoder.read_varint(), decoder.read_bytes()
    elif kind in (EFFECT_INCREMENT, EFFECT_BOUND):
        argument = decoder.read_varint() + decoder.read_varint()
        if version == 1:
            decoder.read_varint()
        else:
            decoder.read_list(decoder.read_varint)
            decoder.read_list(decoder.read_varint)
    return kind, key, argument


def read_intent(decoder):
    version, identity = decoder.read_version(), (decoder.read_bytes(), decoder.read_uvarints(3), decoder.read_uvarints(2))
    state, _, clock = (VOTE_PENDING, 0, 2**63) if version == 1 else (decoder.read_u8(), decoder.read_uvarint(), decoder.read_varint())
    return Intent(*identity, state, clock, decoder.read_list(lambda: read_effect(decoder, version)) if state == VOTE_PENDING else [])


def read_votes(kind: int, decoder: Decoder, page_updates: dict[int, int]) -> list[Intent]:
    """Returns the unreleased votes in a record. page_updates collects the shard's updates, which precede its pages."""
    if kind == RECORD_INTENT:
        return [read_intent(decoder)]
    require(decoder.read_version() == 2, f"a record of kind {kind:#x} has version 1")
    number, votes = decoder.read_uvarint(), []
    if kind == RECORD_VOTE_UPDATES:
        for index in range(UPDATE_BLOCK_PAGE_COUNT):
            page_updates[number * UPDATE_BLOCK_PAGE_COUNT + index] = int.from_bytes(decoder.read_exactly(8), "little")
        return votes
    updates = page_updates.get(number, 0)
    while decoder.offset < len(decoder.data):
        vote = read_intent(Decoder(decoder.read_bytes()))
        updates, update = divmod(updates, 4)
        if update == UPDATE_NONE:
            votes.append(vote)
        elif update != UPDATE_RELEASED:
            votes.append(vote._replace(state=VOTE_COMMITTED if update == UPDATE_COMMITTED else VOTE_REFUSED, effects=[]))
    return votes


def read_transaction(decoder):
    version, outcome, attempt = decoder.read_version(), decoder.read_u8(), decoder.read_uvarints(3)
    if version == 2 and outcome != OUTCOME_STAGED:
        return Transaction(version, outcome, attempt, [])
    if version == 1:
        decoder.read_varint()  # retention start
    decoder.read_bytes()  # digest
    if version == 2:
        decoder.read_uvarint()  # coordinator
    return Transaction(version, outcome, attempt, decoder.read_list(lambda: decoder.read_uvarints(2)))


def is_committed(intent, transaction, grants, last_grants, is_incomplete):
    """is_incomplete(slot) is true only in a salvage copy, for a shard that may lack its last entries."""
    is_unknown = transaction is None or (transaction.outcome in (OUTCOME_ABORTED, OUTCOME_STAGED) and transaction.attempt < intent.attempt)
    if is_unknown and is_incomplete(compute_slot(intent.id)):
        attempt_key = compute_slot(intent.id), intent.attempt
        is_refused = any(key[1:] == attempt_key and not is_granted for key, is_granted in grants.items())
        return not is_refused and not is_incomplete(intent.participant[0]) and last_grants[intent.id] == intent.attempt
    if transaction is None or transaction.attempt != intent.attempt:
        return False
    if transaction.outcome == OUTCOME_STAGED:
        return all(grants.get((slot, compute_slot(intent.id), intent.attempt), is_incomplete(slot)) for slot, _ in transaction.participants)
    return transaction.outcome == OUTCOME_COMMITTED and (transaction.version == 2 or intent.participant in transaction.participants)


def compute_term(vote: Intent) -> int:
    term = 0
    for field in (*vote.attempt, compute_slot(vote.id) << 16 | vote.participant[0]):
        term = (term + field + 0x9E3779B97F4A7C15) % CHECKSUM_MODULUS
        term = (term ^ term >> 30) * 0xBF58476D1CE4E5B9 % CHECKSUM_MODULUS
        term = (term ^ term >> 27) * 0x94D049BB133111EB % CHECKSUM_MODULUS
        term ^= term >> 31
    return term


def compute_correction(vote: Intent, transaction: Transaction | None, grants: dict[tuple, bool]) -> int:
    """Returns what vote adds to the transaction checksum. transaction is the record of its id."""
    if transaction is None or transaction.attempt != vote.attempt or not vote.attempt[2] & COUNTED_FLAG:
        return 0
    if vote.state == VOTE_PENDING and transaction.outcome == OUTCOME_COMMITTED:
        return compute_term(vote)
    has_all_grants = all(grants.get((slot, compute_slot(vote.id), vote.attempt)) for slot, _ in transaction.participants)
    if vote.state == VOTE_COMMITTED and transaction.outcome == OUTCOME_STAGED and has_all_grants:
        return -compute_term(vote)
    return 0


def apply_effect(values, kind, key, argument):
    if kind == EFFECT_SET:
        values[key] = argument
    elif kind == EFFECT_DELETE:
        values.pop(key, None)
    elif kind == EFFECT_INCREMENT:
        expiry_time, data = values.get(key, (0, b"0"))
        values[key] = (expiry_time, b"%d" % (int(data) + argument))


def resolve_contents(shards, is_salvage_copy, statistics):
    """Returns a dictionary from key to (expiry time, data), and the total of the transaction checksum."""
    values, transactions, intents, grants, shard_clocks, key_clocks, incomplete_shards = {}, {}, [], {}, [], {}, []
    last_grants, votes, checksum = {}, [], 0
    for records, entry_clock in shards:
        is_fenced, clock, oldest_bucket, page_updates = False, 0, 0, {}
        for record_key, record_value in sorted(records.items()):
            kind, name, decoder = record_key[2], record_key[3:], Decoder(record_value)
            if kind == RECORD_VALUE:
                layout = decoder.read_u8()
                require(layout in (0, 1), f"unknown value layout {layout}")
                values[name] = (int.from_bytes(decoder.read_exactly(8 * layout), "big"), decoder.read_rest())
            elif kind == RECORD_HEADER:
                is_fenced, clock, oldest_bucket, header_sum = read_header(decoder)
                checksum += header_sum
            elif kind in (RECORD_INTENT, RECORD_VOTE_UPDATES, RECORD_VOTE_PAGE):
                for intent in read_votes(kind, decoder, page_updates):
                    votes.append(intent)
                    grants[int.from_bytes(record_key[:2], "big"), compute_slot(intent.id), intent.attempt] = intent.state in (VOTE_PENDING, VOTE_COMMITTED)
                    if intent.state in (VOTE_PENDING, VOTE_COMMITTED):
                        last_grants[intent.id] = max(intent.attempt, last_grants.get(intent.id, intent.attempt))
                    if intent.state == VOTE_PENDING:
                        intents.append(intent)
            elif kind in (RECORD_TRANSACTION, RECORD_BUCKETED_TRANSACTION):
                bucket_length = 4 if kind == RECORD_BUCKETED_TRANSACTION else 0
                if int.from_bytes(name[:bucket_length], "big") >= oldest_bucket:
                    transactions[name[bucket_length:]] = read_transaction(decoder)
            else:
                require(kind in IGNORED_RECORDS, f"unknown record kind {kind:#x}")
        shard_clocks.append(max(clock, entry_clock))
        incomplete_shards.append(is_salvage_copy and not is_fenced)

    checksum += sum(compute_correction(vote, transactions.get(vote.id), grants) for vote in votes)

    def get_shard_index(slot):
        return slot * len(shard_clocks) // SLOT_COUNT

    for intent in intents:
        applies = is_committed(intent, transactions.get(intent.id), grants, last_grants, lambda slot: incomplete_shards[get_shard_index(slot)])
        statistics["committed_intent_count" if applies else "ignored_intent_count"] += 1
        stops_clock = not (applies and intent.attempt[2] & COUNTED_FLAG)
        for kind, key, argument in intent.effects:
            if stops_clock:
                key_clocks[key] = min(intent.clock, key_clocks.get(key, intent.clock))
            if applies:
                apply_effect(values, kind, key, argument)

    def get_clock(key):
        return min(shard_clocks[get_shard_index(compute_slot(key))], key_clocks.get(key, 2**63))

    return {key: value for key, value in values.items() if not 0 < value[0] <= get_clock(key)}, checksum % CHECKSUM_MODULUS


def compute_digest(contents):
    slot_hashes = [hashlib.sha256() for _ in range(SLOT_COUNT)]
    for key, (expiry_time, data) in sorted(contents.items()):
        slot_hashes[compute_slot(key)].update(encode_bytes(key) + encode_bytes(data) + expiry_time.to_bytes(8, "big"))
    return hashlib.sha256(b"".join(slot_hash.digest() for slot_hash in slot_hashes)).hexdigest()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("repository", type=pathlib.Path, help="directory of the repository")
    parser.add_argument("id", help="snapshot id, as in snapshots/ID.manifest, or @TIME for a recovery point")
    parser.add_argument("--source-cluster", help="id of the cluster that @TIME refers to")
    parser.add_argument("--identity", help="age identity file for encrypted packs")
    arguments = parser.parse_args()
    statistics = collections.Counter()
    try:
        if arguments.id.startswith("@"):
            manifest = find_recovery_point(arguments.repository, arguments.id[1:], arguments.source_cluster)
        else:
            manifest = read_manifest(arguments.repository, arguments.id)
        contents, checksum = resolve_contents(read_shards(arguments.repository, manifest, arguments.identity), "salvage-" in manifest["id"], statistics)
        require(manifest.get("transaction_checksum") in (None, f"{checksum:016x}"), f"the manifest does not have the transaction checksum {checksum:016x}")
    except (OSError, ValueError, LookupError, subprocess.CalledProcessError, zstandard.ZstdError) as error:
        sys.exit(f"cannot read snapshot {arguments.id}: {error}")
    has_whole_transactions = checksum == 0 and not manifest.get("may_have_partial_transactions") and "salvage-" not in manifest["id"]
    if not has_whole_transactions:
        print(f"warning: {manifest['id']} may contain partial transactions", file=sys.stderr)
    logical_bytes = sum(len(key) + len(data) for key, (_, data) in contents.items())
    summary = {"id": manifest["id"], "key_count": len(contents), "logical_bytes": logical_bytes, "content_digest": compute_digest(contents)}
    print(json.dumps(summary | {"has_whole_transactions": has_whole_transactions} | statistics))


if __name__ == "__main__":
    main()
