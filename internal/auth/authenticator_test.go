package auth

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/crypto/bcrypt"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

const simulatedHashDuration = 50 * time.Millisecond

// testAuthenticator stores passwords as their own hashes, and sleeps instead of hashing.
type testAuthenticator struct {
	*Authenticator
	state     atomic.Pointer[cluster.State]
	hashCount atomic.Int64
}

func newTestAuthenticator() *testAuthenticator {
	a := &testAuthenticator{}
	a.Authenticator = NewAuthenticator(a.state.Load, func() {})
	a.compareHash = func(hash, password []byte) error {
		a.hashCount.Add(1)
		time.Sleep(simulatedHashDuration)
		if !bytes.Equal(hash, password) {
			return bcrypt.ErrMismatchedHashAndPassword
		}
		return nil
	}
	a.setOnlyUser("scanner", "first:password")
	return a
}

func (a *testAuthenticator) setOnlyUser(name, password string) {
	a.state.Store(&cluster.State{Users: map[string]*protocol.User{name: {Name: name, PasswordHash: []byte(password)}}})
}

func encodeBasic(credentials string) string {
	return "Basic " + base64.StdEncoding.EncodeToString([]byte(credentials))
}

func newRequest(sourceNumber byte, headers ...string) *fasthttp.RequestCtx {
	request := &fasthttp.RequestCtx{}
	request.SetRemoteAddr(&net.TCPAddr{IP: net.IPv4(127, 0, 0, sourceNumber)})
	for i := 0; i < len(headers); i += 2 {
		request.Request.Header.Set(headers[i], headers[i+1])
	}
	return request
}

func getStatus(_ rest.Principal, err error) int {
	if err == nil {
		return http.StatusOK
	}
	return rest.ToError(err).Status
}

func (a *testAuthenticator) expectStatus(t *testing.T, credentials string, expected int) {
	t.Helper()
	if status := getStatus(a.Authenticate(newRequest(1, "Authorization", encodeBasic(credentials)), rest.RoleRead)); status != expected {
		t.Errorf("credentials=%q: status=%d, expected %d", credentials, status, expected)
	}
}

func runWithAuthenticator(t *testing.T, test func(*testing.T, *testAuthenticator)) {
	synctest.Test(t, func(t *testing.T) { test(t, newTestAuthenticator()) })
}

func TestCacheRespectsRevocation(t *testing.T) {
	runWithAuthenticator(t, func(t *testing.T, a *testAuthenticator) {
		a.expectStatus(t, "scanner:first:password", http.StatusOK)
		for _, credentials := range []string{"scanner:second", "scanner:", "scanner", ":", "other:first:password"} {
			a.expectStatus(t, credentials, http.StatusUnauthorized)
		}
		a.setOnlyUser("scanner", "second")
		a.expectStatus(t, "scanner:first:password", http.StatusUnauthorized)
		a.expectStatus(t, "scanner:second", http.StatusOK)
		a.setOnlyUser("other", "second")
		a.expectStatus(t, "scanner:second", http.StatusUnauthorized)
	})
}

func TestChangeDuringComparisonApplies(t *testing.T) {
	runWithAuthenticator(t, func(t *testing.T, a *testAuthenticator) {
		time.AfterFunc(simulatedHashDuration/2, func() { a.setOnlyUser("other", "second") })
		a.expectStatus(t, "scanner:first:password", http.StatusUnauthorized)
		time.AfterFunc(simulatedHashDuration/2, func() { a.setOnlyUser("other", "third") })
		a.expectStatus(t, "other:third", http.StatusOK)
	})
}

func TestConcurrentRequestsShareOneHash(t *testing.T) {
	runWithAuthenticator(t, func(t *testing.T, a *testAuthenticator) {
		var group sync.WaitGroup
		for range 20_000 {
			group.Go(func() { a.expectStatus(t, "scanner:first:password", http.StatusOK) })
		}
		for range 100 {
			group.Go(func() { a.expectStatus(t, "scanner:outdated", http.StatusUnauthorized) })
		}
		group.Wait()
		a.expectStatus(t, "scanner:first:password", http.StatusOK)
		a.expectStatus(t, "scanner:outdated", http.StatusUnauthorized)
		if count := a.hashCount.Load(); count != 2 {
			t.Errorf("hash count=%d, expected one per distinct password", count)
		}
	})
}

func TestWrongPasswordsAreThrottledPerSource(t *testing.T) {
	runWithAuthenticator(t, func(t *testing.T, a *testAuthenticator) {
		const failureDuration = (1 + failurePauseFactor) * simulatedHashDuration
		startTime := time.Now()
		var group sync.WaitGroup
		var overloadedCount atomic.Int64
		for i := range 100 {
			group.Go(func() {
				request := newRequest(2, "Authorization", encodeBasic(fmt.Sprint("scanner:wrong", i)))
				if getStatus(a.Authenticate(request, rest.RoleRead)) == http.StatusTooManyRequests {
					overloadedCount.Add(1)
				}
			})
		}
		synctest.Wait()
		a.expectStatus(t, "scanner:first:password", http.StatusOK)
		if elapsed := time.Since(startTime); elapsed > failureDuration+simulatedHashDuration {
			t.Errorf("another source waited for %v of simulated time", elapsed)
		}
		group.Wait()
		if elapsed := time.Since(startTime); overloadedCount.Load() != 100-maxWaitersPerSource || elapsed < (maxWaitersPerSource-1)*failureDuration {
			t.Errorf("overloaded count=%d after %v of simulated time", overloadedCount.Load(), elapsed)
		}
	})
}

