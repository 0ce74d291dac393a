# A leader with a fast clock deleted no expired key

**Found by** an independent model that tested wrong clocks.

**Symptom.** On a leader whose clock was an hour ahead, none of 5,000 keys with a TTL of 500 ms was deleted within 20 s. Reads were correct.

**Cause.** The engine's background check filled the list of due entries by the local clock. Those 512 entries used up the limit of the list, so `ListDueKeys`
took no earlier one. The check read `time.Now`, which the tests' clock offset does not change.

**Fix.** An entry counts towards the limit only if it is due by the caller's clock. The check reads `fault.Now`.

**Test.** storage `TestCheckWithAFastClockDoesNotHideEarlierKeys`.

**Cost.** With a fast clock the list holds up to twice as many entries.
