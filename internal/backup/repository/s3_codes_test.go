package repository

import (
	"errors"
	"net/http"
	"testing"

	"github.com/minio/minio-go/v7"
)

func TestThrottlingWithStatus400IsAnOutage(t *testing.T) {
	for code, isOutage := range map[string]bool{
		"Throttling": true, "ThrottlingException": true, "RequestLimitExceeded": true, "RequestThrottled": true,
		"ExpiredTokenException": true, "SlowDownWrite": true, "InvalidArgument": false,
	} {
		if err := classifyS3Error(minio.ErrorResponse{StatusCode: http.StatusBadRequest, Code: code}); errors.Is(err, ErrUnavailable) != isOutage {
			t.Errorf("code=%s: error is %v, expected isOutage=%t", code, err, isOutage)
		}
	}
}
