# The clone of a stopped seed joined production

**Found by** two independent models that tested the fix of bug 296. Production took 20 of 20 writes that were sent to volume clones.

**Cause.** A moved node whose original was silent asked the addresses of its topology, which for a clone are those of production.

**Fix.** That step is undone, because the clone's disk and messages equal those of a moved seed. The detection of running originals stays.

**Cost.** It reopened bug 296. The copy then accepted no write, which is bug 421.

**Test.** membership `TestVolumeCloneOfAStoppedSeedStaysApartFromProduction`.
