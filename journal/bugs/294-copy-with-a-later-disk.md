# A later disk gave a copy production's addresses

**Found by** an independent model that tested the membership fixes. In 2 of 5 runs, production took writes that were sent to the copy.

**Cause.** That disk's topology version was higher than the one in which the copy had removed the former addresses.

**Fix.** The relocation skips 65,536 versions and rewrites every entry. With only that, the test failed in 2 of 6 runs, because the disk also named production's coordinator. So a relocating node drops its cached leader reports.

**Cost.** Each node receives the whole topology once.

**Test.** membership `TestCopyWithALaterDiskStaysApartFromProduction`.
