package main

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/backup/standby"
	"github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

func init() {
	registerCommand("standby", newStandbyPromoteCommand)
	registerCommand("standby", newStandbySwitchoverCommand)
}

func newStandbyPromoteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "promote",
		Short: "Fence the primary, and make its standby serve",
		Long: `Fence the primary through its repository, wait about 13 s for its leases to expire, and serve its newest
cut. A standby that is catching up serves the cut that it has reached by then. Later writes stay only on the
former primary. The command cannot be undone, and continues if it is interrupted. Repeating it reports the same cut.`,
		Example: "  stillpoint standby promote --admin 10.2.0.1:7002",
	}
	var request standby.PromoteRequest
	command.Flags().BoolVar(&request.IsSourceStopped, "source-stopped", false,
		"do without the primary's repository; safe only if every node of the primary is stopped or that repository never returns, and nobody detaches the standby there")
	return bindPromotionRoute(standby.PromoteRoute, &request, "Stop the primary for good, and serve without its last writes? `standby status` shows the lag.", command)
}

func newStandbySwitchoverCommand() *cobra.Command {
	return bindPromotionRoute(standby.SwitchoverRoute, &admin.Empty{}, "Exchange the roles of the primary and the standby?", &cobra.Command{
		Use:   "switchover",
		Short: "Exchange the roles of a primary and its standby without losing a write",
		Long: `Make the primary refuse clients and take a final cut, serve that cut on the standby, and make the former
primary the new standby. Clients must then connect to the other site. The command continues if it is interrupted.`,
		Example: "  stillpoint standby switchover --admin 10.2.0.1:7002",
	})
}

// bindPromotionRoute makes command ask question, call route and print the cut that is served.
func bindPromotionRoute[Request any](route admin.Route[Request, site.Cut], request *Request, question string, command *cobra.Command) *cobra.Command {
	connection, confirm := addAdminFlags(command), addConfirmationFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := confirm(question); err != nil {
			return err
		}
		cut, err := callAdminRoute(command, connection, route, *request)
		if err != nil {
			return err
		}
		return printResult(command, cut, func(output io.Writer) {
			fmt.Fprintf(output, "The cluster is the primary, starting from cut %s of %s.\n", cut.ID, cut.Time.UTC().Format(time.RFC3339Nano))
		})
	}
	return command
}

// addConfirmationFlag adds --yes, and returns a confirmOnTerminal that obeys it.
func addConfirmationFlag(command *cobra.Command) (confirm func(question string) error) {
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for confirmation on a terminal")
	return func(question string) error {
		if *isConfirmed {
			return nil
		}
		return confirmOnTerminal(command, question)
	}
}
