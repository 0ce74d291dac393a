package snapshot

import (
	"strings"

	"github.com/lirawell/stillpoint/internal/base/fault"
)

// The names of this package's fault injection points. See package fault.
const (
	PointMemberPrepare = "snapshot.member.prepare"
	// PointMemberAcquire is reached with the gate closed, before the pin and the confirmation.
	PointMemberAcquire = "snapshot.member.acquire"
	// PointMemberCut is reached on CUT by a member with pins, before it checks its hold.
	PointMemberCut      = "snapshot.member.cut"
	PointMemberValidate = "snapshot.member.validate"
	// PointMemberExport is reached before the first upload, and PointMemberPack after the last pack.
	PointMemberExport = "snapshot.member.export"
	PointMemberPack   = "snapshot.member.pack"
	// PointMemberChecksum is reached before a member computes its part of the transaction checksum.
	PointMemberChecksum = "snapshot.member.checksum"
	// A failure at PointMemberDefer makes a member act as if it had too much to export in an attempt.
	PointMemberDefer = "snapshot.member.defer"
	// PointMemberMerge is reached after the last pack of a merge.
	PointMemberMerge = "snapshot.member.merge"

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

// ConvertToRecoveryPoint returns the point that an attempt reaches instead of point if it serves no request.
func ConvertToRecoveryPoint(point string) string {
	return strings.Replace(point, "snapshot.", "recovery_point.", 1)
}

func injectFault(isRecoveryPoint bool, point string) error {
	if fault.IsEnabled && isRecoveryPoint {
		point = ConvertToRecoveryPoint(point)
	}
	return fault.Inject(point)
}
