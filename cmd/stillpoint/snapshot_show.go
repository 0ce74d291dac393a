package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
)

type shownSnapshot struct {
	repository.Manifest
	// Parent hides the parent's own manifest, whose fields a reader could take for those of this snapshot.
	Parent           repository.Link `json:"parent,omitzero"`
	ManifestHash     repository.Hash `json:"manifest_hash"`
	VerificationTime time.Time       `json:"last_verification_time,omitzero"`
	// KeyIDs identifies the recipient sets of the encrypted packs.
	KeyIDs []string `json:"key_ids"`
	// StoredBytes is the compressed size of all pieces. NewBytes is the part that this snapshot wrote.
	StoredBytes int64        `json:"stored_bytes"`
	NewBytes    int64        `json:"new_bytes"`
	Shards      []shownShard `json:"shards"`
}

type shownShard struct {
	ID           base.ShardID `json:"id"`
	FirstSlot    base.Slot    `json:"first_slot"`
	LastSlot     base.Slot    `json:"last_slot"`
	Leader       base.NodeID  `json:"leader"`
	Term         uint64       `json:"term"`
	AppliedIndex uint64       `json:"applied_index"`
	PieceCount   int          `json:"piece_count"`
	StoredBytes  int64        `json:"stored_bytes"`
}

func init() { registerCommand("snapshot", newSnapshotShowCommand) }

func newSnapshotShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "show ID",
		Short: "Show when a snapshot was cut, and what it has for each shard",
		Long: `Show the interval in which the cut fell, by the coordinator's clock, and the slots, leader, Raft index
and size of each shard. It reads no piece and needs no decryption key.` + selectorHelp,
		Example: `  stillpoint snapshot show latest --repository /backups/payments`,
		Args:    cobra.ExactArgs(1),
	}
	flags := addCutFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.withRepository(command, func(source *repository.Repository) error {
			opened, err := flags.openSnapshot(command, source, arguments[0])
			if err != nil {
				return err
			}
			shown, err := describeSnapshot(command.Context(), opened)
			if err != nil {
				return err
			}
			shown.VerificationTime = headCache{}.readVerificationTime(command, source, opened.Manifest)
			return printResult(command, shown, shown.printText)
		})
	}
	return command
}

func describeSnapshot(ctx context.Context, opened *contents.Snapshot) (shownSnapshot, error) {
	shown := shownSnapshot{Manifest: opened.Manifest, ManifestHash: opened.Manifest.GetLink().Hash, KeyIDs: []string{}}
	if parent := opened.Manifest.Parent; parent != nil {
		shown.Parent = parent.GetLink()
	}
	err := opened.VisitShards(ctx, func(shard repository.Shard) error {
		start, end := base.GetSlotRange(shard.ID, shown.ShardCount)
		row := shownShard{shard.ID, start, end - 1, shard.Node, shard.Term, shard.AppliedIndex, len(shard.Pieces), 0}
		for _, piece := range shard.Pieces {
			row.StoredBytes += piece.Length
			if piece.Pack.SnapshotID == shown.ID {
				shown.NewBytes += piece.Length
			}
			if keyID := piece.Pack.KeyID; keyID != "" && !slices.Contains(shown.KeyIDs, keyID) {
				shown.KeyIDs = append(shown.KeyIDs, keyID)
			}
		}
		shown.StoredBytes += row.StoredBytes
		shown.Shards = append(shown.Shards, row)
		return nil
	})
	return shown, err
}

func (s shownSnapshot) printText(output io.Writer) {
	encryption := "none"
	if len(s.KeyIDs) > 0 {
		encryption = "age, key id " + strings.Join(s.KeyIDs, ", ")
	}
	_, _ = fmt.Fprintf(output, "Snapshot:\t%s\nCut not before:\t%s\nCut not after:\t%s (%s later)\n", s.ID,
		s.CutStartTime.Format(time.RFC3339Nano), s.CutEndTime.Format(time.RFC3339Nano), s.CutEndTime.Sub(s.CutStartTime))
	_, _ = fmt.Fprintf(output, "Coverage:\t%d of %d shards, all %d slots\nGeneration:\t%d\nStored size:\t%s, of which %s is new\n",
		len(s.Shards), s.ShardCount, base.SlotCount, s.Generation, formatBytes(s.StoredBytes), formatBytes(s.NewBytes))
	_, _ = fmt.Fprintf(output, "Last verified:\t%s\n", formatVerificationTime(s.VerificationTime))
	_, _ = fmt.Fprintf(output, "Encryption:\t%s\nManifest hash:\t%s\nPredecessor:\t%s\n\n", encryption, s.ManifestHash, cmp.Or(s.Predecessor.ID, "none"))
	_, _ = fmt.Fprintln(output, "SHARD\tSLOTS\tLEADER\tTERM\tAPPLIED INDEX\tPIECES\tSTORED SIZE")
	for _, shard := range s.Shards {
		_, _ = fmt.Fprintf(output, "%d\t%d-%d\t%d\t%d\t%d\t%d\t%s\n", shard.ID, shard.FirstSlot, shard.LastSlot,
			shard.Leader, shard.Term, shard.AppliedIndex, shard.PieceCount, formatBytes(shard.StoredBytes))
	}
}
