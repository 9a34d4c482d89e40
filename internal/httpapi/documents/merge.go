package documents

import (
	"bytes"
	"fmt"
	"slices"

	"syncset/internal/core/lineage"
	"syncset/internal/core/protocol"
	"syncset/internal/core/recordmerge"
	"syncset/internal/httpapi/jsonvalue"
	"syncset/internal/httpapi/rest"
)

const (
	mergeVersionType = "merge"
	// The values of a line's _version_type.
	InternalVersionType = "internal"
	ExternalVersionType = "external"
	// SupersededErrorType answers a merge if the shard has or had its record, or a later one of the same history.
	SupersededErrorType = "superseded_record_exception"
)

// mergeOptions are the parameters of version_type=merge.
type mergeOptions struct {
	origin protocol.Origin
	// originVersionType is empty if the size of the version tells whether it is external.
	originVersionType                                                               string
	storesMissing, prefersHigherVersion, keepsExisting, checksRecord, requiresProof bool
}

// mergeParameters are the names that mergeOptions.setOption knows.
var mergeParameters = []string{"origin", "origin_version_type", "store_missing", "prefer_higher_version", "keep_existing", "check_record", "require_proof"}

// setOption reports whether name is one of mergeParameters, and whether its value is valid.
func (o *mergeOptions) setOption(name, value string) (isKnown bool, err error) {
	switch name {
	case "origin":
		err = o.parseOrigin(value)
	case "origin_version_type":
		if o.originVersionType = value; value != InternalVersionType && value != ExternalVersionType {
			err = rest.NewArgumentError("[origin_version_type] is [%s], expected [internal] or [external]", value)
		}
	case "store_missing":
		o.storesMissing, err = parseBool(name, value)
	case "prefer_higher_version":
		o.prefersHigherVersion, err = parseBool(name, value)
	case "keep_existing":
		o.keepsExisting, err = parseBool(name, value)
	case "check_record":
		o.checksRecord, err = parseBool(name, value)
	case "require_proof":
		o.requiresProof, err = parseBool(name, value)
	default:
		return false, nil
	}
	return true, err
}

func (o *mergeOptions) parseOrigin(text string) (err error) {
	if o.origin, err = recordmerge.ParseOriginText(text); err != nil {
		return rest.NewArgumentError("%v", err)
	}
	return nil
}

func (o *mergeOptions) applyTo(write *protocol.Write, version uint64) {
	if write.SetMerge(version, o.origin); o.storesMissing {
		write.Flags |= protocol.FlagStoresMissing
	}
	write.SetMergeOption(protocol.MergeHasExternalVersion, IsExternalVersion(o.originVersionType, version))
	write.SetMergeOption(protocol.MergePrefersHigherVersion, o.prefersHigherVersion)
	write.SetMergeOption(protocol.MergeChecksRecord, o.checksRecord)
	write.SetMergeOption(protocol.MergeRequiresProof, o.requiresProof)
	write.SetMergeOption(protocol.MergeKeepsExisting, o.keepsExisting)
	if o.keepsExisting && write.Action == protocol.ActionIndex {
		write.Action = protocol.ActionCreate // A primary of release 0.5.0 ignores the option.
	}
}

// authorizeMerge lets a merge lower a version only for a client that could force it, and logs it like a forced write.
func (i *item) authorizeMerge(call *rest.Call) {
	mayLowerVersion := i.write.Origin != "" && (call.Principal == nil || call.Principal.IsAllowed(rest.RoleAdmin, i.indexName))
	if i.write.SetMergeOption(protocol.MergeMayLowerVersion, mayLowerVersion); mayLowerVersion {
		call.DescribeChange("first_merged_document", i.indexName+"/"+i.id)
	}
}

// IsExternalVersion reports whether a client has set the version of a line. versionType is its _version_type, or empty.
func IsExternalVersion(versionType string, version uint64) bool {
	return versionType == ExternalVersionType || versionType == "" && version >= protocol.MinTimestampVersion
}

// appendVersionType adds the member _version_type, unless the size of the version implies it.
func appendVersionType(output []byte, stored *protocol.Document) []byte {
	switch {
	case stored.VersionFlags&protocol.VersionTypeInverted == 0:
		return output
	case stored.HasExternalVersion():
		return jsonvalue.AppendString(output, `,"_version_type":`, ExternalVersionType)
	default:
		return jsonvalue.AppendString(output, `,"_version_type":`, InternalVersionType)
	}
}

// AppendSalvagedLine encodes a committed document or tombstone for import.
func AppendSalvagedLine(output []byte, stored *protocol.Document, origin protocol.Origin) []byte {
	return append(openSalvagedLine(output, stored, origin), "}\n"...)
}

// AppendUnconfirmedLine is AppendSalvagedLine for a record that may never have committed, or may have been removed. origin can be empty.
func AppendUnconfirmedLine(output []byte, stored *protocol.Document, origin protocol.Origin) []byte {
	return append(openSalvagedLine(output, stored, origin), `,"_unconfirmed":true}`+"\n"...)
}

// AddRemovalProof adds a result of Selector.NewRemovalOrigin to line, which is the last of a salvaged file. keyChecksum is
// the sum of recordmerge.HashKey over all lines. Release 0.5.0 ignores these members.
func AddRemovalProof(line []byte, origin protocol.Origin, keyChecksum uint64) []byte {
	line = recordmerge.AppendOriginText(append(reopenLine(line), `,"fields":{"_removal_origin":"`...), origin)
	return fmt.Appendf(line, `","_key_checksum":"%d"}}`+"\n", keyChecksum)
}

func openSalvagedLine(output []byte, stored *protocol.Document, origin protocol.Origin) []byte {
	if stored.IsLive {
		output = reopenLine(AppendExportLine(output, stored))
	} else {
		output = append(jsonvalue.AppendUint(appendKey(output, stored), `,"_version":`, stored.Version), `,"_deleted":true`...)
	}
	if output = appendVersionType(output, stored); origin == "" {
		return output
	}
	return append(recordmerge.AppendOriginText(append(output, `,"_origin":"`...), origin), '"')
}

func reopenLine(output []byte) []byte {
	return bytes.TrimSuffix(output, []byte("}\n"))
}

// decodeRestoredLineage returns the part of a ReadResult.Lineage that the shard got from its snapshot, because an origin
// has only the last few terms. The result is the unknown lineage if encoded is empty.
func decodeRestoredLineage(encoded []byte, restoredTerm uint64) (history lineage.Lineage) {
	if history.UnmarshalBinary(encoded) != nil {
		return lineage.Lineage{}
	}
	if index := slices.IndexFunc(history.Terms, func(term protocol.LineageElement) bool { return term.Term > restoredTerm }); index >= 0 {
		return history.TruncateAfter(history.Terms[index].SeqNo - 1)
	}
	return history
}

// addRestoredOrigin adds the origin of a restored document to the last line of output. Other programs that read
// search hits ignore these members.
func addRestoredOrigin(output []byte, history lineage.Lineage, stored *protocol.Document) []byte {
	output = recordmerge.AppendOriginText(append(reopenLine(output), `,"fields":{"_origin":"`...), recordmerge.NewOrigin(history, stored.SeqNo))
	return append(appendPosition(appendVersionType(append(output, '"'), stored), `},"_seq_no":`, stored.Position), "}\n"...)
}
