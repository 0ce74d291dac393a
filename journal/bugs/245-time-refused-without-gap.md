# `restore @TIME` was refused although no point was due

**Found by** an independent model that tested the fixes of the backup. With a recovery interval over 70 s, a time that long after the newest point
counted as a gap.

**Cause.** The refusal of gaps assumed the interval of an idle cluster with the default policy.

**Fix.** Before it refuses such a time, it reads the interval from the history's last policy.

**Tests.** repository `TestRestoreAcceptsATimeBeforeTheNextPointIsDue`.
