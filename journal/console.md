# The console during an incident

Each refresh replaced the page's elements. A browser reports a click only if press and release hit the same element, so 11 of 60 clicks
were lost, and selected text vanished every 2 s.

| Option | Outcome |
|---|---|
| Act on the press instead of the click | Rejected: it does not keep selections or focus. |
| Skip refreshes while a button is down or text is selected | Rejected: a forgotten selection would freeze the page without saying so. |
| A framework with a virtual DOM | Rejected: the binary would embed a vendored bundle, and the build would need a second toolchain. |
| Compare the new elements with the old, and change only the differences | Kept, in about 30 lines. The test holds the mouse button down across a refresh. |

The list of attempts cannot say what is restorable: it ends at 200 and knows nothing of deletions. The page now reads the catalog's
list. Two years of hourly snapshots are 17,520 rows and about 2 MB, so it fetches them only when the status shows a change. An attempt is
shown as deleted only if it was already COMPLETE when that list was requested; otherwise every new snapshot would briefly look deleted.

While an export waited for a frozen node, the timeline named the healthy nodes as slowest, because only members that have answered
have a duration. An unfinished phase now names the members that have not answered.
