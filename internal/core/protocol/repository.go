package protocol

// FindTask returns the running snapshot with this id, or nil. r may be nil.
func (r *Repository) FindTask(snapshotID string) *SnapshotTask {
	for _, task := range r.GetTasks() {
		if task.SnapshotId == snapshotID {
			return task
		}
	}
	return nil
}

// CopyLocation returns the repository without its tasks.
func (r *Repository) CopyLocation() *Repository {
	return &Repository{Name: r.Name, Type: r.Type, Settings: r.Settings}
}

// NewRepositoryChange returns the request that replaces expected. Either argument may be nil.
func NewRepositoryChange(expected, replacement *Repository) *AdminRequest {
	return &AdminRequest{Operation: &AdminRequest_ChangeRepository{ChangeRepository: &RepositoryChange{Expected: expected, Replacement: replacement}}}
}
