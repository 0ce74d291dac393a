package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// isJSON reports whether --json is set.
func isJSON(command *cobra.Command) bool {
	isSet, _ := command.Flags().GetBool("json")
	return isSet
}

// printResult prints result as JSON under --json, and otherwise calls printText. Columns that
// printText separates with tabs are aligned.
func printResult[Result any](command *cobra.Command, result Result, printText func(output io.Writer)) error {
	if isJSON(command) {
		encoder := json.NewEncoder(command.OutOrStdout())
		encoder.SetIndent("", "  ")
		encoder.SetEscapeHTML(false)
		return encoder.Encode(result)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	printText(table)
	return table.Flush()
}

// formatBytes formats byteCount with a decimal unit, such as "1.5 GB".
func formatBytes[Integer ~int | ~int64 | ~uint64](byteCount Integer) string {
	value, unit := float64(byteCount), "B"
	for _, largerUnit := range []string{"kB", "MB", "GB", "TB", "PB"} {
		if value < 999.95 {
			break
		}
		value, unit = value/1000, largerUnit
	}
	if unit == "B" {
		return fmt.Sprintf("%d B", byteCount)
	}
	return fmt.Sprintf("%.1f %s", value, unit)
}

// getTerminal returns the file descriptor of stream, which is a reader or a writer, if it is a terminal.
func getTerminal(stream any) (descriptor int, isTerminal bool) {
	file, isFile := stream.(interface{ Fd() uintptr })
	if !isFile {
		return 0, false
	}
	return int(file.Fd()), term.IsTerminal(int(file.Fd()))
}

// progress shows the state of a long command on stderr: one line that is rewritten on a
// terminal, and otherwise a line every 2 s. It is safe for concurrent use.
type progress struct {
	output     io.Writer
	isTerminal bool

	mu         sync.Mutex
	lastUpdate time.Time
	hasLine    bool
}

func newProgress(command *cobra.Command) *progress {
	_, isTerminal := getTerminal(command.ErrOrStderr())
	return &progress{output: command.ErrOrStderr(), isTerminal: isTerminal, lastUpdate: time.Now()}
}

// Update replaces the current state. It is rate-limited, so call it as often as is convenient.
func (p *progress) Update(format string, arguments ...any) {
	p.mu.Lock()
	defer p.mu.Unlock()
	interval, prefix, suffix := 2*time.Second, "", "\n"
	if p.isTerminal {
		interval, prefix, suffix = 100*time.Millisecond, "\r", "\x1b[K"
	}
	if time.Since(p.lastUpdate) >= interval {
		p.lastUpdate, p.hasLine = time.Now(), p.isTerminal
		_, _ = fmt.Fprint(p.output, prefix, fmt.Sprintf(format, arguments...), suffix)
	}
}

// Printf prints a line that stays.
func (p *progress) Printf(format string, arguments ...any) {
	p.Finish()
	p.mu.Lock()
	defer p.mu.Unlock()
	_, _ = fmt.Fprintln(p.output, fmt.Sprintf(format, arguments...))
}

// Finish erases the current state. Call it before printing the result.
func (p *progress) Finish() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.hasLine {
		_, _ = fmt.Fprint(p.output, "\r\x1b[K")
		p.hasLine = false
	}
}

// confirmOnTerminal asks question and fails unless the answer is yes. Without a terminal it asks nothing.
func confirmOnTerminal(command *cobra.Command, question string) error {
	if _, isTerminal := getTerminal(command.InOrStdin()); !isTerminal {
		return nil
	}
	return askForConfirmation(command, question)
}

// askForConfirmation asks question and fails unless the answer on stdin is yes.
func askForConfirmation(command *cobra.Command, question string) error {
	command.PrintErrf("%s [y/N] ", question)
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(answer))
	}()
	select {
	case answer := <-answers:
		if answer == "y" || answer == "yes" {
			return nil
		}
	case <-command.Context().Done():
	}
	return errors.New("not confirmed; nothing was changed")
}
