package auth

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/base64"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/crypto/bcrypt"
	"golang.org/x/sync/singleflight"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/core/userstamp"
	"syncset/internal/httpapi/rest"
)

const (
	maxCredentialsLength = maxUserNameLength + 1 + maxPasswordLength
	saltSize             = 16
	sharedRefreshDelay   = 50 * time.Millisecond
)

// digest is the salted SHA-256 of "name:password". The caches hold it instead of the password.
type digest [sha256.Size]byte

// attempt identifies the comparisons of one login: it covers the credentials and the user's hashes. Their result
// never changes, so a cached result needs no invalidation: a new password has a new hash, and a deleted user has none.
type attempt digest

func newAttempt(user *protocol.User, credentialsDigest digest) attempt {
	return sha256.Sum256(bytes.Join(append(userstamp.ListHashes(user), credentialsDigest[:]), nil))
}

// attemptSet is emptied when it has more entries than a whole revoked fleet causes.
type attemptSet map[attempt]struct{}

func (s attemptSet) addAttempt(added attempt) {
	if len(s) >= 2*cluster.MaxUserCount {
		clear(s)
	}
	s[added] = struct{}{}
}

// Authenticator checks HTTP basic credentials. It is safe for concurrent use.
type Authenticator struct {
	getState     func() *cluster.State
	refreshState func()
	// gateway has the grants of this process's certificate, and is nil if those allow everything.
	gateway *principal
	// compareHash is replaced by tests.
	compareHash                   func(hash, password []byte) error
	salt                          [saltSize]byte
	comparisons, delayedRefreshes singleflight.Group
	// Administrators have their own scheduler, so that no number of other logins makes them wait.
	scheduler, administratorScheduler hashScheduler

	mutex    sync.RWMutex
	accepted map[string]digest // by bcrypt hash
	// slowRejections cost a bcrypt comparison each. They are separate, so that cheap ones cannot evict them.
	fastRejections, slowRejections attemptSet
}

// NewAuthenticator reads the users from getState on each request, so that a revocation applies as
// soon as this node knows it. refreshState precedes the refusal of any credentials, so that a password
// works on every node once its change is acknowledged.
func NewAuthenticator(getState func() *cluster.State, refreshState func()) *Authenticator {
	authenticator := &Authenticator{
		getState: getState, refreshState: refreshState, compareHash: bcrypt.CompareHashAndPassword,
		scheduler: newHashScheduler(false), administratorScheduler: newHashScheduler(true),
		accepted: map[string]digest{}, fastRejections: attemptSet{}, slowRejections: attemptSet{},
	}
	rand.Read(authenticator.salt[:])
	return authenticator
}

// Authenticate is the rest.Options hook of a node in secure mode.
func (a *Authenticator) Authenticate(request *fasthttp.RequestCtx, role rest.Role) (rest.Principal, error) {
	if err := checkOrigin(request, role); err != nil || role == rest.RoleNone {
		return nil, err
	}
	var buffer [saltSize + maxCredentialsLength + 4]byte
	copy(buffer[:], a.salt[:])
	credentials := decodeCredentials(buffer[saltSize:], request.Request.Header.Peek(fasthttp.HeaderAuthorization))
	name, password, hasPassword := bytes.Cut(credentials, []byte{':'})
	if !hasPassword || len(password) > maxPasswordLength || hasNULByte(password) {
		return nil, newUnauthorizedError(request, "request has no valid Authorization header with Basic credentials")
	}
	state := a.getState()
	user := state.Users[string(name)]
	if err := a.checkAdministrator(request, user); err != nil {
		return nil, err
	}
	if matchesFastHash(user, credentials) {
		return a.newPrincipal(user), nil
	}
	credentialsDigest := digest(sha256.Sum256(buffer[:saltSize+len(credentials)]))
	if !a.isAccepted(user, credentialsDigest) {
		source, _ := netip.AddrFromSlice(request.RemoteIP())
		var err error
		if user, err = a.verifyPassword(string(name), bytes.Clone(password), credentialsDigest, source); err != nil {
			return nil, err
		}
		if user == nil {
			state = a.getState() // The refresh may have added an administrator without a hash.
			if err := a.checkAdministrator(request, state.Users[string(name)]); err != nil {
				return nil, err
			}
			return nil, newUnauthorizedError(request, "user name or password is wrong")
		}
	}
	return a.newPrincipal(user), nil
}

