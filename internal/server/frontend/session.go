package frontend

import (
	"bytes"
	"errors"
	"strconv"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/resp"
)

const (
	// protocolLevel is the Redis version that HELLO and INFO report. From version 8, valkey-go
	// loads the slot map with CLUSTER SHARDS, whose reply is larger.
	protocolLevel      = "7.2.4"
	defaultUserName    = "default"
	maxClientNameBytes = 1 << 10
	// maxAnonymousRequestBytes limits a request that precedes authentication.
	maxAnonymousRequestBytes = 16 << 10
)

// session holds the settings and statistics of a connection.
type session struct {
	id             int64
	startTime      time.Time
	arrivalTime    time.Time // of the latest socket read
	version        resp.Version
	user           *auth.User // nil until authenticated
	name           string
	libraryName    string
	libraryVersion string
	lastCommand    *command
	commandCount   int64
}

func (s *session) getUserName() string {
	if s.user == nil {
		return ""
	}
	return s.user.Name
}

func (c *connection) setUser(user *auth.User) {
	c.user, c.deadlineTime = user, time.Time{}
	c.reader.MaxRequestBytes = resp.MaxRequestBytes
	if user == nil {
		c.reader.MaxRequestBytes = maxAnonymousRequestBytes
	}
}

// publishSession makes the session visible to other goroutines.
func (c *connection) publishSession() {
	c.sessionMutex.Lock()
	defer c.sessionMutex.Unlock()
	c.publishedSession = c.session
}

func (c *connection) getPublishedSession() session {
	c.sessionMutex.Lock()
	defer c.sessionMutex.Unlock()
	return c.publishedSession
}

func handleNoEffect(_ *connection, call *call, _ [][]byte) error {
	call.setOK()
	return nil
}

func handleQuit(c *connection, call *call, _ [][]byte) error {
	c.isClosing = true
	c.releaseExecWatches()
	c.releaseWatches()
	call.setOK()
	return nil
}

func handlePing(c *connection, call *call, arguments [][]byte) error {
	switch len(arguments) {
	case 1:
		call.reply = resp.AppendSimpleString(call.reply, "PONG")
		return nil
	case 2:
		return handleEcho(c, call, arguments)
	default:
		return newArityError("ping")
	}
}

func handleEcho(_ *connection, call *call, arguments [][]byte) error {
	call.reply = resp.AppendBulkString(call.reply, arguments[1])
	return nil
}

func handleSelect(_ *connection, call *call, arguments [][]byte) error {
	call.setOK()
	return checkDatabase(arguments[1])
}

// checkDatabase accepts only database 0.
func checkDatabase(argument []byte) error {
	database, err := parseInteger(argument)
	if database != int64(int32(database)) {
		return replyError("ERR value is out of range, value must between -2147483648 and 2147483647")
	}
	if database != 0 {
		return replyError("ERR DB index is out of range")
	}
	return err
}

func handleTime(_ *connection, call *call, _ [][]byte) error {
	now := fault.Now()
	call.reply = resp.AppendCommand(call.reply, strconv.FormatInt(now.Unix(), 10), strconv.Itoa(now.Nanosecond()/1000))
	return nil
}

func (c *connection) authenticate(name, password string) error {
	c.submitBatch() // Hashing the password takes tens of milliseconds.
	user, err := c.server.Security.Users.Authenticate(c.server.ctx, name, password)
	if errors.Is(err, auth.ErrWrongCredentials) {
		c.auditFailedLogin(name, "credentials")
		return errWrongPassword
	}
	if errors.Is(err, auth.ErrTooManyLogins) {
		c.auditFailedLogin(name, err.Error())
		return replyError("TRYAGAIN " + err.Error())
	}
	if err == nil {
		c.setUser(user)
	}
	return err
}

