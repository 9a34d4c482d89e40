package snapshots

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/gjson"

	"syncset/internal/backup/schedule"
	"syncset/internal/core/cluster"
	"syncset/internal/core/protocol"
	"syncset/internal/httpapi/rest"
	"syncset/internal/service"
)

const (
	// maxPolicySize bounds a policy's body, which the cluster state holds.
	maxPolicySize = 4 << 10
	// maxPolicyNameLength leaves room for the suffix of its snapshots' names.
	maxPolicyNameLength = 200
	// defaultTimeLimit allows for the first snapshot of 40 TB; see journal/backup.md.
	defaultTimeLimit = 4 * time.Hour
	// policyPrimaryTerm is constant, because a policy's _seq_no never repeats.
	policyPrimaryTerm = 1
)

// parsePolicy returns the definition in the body, and sets the request's repository to the one that it names.
func (r *request) parsePolicy(name string) (_ *schedule.Definition, isEnabled bool, err error) {
	d := &schedule.Definition{TimeZone: "UTC", TimeLimit: defaultTimeLimit, MinCount: 1, IncludesGlobalState: true}
	var repositoryName string
	var isPartial bool
	userMetadata, isEnabled := gjson.Parse("{}"), true
	err = cmp.Or(validateName("illegal_argument_exception", name), r.decodeBody(bodyFields{
		"description": new(string), "enabled": &isEnabled,
		"creation": bodyFields{"schedule": bodyFields{"cron": bodyFields{"expression": &d.CronExpression, "timezone": &d.TimeZone}}, "time_limit": &d.TimeLimit},
		"deletion": bodyFields{"condition": bodyFields{"max_age": &d.MaxAge, "max_count": &d.MaxCount, "min_count": &d.MinCount}},
		"snapshot_config": bodyFields{
			"repository": &repositoryName, "indices": &d.IndexTerms, "ignore_unavailable": &d.IgnoresMissing,
			"include_global_state": &d.IncludesGlobalState, "partial": &isPartial, "metadata": &userMetadata,
		},
	}))
	body, _ := r.ParseBody() // decodeBody has returned its error.
	r.repository = r.state.Repositories[repositoryName]
	switch {
	case err != nil:
		return nil, false, err
	case len(name) > maxPolicyNameLength:
		err = rest.NewArgumentError("the policy's name has %d bytes, expected at most %d", len(name), maxPolicyNameLength)
	case len(body.Raw) > maxPolicySize:
		err = rest.NewArgumentError("the policy has %d bytes, expected at most %d", len(body.Raw), maxPolicySize)
	case d.CronExpression == "" || repositoryName == "":
		err = rest.NewValidationError("a policy needs [creation.schedule.cron.expression] and [snapshot_config.repository]")
	case body.Get("deletion").Exists() && d.MaxAge == 0 && d.MaxCount == 0:
		err = rest.NewValidationError("[deletion.condition] needs [max_age] or [max_count]")
	case d.MaxCount > 0 && d.MinCount > d.MaxCount:
		err = rest.NewArgumentError("[min_count] is %d, expected at most [max_count], which is %d", d.MinCount, d.MaxCount)
	case r.repository == nil:
		err = newRepositoryMissingError(repositoryName)
	case requireWritable(r.repository) != nil:
		err = rest.NewArgumentError("repository [%s] is read-only", repositoryName)
	default:
		err = validateSnapshotOptions(isPartial, userMetadata)
	}
	if err != nil {
		return nil, false, err
	}
	members := map[string]any{}
	for key, value := range userMetadata.ForEach {
		members[key.Str] = json.RawMessage(value.Raw)
	}
	members[schedule.PolicyKey] = name
	encoded, err := json.Marshal(members)
	d.UserMetadata, d.Body = string(encoded), []byte(body.Raw)
	return d, isEnabled, err
}

