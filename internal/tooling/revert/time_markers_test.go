package revert

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// Each marker expires exactly retention seconds after its first write, and a later write does not renew it.
func TestTimeMarkersShowARunForExactlyTheRetention(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, retention := range []int{1, 20, 3600, 86400, 400 * 86400} {
		expirySeconds := map[timeInterval]int{}
		runSecond := 1_800_000_000
		for range 2000 {
			runSecond += random.IntN(1 + retention>>random.IntN(20))
			for _, interval := range listContainingIntervals(runSecond) {
				if expirySeconds[interval] <= runSecond {
					expirySeconds[interval] = runSecond + retention
				}
			}
			for _, age := range []int{0, random.IntN(retention), retention - 1, retention} {
				now := runSecond + age
				intervals := listCoveringIntervals(now-retention+1, now)
				isFound := slices.ContainsFunc(intervals, func(interval timeInterval) bool { return expirySeconds[interval] > now })
				if isFound != (age < retention) || len(intervals) > maxIntervalLevel+4 {
					t.Fatalf("retention = %d s, age of the last run = %d s: isFound = %t in %d intervals, expected %t", retention, age, isFound, len(intervals), age < retention)
				}
			}
		}
	}
}
