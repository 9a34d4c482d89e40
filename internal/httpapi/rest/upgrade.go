package rest

import "syncset/internal/core/cluster"

// RequireVersion returns nil if state allows the features of version. Otherwise it returns a 400 that names
// feature and the command that enables it.
func RequireVersion(state *cluster.State, version uint32, feature string) error {
	if state.HasVersion(version) {
		return nil
	}
	return NewArgumentError("%s", cluster.DescribeMissingVersion(version, feature))
}
