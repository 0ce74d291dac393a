package promises

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"time"
)

// reply is a RESP2 reply. A request without a reply has the error connectionLost or notSent.
type reply struct {
	Text     string
	Error    string
	IsNull   bool
	Elements []reply
}

const (
	connectionLost = "CONNECTIONLOST"
	notSent        = "NOTSENT"
)

func (r reply) getErrorCode() string {
	code, _, _ := strings.Cut(r.Error, " ")
	return code
}

// isUnknown reports whether the request may or may not take effect.
func (r reply) isUnknown() bool {
	return r.getErrorCode() == "UNKNOWN" || r.Error == connectionLost
}

// isRefused reports whether the request was not applied and a retry can succeed.
func (r reply) isRefused() bool {
	switch r.getErrorCode() {
	case "MOVED", "TRYAGAIN", "CLUSTERDOWN", "LOADING", notSent:
		return true
	}
	return false
}

func readReply(reader *bufio.Reader) (reply, error) {
	line, err := reader.ReadString('\n')
	if err != nil {
		return reply{}, err
	}
	body := strings.TrimSuffix(line[1:], "\r\n")
	switch line[0] {
	case '+', ':':
		return reply{Text: body}, nil
	case '-':
		return reply{Error: body}, nil
	}
	length, err := strconv.Atoi(body)
	if err != nil || (line[0] != '$' && line[0] != '*') {
		panic(fmt.Sprintf("line %q is not RESP2", line))
	}
	if length < 0 {
		return reply{IsNull: true}, nil
	}
	if line[0] == '$' {
		buffer := make([]byte, length+2)
		_, err = io.ReadFull(reader, buffer)
		return reply{Text: string(buffer[:length])}, err
	}
	result := reply{Elements: make([]reply, length)}
	for index := 0; index < length && err == nil; index++ {
		result.Elements[index], err = readReply(reader)
	}
	return result, err
}

func computeSlot(key string) int {
	if _, rest, found := strings.Cut(key, "{"); found {
		if tag, _, found := strings.Cut(rest, "}"); found && tag != "" {
			key = tag
		}
	}
	var checksum uint16
	for _, character := range []byte(key) {
		checksum ^= uint16(character) << 8
		for range 8 {
			checksum = checksum<<1 ^ (checksum>>15)*0x1021
		}
	}
	return int(checksum % 16384)
}

// getRouteIndex groups slots that are in one shard, if the shard count is a power of two.
func getRouteIndex(slot int) int { return slot * max(256, *shardCount) / 16384 }

type connection struct {
	net.Conn
	reader *bufio.Reader
}

// client never resends by itself, so the record has one entry for each request.
// Each client has its own routes, so some keep sending to a deposed leader.
type client struct {
	addresses   []string
	credentials *credentials
	timeout     time.Duration
	connections map[string]*connection
	failureTime map[string]time.Time
	routes      map[int]string // by getRouteIndex
	statistics  *statistics
}

func (c *cluster) createClient(timeout time.Duration) *client {
	return &client{addresses: c.clientAddresses, credentials: c.getCredentials("write"), timeout: timeout, statistics: c.statistics,
		connections: map[string]*connection{}, failureTime: map[string]time.Time{}, routes: map[int]string{}}
}

func (c *client) openConnection(address string) (*connection, error) {
	socket, err := net.DialTimeout("tcp", address, c.timeout)
	if err != nil {
		return nil, err
	}
	if c.credentials == nil {
		return &connection{socket, bufio.NewReader(socket)}, nil
	}
	socket = tls.Client(socket, c.credentials.tlsConfig)
	open := &connection{socket, bufio.NewReader(socket)}
	if c.credentials.user == "" {
		return open, nil
	}
	var result reply
	if err = open.writeCommands(c.timeout, []string{"AUTH", c.credentials.user, c.credentials.password}); err == nil {
		result, err = readReply(open.reader)
	}
	if err != nil || result.Error != "" {
		socket.Close()
		return nil, fmt.Errorf("AUTH at %s: %+v, %w", address, result, err)
	}
	return open, nil
}

