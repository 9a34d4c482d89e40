package repository

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"syncset/internal/core/protocol"
)

const (
	typeDirectory = "fs"
	typeS3        = "s3"
	// defaultBytesPerSecond applies to each node. journal/backup.md has its effect on latency.
	defaultBytesPerSecond = 128 << 20
)

// Settings are the parsed settings of a repository.
type Settings struct {
	// Location is a directory, or the key prefix in Bucket.
	Location, Bucket string
	IsReadOnly       bool
	// The rates are in bytes per second and node. Zero means no limit.
	UploadRate, DownloadRate uint64
	// IsEncrypted requests server-side encryption, with the key KMSKeyID unless that is empty.
	IsEncrypted            bool
	KMSKeyID, StorageClass string
}

// storageClasses are those whose objects can be read without first being restored from an archive.
var storageClasses = []string{"standard", "reduced_redundancy", "standard_ia", "onezone_ia", "intelligent_tiering", "glacier_ir"}

// ParseSettings refuses any setting that it does not know, such as an endpoint or a credential.
func ParseSettings(definition *protocol.Repository) (Settings, error) {
	s := Settings{UploadRate: defaultBytesPerSecond, DownloadRate: defaultBytesPerSecond}
	isS3 := definition.GetType() == typeS3
	if !isS3 && definition.GetType() != typeDirectory {
		return s, fmt.Errorf("type is [%s], expected [%s] or [%s]", definition.GetType(), typeDirectory, typeS3)
	}
	for _, name := range slices.Sorted(maps.Keys(definition.Settings)) {
		var err error
		switch value := definition.Settings[name]; {
		case name == "location" && !isS3:
			s.Location = value
		case name == "base_path" && isS3:
			if s.Location = strings.Trim(value, "/"); s.Location != "" && !fs.ValidPath(s.Location) {
				err = errors.New("expected a path without empty, [.] or [..] segments")
			}
		case name == "bucket" && isS3:
			s.Bucket = value
		case name == "server_side_encryption" && isS3:
			s.IsEncrypted, err = strconv.ParseBool(value)
		case name == "server_side_encryption_kms_key_id" && isS3:
			s.KMSKeyID = value
			if strings.ContainsFunc(value, func(r rune) bool { return r <= ' ' || r > '~' }) {
				err = errors.New("expected the id, alias or ARN of a key")
			}
		case name == "storage_class" && isS3:
			s.StorageClass = strings.ToUpper(value)
			if !slices.Contains(storageClasses, strings.ToLower(value)) {
				err = fmt.Errorf("value is [%s], expected one of %s; a snapshot cannot be read from an archive class", value, storageClasses)
			}
		case name == "readonly":
			s.IsReadOnly, err = strconv.ParseBool(value)
		case name == protocol.SettingSnapshotRate:
			s.UploadRate, err = parseByteSize(value)
		case name == protocol.SettingRestoreRate:
			s.DownloadRate, err = parseByteSize(value)
		case name == "compress" || name == "chunk_size" || name == "client" && value == "default":
			// Data is always compressed, and divided into parts.
		default:
			err = errors.New("it is not supported; S3 endpoints and credentials come from the --s3-* flags of each node")
		}
		if err != nil {
			return s, fmt.Errorf("setting [%s]: %w", name, err)
		}
	}
	switch {
	case isS3 && s.Bucket == "":
		return s, errors.New("setting [bucket] is missing")
	case s.KMSKeyID != "" && !s.IsEncrypted:
		return s, errors.New("setting [server_side_encryption_kms_key_id] needs [server_side_encryption] to be true")
	case !isS3 && s.Location == "":
		return s, errors.New("setting [location] is missing")
	}
	return s, nil
}

var binaryUnits = strings.NewReplacer("kb", "kib", "mb", "mib", "gb", "gib", "tb", "tib")

// parseByteSize parses OpenSearch's sizes, in which 1kb is 1024 bytes.
func parseByteSize(text string) (uint64, error) {
	size, err := humanize.ParseBytes(binaryUnits.Replace(strings.ToLower(text)))
	if err != nil {
		return 0, fmt.Errorf("value is [%s], expected a size such as 40mb", text)
	}
	return size, nil
}
