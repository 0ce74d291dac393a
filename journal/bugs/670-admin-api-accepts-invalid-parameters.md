# The admin API accepted three invalid requests

**Found by** an independent model that tested clients.

**Symptom.** A relative `repository` was resolved against the server's working directory. `snapshots/delete` succeeded without `ids`.
`restore/wait` ignored a `start_request_id`, and so answered for the newest restore, which could be another one.

**Cause.** The routes shared their parsing with the command line or with `restore/cancel`, or had no check.

**Fix.** All get 400. That covers the repository of `init` and `restore` too. The command line still resolves a relative path itself.

**Cost.** A script that sent a relative path must send an absolute one.

**Test.** security `TestRelativeRepositoryAndMissingOrUnknownParametersAreRefused`.
