package kv

// EncodeFenceCommand returns the command that makes a shard refuse all reads and writes with
// ErrLoading. Result.Number is 1 if the shard holds keys or unfinished transactions. The command is
// idempotent, and has StatusConflict once epoch was unfenced or a higher one was used. Epochs start at 1.
func EncodeFenceCommand(epoch uint64) []byte { return encodeNumberCommand(commandFence, epoch) }

// EncodeUnfenceCommand returns the command that ends the fences with epochs up to epoch.
func EncodeUnfenceCommand(epoch uint64) []byte { return encodeNumberCommand(commandUnfence, epoch) }
