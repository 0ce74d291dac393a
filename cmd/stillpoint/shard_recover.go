package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

func init() { registerCommand("shard", newShardRecoverCommand) }

const refusalAdvice = "restore a COMPLETE cut, or run `stillpoint shard recover --accept-partial` and repair them"

const sourceCheckInterval = 5 * time.Second

type recoverOptions struct {
	recovery.Options
	isConfirmed, isDryRun, showsLastReport, acceptsPartial, confirmsRepair bool
	stoppedNodes                                                           []uint
}

func newShardRecoverCommand() *cobra.Command {
	var options recoverOptions
	command := &cobra.Command{
		Use:   "recover",
		Short: "Re-form the shards that have lost their majority for good",
		Long: `Re-form each shard that has lost its majority, and the system group if it has, from its best
surviving replica, or from the repository if that is newer. No other shard is rolled back.

The absent nodes of those shards are excluded for good, and writes that only they have are lost.
If they can return, start them instead. The command shows its plan first, and changes nothing
without a confirmation. It completes the transactions of which other shards have a part. It reports
from when each shard may lack writes, and each transaction that it could not complete.

If a transaction stays partial, the exit status is 1, and the recovered shards refuse clients until you
restore a COMPLETE cut or give --accept-partial. Cuts are then PARTIAL until --confirm-repair.`,
		Example: "  stillpoint shard recover --admin 127.0.0.1:7002 --dry-run\n  stillpoint shard recover --admin 127.0.0.1:7002 --yes --json > report.json",
	}
	connection, flags := addAdminFlags(command), command.Flags()
	flags.BoolVar(&options.isConfirmed, "yes", false, "do not ask for confirmation")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "only print the plan")
	flags.BoolVar(&options.showsLastReport, "last-report", false, "only print the report of the last recovery")
	flags.BoolVar(&options.confirmsRepair, "confirm-repair", false, "only declare the reported partial transactions repaired, so that later cuts are COMPLETE")
	flags.BoolVar(&options.acceptsPartial, "accept-partial", false, "let the recovered shards serve even if transactions stay partial")
	flags.UintSliceVar(&options.stoppedNodes, "stopped-nodes", nil, "`ids` of lost nodes that do not answer, and that you know to be stopped; needed to re-form the system group")
	flags.BoolVar(&options.IgnoresRepository, "ignore-repository", false, "use only the surviving replicas")
	flags.StringVar(&options.SourceCluster, "source-cluster", "", "use the cuts of the series with this `ID`, if the command cannot tell the cluster's own from a copy's")
	command.MarkFlagsMutuallyExclusive("ignore-repository", "source-cluster")
	command.MarkFlagsMutuallyExclusive("yes", "dry-run", "last-report", "confirm-repair")
	command.MarkFlagsMutuallyExclusive("accept-partial", "dry-run", "last-report", "confirm-repair")
	command.RunE = func(command *cobra.Command, _ []string) error {
		client, err := connection.newClient()
		if err != nil {
			return err
		}
		defer client.Close()
		if options.confirmsRepair {
			result, err := recovery.ConfirmRepairRoute.Call(command.Context(), client, admin.Empty{})
			if err != nil {
				return err
			}
			return printResult(command, result, func(output io.Writer) {
				_, _ = fmt.Fprintln(output, "Later snapshots and recovery points are COMPLETE.")
			})
		}
		report, err := runRecovery(command, client, options)
		if err == nil && options.acceptsPartial {
			_, err = recovery.AcceptPartialRoute.Call(command.Context(), client, admin.Empty{})
			report.RefusingShards = nil
			if last, lastErr := recovery.ReportRoute.Call(command.Context(), client, admin.Empty{}); lastErr == nil && len(report.Shards) == 0 {
				report = last
			}
		}
		if err != nil {
			return err
		}
		err = printResult(command, report, func(output io.Writer) { printRecovery(output, report) })
		if isQuery := options.isDryRun || options.showsLastReport; err == nil && !isQuery && len(report.RefusingShards) > 0 {
			err = fmt.Errorf("transactions are partial, so %d shards refuse clients; %s", len(report.RefusingShards), refusalAdvice)
		}
		return err
	}
	return command
}

