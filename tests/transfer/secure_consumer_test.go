package transfer

import (
	"net/http"
	"net/url"
	"testing"

	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

func TestDocumentedConsumerReadsASecureCluster(t *testing.T) {
	const password = "a long p@ss:word/%"
	skipWithoutConsumerPrograms(t)
	options := testcluster.Prepare(t, devcluster.Options{NodeCount: 1, RackCount: 1, ControllerCount: 1})
	testutil.RequireNoError(t, options.EnableSecurity())
	f := &consumerFixture{Cluster: testcluster.Start(t, options), t: t, directory: t.TempDir()}
	f.RequireStatus(http.StatusOK, http.MethodPut, "/_syncset/users/billing", `{"password":"`+password+`","grants":["read:scans"]}`)
	f.RequireIndex("scans", 2, 0)
	f.writeArchive(3)
	nodeURL, err := url.Parse(f.GetNodes()[0].URL)
	f.RequireNoError(err)
	nodeURL.User = url.UserPassword("billing", password)
	startKillable(t, f.newConsumers("0-1", "URL="+nodeURL.String(), "SSL_CERT_FILE="+options.Client.CAFile)[0])
	waitForText(t, "archive|3\n", f.queryInvoices)
}
