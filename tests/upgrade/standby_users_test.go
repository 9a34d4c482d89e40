package upgrade

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"syncset/internal/auth"
	"syncset/internal/testutil"
	"syncset/internal/tools/client"
	"syncset/internal/tools/devcluster"
	"syncset/tests/testcluster"
)

type secureSite struct {
	*testcluster.Cluster
	login client.Options
}

func startSecureSite(t *testing.T, executable string) secureSite {
	options := testcluster.Prepare(t, devcluster.Options{Executable: executable, NodeCount: 1, ControllerCount: 1})
	testutil.RequireNoError(t, options.EnableSecurity())
	return secureSite{testcluster.Start(t, options), options.Client}
}

func (s secureSite) listLoginFlags(prefix string) []string {
	return []string{prefix + "user=" + s.login.Username, prefix + "password=" + s.login.Password, prefix + "ca-file=" + s.login.CAFile}
}

func (s secureSite) setPassword(name string) (password string) {
	password = auth.GeneratePassword()
	s.RequireStatus(http.StatusOK, http.MethodPut, "/_syncset/users/"+name, fmt.Sprintf(`{"password":%q,"grants":["read:scans"]}`, password))
	return password
}

func (s secureSite) waitForLoginStatus(t *testing.T, name, password string, expectedStatus int) {
	t.Helper()
	userClient, err := client.New(client.Options{URLs: []string{s.GetNodes()[0].URL}, Username: name, Password: password, CAFile: s.login.CAFile})
	s.RequireNoError(err)
	defer userClient.Close()
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		response, err := userClient.Send(ctx, http.MethodGet, "/", nil)
		if err == nil && response.StatusCode != expectedStatus {
			return fmt.Errorf("the login of %s has status %d, expected %d", name, response.StatusCode, expectedStatus)
		}
		return err
	})
}

func startUserReplicator(t *testing.T, executable string, from, to secureSite) *devcluster.Process {
	command := slices.Concat([]string{executable, "replicate", "--index=scans", "--from", from.GetNodes()[0].URL, "--to", to.GetNodes()[0].URL}, from.listLoginFlags("--from-"), to.listLoginFlags("--to-"))
	replicator := devcluster.NewProcess(devcluster.Spec{Name: "replicator"}, command, filepath.Join(t.TempDir(), "log"))
	testutil.RequireNoError(t, replicator.Start())
	t.Cleanup(replicator.Kill)
	return replicator
}

// The replicator of the previous release runs through all steps.
func TestUsersAreReplicatedWhileTheSitesAreUpgradedOneByOne(t *testing.T) {
	t.Parallel()
	for name, isSourceFirst := range map[string]bool{"source first": true, "standby first": false} {
		t.Run(name, func(t *testing.T) {
			previous, latest := buildReleases(t)
			east, west := startSecureSite(t, previous), startSecureSite(t, previous)
			east.RequireIndex("scans", 1, 0)
			passwords := map[string]string{}
			for _, name := range []string{"unchanged", "revoked-after-failover", "rotated", "deleted-0", "deleted-1", "deleted-2", "deleted-3", "deleted-4"} {
				passwords[name] = east.setPassword(name)
			}
			replicator, stepCount := startUserReplicator(t, previous, east, west), 0
			requireReplication := func() {
				oldPassword, deletedName := passwords["rotated"], fmt.Sprint("deleted-", stepCount)
				west.waitForLoginStatus(t, deletedName, passwords[deletedName], http.StatusOK)
				east.RequireStatus(http.StatusOK, http.MethodDelete, "/_syncset/users/"+deletedName, "")
				passwords["rotated"], stepCount = east.setPassword("rotated"), stepCount+1
				west.waitForLoginStatus(t, "rotated", passwords["rotated"], http.StatusOK)
				west.waitForLoginStatus(t, "rotated", oldPassword, http.StatusUnauthorized)
				west.waitForLoginStatus(t, deletedName, passwords[deletedName], http.StatusUnauthorized)
			}
			requireReplication()
			sites := []secureSite{west, east}
			if isSourceFirst {
				slices.Reverse(sites)
			}
			for _, site := range sites {
				restartProcesses(site.Cluster, latest, site.GetProcesses())
				site.RequireGreen()
				requireReplication()
				finalizeUpgrade(t, latest, site.GetNodes()[0], site.listLoginFlags("--")...)
				requireReplication()
			}

			replicator.Kill()
			west.RequireStatus(http.StatusOK, http.MethodPost, "/_syncset/standby/scans/_promote", "")
			west.RequireStatus(http.StatusOK, http.MethodDelete, "/_syncset/users/revoked-after-failover", "")
			east.RequireStatus(http.StatusOK, http.MethodDelete, "/scans", "")
			startUserReplicator(t, latest, west, east)
			east.waitForLoginStatus(t, "revoked-after-failover", passwords["revoked-after-failover"], http.StatusUnauthorized)
			for _, site := range sites {
				site.waitForLoginStatus(t, "unchanged", passwords["unchanged"], http.StatusOK)
				site.waitForLoginStatus(t, "rotated", passwords["rotated"], http.StatusOK)
			}
		})
	}
}

func TestTailOfAFinalizedSourceReachesASiteOfThePreviousRelease(t *testing.T) {
	previous, latest := buildReleases(t)
	east, west := startSecureSite(t, latest), startSecureSite(t, previous)
	east.RequireIndex("scans", 1, 0)
	east.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/replicated?version=5&version_type=external", "{}")
	replicator := startUserReplicator(t, latest, east, west)
	testcluster.WaitUntil(t, func(ctx context.Context) error {
		response, err := west.RequireClient().Send(ctx, http.MethodPost, "/_syncset/standby/scans/_promote", nil)
		if err != nil {
			return err
		}
		return response.CheckStatus()
	})
	replicator.Kill()
	east.RequireStatus(http.StatusCreated, http.MethodPut, "/scans/_doc/unsent?version=5&version_type=external", "{}")
	output, err := testcluster.RunCommand(t, slices.Concat([]string{
		"replicate", "--recover-tail", "--index=scans", "--from", east.GetNodes()[0].URL, "--to", west.GetNodes()[0].URL, "--conflict-file", filepath.Join(t.TempDir(), "conflicts.jsonl"),
	}, east.listLoginFlags("--from-"), west.listLoginFlags("--to-"))...)
	if err != nil || !strings.Contains(output, "1 applied") {
		t.Errorf("the recovery prints %q with the error %v, expected 1 applied", output, err)
	}
}
