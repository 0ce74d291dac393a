# Security, the admin port and settings

These are design choices, not speed work. Only the costs at the end were measured.

## Where users live

| Option | For | Against |
|---|---|---|
| A document in the system group | One change reaches all nodes | `init` has nobody to authenticate against, and a node that has never joined has no users at all. Passwords cannot be changed in the incident where the system group has no majority. |
| **A local file, reloaded every 2 s** (chosen) | Works before `init` and without a majority; ships like the certificates | The operator copies it to every node |

A `User` object holds its roles in one atomic word, which a reload rewrites. So the check on every client command is one
load, and revocation reaches open connections without a registry of them.

bcrypt takes about 60 ms, and the admin API authenticates every request. An accepted password is therefore remembered as
a keyed SHA-256 digest. Hashing runs one at a time, and rechecks that cache after it has queued: a client pool that opens
100 connections at once would otherwise cost 6 s. The price is that a flood of wrong passwords delays first logins.
Go's bcrypt compares only the first 72 bytes, so longer passwords are refused before it; a test covers that.

## Reaching the coordinator

An HTTP redirect would need the client to reach every node, and would resend the password to an address that the server
chose. Proxying over HTTPS would need node credentials for the admin port. Forwarding over the peer transport needs neither:
the first node authenticates, authorizes and audits, and peers already trust each other.

A frozen node accepts TCP connections, and a long request has no useful timeout. The client therefore never times out a
request. It probes `/healthz` beside it, and abandons the request when the probe is silent for 3 s. The forwarding node
abandons its call when its idea of the coordinator changes. Only routes that are marked idempotent are then resent.

## Browsers

`http.CrossOriginProtection` covers cross-site POSTs. Two gaps needed code. It allows every GET, and a CPU profile is a GET.
And a page whose DNS name has been rebound to 127.0.0.1 is same-origin, so the `Host` header is checked too. With TLS the
certificate already does that, and the check is off so that load balancers can use any name.

## Settings

Viper was not used: it ignores unknown keys unless everything is decoded into a struct, and the flags already are the schema.
Environment and TOML values go through `pflag.Set`, so all three sources have one parser and one error text.

Mistakes found on the way:
- `user add` first read the new password from `--password-file` and `STILLPOINT_PASSWORD`. Every flag can come from the
  environment, so an operator with their own password exported would have silently given it to each new user. It now has its own names.
- Password files were first stripped of line endings only. Trying them as editors save them showed that a trailing space gave
  "wrong password" with no hint. White space at either end is now ignored in files and refused in new passwords.
- Refusing every unknown `STILLPOINT_*` variable would stop a server in Kubernetes, which defines `STILLPOINT_SERVICE_HOST`
  for a service of that name. Only near misses are errors.

## Cost

TLS on the peer transport is in [transport.md](transport.md). `go run ./benchmarks '^windows/(writes|secured)'` compares the
main benchmark with everything on and off.
