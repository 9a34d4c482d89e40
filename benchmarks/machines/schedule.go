package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"syncset/internal/timeutil"
	"syncset/internal/tools/devcluster"
)

const (
	indexName = "scans"
	// The machines agree on times through the documents of this index, each an announcement.
	coordinationPath = "/coordination"
	profilePath      = "/_syncset/debug/pprof/profile?seconds=8"
	pollInterval     = 500 * time.Millisecond
	// startDelay is the time between an announcement and the start that it announces.
	startDelay     = 3 * time.Second
	warmUpDuration = 15 * time.Second
	faultInterval  = 20 * time.Second
	backupLead     = 10 * time.Second
)

// phase is a part of the measured load. It lasts until the next one starts.
type phase struct {
	Name      string
	StartTime time.Time
}

// announcement starts a step, if it is the operator's, or ends one, if it is a generator's.
type announcement struct {
	StartTime        time.Time
	GeneratorIndices []int
	Phases           []phase
	// Latency is the p90 of the calibration, or the p99 of a trial.
	Latency time.Duration
}

// sendUntilAccepted repeats a request of the administrator until it succeeds or ctx ends.
func (m *machine) sendUntilAccepted(ctx context.Context, method, path string, request, result any) error {
	clusterClient := m.createClusterClient(15 * time.Second)
	defer clusterClient.Close()
	return timeutil.RetryUntilSuccess(ctx, pollInterval, func(ctx context.Context) error { return clusterClient.SendJSON(ctx, method, path, request, result) })
}

func (m *machine) publishAnnouncement(ctx context.Context, id string, value announcement) error {
	return m.sendUntilAccepted(ctx, http.MethodPut, coordinationPath+"/_doc/"+id, value, nil)
}

func (m *machine) waitForAnnouncement(ctx context.Context, id string) (announcement, error) {
	var document struct {
		Source announcement `json:"_source"`
	}
	err := m.sendUntilAccepted(ctx, http.MethodGet, coordinationPath+"/_doc/"+id, nil, &document)
	return document.Source, err
}

// planPhases returns the phases from startTime on, and a last element named "end".
func (m *machine) planPhases(startTime time.Time) (phases []phase) {
	addPhase := func(name string, duration time.Duration) {
		phases, startTime = append(phases, phase{name, startTime}), startTime.Add(duration)
	}
	addPhase("steady", m.steadyDuration)
	for _, name := range m.faults {
		addPhase(name, faultInterval)
	}
	if m.outageDuration > 0 {
		addPhase("backup", backupLead)
		addPhase("outage", m.outageDuration)
		addPhase("recovery", m.recoveryTimeout)
	}
	addPhase("end", 0)
	return phases
}

// writeSchedule prints the name and Unix time of each phase, and stores them for the scripts and the report.
func (m *machine) writeSchedule(ctx context.Context) error {
	load, err := m.waitForAnnouncement(ctx, "load")
	if err != nil {
		return err
	}
	var text []byte
	for _, phase := range load.Phases {
		text = fmt.Appendln(text, phase.Name, phase.StartTime.Unix())
	}
	fmt.Print(string(text))
	go m.recordProfiles(ctx, load)
	if m.nodes.containsIndex(m.index) && m.fillGigabytes > 0 {
		var tables devcluster.ColdTables
		if err := tables.AddNode(m.getNodeDirectory()); err != nil {
			return err
		}
		go func() { _ = logFailure("eviction", tables.EvictPeriodically(ctx)) }()
	}
	return os.WriteFile(filepath.Join(m.outputDirectory, "schedule"), text, 0o644)
}
