package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
)

// retryDelay is the wait before a command with a temporary error is sent again.
const retryDelay = 50 * time.Millisecond

// attemptTimeout outlasts the time in which a node answers UNKNOWN.
const attemptTimeout = 2 * time.Second

// The final errors. After any other, the outcome is unknown, and the caller repeats the same request.
var (
	errInvalid  = errors.New("invalid request")
	errDeclined = errors.New("declined")
	errConflict = errors.New("this id was used for another request")
)

// transaction holds the arguments of a TXN command.
type transaction []any

func newTransaction(id string) transaction { return transaction{"TXN", id} }

func (t transaction) addOperation(arguments ...any) transaction { return append(t, arguments...) }

// sendCommand sends a command that is safe to repeat, until it has a final reply or ctx ends.
func sendCommand(ctx context.Context, client *redis.ClusterClient, arguments ...any) *redis.Cmd {
	for {
		attempt, cancel := context.WithTimeout(ctx, attemptTimeout)
		command := client.Do(attempt, arguments...)
		cancel()
		if command.Err() == nil || ctx.Err() != nil {
			return command
		}
		switch code, _, _ := strings.Cut(command.Err().Error(), " "); code {
		case "GUARDFAILED":
			command.SetErr(fmt.Errorf("%w: %w", errDeclined, command.Err()))
			return command
		case "IDCONFLICT":
			command.SetErr(fmt.Errorf("%w: %w", errConflict, command.Err()))
			return command
		case "ERR", "NOAUTH", "NOPERM", "WRONGPASS":
			if !redis.IsMaxClientsError(command.Err()) {
				return command
			}
		}
		client.ReloadState(ctx)
		time.Sleep(retryDelay)
	}
}

// readStrings returns the elements of an array reply, with "" for each null.
func readStrings(ctx context.Context, client *redis.ClusterClient, arguments ...any) ([]string, error) {
	elements, err := sendCommand(ctx, client, arguments...).Slice()
	texts := make([]string, len(elements))
	for index, element := range elements {
		texts[index], _ = element.(string)
	}
	return texts, err
}
