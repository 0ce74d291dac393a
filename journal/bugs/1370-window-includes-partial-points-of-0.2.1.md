# The window included the partial points of release 0.2.1

`snapshot window` took PARTIAL from a flag of each run, which release 0.2.1 does not set. It therefore offered times that a restore refuses.
`snapshot log` did not show the state at all. Both now read it from the manifests.

Test: `TestWindowAndHistoryShowThePartialCutsOfRelease021`.
