package backup

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/datatools/jsonlines"
	"github.com/leasekv/leasekv/internal/redis/hashvalue"
)

const (
	maxListedOutcomeCount = 1000
	maxShownValueSize     = 64
)

// Action is what a restore does with a key.
type Action string

// The actions. A key is skipped if it was written after the restore began, and rejected if the cluster refuses its write.
const (
	ActionCreate  Action = "create"
	ActionReplace Action = "replace"
	ActionDelete  Action = "delete"
	ActionSkip    Action = "skip"
	ActionReject  Action = "reject"
)

// KeyOutcome is the action for one key, whose state in the backup is Record.
type KeyOutcome struct {
	Action Action
	Record changestream.Record
	Cause  string
}

func (o KeyOutcome) String() string {
	text := fmt.Sprintf("%s %q", o.Action, o.Record.Key)
	if o.Cause != "" {
		return text + ": " + o.Cause
	}
	if value := o.Record.Value; o.Record.IsHash() {
		text += fmt.Sprintf(" = a hash (%d fields, %d bytes)", hashvalue.Hash(value).CountFields(), len(value))
	} else if len(value) > maxShownValueSize {
		text += fmt.Sprintf(" = %q... (%d bytes)", value[:maxShownValueSize], len(value))
	} else if o.Record.Exists {
		text += fmt.Sprintf(" = %q", value)
	}
	if o.Record.ExpiresAt != 0 {
		text += fmt.Sprint(", expires at ", o.Record.ExpiresAt)
	}
	return text
}

// encodeJSON omits the value.
func (o KeyOutcome) encodeJSON() json.RawMessage {
	encoded := jsonlines.AppendBytesField(fmt.Appendf(nil, `{"action":%q,`, o.Action), "key", o.Record.Key)
	if o.Cause != "" {
		encoded = jsonlines.AppendBytesField(append(encoded, ','), "cause", []byte(o.Cause))
	}
	return append(encoded, '}')
}

// RestoreReport counts the matching keys that exist in the backup or in the cluster.
type RestoreReport struct {
	Time      time.Time `json:"time"`
	IsDryRun  bool      `json:"dry_run"`
	Created   int64     `json:"created"`
	Replaced  int64     `json:"replaced"`
	Deleted   int64     `json:"deleted"`
	Unchanged int64     `json:"unchanged"`
	Skipped   int64     `json:"skipped"`
	Rejected  int64     `json:"rejected"`
	// MayOmitRenewals is set unless the backup shows that no leader ran release 15a9483 at Time.
	MayOmitRenewals bool `json:"may_omit_renewals,omitempty"`
	// OmittedKeyspaces are those whose keys the cluster would take, but the backup lacks at Time.
	OmittedKeyspaces []changestream.KeyspaceName `json:"omitted_keyspaces,omitempty"`
	// FillsOnly is set if the restore writes only absent keys, and so refuses Overwrites.
	FillsOnly bool `json:"-"`
	// Outcomes has the first maxListedOutcomeCount arguments of ReportOutcome.
	Outcomes []json.RawMessage `json:"keys,omitempty"`
}

func (r *RestoreReport) String() string {
	format := "restore to %v: %d created, %d replaced, %d deleted, %d unchanged, %d skipped, %d rejected"
	if r.IsDryRun {
		format = "dry run of a restore to %[1]v: %[2]d to create, %[3]d to replace, %[4]d to delete, %[5]d unchanged"
		if r.Skipped > 0 {
			format += ", %[6]d to skip"
		}
	}
	return fmt.Sprintf(format, convertTime(r.Time), r.Created, r.Replaced, r.Deleted, r.Unchanged, r.Skipped, r.Rejected)
}

func (r *RestoreReport) countAction(action Action) {
	switch action {
	case ActionCreate:
		r.Created++
	case ActionReplace:
		r.Replaced++
	case ActionDelete:
		r.Deleted++
	case ActionSkip:
		r.Skipped++
	case ActionReject:
		r.Rejected++
	}
}

func (j *RestoreJob) addOutcome(outcome KeyOutcome) {
	j.Progress.addRecords(1)
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if j.report.countAction(outcome.Action); !j.IsDryRun && outcome.Cause == "" {
		return
	}
	if len(j.report.Outcomes) < maxListedOutcomeCount {
		j.report.Outcomes = append(j.report.Outcomes, outcome.encodeJSON())
	}
	if err := j.ReportOutcome(outcome); err != nil {
		j.cancel(err)
	}
}
