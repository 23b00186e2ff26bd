package recovery

import (
	"fmt"

	"github.com/leasekv/leasekv/internal/base/wire"
	"github.com/leasekv/leasekv/internal/cluster/topology"
	"github.com/leasekv/leasekv/internal/core/field"
)

// Cause says why a voter does not take part in its range. The values are part of the wire format.
type Cause uint8

const (
	// NotBlocked is the cause of a voter that runs, or that has not tried to recover yet.
	NotBlocked Cause = iota
	// VoterMissing means that the voters that have answered cannot confirm the log without Blockage.Node.
	VoterMissing
	// PositionReportsMissing means that a majority lacks proof of an intact disk, and too few non-voter sites have reported.
	PositionReportsMissing
	// CopyMissing means that Blockage.Node has a copy, and no voter sends this one any.
	CopyMissing
	// ConfigurationOld means that Blockage.Node runs, and joined after the configuration that the voters have.
	ConfigurationOld
	// DisksLost means that a majority of the voters is known to have lost data.
	DisksLost
	// HolderAhead means that Blockage.Node has committed entries that the answering voters lack.
	HolderAhead
	// HistoryConflict means that Blockage.Node has committed entries that the voters have replaced by others.
	HistoryConflict
	// StoppedByOperator means that leasekv recover has stopped the voter, and no new epoch has begun.
	StoppedByOperator
	// SiteLeaseMissing is sent only by a voter of wire version 9, which reaches neither every voter nor over half of the non-voter sites.
	SiteLeaseMissing
	// CauseCount is the number of causes.
	CauseCount
)

// Blockage is a cause, with the node that it concerns, if any.
type Blockage struct {
	Cause Cause           `json:"cause,omitempty"`
	Node  topology.NodeID `json:"node,omitempty"`
}

// Describe returns the blockage as a clause for an operator. nodeName is the name of Node.
func (b Blockage) Describe(nodeName string) string {
	switch b.Cause {
	case VoterMissing:
		return fmt.Sprintf("voter %s does not answer, and too few other voters and sites can confirm the logs", nodeName)
	case PositionReportsMissing:
		return "a majority of the voters has rebooted or was restored, and at most half of the non-voter sites answer to confirm their logs"
	case ConfigurationOld:
		return fmt.Sprintf("node %s joined after this node's configuration, so this node's disk is older than the cluster", nodeName)
	case DisksLost:
		return "a majority of the voters has empty or older disks, so acknowledged writes may be missing"
	case HolderAhead:
		return fmt.Sprintf("node %s has writes that the voters lack: either a voter that has them does not answer yet, or their disks are older than its copy", nodeName)
	case CopyMissing:
		return fmt.Sprintf("no voter that answers has a current copy, and node %s has a copy", nodeName)
	case HistoryConflict:
		return fmt.Sprintf("node %s has writes that the voters have lost and replaced by others", nodeName)
	case StoppedByOperator:
		return "leasekv recover has stopped the voters and has not finished"
	case SiteLeaseMissing:
		return "the voters need either every voter or over half of the non-voter sites, and too few of those answer"
	default:
		return ""
	}
}

// ReadBlockage decodes a cause and a node from varints.
func ReadBlockage(reader *wire.Reader) Blockage {
	return Blockage{Cause: field.ReadEnum(reader, CauseCount), Node: field.ReadNodeID(reader)}
}
