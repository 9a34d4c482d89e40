package cluster

import (
	"fmt"

	"syncset/internal/core/protocol"
)

const (
	// SettingDeletionProtection is a name in IndexSettings.other_settings. Its value is "true" or "false".
	SettingDeletionProtection = "index.deletion_protection"
)

func (s *State) isProtected(index *protocol.Index) bool {
	return !s.isReplayBefore(Version3) && index.Settings.GetOtherSettings()[SettingDeletionProtection] == "true"
}

// CheckDeletion returns an error if index.deletion_protection forbids deleting index.
func (s *State) CheckDeletion(index *protocol.Index) error {
	if s.isProtected(index) {
		return newProtectionError(index, "be deleted")
	}
	return nil
}

// CheckRetentionChange returns an error if settings would expire documents of a protected index sooner. The
// protection in settings is ignored, so the request that ends it cannot also shorten the retention.
func (s *State) CheckRetentionChange(index *protocol.Index, settings *protocol.IndexSettings) error {
	current, requested := index.Settings.GetRetentionNs(), settings.GetRetentionNs()
	if s.isProtected(index) && requested != 0 && (current == 0 || requested < current) {
		return newProtectionError(index, "get a shorter [index.retention]")
	}
	return nil
}

func newProtectionError(index *protocol.Index, action string) error {
	return fmt.Errorf("index [%s] cannot %s while [%s] is [true]; set that to [false] in a separate request", index.Name, action, SettingDeletionProtection)
}
