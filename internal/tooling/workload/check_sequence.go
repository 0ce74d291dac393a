package workload

import "slices"

// runChecks checks the live ledger, the snapshots and the recovery points, and adds each result to the hub's report.
func (r *runner) runChecks(report *Report, measured timeline) error {
	scans := r.startScans(r.listCheckedCuts(measured))
	defer scans.stop()
	checks := []func() error{
		func() error { return r.reportLiveLedger(report) },
		func() error { return r.checkSnapshots(report, scans, measured.snapshots) },
		func() error { return r.checkRecoveryPoints(report, scans, measured.points) },
	}
	hasFailures, err := broadcast(r.group, report.FailedCount > 0)
	if err != nil {
		return err
	}
	if hasFailures { // The live ledger may have to wait for the servers, which the other checks do not need.
		checks = slices.Concat(checks[1:], checks[:1])
	}
	for _, check := range checks {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) shouldCheck(record snapshotRecord) bool {
	return record.IsComplete && r.target.OpenSnapshot != nil
}

// listCheckedCuts returns the ids of the snapshots and recovery points in the order of their checks.
func (r *runner) listCheckedCuts(measured timeline) (ids []string) {
	for _, record := range measured.snapshots {
		if r.shouldCheck(record) {
			ids = append(ids, record.ID)
		}
	}
	for _, point := range measured.points {
		if point.IsChecked {
			ids = append(ids, point.ID)
		}
	}
	return ids
}

func (r *runner) reportLiveLedger(report *Report) error {
	if r.ledger == nil {
		return nil
	}
	check, err := r.checkLiveLedger()
	if err != nil {
		return err
	}
	return r.reportCheck(report, check, func(merged *Check) { report.LiveLedger = merged })
}

func (r *runner) checkSnapshots(report *Report, scans *scanQueue, records []snapshotRecord) error {
	for index, record := range records {
		if !r.shouldCheck(record) {
			continue
		}
		r.reportProgress("checking snapshot %d of %d", index+1, len(records))
		check, err := r.checkCut(scans, record)
		if err != nil {
			return err
		}
		err = r.reportCheck(report, check, func(merged *Check) {
			report.Snapshots[index].Check = merged
			report.CheckedCount++
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// reportCheck sends local to the hub. The hub passes the merged check to store, and saves its report.
func (r *runner) reportCheck(report *Report, local Check, store func(merged *Check)) error {
	checks, err := gather(r.group, local)
	if err != nil || !r.group.isHub() {
		return err
	}
	merged := r.config.mergeChecks(checks)
	store(merged)
	report.Merge(merged.CheckResult)
	return r.saveUnfinishedReport(report)
}
