package cluster

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"syncset/internal/core/protocol"
)

// Raft entries contain these digests and must replay unchanged, so their encoding must never change.

// ComputeUsersDigest returns the value of AdminRequest.expected_users_digest that this state satisfies.
func (s *State) ComputeUsersDigest() []byte {
	var fields []string
	for _, name := range slices.Sorted(maps.Keys(s.Users)) {
		fields = append(fields, fmt.Sprintf("\n%x %x", name, s.Users[name].PasswordHash))
		for _, grant := range s.Users[name].Grants {
			fields = append(fields, fmt.Sprintf(" %x:%x", grant.Role, grant.IndexPattern))
		}
	}
	return hashFields(fields)
}

// ComputeTemplatesDigest returns the value of AdminRequest.expected_templates_digest that this state
// satisfies. It covers names, priorities and index patterns.
func (s *State) ComputeTemplatesDigest() []byte {
	var fields []string
	for _, name := range slices.Sorted(maps.Keys(s.Templates)) {
		fields = append(fields, fmt.Sprintf("\n%x %d %x", name, s.Templates[name].Priority, s.Templates[name].IndexPatterns))
	}
	return hashFields(fields)
}

// ExpectTemplate makes request conditional on template being the one that applies. It is nil if none does.
func (s *State) ExpectTemplate(request *protocol.AdminRequest, template *protocol.Template) {
	request.ExpectedTemplatesDigest = s.ComputeTemplatesDigest()
	if template != nil {
		request.ExpectedTemplateBodyDigests = map[string][]byte{template.Name: computeBodyDigest(template)}
	}
}

func computeBodyDigest(template *protocol.Template) []byte {
	return hashFields([]string{string(template.GetBody())})
}

func hashFields(fields []string) []byte {
	digest := sha256.Sum256([]byte(strings.Join(fields, "")))
	return digest[:]
}

func (s *State) checkExpectedDigests(request *protocol.AdminRequest) *protocol.ChangeResult {
	if refusal := s.CheckPreconditions(request); refusal != nil && s.HasVersion(VersionPreconditions) {
		return refusal
	}
	if expected := request.GetExpectedUsersDigest(); len(expected) > 0 && !bytes.Equal(expected, s.ComputeUsersDigest()) {
		return refuseConflict("the users")
	}
	if expected := request.GetExpectedTemplatesDigest(); len(expected) > 0 && !bytes.Equal(expected, s.ComputeTemplatesDigest()) {
		return refuseConflict("the templates")
	}
	for name, expected := range request.GetExpectedTemplateBodyDigests() {
		if !s.isReplayBefore(Version3) && !bytes.Equal(expected, computeBodyDigest(s.Templates[name])) {
			return refuseConflict("the templates")
		}
	}
	return nil
}

func refuseConflict(changedRecords string) *protocol.ChangeResult {
	return &protocol.ChangeResult{Error: protocol.AdminError_ADMIN_ERROR_CONFLICT, ErrorReason: "another request changed " + changedRecords}
}
