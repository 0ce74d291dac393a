package feed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/repository"
)

// randomHistory applies random drills, take-overs, acceptances and changes of series to four clusters.
type randomHistory struct {
	testRepository
	random   *rand.Rand
	clusters []*testCluster
	// lastCuts has the newest cut of each cluster that has had the history. headIndex is the cluster that has it, or -1 after a failed take-over.
	lastCuts  map[int]repository.Manifest
	headIndex int
	// isUsed has the clusters that have appended to the chain.
	isUsed map[int]bool
	// cuts has those of the history, and values the result of runFeed for each.
	cuts        []repository.Manifest
	values      []string
	hasBranched bool
	steps       []string
}

func (h *randomHistory) publishCut() {
	value := string(rune('a' + len(h.cuts)))
	h.lastCuts[h.headIndex] = h.clusters[h.headIndex].publishValue(value)
	if h.hasBranched {
		value = "!" + value
	}
	h.cuts, h.values, h.hasBranched = append(h.cuts, h.lastCuts[h.headIndex]), append(h.values, value), false
}

func (h *randomHistory) applyStep(number int) {
	index, cut := h.random.IntN(len(h.clusters)), h.cuts[h.random.IntN(len(h.cuts))]
	cluster, step := h.clusters[index], []string{"cut", "cut", "drill", "take-over", "failed take-over", "acceptance", "series"}[h.random.IntN(7)]
	last, hasHistory := h.lastCuts[index]
	switch {
	case step == "cut" && h.headIndex >= 0:
		h.publishCut()
	case step == "drill" && !h.isUsed[index]:
		h.publishValue(h.restoreCut(cluster.Builder, cut), "X")
	case step == "take-over" && !h.isUsed[index]:
		cluster.takeOver(h.testRepository, cut)
		h.headIndex, h.isUsed[index], h.hasBranched = index, true, true
	case step == "failed take-over" && !h.isUsed[index]:
		cluster.appendTakeOver(h.testRepository, cut)
		cluster.publishValue("Y")
		h.headIndex, h.isUsed[index] = -1, true
	case step == "acceptance" && hasHistory:
		cluster.acceptDisks(fmt.Sprint("timeline", number))
		h.headIndex, h.hasBranched = index, true
	case step == "series" && hasHistory && index == h.headIndex && last.GetSeries() == cluster.series:
		h.clusters[index] = cluster.startSeries(h.testRepository, repository.NewForkID(last.GetClusterID(), uint32(number)), 0, last)
	default:
		return
	}
	h.steps = append(h.steps, fmt.Sprint(step, " ", index))
}

func TestFeedListsEveryCutOfARandomHistory(t *testing.T) {
	for seed := range uint64(8) {
		runWithRepository(t, func(r testRepository) {
			h := randomHistory{testRepository: r, random: rand.New(rand.NewPCG(seed, 0)), lastCuts: map[int]repository.Manifest{}, isUsed: map[int]bool{0: true}}
			for index := range 4 {
				h.clusters = append(h.clusters, r.startCluster(fmt.Sprint("somecluster", index+1)))
			}
			h.publishCut()
			for number := 1; len(h.steps) < 16 && number < 200; number++ {
				h.applyStep(number)
			}
			for index, from := range h.cuts {
				// A drill with later cuts ends the feed of a stopped cluster with an error, but only after the last cut.
				values, _, err := r.runFeed(Options{From: from})
				mayHaveLaterDrill := slices.ContainsFunc(h.steps, func(step string) bool { return strings.HasPrefix(step, "drill") })
				if expected := strings.Join(h.values[index+1:], ""); values != expected || err != nil && (!mayHaveLaterDrill || !strings.Contains(err.Error(), "has stopped")) {
					t.Errorf("seed %d: values after %s = %q with error %v, expected %q; steps: %q", seed, from.ID, values, err, expected, h.steps)
				}
			}
		})
	}
}
