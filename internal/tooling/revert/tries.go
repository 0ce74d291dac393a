package revert

import (
	"context"
	"crypto/sha256"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/batchclient"
)

// A key that was reverted and then written can look like one that was never reverted. So each key is written by a TXN of
// its own, whose id follows only from the two cuts, the key and the number of the try. Any run finds those ids again. Each
// try takes the lowest unused number, so of two runs that have read the same state only one writes.
//
// The ids of earlier runs expire first, so an unused number does not prove that the later ones are unused. The first tries are
// therefore always read, and a run writes a marker before a later one. While another run's marker exists, all tries are read.

const (
	// minReadTryCount is how many tries of a key are read even behind an unused one.
	minReadTryCount = 4
	// maxMarkerCount and maxTryCount bound the ids of a key. Without an unused one, only Options.Overwrites writes the key, with a random id and time markers.
	maxMarkerCount = 4
	maxTryCount    = minReadTryCount + maxMarkerCount*maxRefusalCount

	markerPrefix = "m"
)

// newIDRequest returns a command with the id of a try or a marker of key.
func (p *pass) newIDRequest(commandName string, key *changedKey, numberPrefix string, number int, description string) *batchclient.Request {
	hash := sha256.Sum256(append([]byte(p.From.Manifest.ID+" "+p.To.Manifest.ID+" "), key.name...))
	return &batchclient.Request{
		Arguments: []any{commandName, batchclient.FormatKeyTransactionID(key.name, fmt.Sprintf("revert:%.16x:%s%d", hash, numberPrefix, number))}, Description: description,
	}
}

func (k *changedKey) needsMarker() bool { return k.tryNumber >= minReadTryCount && k.ownMarkers == 0 }

// hasUnusedIDs reports whether later runs can find another try of the key.
func (k *changedKey) hasUnusedIDs() bool {
	return k.tryNumber < maxTryCount && (!k.needsMarker() || k.markerNumber < maxMarkerCount)
}

// mayHaveRandomID reports whether an earlier run may have reverted the key with an id that no run finds.
func (k *changedKey) mayHaveRandomID() bool { return !k.hasUnusedIDs() || k.hasTimeMarker }

// trySearch is the state of readTries for one key.
type trySearch struct {
	key *changedKey
	// readCount tries have been read before the requests in tries.
	readCount      int
	tries, markers []*batchclient.Request
}

// readTries sets wasReverted, tryNumber, markerNumber and hasTimeMarker of keys.
func (p *pass) readTries(ctx context.Context, keys []*changedKey) error {
	if !p.ClusterVersion.Supports(base.FeatureTransactionStatus) {
		return nil
	}
	var searches []trySearch
	for _, key := range keys {
		key.tryNumber, key.markerNumber = 0, 0
		searches = append(searches, trySearch{key: key, tries: p.newStatusRequests(key, "", 0, minReadTryCount), markers: p.newStatusRequests(key, markerPrefix, 0, maxMarkerCount)})
	}
	for len(searches) > 0 {
		var requests []*batchclient.Request
		for _, search := range searches {
			requests = append(append(requests, search.tries...), search.markers...)
		}
		if err := p.client.SendRequests(ctx, requests); err != nil {
			return err
		}
		var remaining []trySearch
		for _, search := range searches {
			if startNumber, endNumber := search.applyReplies(); startNumber < endNumber {
				remaining = append(remaining, trySearch{key: search.key, readCount: startNumber, tries: p.newStatusRequests(search.key, "", startNumber, endNumber)})
			}
		}
		searches = remaining
	}
	return p.readTimeMarkers(ctx, keys)
}

func (p *pass) newStatusRequests(key *changedKey, numberPrefix string, startNumber, endNumber int) (requests []*batchclient.Request) {
	for number := startNumber; number < endNumber; number++ {
		requests = append(requests, p.newIDRequest("txnstatus", key, numberPrefix, number, "read the status of an earlier run"))
	}
	return requests
}

// applyReplies updates s.key, and returns the range of the tries to read next.
func (s trySearch) applyReplies() (startNumber, endNumber int) {
	key := s.key
	for offset, request := range s.tries {
		key.wasReverted = key.wasReverted || request.Reply == "COMMITTED"
		if request.Reply != nil && key.tryNumber == s.readCount+offset {
			key.tryNumber++
		}
	}
	startNumber = s.readCount + len(s.tries)
	if key.tryNumber == startNumber {
		endNumber = min(startNumber+minReadTryCount, maxTryCount)
	}
	for number, request := range s.markers {
		if request.Reply != nil && key.markerNumber == number {
			key.markerNumber++
		}
		if request.Reply != nil && key.ownMarkers&(1<<number) == 0 {
			endNumber = maxTryCount
		}
	}
	return startNumber, endNumber
}

// newMarker returns a TXN whose guards contradict each other, so that it stores only its id, and no feed lists it.
func (p *pass) newMarker(key *changedKey, numberPrefix string, number int) *batchclient.Request {
	marker := p.newIDRequest("txn", key, numberPrefix, number, "write the keys")
	marker.Arguments, marker.HasSharedID = append(marker.Arguments, "ifexists", key.name, "ifabsent", key.name, "del", key.name), true
	return marker
}

// writeMarkers uses a marker of each of keys that needs one. A marker that another run uses first is just as recent.
func (p *pass) writeMarkers(ctx context.Context, keys []*changedKey) error {
	var markers []*batchclient.Request
	for _, key := range keys {
		if key.needsMarker() && key.hasUnusedIDs() {
			markers, key.ownMarkers = append(markers, p.newMarker(key, markerPrefix, key.markerNumber)), 1<<key.markerNumber
		}
	}
	return p.client.SendRequests(ctx, markers)
}

// writeKeys reverts keys, and finishes those whose guards hold. The ids are random in a cluster that cannot look them up,
// and for a key without an unused one.
func (p *pass) writeKeys(ctx context.Context, keys []*changedKey) error {
	const description = "write the keys"
	if err := p.writeMarkers(ctx, keys); err != nil {
		return err
	}
	if err := p.writeTimeMarkers(ctx, keys); err != nil {
		return err
	}
	transactions := make([]*batchclient.Request, len(keys))
	for index, key := range keys {
		if p.ClusterVersion.Supports(base.FeatureTransactionStatus) && key.hasUnusedIDs() {
			transactions[index] = p.newIDRequest("txn", key, "", key.tryNumber, description)
			// This guard always holds. It makes the operations differ from those of other runs, whose OK the id would otherwise replay.
			transactions[index].Arguments = append(transactions[index].Arguments, "ifne", key.name, p.nonce)
			transactions[index].HasSharedID = true
		} else {
			transactions[index] = p.client.NewTransaction(key.name, description)
		}
		transactions[index].Arguments = key.appendOperations(transactions[index].Arguments, p.ClusterVersion.Supports(base.FeatureExpiryGuards))
	}
	err := p.client.SendRequests(ctx, transactions)
	for index, transaction := range transactions {
		if transaction.HasFailedGuard {
			keys[index].refusalCount++
		}
		keys[index].isFinished = transaction.Reply != nil
	}
	return err
}
