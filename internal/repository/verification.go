package repository

import "time"

// Verification describes a finished pass of the scrub.
type Verification struct {
	StartTime time.Time `json:"start_time"`
	// CutNumber is the attempt number of the cut that was the newest at StartTime.
	CutNumber uint64 `json:"cut_number"`
}

// GetVerificationTime returns the start of the last scrub that read all of a listed cut and found it intact, or zero.
func (s Statement) GetVerificationTime(cut Manifest) time.Time {
	isDamagedPoint := cut.Kind == KindPoint && CheckPointIntact(cut, s.DamagedPoints) != nil
	if isDamagedPoint || getAttemptNumber(cut.ID) > s.Verification.CutNumber {
		return time.Time{}
	}
	return s.Verification.StartTime
}
