package backup

import (
	"syncset/internal/channels"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
)

// An upload that has captured its copy continues after the primary has moved, because the successor has other files
// and would start again. The successor does not rely on that, and the first manifest counts.

// runningUpload is a value of Service.runningUploads.
type runningUpload struct {
	repositoryName string
	shardID        protocol.ShardID
}

// registerUpload keeps the copy's job from being canceled for a handoff until unregister is called.
func (j snapshotJob) registerUpload(shardID protocol.ShardID, copyID protocol.CopyID) (unregister func()) {
	key, upload := jobKey{name: j.snapshotID, copyID: copyID}, &runningUpload{j.definition.Name, shardID}
	j.runningUploads.Store(key, upload)
	return func() {
		j.runningUploads.CompareAndDelete(key, upload)
		if !isPrimaryCopy(j.Node.GetState(), shardID, copyID) {
			channels.SendSignal(j.uploadEnded)
		}
	}
}

// isUploadRunning reports whether the job has a registered upload of a shard and a snapshot that state still lists.
func (s *Service) isUploadRunning(state *cluster.State, key jobKey) bool {
	value, _ := s.runningUploads.Load(key)
	upload, exists := value.(*runningUpload)
	return exists && state != nil && state.GetShard(upload.shardID) != nil && state.Repositories[upload.repositoryName].FindTask(key.name) != nil
}

func isPrimaryCopy(state *cluster.State, shardID protocol.ShardID, copyID protocol.CopyID) bool {
	return state.GetShard(shardID).ResolveHandoff().GetPrimaryCopyId() == copyID
}
