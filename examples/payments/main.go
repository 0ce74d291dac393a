// Command payments is an example of a payments service on Stillpoint. docs/payments-example.md
// explains its keys and transactions.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"strings"
	"time"
)

const (
	requestTimeout  = 10 * time.Second
	maxRequestBytes = 4 << 10
	releaseInterval = time.Second
)

func main() {
	clusterAddresses := flag.String("cluster", "127.0.0.1:7000", "client addresses of a few nodes, separated by commas")
	listenAddress := flag.String("listen", "127.0.0.1:8080", "address of the HTTP API")
	flag.Parse()
	ledger := &Ledger{client: newClient(strings.Split(*clusterAddresses, ","))}
	go func() {
		for range time.Tick(releaseInterval) {
			if err := ledger.ReleaseExpiredHolds(context.Background()); err != nil {
				log.Print("release expired holds: ", err)
			}
		}
	}()
	server := http.Server{Addr: *listenAddress, Handler: newHandler(ledger), ReadTimeout: requestTimeout}
	log.Fatal(server.ListenAndServe())
}

func newHandler(ledger *Ledger) http.Handler {
	routes := http.NewServeMux()
	routes.Handle("POST /deposits", newWriteHandler(ledger.AddDeposit))
	routes.Handle("POST /authorizations", newWriteHandler(ledger.AuthorizePayment))
	routes.Handle("POST /captures", newWriteHandler(ledger.CapturePayment))
	routes.HandleFunc("GET /balances", func(response http.ResponseWriter, request *http.Request) {
		balances, err := ledger.GetBalances(request.Context(), request.URL.Query()["account"])
		writeResult(response, balances, err)
	})
	routes.HandleFunc("GET /statements/{account}", func(response http.ResponseWriter, request *http.Request) {
		statement, err := ledger.GetStatement(request.Context(), request.PathValue("account"), request.FormValue("after"))
		writeResult(response, statement, err)
	})
	return http.TimeoutHandler(http.MaxBytesHandler(routes, maxRequestBytes), requestTimeout, "the outcome is unknown; repeat the same request")
}

func newWriteHandler[Request any](execute func(context.Context, Request) error) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		var decoded Request
		if err := json.NewDecoder(request.Body).Decode(&decoded); err != nil {
			writeResult(response, "", fmt.Errorf("%w: %w", errInvalid, err))
			return
		}
		writeResult(response, "ok", execute(request.Context(), decoded))
	}
}

func writeResult[Result any](response http.ResponseWriter, result Result, err error) {
	switch {
	case err == nil:
		response.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(response).Encode(result)
	case errors.Is(err, errInvalid):
		http.Error(response, err.Error(), http.StatusBadRequest)
	case errors.Is(err, errDeclined):
		http.Error(response, err.Error(), http.StatusPaymentRequired)
	case errors.Is(err, errConflict):
		http.Error(response, err.Error(), http.StatusConflict)
	default:
		http.Error(response, err.Error(), http.StatusServiceUnavailable)
	}
}