func runRecovery(command *cobra.Command, client *admin.Client, options recoverOptions) (recovery.Report, error) {
	ctx := command.Context()
	if options.showsLastReport {
		return recovery.ReportRoute.Call(ctx, client, admin.Empty{})
	}
	plan, err := recovery.PlanRoute.Call(ctx, client, options.Options)
	switch {
	case err != nil || options.isDryRun:
		return plan, err
	case len(plan.Shards) == 0 && plan.HasPartialTransactions:
		return recovery.ReportRoute.Call(ctx, client, admin.Empty{})
	case len(plan.Shards) == 0:
		return plan, nil
	}
	table := tabwriter.NewWriter(command.ErrOrStderr(), 0, 0, 2, ' ', 0)
	printRecoveredShards(table, plan)
	_ = table.Flush()
	request := recovery.NewRequest(plan, options.Options)
	request.StoppedNodes = slices.DeleteFunc(slices.Clone(plan.SilentNodes), func(id base.NodeID) bool { return !slices.Contains(options.stoppedNodes, uint(id)) })
	if unnamed := plan.ListUnnamedNodes(request.StoppedNodes); len(unnamed) > 0 {
		return plan, fmt.Errorf("nothing was changed: nodes %v may only be cut off, and would then keep serving old values and acknowledging writes that the cluster never gets; "+
			"stop them or power their machines off, and then run:\n\n  %s", unnamed, formatRecoverCommand(command, plan.SilentNodes))
	}
	if !options.isConfirmed {
		if _, isTerminal := getTerminal(command.InOrStdin()); !isTerminal {
			return plan, errors.New("nothing was changed; give --yes to carry out this plan")
		}
		if err := confirmOnTerminal(command, fmt.Sprintf("Exclude nodes %v for good, and re-form these groups?", plan.LostNodes)); err != nil {
			return plan, err
		}
	}
	systemPlan, isSystemGroupLost := plan.SelectSystemGroup()
	if isSystemGroupLost {
		if _, err := recovery.SystemGroupRoute.Call(ctx, client, request); err != nil {
			return plan, err
		}
	}
	report, err := recovery.StartRoute.Call(ctx, client, request)
	if err != nil {
		return report, err
	}
	display := newProgress(command)
	defer display.Finish()
	checkTime := time.Now()
	for isAdvised := false; !report.IsFinal; {
		if time.Since(checkTime) > sourceCheckInterval {
			if err := checkLoadedCuts(ctx, client, report, options.Options); err != nil {
				return report, err
			}
			checkTime = time.Now()
		}
		if report.ChecksumError != "" && !isAdvised {
			display.Printf("%s", describeChecksumError(report))
			isAdvised = true
		}
		display.Update("waiting for %d shards to complete their transactions", len(report.Shards))
		_ = syncutil.Sleep(ctx, statusPollInterval)
		report, err = recovery.ReportRoute.Call(ctx, client, admin.Empty{})
		if err != nil {
			return report, fmt.Errorf("the recovery continues in the cluster (see --last-report): %w", err)
		}
	}
	report.Shards = slices.Concat(systemPlan.Shards, report.Shards)
	report.LostNodes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(systemPlan.LostNodes, report.LostNodes))))
	return report, nil
}

// checkLoadedCuts fails if a shard of report will never be loaded. Its node reports the damage that it reads, and a new plan avoids that.
func checkLoadedCuts(ctx context.Context, client *admin.Client, report recovery.Report, options recovery.Options) error {
	if report.HasRedo || !slices.ContainsFunc(report.Shards, func(shard reform.ShardRecovery) bool { return shard.Source != "" }) {
		return nil
	}
	plan, err := recovery.PlanRoute.Call(ctx, client, options)
	if errors.Is(err, admin.ErrInvalid) {
		return fmt.Errorf("the recovery cannot end: %w", err)
	}
	for _, planned := range plan.Shards {
		index := slices.IndexFunc(report.Shards, func(shard reform.ShardRecovery) bool { return shard.ID == planned.ID })
		if index >= 0 && report.Shards[index].Source != "" && report.Shards[index].Source != planned.Source {
			return fmt.Errorf("shard %d cannot be loaded from its cut; run the command again, which uses the newest intact state", planned.ID)
		}
	}
	return nil
}