func handleAuth(c *connection, call *call, arguments [][]byte) error {
	name := defaultUserName
	switch {
	case len(arguments) > 3:
		return errSyntax
	case len(arguments) == 3:
		name = string(arguments[1])
	case c.server.Security.Users == nil:
		return replyError("ERR AUTH <password> called without any password configured for the default user. Are you sure your configuration is correct?")
	}
	call.setOK()
	return c.authenticate(name, string(arguments[len(arguments)-1]))
}

func handleHello(c *connection, call *call, arguments [][]byte) error {
	version, options := c.version, arguments[1:]
	if len(options) > 0 {
		number, ok := base.ParseInteger(options[0])
		if !ok {
			return replyError("ERR Protocol version is not an integer or out of range")
		}
		if number != int64(resp.Version2) && number != int64(resp.Version3) {
			return replyError("NOPROTO unsupported protocol version")
		}
		version, options = resp.Version(number), options[1:]
	}
	var buffer nameBuffer
	var credentials [][]byte
	name := c.name
	for len(options) > 0 {
		switch option := string(buffer.toLower(options[0])); {
		case option == "auth" && len(options) >= 3:
			credentials, options = options[1:3], options[3:]
		case option == "setname" && len(options) >= 2:
			if err := setClientAttribute(&name, "Client names", options[1]); err != nil {
				return err
			}
			options = options[2:]
		default:
			return newReplyError("ERR Syntax error in HELLO option '%s'", truncate(options[0]))
		}
	}
	if credentials != nil {
		if err := c.authenticate(string(credentials[0]), string(credentials[1])); err != nil {
			return err
		}
	}
	if !c.user.HasRole(auth.RoleAny) {
		return replyError("NOAUTH HELLO must be called with the client already authenticated, otherwise the HELLO <proto> AUTH <user> <pass> " +
			"option can be used to authenticate the client and select the RESP protocol version at the same time")
	}
	c.version, c.name = version, name
	reply := resp.AppendMapHeader(call.reply, version, 7)
	reply = appendStrings(reply, "server", "stillpoint", "version", protocolLevel)
	reply = resp.AppendInteger(appendStrings(reply, "proto"), int64(version))
	reply = resp.AppendInteger(appendStrings(reply, "id"), c.id)
	call.reply = resp.AppendArrayHeader(appendStrings(reply, "mode", "cluster", "role", "master", "modules"), 0)
	return nil
}

// appendStrings appends bulk strings without an array header.
func appendStrings(buffer []byte, values ...string) []byte {
	for _, value := range values {
		buffer = resp.AppendBulkString(buffer, value)
	}
	return buffer
}

// setClientAttribute stores value in attribute if it is valid. description is for the error message.
func setClientAttribute(attribute *string, description string, value []byte) error {
	if bytes.ContainsFunc(value, func(character rune) bool { return character < '!' || character > '~' }) {
		return newReplyError("ERR %s cannot contain spaces, newlines or special characters.", description)
	}
	if err := checkSize("name", value, maxClientNameBytes); err != nil {
		return err
	}
	*attribute = string(value)
	return nil
}

func handleClientID(c *connection, call *call, _ [][]byte) error {
	call.reply = resp.AppendInteger(call.reply, c.id)
	return nil
}

func handleClientGetName(c *connection, call *call, _ [][]byte) error {
	if c.name == "" {
		call.reply = resp.AppendNull(call.reply, c.version)
	} else {
		call.reply = resp.AppendBulkString(call.reply, c.name)
	}
	return nil
}

func handleClientSetName(c *connection, call *call, arguments [][]byte) error {
	call.setOK()
	return setClientAttribute(&c.name, "Client names", arguments[2])
}

func handleClientSetInfo(c *connection, call *call, arguments [][]byte) error {
	call.setOK()
	var buffer nameBuffer
	switch string(buffer.toLower(arguments[2])) {
	case "lib-name":
		return setClientAttribute(&c.libraryName, string(arguments[2]), arguments[3])
	case "lib-ver":
		return setClientAttribute(&c.libraryVersion, string(arguments[2]), arguments[3])
	default:
		return newReplyError("ERR Unrecognized option '%s'", truncate(arguments[2]))
	}
}