// putPolicy creates a policy on POST, and replaces one on PUT.
func (r *request) putPolicy() error {
	name, isCreation := r.GetVariable("policy"), r.HTTP.IsPost()
	expectedSeqNo, expectedTerm := r.GetCount("if_seq_no", -1), r.GetCount("if_primary_term", policyPrimaryTerm)
	definition, isEnabled, err := r.parsePolicy(name)
	if err != nil {
		return err
	}
	var request *protocol.AdminRequest
	err = r.catalog.CommitConditionalChange(r.Call, func(state *cluster.State) (_ *protocol.AdminRequest, err error) {
		switch _, previous := state.FindSnapshotPolicy(name); {
		case previous == nil && !isCreation:
			return nil, newPolicyMissingError(name)
		case previous != nil && isCreation:
			return nil, rest.NewError(http.StatusConflict, "version_conflict_engine_exception", "policy [%s] already exists; replace it with PUT", name)
		case expectedSeqNo >= 0 && previous.GetSeqNo() != uint64(expectedSeqNo) || expectedTerm != policyPrimaryTerm:
			return nil, rest.NewError(http.StatusConflict, "version_conflict_engine_exception",
				"policy [%s] has _seq_no=%d and _primary_term=%d", name, previous.GetSeqNo(), policyPrimaryTerm)
		default:
			if definition.ID, err = choosePolicyID(previous); err != nil {
				return nil, err
			}
			request, err = buildPolicyChange(state, r.repository, name, definition, isEnabled)
			return request, err
		}
	})
	if err != nil {
		return err
	}
	if isCreation {
		r.Status = http.StatusCreated
	}
	response, err := formatPolicy(request.GetChangeSnapshots().GetPutPolicy())
	return cmp.Or(err, r.WriteJSON(response))
}

// choosePolicyID returns the ID of previous, which may be nil, or a new one.
func choosePolicyID(previous *protocol.SnapshotPolicy) (string, error) {
	if previous == nil {
		return rand.Text(), nil
	}
	definition, err := schedule.DecodeDefinition(previous)
	return definition.ID, err
}

func buildPolicyChange(state *cluster.State, record *protocol.Repository, name string, definition *schedule.Definition, isEnabled bool) (*protocol.AdminRequest, error) {
	_, previous := state.FindSnapshotPolicy(name)
	now := time.Now()
	nextTime, err := definition.ComputeNextTime(now)
	if err != nil {
		return nil, rest.NewArgumentError("%v", err)
	}
	policy := &protocol.SnapshotPolicy{
		Name: name, IsEnabled: isEnabled, SeqNo: state.Version, UpdateTimeMs: now.UnixMilli(),
		NextTimeMs: nextTime.UnixMilli(), DueTimeMs: nextTime.UnixMilli(), TimeLimitMs: definition.TimeLimit.Milliseconds(),
	}
	// A run that is due stays due, so that repeated edits neither postpone it nor hide that it is overdue.
	if previous.GetIsEnabled() && previous.DueTimeMs <= now.UnixMilli() {
		policy.DueTimeMs, policy.NextTimeMs = previous.DueTimeMs, min(policy.NextTimeMs, previous.NextTimeMs)
	}
	policy.Definition, err = json.Marshal(definition)
	return record.NewSnapshotChange(&protocol.SnapshotChange{
		Operation: &protocol.SnapshotChange_PutPolicy{PutPolicy: policy}, ExpectedPolicyRevision: previous.GetRevision(),
	}), err
}

func newPolicyMissingError(name string) error {
	return rest.NewError(http.StatusNotFound, "resource_not_found_exception", "policy [%s] does not exist", name)
}

// changePolicy commits the request that buildRequest derives from the policy in the path.
func (r *request) changePolicy(buildRequest func(*cluster.State, *protocol.Repository, *protocol.SnapshotPolicy) (*protocol.AdminRequest, error)) error {
	return r.catalog.CommitConditionalChange(r.Call, func(state *cluster.State) (*protocol.AdminRequest, error) {
		record, policy := state.FindSnapshotPolicy(r.GetVariable("policy"))
		if policy == nil {
			return nil, newPolicyMissingError(r.GetVariable("policy"))
		}
		return buildRequest(state, record, policy)
	})
}

// setPolicyEnabled does not stop a running snapshot.
func (r *request) setPolicyEnabled(isEnabled bool) error {
	return cmp.Or(r.changePolicy(func(state *cluster.State, record *protocol.Repository, policy *protocol.SnapshotPolicy) (*protocol.AdminRequest, error) {
		definition, err := schedule.DecodeDefinition(policy)
		if err != nil {
			return nil, err
		}
		return buildPolicyChange(state, record, policy.Name, definition, isEnabled)
	}), r.WriteAcknowledged())
}

// deletePolicy leaves the policy's snapshots.
func (r *request) deletePolicy() error {
	return cmp.Or(r.changePolicy(func(_ *cluster.State, record *protocol.Repository, policy *protocol.SnapshotPolicy) (*protocol.AdminRequest, error) {
		return record.NewSnapshotChange(&protocol.SnapshotChange{Operation: &protocol.SnapshotChange_DeletePolicy{DeletePolicy: policy.Name}}), nil
	}), r.WriteJSON(map[string]any{"_id": formatPolicyID(r.GetVariable("policy")), "result": "deleted"}))
}

