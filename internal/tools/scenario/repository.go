package scenario

import (
	"context"
	"net/http"
	"os"
	"path/filepath"

	"syncset/internal/tools/client"
)

const repositoryName = "backups"

// addRepositoryPath creates a directory for snapshots beside the processes' directories, and lets the nodes use it.
func (o *Options) addRepositoryPath() error {
	repositoryPath, err := filepath.Abs(filepath.Join(o.Cluster.DataDirectory, "repository"))
	if err != nil {
		return err
	}
	o.Cluster.NodeFlags = append(o.Cluster.NodeFlags, "--repository-path="+repositoryPath)
	return os.MkdirAll(repositoryPath, 0o700)
}

func registerRepository(ctx context.Context, nodeClient *client.Client) error {
	repository := map[string]any{"type": "fs", "settings": map[string]string{"location": repositoryName}}
	return nodeClient.SendJSON(ctx, http.MethodPut, "/_snapshot/"+repositoryName, repository, nil)
}
