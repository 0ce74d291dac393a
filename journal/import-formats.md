# Import formats

Of 13 ordinary exports, `import` read 3, and it dropped a key with `"expires_at_ms": -1` while exiting with 0.

- **Expiry.** Mapping -1 to "none" fixes one case of a kind: 0, a time to live, a time in seconds and Go's zero time all read as a
  past instant, and so deleted the key. Every expiry before 1973 is now refused. A time without a zone is refused too, unless a flag
  names the zone.
- **Format.** It is recognized by content, because input often arrives on stdin.
- **CSV.** `encoding/csv` turns CRLF inside a quoted cell into LF, which changes a value. Instead of a second parser, a transformer
  adds the CR that the library removes.
- **Numbers** keep their digits. Decoding them as floats would round balances above 2^53.
- **RDB.** A library was the plan, but the one chosen could not be obtained as a module. The reader here decodes strings, and
  only skips the other types. It is tested on a file from Valkey 9.1 with every type of that server, and with each byte
  changed or cut off. The branches for module values, for Redis's hashes with field expiry and for older encodings have no real
  sample. A mistake there loses the framing, which the checksum reports.
