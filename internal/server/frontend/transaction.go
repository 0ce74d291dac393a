package frontend

import (
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// transactionSyntaxes is indexed by the lowercase name of a TXN operation.
var transactionSyntaxes = func() map[string]kv.TransactionSyntax {
	syntaxes := map[string]kv.TransactionSyntax{"get": {Name: "GET", Code: kv.CodeGet}}
	for _, syntax := range kv.TransactionSyntaxes {
		syntaxes[strings.ToLower(syntax.Name)] = syntax
	}
	return syntaxes
}()

const (
	errMixedTransaction = replyError("ERR a TXN with GET can have no other operation")
	errNoExpiryGuards   = replyError("ERR IFEXPIRESAT needs `stillpoint upgrade finalize`")
)

func handleTransaction(c *connection, call *call, arguments [][]byte) (err error) {
	transaction := &call.transaction
	call.byteCount += measureArguments(arguments)
	if call.slot, err = commandsByName["txn"].findSlot(arguments); err != nil {
		return err
	}
	if transaction.Steps, err = parseSteps(transaction.Steps, arguments[2:]); err != nil {
		return err
	}
	transaction.ID, transaction.IsReadOnly = arguments[1], transaction.Steps[0].Code == kv.CodeGet
	call.kind, call.isWrite = callTransaction, !transaction.IsReadOnly
	if call.isWrite {
		call.weight = call.computeWriteCost() / pace.TransferCost
	}
	if transaction.Group, err = c.route(call.slot); err != nil {
		return err
	}
	hasExpiryGuard := slices.ContainsFunc(transaction.Steps, func(step kv.Operation) bool { return step.Code == kv.CodeIfExpiresAt })
	if hasExpiryGuard && !c.server.Membership.GetTopology().ClusterVersion.Supports(base.FeatureExpiryGuards) {
		return errNoExpiryGuards
	}
	return nil
}

func handleTransactionStatus(c *connection, call *call, arguments [][]byte) (err error) {
	if call.slot, err = commandsByName["txnstatus"].findSlot(arguments); err != nil {
		return err
	}
	call.byteCount += measureArguments(arguments)
	call.kind, call.statusID = callOperation, append([]byte{}, arguments[1]...)
	call.request.Group, err = c.route(call.slot)
	return err
}

// parseSteps appends the operations of a TXN to steps.
func parseSteps(steps []kv.Operation, arguments [][]byte) ([]kv.Operation, error) {
	for len(arguments) > 0 {
		if len(steps) == kv.MaxStepCount {
			return nil, newReplyError("ERR TXN exceeds the limit of %d operations", kv.MaxStepCount)
		}
		syntax, argumentCount, err := findStepSyntax(arguments)
		if err != nil {
			return nil, err
		}
		step := kv.Operation{Code: syntax.Code, Flags: syntax.Flags, Key: arguments[1]}
		switch {
		case len(steps) > 0 && (steps[0].Code == kv.CodeGet) != (step.Code == kv.CodeGet):
			err = errMixedTransaction
		case syntax.HasValue:
			step.Value, err = arguments[2], checkValue(arguments[2])
		case syntax.HasInteger:
			step.Integer, err = parseInteger(arguments[2])
		}
		if err == nil {
			err = checkKey(step.Key)
		}
		if err != nil {
			return nil, err
		}
		steps, arguments = append(steps, step), arguments[argumentCount:]
	}
	return steps, nil
}

// findStepSyntax describes the TXN operation at the start of arguments. argumentCount includes its name.
func findStepSyntax(arguments [][]byte) (syntax kv.TransactionSyntax, argumentCount int, err error) {
	var buffer nameBuffer
	syntax, found := transactionSyntaxes[string(buffer.toLower(arguments[0]))]
	if !found {
		return syntax, 0, newReplyError("ERR syntax error: unknown TXN operation '%s'; expected SET, DEL, INCRBY, PEXPIRE, PEXPIREAT, IFEQ, IFNE, IFABSENT, IFEXISTS, IFGE, IFLE, IFEXPIRESAT or GET", truncate(arguments[0]))
	}
	argumentCount = 2
	if syntax.HasValue || syntax.HasInteger {
		argumentCount = 3
	}
	if len(arguments) < argumentCount {
		return syntax, 0, newReplyError("ERR syntax error: wrong number of arguments for TXN operation %s", syntax.Name)
	}
	return syntax, argumentCount, nil
}
