package storage

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// ErrForeign is wrapped by every error that reports a file of another owner. Such a file is never modified.
var ErrForeign = errors.New("foreign file")

// OwnerBytes is the size of an encoded Owner.
const OwnerBytes = 36

// Owner is what a file of format 2 states about its origin.
type Owner struct {
	// DeploymentID and ClusterID are zero if the node did not know them when it started.
	DeploymentID, ClusterID uint64
	// DirectoryID is random for each data directory, whose identity.json binds it to one cluster.
	DirectoryID uint64
	// InstanceID is random for each creation of a store or a Raft log, and a checksum or zero in other files.
	InstanceID uint64
	NodeID     topology.NodeID
}

// AppendTo appends the fields in the order of their declaration, little-endian.
func (o Owner) AppendTo(buffer []byte) []byte {
	for _, id := range [...]uint64{o.DeploymentID, o.ClusterID, o.DirectoryID, o.InstanceID} {
		buffer = binary.LittleEndian.AppendUint64(buffer, id)
	}
	return binary.LittleEndian.AppendUint32(buffer, uint32(o.NodeID))
}

// DecodeOwner decodes the first OwnerBytes of encoded.
func DecodeOwner(encoded []byte) Owner {
	order := binary.LittleEndian
	return Owner{
		DeploymentID: order.Uint64(encoded), ClusterID: order.Uint64(encoded[8:]), DirectoryID: order.Uint64(encoded[16:]),
		InstanceID: order.Uint64(encoded[24:]), NodeID: topology.NodeID(order.Uint32(encoded[32:])),
	}
}

// String omits InstanceID.
func (o Owner) String() string {
	text := fmt.Sprintf("node %d (", o.NodeID)
	if o.DeploymentID != 0 {
		text += fmt.Sprintf("deployment %016x, ", o.DeploymentID)
	}
	if o.ClusterID != 0 {
		text += fmt.Sprintf("cluster %016x, ", o.ClusterID)
	}
	return text + fmt.Sprintf("data directory %016x)", o.DirectoryID)
}

func isConflicting(firstID, secondID uint64) bool {
	return firstID != 0 && secondID != 0 && firstID != secondID
}

// Ownership says which files a node accepts.
type Ownership struct {
	// Owner, with an InstanceID, is written to new files.
	Owner Owner
	// AcceptsFormat1 is set until the data directory is migrated. Files of format 1 name no owner.
	AcceptsFormat1 bool
}

// CheckFile returns an error unless found, the owner of the file at path, is this data directory.
func (o Ownership) CheckFile(path string, found Owner) error {
	if found.DirectoryID != o.Owner.DirectoryID || found.NodeID != o.Owner.NodeID || isConflicting(found.ClusterID, o.Owner.ClusterID) {
		return fmt.Errorf("%w: %s belongs to %v, but this is %v", ErrForeign, path, found, o.Owner)
	}
	return nil
}

// CheckNodeFile is CheckFile for a file that may come from another data directory of this node.
func (o Ownership) CheckNodeFile(path string, found Owner) error {
	if found.NodeID == o.Owner.NodeID && !isConflicting(found.ClusterID, o.Owner.ClusterID) &&
		!isConflicting(found.DeploymentID, o.Owner.DeploymentID) {
		return nil
	}
	return o.CheckFile(path, found)
}

// NewFormat1Error returns the refusal of the file at path, which names no owner.
func (o Ownership) NewFormat1Error(path string) error {
	return fmt.Errorf("%w: %s has format 1 and an unknown owner, and is not a migrated file of %v", ErrForeign, path, o.Owner)
}

// InstanceCheck verifies that files belong to one store or one Raft log.
type InstanceCheck struct {
	Ownership Ownership
	// InstanceID is that of the first file.
	InstanceID uint64
	firstPath  string
}

// CheckFile is Ownership.CheckFile, and also compares found with the first file.
func (c *InstanceCheck) CheckFile(path string, found Owner) error {
	if err := c.Ownership.CheckFile(path, found); err != nil {
		return err
	}
	if c.firstPath == "" {
		c.firstPath, c.InstanceID = path, found.InstanceID
	}
	if found.InstanceID != c.InstanceID {
		return fmt.Errorf("%w: %s has instance ID %016x, but %s has %016x: one of them predates a deletion of their directory",
			ErrForeign, path, found.InstanceID, c.firstPath, c.InstanceID)
	}
	return nil
}
