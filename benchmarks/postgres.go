package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

const (
	postgresServerCount = 3
	// nobodyID is the user and group of the servers under root, which PostgreSQL refuses to run as.
	nobodyID = 65534
)

// postgresSchema does the work of a TXN: an id with its outcome, a guard, two balances and a journal
// entry. It locks the accounts in key order, which prevents deadlocks.
const postgresSchema = `
CREATE TABLE accounts (key text PRIMARY KEY, balance bigint NOT NULL) WITH (fillfactor = 70);
CREATE TABLE journal (key text PRIMARY KEY, entry text NOT NULL);
CREATE TABLE outcomes (id text PRIMARY KEY, is_committed boolean NOT NULL);
CREATE FUNCTION transfer(transfer_id text, payer text, payee text, amount bigint, journal_key text, journal_entry text)
RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
	INSERT INTO outcomes VALUES (transfer_id, true) ON CONFLICT DO NOTHING;
	IF NOT FOUND THEN
		RETURN (SELECT is_committed FROM outcomes WHERE id = transfer_id);
	END IF;
	IF payee < payer THEN
		PERFORM FROM accounts WHERE key = payee FOR NO KEY UPDATE;
	END IF;
	UPDATE accounts SET balance = balance - amount WHERE key = payer AND balance >= amount;
	IF NOT FOUND THEN
		UPDATE outcomes SET is_committed = false WHERE id = transfer_id;
		RETURN false;
	END IF;
	UPDATE accounts SET balance = balance + amount WHERE key = payee;
	INSERT INTO journal VALUES (journal_key, journal_entry);
	RETURN true;
END $$`

// runPostgres runs the ledger workload on a primary with two standbys. A transfer counts once the
// primary and one standby have synced it, as in Stillpoint.
func runPostgres(t *trial, config workload.Config) (*workload.Report, error) {
	ports, err := devcluster.ReservePorts(0, postgresServerCount)
	if err != nil {
		return nil, err
	}
	defer ports.Release()
	// Another user cannot enter the trial's directory.
	directory, err := os.MkdirTemp("", "stillpoint-postgres-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	servers := processSet{stopSignal: syscall.SIGQUIT}
	defer servers.killAll()
	if err := startPostgres(t.ctx, &servers, directory, ports.FirstPort, config.Concurrency); err != nil {
		return nil, err
	}
	pool, err := pgxpool.New(t.ctx, fmt.Sprintf("%s pool_min_conns=%d pool_max_conns=%[2]d", formatPostgresAddress(ports.FirstPort), config.Concurrency))
	if err != nil {
		return nil, err
	}
	defer pool.Close()
	if _, err := pool.Exec(t.ctx, postgresSchema); err != nil {
		return nil, err
	}
	send := func(_ *clusterclient.Batch, request *clusterclient.Request) {
		go func() {
			reply, err := executeOnPostgres(t.ctx, pool, request.Command)
			request.IsAmbiguous = err != nil
			request.OnDone(new(clusterclient.Batch), reply, err)
		}()
	}
	return t.runLoad(config, workload.Target{Send: send, ReadServerCPU: servers.readCPU})
}

func formatPostgresAddress(port int) string {
	return fmt.Sprintf("host=127.0.0.1 port=%d user=postgres sslmode=disable", port)
}

func startPostgres(ctx context.Context, servers *processSet, directory string, firstPort, connectionCount int) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	if os.Geteuid() == 0 {
		servers.user = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
		if err := os.Chown(directory, nobodyID, nobodyID); err != nil {
			return err
		}
	}
	runProgram := func(name string, arguments ...string) error {
		command := exec.CommandContext(ctx, name, arguments...)
		command.Dir, command.SysProcAttr = directory, &syscall.SysProcAttr{Credential: servers.user}
		if output, err := command.CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w: %s", name, err, output)
		}
		return nil
	}
	for index := range postgresServerCount {
		dataDirectory := filepath.Join(directory, strconv.Itoa(index))
		var err error
		if index == 0 {
			err = runProgram("initdb", "--username", "postgres", "--auth", "trust", "--no-locale", "--pgdata", dataDirectory)
		} else {
			err = devcluster.WaitUntil(ctx, func() error {
				return runProgram("pg_basebackup", "--dbname", formatPostgresAddress(firstPort), "--write-recovery-conf", "--checkpoint", "fast", "--pgdata", dataDirectory)
			})
		}
		if err != nil {
			return err
		}
		err = servers.start(dataDirectory, "postgres", "-D", dataDirectory, "-h", "127.0.0.1", "-k", "", "-p", strconv.Itoa(firstPort+index),
			"-N", strconv.Itoa(connectionCount+20), "--shared_buffers=1GB", "--max_wal_size=8GB", "--synchronous_standby_names=ANY 1 (*)")
		if err != nil {
			return err
		}
	}
	return nil
}

// executeOnPostgres translates the three commands of the ledger workload.
func executeOnPostgres(ctx context.Context, pool *pgxpool.Pool, command []byte) (resp.Reply, error) {
	lines := bytes.Split(command, []byte("\r\n"))
	getArgument := func(index int) string { return string(lines[2+2*index]) }
	switch {
	case getArgument(0) == "GET":
		var value string
		err := pool.QueryRow(ctx, "SELECT balance::text FROM accounts WHERE key = $1 UNION ALL SELECT entry FROM journal WHERE key = $1", getArgument(1)).Scan(&value)
		if errors.Is(err, pgx.ErrNoRows) {
			return resp.Reply{Kind: resp.KindNull}, nil
		}
		return resp.Reply{Kind: resp.KindBulkString, Text: []byte(value)}, err
	case getArgument(2) == "SET":
		_, err := pool.Exec(ctx, "INSERT INTO accounts VALUES ($1, $2)", getArgument(3), getArgument(4))
		return resp.Reply{Kind: resp.KindSimpleString}, err
	}
	// TXN id IFGE payer amount INCRBY payer -amount SET journal_key journal_entry INCRBY payee amount
	var isCommitted bool
	err := pool.QueryRow(ctx, "SELECT transfer($1, $2, $3, $4, $5, $6)",
		getArgument(1), getArgument(3), getArgument(12), getArgument(4), getArgument(9), getArgument(10)).Scan(&isCommitted)
	if !isCommitted {
		return resp.Reply{Kind: resp.KindError, Text: []byte("GUARDFAILED IFGE")}, err
	}
	return resp.Reply{Kind: resp.KindSimpleString}, err
}
