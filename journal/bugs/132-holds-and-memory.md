# 132: pages disagreed on the longest hold and on the memory bound

Found by a model that compared the documents' promises.

## Holds

The README bounds a hold by 80 ms, which is true at the default `--hold-timeout`. A timeout of 90 ms allowed all holds of an attempt to span 180 ms,
even on a fast network. The coordinator now ends that window within 90 ms, or four times the slowest round trip if that is longer.
It only backdates the window's start in ACQUIRE, so members of 0.2.0 follow it. With round trips of up to 25 ms, no setting delays a write by over 100 ms.

No fix is possible for every network. ACQUIRE, its confirmation and CUT must all travel within the window, and a member can locate the window's start only to
within one transit. A cut thus needs two round trips, which exceed 100 ms once one takes 50 ms. A fixed bound would stop all snapshots there.

The two limits on the round trip counted one trip (30 ms) and all of them (80 ms). Both pages now give the first.

**Test.** `TestRaisedHoldTimeoutDoesNotExtendTheWindowOnAFastNetwork`.

## Memory

The help called `--memory` the budget from 128 MiB, and the manual from 512 MiB. The first cannot be made true. The executable is budgeted 44 MiB, and the copies of
one request of the largest legal size 104 MiB, which is over 128 MiB before any data. Refusing smaller budgets would stop existing installations.
The help now names both figures.
