// Command consumer keeps a report of the payments service from `stillpoint feed`. It applies each cut exactly once,
// because it stores the report and its position in one atomic write.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"io"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
)

var balanceSelection = []string{"--match", "{acct:*}:available", "--match", "{acct:*}:held"}

// Report is the state of the consumer. A real one would keep it in a database, and commit it at each cut.
type Report struct {
	// Position is the id of the last applied cut.
	Position string            `json:"position"`
	Balances map[string]string `json:"balances"`
	// CaptureCount counts the captures since the first run. It includes those that a restore has discarded.
	CaptureCount int `json:"capture_count"`
}

// line has the fields of `feed`, `snapshot dump` and `snapshot show` that the report needs.
type line struct{ Type, ID, Key, Value string }

// consumer runs binary, which finds the repository in STILLPOINT_REPOSITORY.
type consumer struct {
	binary, reportPath string
	// feedFlags are added to `feed`, such as the --source-cluster that it asks for after a lost site.
	feedFlags []string
}

func main() {
	var c consumer
	flag.StringVar(&c.binary, "stillpoint", "stillpoint", "path of the stillpoint binary")
	flag.StringVar(&c.reportPath, "report", "report.json", "file with the report and its position")
	flag.Parse()
	c.feedFlags = flag.Args()
	log.Fatal(c.followFeed(context.Background()))
}

// followFeed runs until an error. The lines after the last cut are then lost with the memory, and the next run gets them again.
func (c consumer) followFeed(ctx context.Context) error {
	report, err := c.readReport()
	if errors.Is(err, fs.ErrNotExist) {
		report, err = c.createReport(ctx)
	}
	if err != nil {
		return err
	}
	return c.runCommand(ctx, slices.Concat([]string{"feed", "--follow", "--from", report.Position}, balanceSelection, c.feedFlags), func(change line) error {
		switch change.Type {
		case "set":
			report.Balances[change.Key] = change.Value
		case "delete":
			delete(report.Balances, change.Key)
		case "transaction":
			if strings.HasSuffix(change.ID, "}:capture") {
				report.CaptureCount++
			}
		case "restore":
			log.Printf("the cluster was restored after %s, which may have discarded counted captures", report.Position)
		case "cut":
			report.Position = change.ID
			return c.writeReport(report)
		}
		return nil
	})
}

// createReport starts with the balances of the newest cut.
func (c consumer) createReport(ctx context.Context) (Report, error) {
	report := Report{Balances: map[string]string{}}
	err := c.runCommand(ctx, []string{"snapshot", "show", "@now", "--json"}, func(cut line) error {
		report.Position = cut.ID
		return nil
	})
	if err != nil {
		return report, err
	}
	err = c.runCommand(ctx, slices.Concat([]string{"snapshot", "dump", report.Position}, balanceSelection), func(balance line) error {
		report.Balances[balance.Key] = balance.Value
		return nil
	})
	if err != nil {
		return report, err
	}
	return report, c.writeReport(report)
}

// runCommand passes each JSON document that the binary prints to visit.
func (c consumer) runCommand(ctx context.Context, arguments []string, visit func(line) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	command := exec.CommandContext(ctx, c.binary, arguments...)
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	if err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	for decoder := json.NewDecoder(output); err == nil; {
		var decoded line
		if err = decoder.Decode(&decoded); err == nil {
			err = visit(decoded)
		}
	}
	if errors.Is(err, io.EOF) {
		return command.Wait()
	}
	cancel()
	return errors.Join(err, command.Wait())
}

func (c consumer) readReport() (report Report, err error) {
	data, err := os.ReadFile(c.reportPath)
	if err == nil {
		err = json.Unmarshal(data, &report)
	}
	return report, err
}

// writeReport replaces the file atomically. A crash may undo that, together with the position.
func (c consumer) writeReport(report Report) error {
	file, err := os.Create(c.reportPath + ".tmp")
	if err != nil {
		return err
	}
	if err := errors.Join(json.NewEncoder(file).Encode(report), file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), c.reportPath)
}
