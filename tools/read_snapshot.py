#!/usr/bin/env python3
"""Reads a Stillpoint snapshot without Stillpoint, following docs/snapshot-format.md.

Prints the key count, logical bytes and content digest that `stillpoint snapshot verify --json`
prints. It checks every hash, but not the signature. It holds the snapshot in memory, and needs the
zstandard package and, for an encrypted repository, the age program.
"""

import argparse
import binascii
import collections
import functools
import hashlib
import json
import pathlib
import re
import subprocess
import sys

import zstandard

SLOT_COUNT = 16384
MAX_FRAME_BYTES = 256 << 20
ID_PATTERN = r"[0-9a-z]{1,64}-[0-9]{6,}"
NAME_PATTERN = r"[0-9A-Za-z][0-9A-Za-z._-]{0,99}"
RECORD_HEADER, RECORD_INTENT, RECORD_VALUE, RECORD_TRANSACTION = 0x00, 0x01, 0x10, 0x11
IGNORED_RECORDS = (0x02, 0x03)
EFFECT_READ, EFFECT_SET, EFFECT_DELETE, EFFECT_INCREMENT, EFFECT_BOUND = range(1, 6)
OUTCOME_COMMITTED = 2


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
        require(version == 1, f"format version is {version}, expected 1")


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


def read_manifest(repository, snapshot_id):
    require(re.fullmatch(ID_PATTERN, snapshot_id), f"invalid snapshot id {snapshot_id!r}")
    for name in (f"snapshots/{snapshot_id}.failed", f"deletions/{snapshot_id}.deleted"):
        require(not (repository / name).exists(), f"the snapshot is not COMPLETE: {name} exists")
    signed, checksum, _ = (repository / f"snapshots/{snapshot_id}.manifest").read_bytes().rsplit(b"\n", 2)
    require(hashlib.sha256(signed + b"\n").hexdigest().encode() == checksum, "the manifest has a wrong checksum")
    title, document, _ = signed.split(b"\n")
    require(title == b"stillpoint manifest 1", f"unsupported manifest {title!r}")
    manifest = json.loads(document)
    require(manifest["id"] == snapshot_id, f"the manifest is that of {manifest['id']!r}")
    return manifest


def read_piece(pack, offset, length, root_length, root_hash):
    """Yields (record key, record value), with None as the value of a tombstone."""
    root = open_frame(pack[offset + length - root_length : offset + length], root_hash)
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


def read_table(repository, snapshot_id, expected_hash):
    """Returns the base tables, and (inherited count, pieces) for each shard."""
    require(re.fullmatch(ID_PATTERN, snapshot_id), f"invalid snapshot id {snapshot_id!r}")
    table = open_frame((repository / "data" / snapshot_id / "shards").read_bytes(), expected_hash)
    table.read_version()
    bases = table.read_list(lambda: (table.read_bytes().decode(), table.read_uvarint(), table.read_bytes()))
    packs = table.read_list(lambda: (table.read_bytes().decode(), table.read_bytes().decode(), table.read_bytes(), table.read_uvarints(2)))

    def read_piece_entry():
        pack_index, offset, length, root_length, *_ = table.read_uvarints(9)
        return packs[pack_index][:3], offset, length, root_length, table.read_bytes()

    shards = []
    for shard_id in range(1, table.read_uvarint() + 1):
        require(table.read_uvarints(4)[0] == shard_id, f"the shard table of {snapshot_id} lacks shard {shard_id}")
        shards.append((table.read_uvarint(), table.read_list(read_piece_entry)))
    return bases, shards


def build_chain(tables, shard_index):
    inherited_count, pieces = tables[0][shard_index]
    inherited = build_chain(tables[1:], shard_index)[:inherited_count] if inherited_count else []
    require(len(inherited) == inherited_count, f"the base tables lack pieces of shard {shard_index + 1}")
    return inherited + pieces


def read_shards(repository, manifest, identity_path):
    """Yields the merged records of each shard, in order."""
    bases, shards = read_table(repository, manifest["id"], bytes.fromhex(manifest["shard_table_hash"]))
    require(len(shards) == manifest["shard_count"], "the shard table and the manifest differ in shard count")
    tables = [shards] + [read_table(repository, base_id, base_hash)[1] for base_id, _, base_hash in bases]

    @functools.cache
    def load_pack(snapshot_id, name, key_id):
        require(re.fullmatch(ID_PATTERN, snapshot_id) and re.fullmatch(NAME_PATTERN, name), f"invalid pack {snapshot_id!r} {name!r}")
        data = (repository / "data" / snapshot_id / name).read_bytes()
        if not key_id:
            return data
        require(identity_path, f"pack {snapshot_id}/{name} is encrypted; give --identity")
        return subprocess.run(["age", "--decrypt", "--identity", identity_path], input=data, stdout=subprocess.PIPE, check=True).stdout

    for shard_index in range(len(shards)):
        records = {}
        for pack, *location in build_chain(tables, shard_index):
            records.update(read_piece(load_pack(*pack), *location))
        yield {key: value for key, value in records.items() if value is not None}


