package main

import (
	"fmt"
	"hash/crc32"
	"time"
)

// expiryQueueCount spreads the index of holds over this many slots.
const expiryQueueCount = 16

// All keys of an account share its hash tag, so one PREFIXSCAN reads its statement.
func formatAvailableKey(account string) string   { return "{acct:" + account + "}:available" }
func formatHeldKey(account string) string        { return "{acct:" + account + "}:held" }
func formatStatusKey(account string) string      { return "{acct:" + account + "}:status" }
func formatEntryKeyPrefix(account string) string { return "{acct:" + account + "}:entry:" }

// formatEntryKey pads the time, so that byte order is time order.
func formatEntryKey(account string, entry Entry) string {
	entryTime := fmt.Sprintf("%013d", entry.Time.UnixMilli())
	if nanoseconds := entry.Time.Nanosecond() % 1e6; nanoseconds > 0 {
		entryTime += fmt.Sprintf("_%06d", nanoseconds) // An underscore sorts after the colon.
	}
	return fmt.Sprintf("%s%s:%s:%s", formatEntryKeyPrefix(account), entryTime, entry.PaymentID, entry.Kind)
}

// formatHoldKey names the Authorization of a payment, which never changes.
func formatHoldKey(paymentID string) string { return "{pay:" + paymentID + "}:hold" }

// formatValidityKey names the only key that expires. It holds no money.
func formatValidityKey(paymentID string) string { return "{pay:" + paymentID + "}:valid" }

// formatStateKey names the state of a payment, which outlives the retention of transaction ids.
func formatStateKey(paymentID string) string { return "{pay:" + paymentID + "}:state" }

func formatExpiryKeyPrefix(queue uint32) string { return fmt.Sprintf("{expiry:%d}:", queue) }

// formatExpiryBound returns the lowest key in queue of the holds that expire at or after expiryTime.
func formatExpiryBound(queue uint32, expiryTime time.Time) string {
	return fmt.Sprintf("%s%013d:", formatExpiryKeyPrefix(queue), expiryTime.UnixMilli())
}

// formatExpiryKey names the element of a queue that has the hold of a payment checked at checkTime.
func formatExpiryKey(paymentID string, checkTime time.Time) string {
	queue := crc32.ChecksumIEEE([]byte(paymentID)) % expiryQueueCount
	return formatExpiryBound(queue, checkTime) + paymentID
}

// formatTransactionID names one step of a payment. It has no account's hash tag: a retry with
// another account would then be a new id, and would pay twice.
func formatTransactionID(paymentID, step string) string { return "{pay:" + paymentID + "}:" + step }
