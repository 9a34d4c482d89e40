package wire

import (
	"strings"
	"testing"
	"time"
)

func TestExpiredCertificateIsAControllerProblem(t *testing.T) {
	now := time.Now().Unix()
	for expiryTime, isExpired := range map[int64]bool{0: false, now + 3600: false, now - 2: true} {
		info := StatusResult{Status: &ControllerStatus{CertificateExpiryTime: expiryTime}}.BuildInfo(&Member{})
		if strings.Contains(info.Problem, "expired") != isExpired {
			t.Errorf("expiryTime=%d at %d: problem=%q, expected isExpired=%t", expiryTime, now, info.Problem, isExpired)
		}
	}
}