func formatPolicyID(name string) string {
	return name + "-sm-policy"
}

func formatPolicy(policy *protocol.SnapshotPolicy) (map[string]any, error) {
	definition, err := schedule.DecodeDefinition(policy)
	members := map[string]any{}
	for key, value := range gjson.ParseBytes(definition.Body).ForEach {
		members[key.Str] = json.RawMessage(value.Raw)
	}
	members["name"], members["enabled"], members["last_updated_time"] = policy.Name, policy.IsEnabled, policy.UpdateTimeMs
	return map[string]any{"_id": formatPolicyID(policy.Name), "_seq_no": policy.SeqNo, "_primary_term": policyPrimaryTerm, "sm_policy": members}, err
}

func (r *request) getPolicy() error {
	_, policy := r.catalog.GetState().FindSnapshotPolicy(r.GetVariable("policy"))
	if policy == nil {
		return newPolicyMissingError(r.GetVariable("policy"))
	}
	response, err := formatPolicy(policy)
	return cmp.Or(err, r.WriteJSON(response))
}

// formatPolicies returns the result of format for each policy that the path selects, in name order.
func (r *request) formatPolicies(format func(*protocol.SnapshotPolicy) (map[string]any, error)) ([]any, error) {
	var policies []*protocol.SnapshotPolicy
	for _, record := range r.state.Repositories {
		policies = append(policies, record.Policies...)
	}
	slices.SortFunc(policies, func(a, b *protocol.SnapshotPolicy) int { return strings.Compare(a.Name, b.Name) })
	policies, missingName := service.SelectByName(policies, (*protocol.SnapshotPolicy).GetName, rest.SplitList(r.GetVariable("policy")))
	if missingName != "" {
		return nil, newPolicyMissingError(missingName)
	}
	results := []any{}
	for _, policy := range policies {
		result, err := format(policy)
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	return results, nil
}

func (r *request) listPolicies() error {
	policies, err := r.formatPolicies(formatPolicy)
	return cmp.Or(err, r.WriteJSON(map[string]any{"policies": policies, "total_policies": len(policies)}))
}

func (r *request) explainPolicies() error {
	policies, err := r.formatPolicies(r.explainPolicy)
	return cmp.Or(err, r.WriteJSON(map[string]any{"policies": policies}))
}

func (r *request) explainPolicy(policy *protocol.SnapshotPolicy) (map[string]any, error) {
	record, _ := r.state.FindSnapshotPolicy(policy.Name)
	definition, err := schedule.DecodeDefinition(policy)
	if err != nil {
		return nil, err
	}
	startTime, err := definition.ComputeStartTime(policy, time.Now())
	creation := map[string]any{"current_state": "CREATION_START", "trigger": map[string]any{"time": startTime.UnixMilli()}}
	if task := record.FindPolicyTask(policy.Name); task != nil {
		creation["current_state"], creation["started"], creation["latest_execution"] = "CREATING", []string{task.SnapshotName}, formatRun(task, stateInProgress)
	} else if policy.LastRun.GetFailure() != "" {
		creation["latest_execution"] = formatRun(policy.LastRun, stateFailed)
	} else if policy.LastRun != nil {
		creation["latest_execution"] = formatRun(policy.LastRun, stateSuccess)
	}
	deletion := map[string]any{"current_state": "DELETION_START"}
	if len(record.DeletingIds) > 0 || record.Cleanup.IsDue() {
		deletion["current_state"] = "DELETING"
	}
	if failure := record.GetMaintenanceFailure(); failure != "" {
		deletion["latest_execution"] = map[string]any{"status": "RETRYING", "info": map[string]string{"cause": failure}}
	}
	return map[string]any{
		"name": policy.Name, "enabled": policy.IsEnabled, "overdue": policy.IsOverdue(time.Now().UnixMilli()), "creation": creation, "deletion": deletion,
		"policy_seq_no": policy.SeqNo, "policy_primary_term": policyPrimaryTerm,
	}, err
}

func formatRun(task *protocol.SnapshotTask, status string) map[string]any {
	info := map[string]string{"message": "Snapshot " + task.SnapshotName + " has the state " + status + "."}
	run := map[string]any{"status": status, "snapshot": task.SnapshotName, "start_time": task.StartTimeMs, "info": info}
	if status != stateInProgress {
		run["end_time"] = task.EndTimeMs
	}
	if task.Failure != "" {
		info["cause"] = task.Failure
	}
	return run
}