func (c *connection) writeCommands(timeout time.Duration, commands ...[]string) error {
	var request []byte
	for _, command := range commands {
		request = fmt.Appendf(request, "*%d\r\n", len(command))
		for _, argument := range command {
			request = fmt.Appendf(request, "$%d\r\n%s\r\n", len(argument), argument)
		}
	}
	if err := c.SetDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	_, err := c.Write(request)
	return err
}

func (c *client) closeConnections() {
	for _, open := range c.connections {
		open.Close()
	}
}

func (c *client) getAddress(key string) string {
	address := c.routes[getRouteIndex(computeSlot(key))]
	if address == "" || time.Since(c.failureTime[address]) < c.timeout/2 {
		return c.addresses[rand.N(len(c.addresses))]
	}
	return address
}

// sendTo pipelines commands to address, and updates the route of key.
func (c *client) sendTo(address, key string, commands ...[]string) []reply {
	replies := make([]reply, len(commands))
	routeIndex := getRouteIndex(computeSlot(key))
	failFrom := func(index int, code string) []reply {
		for ; index < len(replies); index++ {
			replies[index] = reply{Error: code}
			c.statistics.recordReply(commands[index][0], replies[index], 0)
		}
		c.failureTime[address], c.routes[routeIndex] = time.Now(), ""
		return replies
	}
	open := c.connections[address]
	if open == nil {
		var err error
		if open, err = c.openConnection(address); err != nil {
			return failFrom(0, notSent)
		}
		c.connections[address] = open
	}
	start := time.Now()
	err := open.writeCommands(c.timeout, commands...)
	c.routes[routeIndex] = address
	for index := range replies {
		if err == nil {
			replies[index], err = readReply(open.reader)
		}
		if err != nil {
			open.Close()
			delete(c.connections, address)
			return failFrom(index, connectionLost)
		}
		c.statistics.recordReply(commands[index][0], replies[index], time.Since(start))
		if fields := strings.Fields(replies[index].Error); len(fields) == 3 && fields[0] == "MOVED" {
			slot, _ := strconv.Atoi(fields[1])
			c.routes[getRouteIndex(slot)] = fields[2]
		} else if replies[index].isRefused() && rand.N(2) == 0 {
			c.routes[routeIndex] = ""
		}
	}
	return replies
}

func (c *client) send(key string, commands ...[]string) []reply {
	return c.sendTo(c.getAddress(key), key, commands...)
}

// sendUntilFinal resends an idempotent command, whose second word routes it, until settleTimeout.
func (c *client) sendUntilFinal(command ...string) reply {
	for deadline := time.Now().Add(settleTimeout); ; {
		result := c.send(command[1], command)[0]
		if !result.isRefused() && !result.isUnknown() || time.Now().After(deadline) {
			return result
		}
		if result.getErrorCode() != "MOVED" {
			time.Sleep(20 * time.Millisecond)
		}
	}
}

// readKeys returns the values of the keys that exist.
func (c *client) readKeys(keys []string) (map[string]string, error) {
	batches := map[int][][]string{}
	for _, key := range keys {
		index := getRouteIndex(computeSlot(key))
		batches[index] = append(batches[index], []string{"GET", key})
	}
	values := map[string]string{}
	for _, batch := range batches {
		c.sendUntilFinal(batch[0]...)
		for index, result := range c.send(batch[0][1], batch...) {
			if result.Error != "" {
				result = c.sendUntilFinal(batch[index]...)
			}
			if result.Error != "" {
				return nil, fmt.Errorf("GET %s: %s", batch[index][1], result.Error)
			}
			if !result.IsNull {
				values[batch[index][1]] = result.Text
			}
		}
	}
	return values, nil
}