def apply_effects(intent, values):
    for _ in range(intent.read_uvarint()):
        kind, key = intent.read_u8(), intent.read_bytes()
        if kind == EFFECT_SET:
            values[key] = (intent.read_varint(), intent.read_bytes())
        elif kind == EFFECT_DELETE:
            values.pop(key, None)
        elif kind in (EFFECT_INCREMENT, EFFECT_BOUND):
            credit, debit, _ = intent.read_varint(), intent.read_varint(), intent.read_varint()
            if kind == EFFECT_INCREMENT:
                expiry_time, data = values.get(key, (0, b"0"))
                values[key] = (expiry_time, b"%d" % (int(data) + credit + debit))
        else:
            require(kind == EFFECT_READ, f"unknown effect kind {kind}")


def resolve_contents(shards, statistics):
    """Returns a dictionary from key to (expiry time, data)."""
    values, intents, committed, clocks = {}, [], set(), []
    for records in shards:
        clocks.append(0)
        for record_key, record_value in records.items():
            kind, name, decoder = record_key[2], record_key[3:], Decoder(record_value)
            if kind == RECORD_VALUE:
                layout = decoder.read_u8()
                require(layout in (0, 1), f"unknown value layout {layout}")
                values[name] = (int.from_bytes(decoder.read_exactly(8 * layout), "big"), decoder.read_rest())
            elif kind == RECORD_HEADER:
                decoder.read_version()
                _, clocks[-1] = decoder.read_u8(), decoder.read_varint()
            elif kind == RECORD_INTENT:
                decoder.read_version()
                intents.append(((decoder.read_bytes(), decoder.read_uvarints(3), decoder.read_uvarints(2)), decoder))
            elif kind == RECORD_TRANSACTION:
                decoder.read_version()
                outcome, attempt, _, _ = decoder.read_u8(), decoder.read_uvarints(3), decoder.read_varint(), decoder.read_bytes()
                if outcome == OUTCOME_COMMITTED:
                    committed.update((name, attempt, decoder.read_uvarints(2)) for _ in range(decoder.read_uvarint()))
            else:
                require(kind in IGNORED_RECORDS, f"unknown record kind {kind:#x}")
    for identity, intent in intents:
        statistics["committed_intent_count" if identity in committed else "ignored_intent_count"] += 1
        if identity in committed:
            apply_effects(intent, values)
    return {key: value for key, value in values.items() if not 0 < value[0] <= clocks[compute_slot(key) * len(clocks) // SLOT_COUNT]}


def compute_digest(contents):
    slot_hashes = [hashlib.sha256() for _ in range(SLOT_COUNT)]
    for key, (expiry_time, data) in sorted(contents.items()):
        slot_hashes[compute_slot(key)].update(encode_bytes(key) + encode_bytes(data) + expiry_time.to_bytes(8, "big"))
    return hashlib.sha256(b"".join(slot_hash.digest() for slot_hash in slot_hashes)).hexdigest()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("repository", type=pathlib.Path, help="directory of the repository")
    parser.add_argument("id", help="snapshot id, as in snapshots/ID.manifest")
    parser.add_argument("--identity", help="age identity file for encrypted packs")
    arguments = parser.parse_args()
    statistics = collections.Counter()
    try:
        manifest = read_manifest(arguments.repository, arguments.id)
        contents = resolve_contents(read_shards(arguments.repository, manifest, arguments.identity), statistics)
    except (OSError, ValueError, LookupError, subprocess.CalledProcessError, zstandard.ZstdError) as error:
        sys.exit(f"cannot read snapshot {arguments.id}: {error}")
    logical_bytes = sum(len(key) + len(data) for key, (_, data) in contents.items())
    summary = {"id": arguments.id, "key_count": len(contents), "logical_bytes": logical_bytes, "content_digest": compute_digest(contents)}
    print(json.dumps(summary | statistics))


if __name__ == "__main__":
    main()