func TestOpenAccessRefusesOtherOriginsAndHosts(t *testing.T) {
	access := OpenAccess{AdvertisedHost: "node.example"}
	for expected, headerLists := range map[int][][]string{
		http.StatusOK: {
			{"Host", "127.0.0.1:9200"}, {"Host", "[::1]:9200"}, {"Host", "[::1]"}, {"Host", "LOCALHOST"}, {"Host", "node.example:1"},
			{"Host", "localhost:9200", "Origin", "http://localhost:9200"}, {"Sec-Fetch-Site", "same-origin"}, {"Sec-Fetch-Site", "none"},
			{"Sec-Fetch-Site", "cross-site", "Sec-Fetch-Dest", "document"},
		},
		http.StatusForbidden: {
			{"Host", "other.example:9200", "Sec-Fetch-Site", "same-origin"}, {"Host", "127.0.0.1.other.example"},
			{"Host", "localhost:9200", "Origin", "http://localhost:3000"}, {"Origin", "null"},
			{"Sec-Fetch-Site", "cross-site"}, {"Sec-Fetch-Site", "same-site", "Sec-Fetch-Dest", "iframe"},
		},
	} {
		for _, headers := range headerLists {
			if status := getStatus(access.Authenticate(newRequest(1, headers...), rest.RoleRead)); status != expected {
				t.Errorf("headers=%q: status=%d, expected %d", headers, status, expected)
			}
		}
	}
}

func TestGrantsLimitRoleAndIndex(t *testing.T) {
	grants, err := ParseGrants([]string{"write:scans-*", "read:state", "admin:test*"})
	if err != nil {
		t.Fatal(err)
	}
	for index, expectedRoleCount := range map[string]int{"scans-1": 2, "state": 1, "state2": 0, "test": 3, "": 1, "*": 0} {
		for rank, role := range []rest.Role{rest.RoleRead, rest.RoleWrite, rest.RoleAdmin} {
			if isAllowed := (&principal{Grants: grants}).IsAllowed(role, index); isAllowed != (rank < expectedRoleCount) {
				t.Errorf("role=%s index=%q: isAllowed=%t", role, index, isAllowed)
			}
		}
	}
	for _, text := range []string{"", "read", "read:", "none:*", "READ:*", "read:a,b", "read:_all", "write:a:b", "create:a:", "create:a:b*", "create::b"} {
		if _, err := ParseGrants([]string{text}); err == nil {
			t.Errorf("grant %q was accepted", text)
		}
	}
}

func FuzzAuthenticate(f *testing.F) {
	for _, header := range []string{encodeBasic("scanner:first:password"), "basic  YTpi", "Bearer x", "Basic ====", encodeBasic(string(make([]byte, 140)))} {
		f.Add(header)
	}
	f.Fuzz(func(t *testing.T, header string) {
		runWithAuthenticator(t, func(t *testing.T, a *testAuthenticator) {
			request := newRequest(1, "Authorization", header)
			name, password, _ := (&http.Request{Header: http.Header{"Authorization": {header}}}).BasicAuth()
			_, err := a.Authenticate(request, rest.RoleRead)
			if name != "" && (err == nil) != (name == "scanner" && password == "first:password") {
				t.Errorf("name=%q password=%q: error=%v", name, password, err)
			}
		})
	})
}

func BenchmarkCachedAuthentication(b *testing.B) {
	a, request := newTestAuthenticator(), newRequest(1, "Authorization", encodeBasic("scanner:first:password"))
	b.ReportAllocs()
	for b.Loop() {
		if _, err := a.Authenticate(request, rest.RoleWrite); err != nil {
			b.Fatal(err)
		}
	}
}

func TestPasswordWithNULByteIsRefused(t *testing.T) {
	hash, err := bcrypt.GenerateFromPassword([]byte("abcdefgh"), bcrypt.MinCost)
	if err != nil {
		t.Fatal(err)
	}
	a := newTestAuthenticator()
	a.compareHash = bcrypt.CompareHashAndPassword
	a.setOnlyUser("reader", string(hash))
	a.expectStatus(t, "reader:abcdefgh\x00abcdefgh", http.StatusUnauthorized)
	a.expectStatus(t, "reader:abcdefgh", http.StatusOK)
	if _, err := computeSlowHash("a\x00a\x00a\x00a\x00a"); err == nil {
		t.Error("computeSlowHash accepted a password with NUL bytes")
	}
}

// The log of changes takes the user's name from net/http, which cannot parse these headers.
func TestNonstandardAuthorizationHeaderIsRefused(t *testing.T) {
	for _, header := range []string{"Ba\u017fic YTpi", "Basic YT\rpi", "Basic YT\npi"} {
		if credentials := decodeCredentials(make([]byte, maxCredentialsLength), []byte(header)); credentials != nil {
			t.Errorf("header=%q: credentials=%q, expected none", header, credentials)
		}
	}
}
