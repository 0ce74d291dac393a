package pebbleutil

import (
	"encoding/binary"
	"slices"
	"sort"
)

// filePartition has the files of a FileSet that may have keys with one 4-byte prefix, so that a read does not search the others.
type filePartition struct {
	// runs is ordered from newest to oldest. The files of a run are disjoint and in ascending order.
	runs [][]*sstableFile
	// idFilters has the loaded filters of the runs in which one file may have ids, and searchedRuns the other runs.
	idFilters    []idFilter
	searchedRuns [][]*sstableFile
}

var emptyPartition filePartition

// decodePartition returns the prefix of a key or bound as a number.
func decodePartition(key []byte) uint32 {
	var padded [4]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint32(padded[:])
}

// addBelowOverlaps adds file to the first run after all those that overlap it.
func (p *filePartition) addBelowOverlaps(file *sstableFile) {
	runIndex := len(p.runs)
	for ; runIndex > 0; runIndex-- {
		run := p.runs[runIndex-1]
		index := findFile(run, file.info.Smallest.UserKey)
		if index < len(run) && haveOverlap(&run[index].info.TableInfo, &file.info.TableInfo) {
			break
		}
	}
	if runIndex == len(p.runs) {
		p.runs = append(p.runs, nil)
	}
	p.runs[runIndex] = slices.Insert(p.runs[runIndex], findFile(p.runs[runIndex], file.info.Smallest.UserKey), file)
}

func (p *filePartition) collectIDFilters(policy *FilterPolicy) {
	for _, run := range p.runs {
		for len(run) > 0 && policy.ExcludesIDs != nil && policy.ExcludesIDs(run[0].info.Smallest.UserKey, run[0].info.Largest.UserKey) {
			run = run[1:]
		}
		if len(run) == 0 {
			continue
		}
		if filter, isLoaded := run[0].getIDFilter(); isLoaded && len(run) == 1 {
			p.idFilters = append(p.idFilters, filter)
		} else {
			p.searchedRuns = append(p.searchedRuns, run)
		}
	}
}

// findFile returns the index of the first file of run that does not end before key.
func findFile(run []*sstableFile, key []byte) int {
	return sort.Search(len(run), func(index int) bool { return !endsBefore(&run[index].info.TableInfo, key) })
}
