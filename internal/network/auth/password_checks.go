package auth

import (
	"errors"
	"sync"

	"golang.org/x/crypto/bcrypt"
)

const (
	// The bounds of the distinct passwords that wait for bcrypt, which takes about 60 ms for each.
	maxPendingCheckCount, maxPendingChecksPerHash = 64, 8
	maxRememberedCheckCount                       = 1024
)

// ErrTooManyLogins means that the password was not checked.
var ErrTooManyLogins = errors.New("too many passwords are waiting to be checked")

// passwordCheck is one run of bcrypt. isCorrect is valid once done is closed.
type passwordCheck struct {
	done      chan struct{}
	isCorrect bool
}

// passwordChecks runs bcrypt on one core, so that wrong passwords cannot starve the node. Equal logins
// share one check, and the queue is bounded, so that waiting logins cannot use up its connections.
type passwordChecks struct {
	hashMutex sync.Mutex

	mutex               sync.Mutex
	checks              map[string]*passwordCheck
	pendingCount        int
	pendingCountsByHash map[string]int
}

// startCheck returns the check of password against hash. digest identifies the user name and the password.
func (p *passwordChecks) startCheck(hash, password string, digest []byte) (*passwordCheck, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	key := hash + string(digest)
	if check := p.checks[key]; check != nil {
		return check, nil
	}
	if p.pendingCount >= maxPendingCheckCount || p.pendingCountsByHash[hash] >= maxPendingChecksPerHash {
		return nil, ErrTooManyLogins
	}
	if p.checks == nil || len(p.checks) >= maxRememberedCheckCount {
		p.checks = map[string]*passwordCheck{}
	}
	if p.pendingCount == 0 {
		p.pendingCountsByHash = map[string]int{}
	}
	check := &passwordCheck{done: make(chan struct{})}
	p.checks[key] = check
	p.pendingCount++
	p.pendingCountsByHash[hash]++
	go p.runCheck(check, hash, password)
	return check, nil
}

func (p *passwordChecks) runCheck(check *passwordCheck, hash, password string) {
	defer close(check.done)
	p.hashMutex.Lock()
	check.isCorrect = bcrypt.CompareHashAndPassword([]byte(hash), []byte(password)) == nil
	p.hashMutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pendingCount--
	p.pendingCountsByHash[hash]--
}
