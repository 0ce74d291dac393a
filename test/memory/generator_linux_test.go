package memory

import (
	"fmt"
	"math/rand/v2"
	"strconv"
)

const (
	tagCount      = 8
	maxValueBytes = 4 << 20
	// Each tag has up to largeKeyCount values of megabytes, and mediumKeyCount of mediumValueBytes.
	largeKeyCount, mediumKeyCount = 6, 100
	mediumValueBytes              = 100_000
)

// pipeline is a list of commands that a client sends before it reads a reply.
type pipeline [][]string

// generator draws legal commands that need much memory for their size, or are as large as the limits allow.
type generator struct {
	*rand.Rand
	// noise is incompressible, and twice as long as the largest value.
	noise string
}

type commandKind struct {
	name     string
	generate func(generator) pipeline
}

var commandKinds = []commandKind{
	{"large-set", func(g generator) pipeline {
		return pipeline{{"SET", g.drawLargeKey(g.drawTag()), g.drawValue(maxValueBytes - g.IntN(1<<20))}}
	}},
	{"wide-mset", func(g generator) pipeline {
		tag := g.drawTag()
		return pipeline{repeatArguments([]string{"MSET"}, mediumKeyCount, func(index int) []string {
			return []string{formatMediumKey(tag, index), g.drawValue(mediumValueBytes)}
		})}
	}},
	{"wide-mget", func(g generator) pipeline {
		tag := g.drawTag()
		return pipeline{repeatArguments([]string{"MGET"}, mediumKeyCount, func(index int) []string { return []string{formatMediumKey(tag, index)} })}
	}},
	{"pipelined-get", func(g generator) pipeline {
		return repeatCommand(20, func() []string { return []string{"GET", g.drawLargeKey(g.drawTag())} })
	}},
	{"pipelined-append", func(g generator) pipeline {
		return repeatCommand(20, func() []string { return []string{"APPEND", g.drawLargeKey(g.drawTag()), "x"} })
	}},
	{"multi-append", func(g generator) pipeline {
		key := g.drawLargeKey(g.drawTag())
		appends := repeatCommand(1<<g.IntN(13), func() []string { return []string{"APPEND", key, "0123456789"} })
		return append(append(pipeline{{"MULTI"}}, appends...), []string{"EXEC"})
	}},
	{"set-get", func(g generator) pipeline {
		return repeatCommand(20, func() []string { return []string{"SET", g.drawLargeKey(g.drawTag()), "x", "NX", "GET"} })
	}},
	{"large-txn", func(g generator) pipeline {
		return pipeline{repeatArguments([]string{"TXN", g.drawName()}, 3, func(int) []string {
			return []string{"SET", g.drawLargeKey(g.drawTag()), g.drawValue(3 << 20)}
		})}
	}},
	{"wide-txn", func(g generator) pipeline {
		return pipeline{repeatArguments([]string{"TXN", g.drawName()}, 1000, func(int) []string { return []string{"INCRBY", g.drawName(), "1"} })}
	}},
	{"read-only-txn", func(g generator) pipeline {
		return pipeline{repeatArguments([]string{"TXN", g.drawName()}, 1+g.IntN(12), func(int) []string { return []string{"GET", g.drawLargeKey(g.drawTag())} })}
	}},
	{"small-commands", func(g generator) pipeline {
		return repeatCommand(5000, func() []string { return []string{"SET", g.drawName(), "", "PX", strconv.Itoa(1 + g.IntN(5000))} })
	}},
	{"long-keys", func(g generator) pipeline {
		return repeatCommand(100, func() []string { return []string{"SET", g.noise[g.IntN(5000):][:16_000], "", "EX", "100"} })
	}},
	{"scan", func(generator) pipeline { return pipeline{{"SCAN", "0", "COUNT", "1000000"}} }},
}

func generateAnyKind(g generator) pipeline {
	return commandKinds[g.IntN(len(commandKinds))].generate(g)
}

func (g generator) drawName() string { return strconv.FormatUint(g.Uint64(), 36) }

func (g generator) drawTag() int { return g.IntN(tagCount) }

func (g generator) drawValue(length int) string { return g.noise[g.IntN(maxValueBytes):][:length] }

func (g generator) drawLargeKey(tag int) string { return formatLargeKey(tag, g.IntN(largeKeyCount)) }

func formatLargeKey(tag, index int) string { return fmt.Sprintf("{%d}large:%d", tag, index) }

func formatMediumKey(tag, index int) string { return fmt.Sprintf("{%d}medium:%d", tag, index) }

func repeatCommand(count int, newCommand func() []string) (commands pipeline) {
	for range count {
		commands = append(commands, newCommand())
	}
	return commands
}

func repeatArguments(command []string, count int, newArguments func(index int) []string) []string {
	for index := range count {
		command = append(command, newArguments(index)...)
	}
	return command
}
