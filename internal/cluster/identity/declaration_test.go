package identity

import (
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// createUnnamedDirectory returns what release 0.2.1 has stored for node 1 of the cluster "original" at db1:7001.
func createUnnamedDirectory(t *testing.T) *datadir.Directory {
	directory, err := datadir.Lock(t.TempDir())
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, directory.Close()) })
	stored, editor := loadIdentity(t, directory), topology.New("original", 1, "/repository")
	stored.ClusterID = editor.ClusterID
	editor.SetShard(topology.SystemShard, topology.NewShard(nodeIDs{editor.AddNode(topology.Endpoint{Token: stored.Token, PeerAddress: "db1:7001"})}))
	editor.SetLayout(topology.Layout{Generation: 1, Shards: []nodeIDs{{1}}})
	requireNoError(t, errors.Join(directory.SaveTopology(system.EncodeTopology(editor.Topology)),
		os.Mkdir(directory.GetLogPath(), 0o700), os.Mkdir(directory.GetEnginePath(), 0o700), directory.SaveIdentity(stored)))
	return directory
}

func loadIdentity(t *testing.T, directory *datadir.Directory) datadir.Identity {
	t.Helper()
	stored, err := directory.LoadIdentity()
	requireNoError(t, err)
	return stored
}

func TestDirectoryIsUsedOnlyUnderItsName(t *testing.T) {
	directory := createUnnamedDirectory(t)
	expectResult := func(address, name string, expected error) {
		t.Helper()
		config := system.Config{Directory: directory, Endpoint: topology.Endpoint{PeerAddress: address}, DeploymentName: name}
		if err := CheckName(config, loadIdentity(t, directory)); !errors.Is(err, expected) {
			t.Errorf("error at %s with the name %q = %v, expected %v", address, name, err, expected)
		}
	}
	expectResult("db1:7001", "", nil)
	expectResult("db2:7001", "db1:7001", nil)
	expectResult("db2:7001", "", ErrOtherDeployment)
	expectResult("db1:7001", "production", ErrOtherDeployment)
	requireNoError(t, Adopt(directory, "production"))
	expectResult("db2:7001", "production", nil)
	expectResult("db1:7001", "", ErrOtherDeployment)
}

func TestForkIDDependsOnlyOnTheOriginalAndTheLabel(t *testing.T) {
	first, second := createUnnamedDirectory(t), createUnnamedDirectory(t)
	forkDirectory := func(directory *datadir.Directory, name, label string) string {
		clusterID, err := Fork(directory, name, label)
		requireNoError(t, err)
		return clusterID
	}
	labeledID, firstID, secondID := forkDirectory(first, "", "drill"), forkDirectory(first, "a", ""), forkDirectory(second, "b", "")
	if firstID != secondID || firstID == labeledID {
		t.Errorf("ids = %s and %s, and %s with a label; expected only the last to differ", firstID, secondID, labeledID)
	}
	cached, _, err := system.ReadCachedTopology(first, loadIdentity(t, first))
	requireNoError(t, err)
	if cached.ClusterID != firstID || cached.RepositoryURL != "" || cached.GetNode(1).PeerAddress != "" {
		t.Errorf("topology = %+v, expected cluster %s without a repository or an address", cached, firstID)
	}
	if version := loadIdentity(t, first).FormatVersion; version <= 2 {
		t.Errorf("format version = %d, expected one that release 0.2.1 refuses", version)
	}
}

func TestQuarantinedStateAnswersOnlyItsOwnClusterAndWithItsLog(t *testing.T) {
	directory := createUnnamedDirectory(t)
	forkID, err := Fork(directory, "", "")
	requireNoError(t, err)
	token := loadIdentity(t, directory).Token
	expectAnswer := func(clusterID string, expected uint64, expectedErr error) {
		t.Helper()
		states, err := directory.ListQuarantine()
		requireNoError(t, err)
		if sequence, err := answerForQuarantine(states, quarantineRequest{Token: token, Node: 2, ClusterID: clusterID}); sequence != expected || !errors.Is(err, expectedErr) {
			t.Errorf("answer to cluster %q = %d with error %v, expected %d with %v", clusterID, sequence, err, expected, expectedErr)
		}
	}
	expectAnswer(forkID, 0, errNotQuarantined)
	path, err := directory.Quarantine()
	requireNoError(t, err)
	expectAnswer(forkID, 0, fs.ErrNotExist)
	requireNoError(t, SaveSeenSequences(directory.GetStateAt(path), map[base.NodeID]uint64{2: 77, 3: 5}))
	expectAnswer(forkID, 77, nil)
	expectAnswer("original", 0, errNotQuarantined)
	expectAnswer("", 0, errNotQuarantined)
}

func TestClaimsSurviveRestartsAndAReturnToRelease021(t *testing.T) {
	directory := createUnnamedDirectory(t)
	openStore := func(clusterID string) *claimStore {
		store := &claimStore{directory: directory}
		_, err := store.loadClaims(clusterID)
		requireNoError(t, err)
		return store
	}
	first, rival := witness.Claim{Number: 5, Token: "first"}, witness.Claim{Number: 5, Token: "rival"}
	for _, claim := range []witness.Claim{first, rival, {Number: 4}} {
		if accepted, err := openStore("original").acceptPeerClaim(2, claim); accepted != first || err != nil {
			t.Errorf("accepted claim after %v = %v with error %v, expected %v", claim, accepted, err, first)
		}
	}
	if accepted, err := openStore("fork").acceptPeerClaim(2, rival); accepted != rival || err != nil {
		t.Errorf("accepted claim of a fork = %v with error %v, expected %v", accepted, err, rival)
	}
	requireNoError(t, openStore("original").storeOwnClaim(first, true))
	if data, err := directory.ReadFile(startNumberName); string(data) != "5" {
		t.Errorf("%s = %q with error %v, expected 5", startNumberName, data, err)
	}
	requireNoError(t, directory.WriteFile(startNumberName, []byte("9")))
	if claims := openStore("original").getClaims(); claims.Own.Number != 9 || claims.IsPending {
		t.Errorf("claims = %+v, expected the completed start 9", claims)
	}
}
