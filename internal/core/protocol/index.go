package protocol

import "time"

// GetRetention returns the index's index.retention, or zero if its documents never expire. x may be nil.
func (x *Index) GetRetention() time.Duration {
	return time.Duration(x.GetSettings().GetRetentionNs())
}

// IndexedFieldsSetting is the key in IndexSettings.OtherSettings that lists the secondary indexes.
const IndexedFieldsSetting = "index.indexed_fields"
