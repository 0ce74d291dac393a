package kv

// commandVersion3 is the version of every proposed command. It has the encoding of commandVersion, which
// logs of release 0.2 contain, and selects the current rules for the command and for the waiters that it resumes.
const commandVersion3 = 3

func isKnownCommandVersion(version byte) bool {
	return version == commandVersion || version == commandVersion3
}

// SetCommandVersion gives an encoded command the version in which it is proposed, and returns it.
func SetCommandVersion(command []byte) []byte {
	command[0] = commandVersion3
	return command
}
