package deployment

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"syncset/internal/httpapi/apitest"
	"syncset/internal/testutil"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

const (
	historyScanCount = 200_000
	scannerCount     = 4
	parcelsPerWriter = 50
)

var shellBlockPattern = regexp.MustCompile("(?s)```sh\n(.*?)```")

// migrationPhase says where the application writes and reads.
type migrationPhase struct {
	writeClients []*apitest.Client
	readClient   *apitest.Client
}

// guideBlocks are the shell blocks of docs/migration.md.
type guideBlocks struct {
	backfillBlock, compareBlock, writeBlockBlock, rollbackBlock string
}

// migration runs the shell blocks of docs/migration.md while scanners write.
type migration struct {
	t                *testing.T
	index, directory string
	environment      []string
	source, target   *apitest.Client
	guideBlocks
	// phaseMutex lets setPhase wait for the writes of the previous phase, as a deployment does.
	phaseMutex sync.RWMutex
	phase      migrationPhase
	scanCount  atomic.Int64
}

func (m *migration) setPhase(readClient *apitest.Client, writeClients ...*apitest.Client) {
	m.phaseMutex.Lock()
	m.phase = migrationPhase{writeClients, readClient}
	m.phaseMutex.Unlock()
	for target := m.scanCount.Load() + 200; m.scanCount.Load() < target && !m.t.Failed(); {
		time.Sleep(10 * time.Millisecond)
	}
}

// writeScan stores a scan and its state, and requires tracking to show that state at once.
func (m *migration) writeScan(scanner int, number int64) {
	m.phaseMutex.RLock()
	defer m.phaseMutex.RUnlock()
	parcel := fmt.Sprintf("P%d-%d", scanner, number%parcelsPerWriter)
	body := fmt.Sprintf(`{"create":{"_id":"live-%d"}}`+"\n{}\n"+`{"index":{"_id":"state-%s","version":%d,"version_type":"external"}}`+"\n"+`{"number":%d}`+"\n",
		number*scannerCount+int64(scanner), parcel, deliveredVersion+number, number)
	for _, client := range m.phase.writeClients {
		response := client.Send("POST /"+m.index+"/_bulk?routing="+parcel, body)
		// A copy between the clusters can overtake the second of the dual writes.
		if statuses := strings.ReplaceAll(response.GetField("items.#.*.status").Raw, "409", "201"); statuses != "[201,201]" && statuses != "[201,200]" {
			m.t.Errorf("the scan was not stored: %s", response.Body)
		}
	}
	if response := m.phase.readClient.Send("GET /"+m.index+"/_doc/state-"+parcel+"?routing="+parcel, ""); response.GetField("_source.number").Int() != number {
		m.t.Errorf("tracking shows %s, expected number %d", response.Body, number)
	}
	m.scanCount.Add(1)
}

func (m *migration) newCommand(block string) *exec.Cmd {
	command := exec.CommandContext(m.t.Context(), "sh", "-ec", block)
	command.Dir, command.Env, command.SysProcAttr = m.directory, m.environment, &syscall.SysProcAttr{Setpgid: true}
	return command
}

func (m *migration) runBlock(block string, expectsSuccess bool) string {
	m.t.Helper()
	output, err := m.newCommand(block).CombinedOutput()
	if (err == nil) != expectsSuccess {
		m.t.Fatalf("%s\nerror=%v, output: %.2000s", block, err, output)
	}
	return string(output)
}

// interruptBlock kills the block's processes once an export has saved a cursor.
func (m *migration) interruptBlock(block string) {
	command := m.newCommand(block)
	testutil.RequireNoError(m.t, command.Start())
	for paths, deadline := []string(nil), time.Now().Add(testcluster.WaitTimeout); len(paths) == 0 && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		paths, _ = filepath.Glob(filepath.Join(m.directory, "*.cursor"))
	}
	testutil.RequireNoError(m.t, syscall.Kill(-command.Process.Pid, syscall.SIGKILL))
	_ = command.Wait() // It reports the signal.
}