// formatRecoverCommand returns the running command as a shell would need it, with stoppedNodes as --stopped-nodes.
func formatRecoverCommand(command *cobra.Command, stoppedNodes []base.NodeID) string {
	words := []string{command.CommandPath()}
	command.Flags().Visit(func(flag *pflag.Flag) {
		value := flag.Value.String()
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			value = strings.Join(list.GetSlice(), ",")
		}
		if strings.ContainsAny(value, " \t\n\"'`$&|;<>()[]{}*?!#~\\") {
			value = "'" + strings.ReplaceAll(value, "'", `'\''`) + "'"
		}
		switch {
		case flag.Name == "stopped-nodes":
		case flag.NoOptDefVal == "":
			words = append(words, "--"+flag.Name, cmp.Or(value, "''"))
		case value == flag.NoOptDefVal:
			words = append(words, "--"+flag.Name)
		}
	})
	ids := strings.Fields(strings.Trim(fmt.Sprint(stoppedNodes), "[]"))
	return strings.Join(append(words, "--stopped-nodes", strings.Join(ids, ",")), " ")
}

func printRecoveredShards(output io.Writer, report recovery.Report) {
	_, _ = fmt.Fprintf(output, "Lost nodes: %v\n\nSHARD\tNODE\tSOURCE\tMAY LACK WRITES\n", report.LostNodes)
	for _, shard := range report.Shards {
		name, loss := fmt.Sprint(shard.ID), "from "+shard.CompleteTime.Format(time.RFC3339)
		if shard.ID == topology.SystemShard {
			name = "system group"
		}
		if shard.IsComplete {
			loss = "no, nothing is missing"
		} else if shard.CompleteTime.IsZero() {
			loss = "from an unknown time"
		}
		source, _, _ := strings.Cut(shard.Source, "#")
		_, _ = fmt.Fprintf(output, "%s\t%d\t%s\t%s\n", name, shard.Node, cmp.Or(source, "its replica"), loss)
	}
	for _, shard := range report.Shards {
		if len(shard.DamagedNodes) > 0 {
			_, _ = fmt.Fprintf(output, "\nThe damaged replicas of shard %d may have later writes. Nodes %v save their readable keys under %s/ in the data directory.\n",
				shard.ID, shard.DamagedNodes, recovery.DumpDirectoryName)
		}
	}
	printPartialCount(output, report)
}

func printPartialCount(output io.Writer, report recovery.Report) {
	_, _ = fmt.Fprintf(output, "\nPossibly partial transactions that need a manual repair: %d\n", len(report.Transactions))
	printUnlistedUntil(output, report.UnlistedUntil)
}

func printUnlistedUntil(output io.Writer, unlistedUntil time.Time) {
	if !unlistedUntil.IsZero() {
		_, _ = fmt.Fprintf(output, "The list is incomplete: others up to %s may be partial too.\n", unlistedUntil.Format(time.RFC3339))
	}
}

func printSuspects(output io.Writer, suspects []recovery.Suspect) {
	if len(suspects) > 0 {
		_, _ = fmt.Fprintln(output, "\nID\tAPPLIED ON SHARD\tMAY BE MISSING ON\tA RESEND APPLIES")
	}
	for _, suspect := range suspects {
		resend := "everything again"
		if suspect.IsRecorded {
			resend = "nothing"
		}
		appliedShard := fmt.Sprint(suspect.CommittedShard)
		if suspect.IsPending {
			appliedShard += " (possibly)"
		}
		_, _ = fmt.Fprintf(output, "%q\t%s\t%d\t%s\n", []byte(suspect.ID), appliedShard, suspect.MissingShard, resend)
	}
}

