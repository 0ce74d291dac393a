# An unmount during a publication lost a history record

**Found by** an independent model that tested backups. `create` exited with 0, the record was in the empty mount point, and `snapshot log` failed from
then on.

**Cause.** The series was checked before the writes, and each write opened whatever directory was at the path.

**Fix.** Statements, records, tables and packs are created only if the same open directory has the cluster's object. A publication and a collection
also check the head again at their end.

**Cost.** One `stat` for each object, and one listing for each statement with events.

**Tests.** repository `TestUnmountDuringAPublicationStoresNothingInTheMountPoint`.
