// Package testutil has the assertions that the tests of several packages share.
package testutil

import (
	"os"
	"strings"
	"testing"
	"time"
)

// waitTimeout allows for a heavily loaded machine.
const waitTimeout = TimeoutFactor * 20 * time.Second

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// WaitUntil polls condition, and ends the test if it does not hold within waitTimeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %s waiting until %s", waitTimeout, description)
		}
	}
}

// SkipUnlessLong skips a test that takes too long for the default suite. CI sets SYNCSET_LONG_TESTS.
func SkipUnlessLong(t testing.TB) {
	t.Helper()
	if os.Getenv("SYNCSET_LONG_TESTS") == "" {
		t.Skip("set SYNCSET_LONG_TESTS=1 to run this test")
	}
}

// SkipUnlessTimed skips a test whose time limits or default timeouts need a machine that runs no other
// test. CI sets SYNCSET_TIMED_TESTS in a step that runs alone, and selects the tests by the prefix TestTimed.
func SkipUnlessTimed(t testing.TB) {
	t.Helper()
	if !strings.HasPrefix(t.Name(), "TestTimed") {
		t.Fatalf("the name %s lacks the prefix TestTimed, so CI would not run the test", t.Name())
	} else if os.Getenv("SYNCSET_TIMED_TESTS") == "" {
		t.Skip("set SYNCSET_TIMED_TESTS=1 to run this test")
	}
}
