// Package reform plans how groups that have lost their majority are re-formed, collects the logs for that plan, and
// re-forms the system group. It needs no coordinator for that. Package backup/recovery runs `shard recover` on top of it.
package reform