// decodeCredentials returns "name:password" in buffer, or nil if header is malformed or too long. The log of
// changes parses header with net/http, so this must not accept Unicode case folding or the line breaks that base64 skips.
func decodeCredentials(buffer, header []byte) []byte {
	scheme, encoded, _ := bytes.Cut(header, []byte{' '})
	encoded = bytes.TrimLeft(encoded, " ")
	isBasic := len(scheme) == len("Basic") && bytes.EqualFold(scheme, []byte("Basic"))
	if !isBasic || bytes.ContainsRune(encoded, '\r') || bytes.ContainsRune(encoded, '\n') || base64.StdEncoding.DecodedLen(len(encoded)) > len(buffer) {
		return nil
	}
	size, err := base64.StdEncoding.Decode(buffer, encoded)
	if err != nil {
		return nil
	}
	return buffer[:size]
}

func newUnauthorizedError(request *fasthttp.RequestCtx, reason string) error {
	request.Response.Header.Set(fasthttp.HeaderWWWAuthenticate, `Basic realm="syncset", charset="UTF-8"`)
	return rest.NewError(http.StatusUnauthorized, "security_exception", "%s", reason)
}

func (a *Authenticator) isAccepted(user *protocol.User, credentialsDigest digest) bool {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return hasHashWhere(user, func(hash []byte) bool {
		cached, isCached := a.accepted[string(hash)]
		return isCached && subtle.ConstantTimeCompare(cached[:], credentialsDigest[:]) == 1
	})
}

func (a *Authenticator) isRejected(current attempt) bool {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	_, isFastRejection := a.fastRejections[current]
	_, isSlowRejection := a.slowRejections[current]
	return isFastRejection || isSlowRejection
}

// verifyPassword returns the user, or nil if the credentials are wrong. It repeats the comparison if
// the user was created, changed or deleted meanwhile.
func (a *Authenticator) verifyPassword(name string, password []byte, credentialsDigest digest, source netip.Addr) (*protocol.User, error) {
	if a.isRejected(newAttempt(a.getState().Users[name], credentialsDigest)) {
		a.refreshStateAfterDelay()
	} else {
		a.refreshState()
	}
	var compared attempt
	for {
		user := a.getState().Users[name]
		if a.isAccepted(user, credentialsDigest) || matchesFastHash(user, append([]byte(name+":"), password...)) {
			return user, nil
		}
		current := newAttempt(user, credentialsDigest)
		if current == compared {
			return nil, nil
		}
		_, err, _ := a.comparisons.Do(string(current[:]), func() (any, error) {
			return nil, a.compareAndCache(user, credentialsDigest, password, source)
		})
		if compared = current; err != nil {
			return nil, err
		}
	}
}

// refreshStateAfterDelay is for credentials that were refused before, and may have been set since. The callers
// within sharedRefreshDelay share one refresh, so a revoked fleet of any size barely loads the control plane.
func (a *Authenticator) refreshStateAfterDelay() {
	_, _, _ = a.delayedRefreshes.Do("", func() (any, error) {
		time.Sleep(sharedRefreshDelay)
		a.delayedRefreshes.Forget("") // A later caller needs a refresh that starts after its request.
		a.refreshState()
		return nil, nil
	})
}

// compareAndCache runs no bcrypt comparison for a user without a slow hash. The response time therefore shows
// which names have one, but a revoked fleet costs nothing. See journal/revoked-logins.md.
func (a *Authenticator) compareAndCache(user *protocol.User, credentialsDigest digest, password []byte, source netip.Addr) error {
	current := newAttempt(user, credentialsDigest)
	if a.isRejected(current) || a.isAccepted(user, credentialsDigest) {
		return nil
	}
	slowHashes := slices.DeleteFunc(userstamp.ListHashes(user), isFastHash)
	if len(slowHashes) == 0 {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.fastRejections.addAttempt(current)
		return nil
	}
	scheduler := &a.scheduler
	if isAdministrator(user) {
		scheduler = &a.administratorScheduler
	}
	return scheduler.runComparison(source, func() bool {
		matchIndex := slices.IndexFunc(slowHashes, func(hash []byte) bool { return a.compareHash(hash, password) == nil })
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if len(a.accepted) >= 2*cluster.MaxUserCount { // Most entries belong to replaced passwords.
			clear(a.accepted)
		}
		if matchIndex >= 0 {
			a.accepted[string(slowHashes[matchIndex])] = credentialsDigest
		} else {
			a.slowRejections.addAttempt(current)
		}
		return matchIndex >= 0
	})
}
