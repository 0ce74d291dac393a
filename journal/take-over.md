# Take-overs, and a feed that follows the register

## Problem

A drill and the replacement of a lost site ran the same command, and left the same records. The feed therefore guessed from clocks and incarnations which cluster had the clients, and three known issues remained:
it took a real restore for a drill, missed a cluster whose record of its restore had left a history of 16, and missed a return to the former cluster. Nothing stopped the old cluster either, if it came back.

Each attempt to infer more was undone, because it omitted payments or ended healthy feeds: [2240](bugs/2240-feed-repeats-ids-and-misses-a-lost-site.md) (twice), [2710](bugs/2710-feed-listed-drills-and-repeated-cuts.md)
and [2714](bugs/2714-feed-misses-return-to-former-cluster.md). The second attempt of 2240 already wrote a record into the source's repository. It failed because drills wrote it too. Only the operator knows the difference, so it is a flag.

## The take-over

| Question | Choice | Rejected |
|---|---|---|
| Which timeline does the new cluster have? | It keeps its own, since the log of its system group is unbroken. The entry has the first generation with the restored data. | A new id needs a prepare round on every node, and the generation is needed anyway for a failure after the append. |
| When is the source observed? | In planning, after which `@now` is resolved again. The append requires the same claim. | Only after staging saves 12.5 s, but `@now` could then name a cut of a source that still ran, and the refusal would come after the whole read. |
| When is the entry appended? | After the fence and the safety snapshot, directly before the switch | Before the fence, a single write to the new cluster would fail the restore with the source already fenced. |
| Can it roll back after the append? | Yes, and the error says that the source may be fenced. | A phase without a rollback would hang for good if the staged shards lose their majority. |
| The source's repository is lost, and a copy remains | Refused, with the advice to restore a fork | An entry in the copy fences nobody, and the copy of a running cluster's incarnation looks stopped. |
| The source ran 0.3.1 | Its fences get an abandonment, which that release obeys. | A refusal would hit exactly the site that is lost during an upgrade. |

The new cluster's chain is its own entries, the source's chain, and the new entry. Copying the source's entries one by one would supersede the new cluster for a moment. A take-over adds 12.5 s before staging and 20 s before the switch.

## The feed

A timeline is not a series: an accepted disk can continue its series, and one timeline can have several. So each manifest names its timeline. The feed lists a timeline's cuts through the existing rules for series, and then
enters the first later timeline that has a cut. It waits for that cut, because the superseded cluster can publish until its leases end. A consumer still needs only the id of its last cut.

On a return, the series can have a day of earlier cuts, so a binary search over the statements finds the last of them, and the existing reader proves that nothing after it has expired.
The returning cluster can also have commits that no cut has, so their retention is checked from its own last cut, and not from the position.

A register is not signed. A selector therefore uses it only to confirm the order of the cut times, and stays ambiguous otherwise.

**Deleted:** the choice of a fork's restore by time, which omitted cuts with a warning. The feed now fails and lists the restores, unless it can enter at the first.

**Kept, against the plan,** which estimated 500 deleted lines: the detection of forks with later cuts, and the `foreign_restores` of a series' start. They omit nothing and only stop the feed. Without them, an operator who follows
the runbook of 0.3.1, or has only a copy of the repository, would get exit status 0 and no payments. The observation of incarnations stays for rollbacks that nobody has declared.

## Model

`models/timelines/feed.pml` has three clusters, forks, take-overs that fail after the append, returns, and a consumer that resumes at any time. With four cuts and four entries it passes in 36 million states.

| Mutant | Violation |
|---|---|
| `NO_WAIT`, `ACCEPT_IN_OWN_REGISTER` | Two clusters serve. |
| `NO_GENERATION` | The feed lists a drill. |
| `NO_CUT_TIMELINE`, `NO_SECOND_READ` | It lists a cut out of order, or skips one. |
| `OVERWRITE_HEAD`, `SKIP_TO_HEAD`, `ENTER_BEFORE_FIRST_CUT` | It ends without a cut. |

The model has one series for each cluster and no expiry; `feed/branches_test.go` covers both, from every position to every later one. `TestFeedListsEveryCutOfARandomHistory` passed 400 seeds,
and runs 8. Of eight mutants of the feed and the selectors, one survived at first, and the check of retired ids got its test for that.

The model assumes that a cluster publishes only while it has a lease. A coordinator that freezes
in the middle of a publication for over 30 s can add one cut later, which a consumer that has passed the branch does not get. The take-over has discarded the writes of that cut.