func describeChecksumError(report recovery.Report) string {
	return "The check of the transactions fails as a snapshot would (" + report.ChecksumError + "). Remove the cause, or run `stillpoint shard recover --accept-partial` to serve without it."
}

func printRecovery(output io.Writer, report recovery.Report) {
	if report.ChecksumError != "" {
		_, _ = fmt.Fprintln(output, describeChecksumError(report))
	}
	if len(report.UnsignedRecipients) > 0 {
		_, _ = fmt.Fprintf(output, "Backups have stopped: %s. It names %q.\n", recovery.UnsignedRecipientsAdvice, report.UnsignedRecipients)
	}
	if report.IsLate {
		_, _ = fmt.Fprintf(output, "The transaction checksum was not zero at %s, as after a start from volume snapshots of different instants.\n", report.CopyStartTime.Format(time.RFC3339))
	} else if !report.CopyStartTime.IsZero() {
		_, _ = fmt.Fprintf(output, "Shards started from copies of their disks at %s.\n", report.CopyStartTime.Format(time.RFC3339))
	}
	switch {
	case len(report.Shards) > 0:
		printRecoveredShards(output, report)
	case report.CopyStartTime.IsZero() && report.EarlierUnlistedUntil.IsZero():
		_, _ = fmt.Fprintln(output, "Every shard has a majority. Nothing was changed.")
		return
	default:
		printPartialCount(output, report)
	}
	printSuspects(output, report.Transactions)
	if len(report.EarlierTransactions) > 0 || !report.EarlierUnlistedUntil.IsZero() {
		_, _ = fmt.Fprintf(output, "\nTransactions of earlier reports whose repair is unconfirmed, or may be lost: %d\n", len(report.EarlierTransactions))
		printUnlistedUntil(output, report.EarlierUnlistedUntil)
		printSuspects(output, report.EarlierTransactions)
	}
	if report.IsReplaced {
		_, _ = fmt.Fprintln(output, "\nA restore has replaced the data of this report. If the restored cut is PARTIAL, use the last report from before that cut.")
	}
	if len(report.RefusingShards) > 0 {
		_, _ = fmt.Fprintf(output, "\nShards %v refuse clients, because transactions are partial; %s.\n", report.RefusingShards, refusalAdvice)
	} else if report.IsFinal && report.HasPartialTransactions {
		_, _ = fmt.Fprintln(output, "\nRepair the partial transactions, and then run `stillpoint shard recover --confirm-repair`.")
	}
	if !report.StartTime.IsZero() || !report.CopyStartTime.IsZero() {
		_, _ = fmt.Fprintf(output, "\nCompleted transactions, which need no repair: %d\n", len(report.CompletedIDs)+report.OmittedIDCount)
	}
	if count := len(report.UncertainIDs) + report.OmittedUncertainIDCount; count > 0 {
		_, _ = fmt.Fprintf(output, "\nNo survivor knows the answer to these %d transactions, which may now be applied. Reverse any that was declined and is COMMITTED:\n", count)
	}
	for _, id := range report.UncertainIDs {
		_, _ = fmt.Fprintf(output, "%q\n", []byte(id))
	}
	if len(report.UncertainKeys) > 0 {
		_, _ = fmt.Fprintln(output, "\nNo shard has recorded the order of the last writes and the expiry of these keys. Check their values:")
	}
	for _, key := range report.UncertainKeys {
		_, _ = fmt.Fprintf(output, "%q\n", []byte(key))
	}
	if len(report.Shards) == 0 {
		return
	}
	if report.Shards[0].ID == topology.SystemShard {
		_, _ = fmt.Fprintln(output, "\nThe system group can lack its last changes; see `stillpoint status`.")
	}
	if report.IsFinal && len(report.RefusingShards) == 0 {
		_, _ = fmt.Fprintln(output, "\nThe shards serve again. Each has one replica until `stillpoint status --check` passes.")
	}
}