// startMigration skips the test unless $SYNCSET_OPENSEARCH_URL names a disposable OpenSearch.
func startMigration(t *testing.T, options devcluster.Options) *migration {
	sourceURL := os.Getenv("SYNCSET_OPENSEARCH_URL")
	if sourceURL == "" {
		t.Skip("set SYNCSET_OPENSEARCH_URL to a disposable OpenSearch to run this test")
	}
	page, err := os.ReadFile("../../docs/migration.md")
	testutil.RequireNoError(t, err)
	blocks := shellBlockPattern.FindAllStringSubmatch(string(page), -1)
	if len(blocks) != 5 {
		t.Fatalf("the guide has %d shell blocks, expected 5", len(blocks))
	}
	options.ControllerCount = 1
	targetURL, binaryDirectory := testcluster.Start(t, options).GetNodes()[0].URL, t.TempDir()
	testutil.RequireNoError(t, os.Symlink(testcluster.GetExecutable(t), filepath.Join(binaryDirectory, "syncset")))
	m := &migration{
		t: t, source: apitest.NewClient(t, sourceURL), target: apitest.NewClient(t, targetURL),
		guideBlocks: guideBlocks{blocks[1][1], blocks[2][1], blocks[3][1], blocks[4][1]},
		environment: []string{"PATH=" + binaryDirectory + ":" + os.Getenv("PATH"), "OPENSEARCH_URL=" + sourceURL, "SYNCSET_URL=" + targetURL, "SLICES=8", "PROCESSES=4"},
	}
	return m.forNewIndex(t)
}

// forNewIndex returns a migration between the same clusters. Indices whose names start with its index are deleted after the test.
func (m *migration) forNewIndex(t *testing.T) *migration {
	index := "migration-" + strings.ToLower(rand.Text())
	source := apitest.NewClient(t, m.source.URL)
	t.Cleanup(func() { source.RequireStatus(200, "DELETE /"+index+"*", "") })
	return &migration{
		t: t, index: index, directory: t.TempDir(), environment: append(slices.Clip(m.environment), "INDEX="+index),
		source: source, target: apitest.NewClient(t, m.target.URL), guideBlocks: m.guideBlocks,
	}
}

// TestMigrationGuideUnderLoad runs docs/migration.md as written.
func TestMigrationGuideUnderLoad(t *testing.T) {
	t.Parallel()
	m := startMigration(t, devcluster.Options{})
	source, target := m.source, m.target
	backfill, compare, block, copyBack := m.backfillBlock, m.compareBlock, m.writeBlockBlock, m.rollbackBlock
	source.RequireStatus(200, "PUT /"+m.index, `{"settings":{"number_of_shards":3,"number_of_replicas":0},"mappings":{"enabled":false,"_routing":{"required":true}}}`)
	target.RequireStatus(200, "PUT /"+m.index, `{"settings":{"number_of_shards":7},"mappings":{"_routing":{"required":true}}}`)
	for first := 0; first < historyScanCount; first += 10_000 {
		var body []byte
		for number := first; number < first+10_000; number++ {
			body = fmt.Appendf(body, `{"create":{"_id":"scan-%d","routing":"H%d"}}`+"\n"+`{"number": %[1]d}`+"\n", number, number/20)
		}
		source.RequireStatus(200, "POST /"+m.index+"/_bulk", string(body))
	}

	var scanners sync.WaitGroup
	var isStopped atomic.Bool
	m.phase = migrationPhase{[]*apitest.Client{source}, source}
	for scanner := range scannerCount {
		scanners.Go(func() {
			for number := int64(1); !isStopped.Load() && !t.Failed(); number++ {
				m.writeScan(scanner, number)
			}
		})
	}
	defer scanners.Wait()
	defer isStopped.Store(true)

	m.setPhase(source, source)
	m.setPhase(source, source, target)
	m.interruptBlock(backfill)
	assertContains(t, m.runBlock(compare, false), "missing_in_syncset")
	m.runBlock(backfill, true)
	m.runBlock(compare, true)
	m.setPhase(target, source, target)
	m.setPhase(target, target)
	m.runBlock(block, true)
	source.RequireStatus(403, "PUT /"+m.index+"/_doc/forgotten?routing=P1", "{}")
	target.RequireStatus(200, "DELETE /"+m.index+"/_doc/scan-0?routing=H0", "")
	differences := m.runBlock(compare, false)
	assertContains(t, differences, "missing_in_opensearch")
	assertContains(t, differences, `{"difference":"missing_in_syncset","_id":"scan-0","_routing":"H0","opensearch_version":1}`)

	m.runBlock(copyBack, true)
	m.setPhase(target, target, source)
	m.runBlock(copyBack, true)
	m.runBlock(compare, true)
	m.setPhase(source, target, source)
	t.Logf("%d scans were written and tracked during the migration", m.scanCount.Load())
}
