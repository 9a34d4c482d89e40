package certificates

import (
	"testing"
	"testing/synctest"
	"time"

	"syncset/internal/testutil"
)

func TestExpiryTimeIncludesTheAuthority(t *testing.T) {
	for validity, expected := range map[time.Duration]time.Duration{time.Hour: time.Hour, 2 * authorityValidity: authorityValidity} {
		synctest.Test(t, func(t *testing.T) {
			directory := t.TempDir()
			testutil.RequireNoError(t, CreateMemberDirectory(t.TempDir(), directory, []string{"localhost"}, validity))
			config, err := LoadMemberDirectory(directory)
			testutil.RequireNoError(t, err)
			if remaining := time.Until(GetExpiryTime(config)); remaining != expected {
				t.Errorf("validity=%v: the certificate expires in %v, expected %v", validity, remaining, expected)
			}
			time.Sleep(expected + time.Hour)
			if remaining := time.Until(GetExpiryTime(config)); remaining != -time.Hour {
				t.Errorf("validity=%v: the expired certificate expires in %v, expected -1h", validity, remaining)
			}
		})
	}
}
