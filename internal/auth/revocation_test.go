package auth

import (
	"fmt"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
)

const revokedScannerCount = 600

// setFleet stores the user "admin", and each scanner for which getHash returns a hash.
func (a *testAuthenticator) setFleet(getHash func(number int) []byte) {
	users := map[string]*protocol.User{
		"admin": {Name: "admin", PasswordHash: []byte("admin-password"), Grants: []*protocol.Grant{{Role: "admin", IndexPattern: "*"}}},
	}
	for number := range revokedScannerCount {
		if name, hash := fmt.Sprint("scanner", number), getHash(number); hash != nil {
			users[name] = &protocol.User{Name: name, PasswordHash: hash}
		}
	}
	a.state.Store(&cluster.State{Users: users})
}

func TestRevokedScannersGet401WithoutBcrypt(t *testing.T) {
	runWithAuthenticator(t, func(t *testing.T, a *testAuthenticator) {
		a.setFleet(func(number int) []byte {
			if number%2 == 0 {
				return nil
			}
			hash := computeFastHash(fmt.Append(nil, "scanner", number, ":", GeneratePassword()))
			return hash[:]
		})
		var group sync.WaitGroup
		for number := range revokedScannerCount {
			for _, password := range []string{GeneratePassword(), "chosen-password"} {
				group.Go(func() { a.expectStatus(t, fmt.Sprint("scanner", number, ":", password), http.StatusUnauthorized) })
			}
		}
		synctest.Wait()
		a.expectStatus(t, "admin:admin-password", http.StatusOK)
		group.Wait()
		if hashCount := a.hashCount.Load(); hashCount != 1 {
			t.Errorf("hashCount=%d, expected only the administrator's comparison", hashCount)
		}
	})
}

func TestAdministratorLogsInWhileOtherComparisonsAreQueued(t *testing.T) {
	for _, sourceCount := range []int{1, maxSourceCount} {
		runWithAuthenticator(t, func(t *testing.T, a *testAuthenticator) {
			a.setFleet(func(int) []byte { return []byte("new-password") })
			var group sync.WaitGroup
			for number := range revokedScannerCount {
				group.Go(func() {
					request := newRequest(byte(1+number%sourceCount), "Authorization", encodeBasic(fmt.Sprint("scanner", number, ":old-password")))
					if getStatus(a.Authenticate(request, rest.RoleRead)) == http.StatusOK {
						t.Errorf("scanner%d logged in with a revoked password", number)
					}
				})
			}
			synctest.Wait()
			a.expectStatus(t, "admin:admin-password", http.StatusOK)
			if hashCount := a.hashCount.Load(); hashCount != 2 {
				t.Errorf("sourceCount=%d: hashCount=%d, expected the administrator's comparison and one other", sourceCount, hashCount)
			}
			group.Wait()
		})
	}
}

func TestAdministratorLogsInWhileOtherAddressesSendWrongPasswords(t *testing.T) {
	const sourceCount = maxSourceCount + 50
	for hasFailedBefore, maxHashCount := range map[bool]int64{false: 2, true: sourceCount + 2} {
		runWithAuthenticator(t, func(t *testing.T, a *testAuthenticator) {
			a.setFleet(func(int) []byte { return nil })
			var group sync.WaitGroup
			for number := range sourceCount {
				group.Go(func() {
					for round := range 3 {
						request := newRequest(0, "Authorization", encodeBasic(fmt.Sprint("admin:wrong", number, "-", round)))
						request.SetRemoteAddr(&net.TCPAddr{IP: net.IPv4(127, 1, byte(number>>8), byte(number))})
						_, _ = a.Authenticate(request, rest.RoleRead)
					}
				})
			}
			synctest.Wait()
			if hasFailedBefore {
				a.expectStatus(t, "admin:mistyped", http.StatusUnauthorized)
			}
			a.hashCount.Store(0)
			a.expectStatus(t, "admin:admin-password", http.StatusOK)
			if hashCount := a.hashCount.Load(); hashCount > maxHashCount {
				t.Errorf("hasFailedBefore=%t: hashCount=%d, expected at most %d", hasFailedBefore, hashCount, maxHashCount)
			}
			group.Wait()
			time.Sleep(maxFailurePause)
			synctest.Wait()
			if count := len(a.administratorScheduler.sources); count != 0 {
				t.Errorf("%d sources remain queued, expected none", count)
			}
		})
	}
}

func TestRepeatedRejectionsShareOneRefresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var refreshCount atomic.Int64
		a := newTestAuthenticator()
		a.refreshState = func() { refreshCount.Add(1) }
		a.expectStatus(t, "deleted:password", http.StatusUnauthorized)
		var requests sync.WaitGroup
		for range 600 {
			requests.Go(func() { a.expectStatus(t, "deleted:password", http.StatusUnauthorized) })
		}
		if requests.Wait(); refreshCount.Load() != 2 {
			t.Errorf("refreshCount=%d, expected one for the first request and one for all others", refreshCount.Load())
		}
	})
}

func TestRefusedPasswordWorksOnALaggingNodeOnceItIsSet(t *testing.T) {
	a := newTestAuthenticator()
	a.expectStatus(t, "added:password", http.StatusUnauthorized)
	a.refreshState = func() { a.setOnlyUser("added", "password") }
	a.expectStatus(t, "added:password", http.StatusOK)
}
