package main

import (
	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/network/admin"
)

// callAdminRoute makes one call to the cluster that flags name.
func callAdminRoute[Request, Response any](command *cobra.Command, flags *adminFlags, route admin.Route[Request, Response], request Request) (response Response, err error) {
	client, err := flags.newClient()
	if err != nil {
		return response, err
	}
	defer client.Close()
	return route.Call(command.Context(), client, request)
}
