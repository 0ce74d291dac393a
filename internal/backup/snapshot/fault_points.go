package snapshot

// The names of this package's fault injection points. See package fault.
const (
	PointMemberPrepare = "snapshot.member.prepare"
	// PointMemberAcquire is reached with the gate closed, before the confirmation.
	PointMemberAcquire = "snapshot.member.acquire"
	// PointMemberCut is reached with the gate closed, before the pin.
	PointMemberCut      = "snapshot.member.cut"
	PointMemberValidate = "snapshot.member.validate"
	// PointMemberExport is reached before the first upload, and PointMemberPack after each pack.
	PointMemberExport = "snapshot.member.export"
	PointMemberPack   = "snapshot.member.pack"

	// The coordinator reaches these before it sends each request of the phase.
	PointCoordinatorPrepare = "snapshot.coordinator.prepare"
	PointCoordinatorAcquire = "snapshot.coordinator.acquire"
	PointCoordinatorCut     = "snapshot.coordinator.cut"
	PointCoordinatorExport  = "snapshot.coordinator.export"
	// PointCoordinatorStage precedes the decision, PointCoordinatorPublish lies between the decision
	// and the manifest, and PointCoordinatorPublished between the manifest and the catalog's COMPLETE.
	PointCoordinatorStage     = "snapshot.coordinator.stage"
	PointCoordinatorPublish   = "snapshot.coordinator.publish"
	PointCoordinatorPublished = "snapshot.coordinator.published"
	// PointCoordinatorDelete is reached before each object is deleted.
	PointCoordinatorDelete = "snapshot.coordinator.delete"
)
