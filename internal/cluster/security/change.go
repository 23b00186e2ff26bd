package security

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

// UserAction is the name of a subcommand of leasekv user.
type UserAction string

// The actions.
const (
	AddUser UserAction = "add"
	// ChangeUser sets the role unless it is empty, and each list of patterns unless it is empty.
	ChangeUser UserAction = "change"
	// RotatePassword adds a password. The earlier ones stay valid until RetirePasswords.
	RotatePassword  UserAction = "rotate-password"
	RetirePasswords UserAction = "retire-passwords"
	RemoveUser      UserAction = "remove"
)

// AddsPassword reports whether the action needs a new password.
func (a UserAction) AddsPassword() bool { return a == AddUser || a == RotatePassword }

// UserChange is one change of one user.
type UserChange struct {
	Action UserAction `json:"action"`
	// UserEntry has the arguments. Its PasswordHashes and Attributes are added. A new user without KeyPatterns gets all keys.
	UserEntry
	ClearedAttributes []Attribute `json:"cleared_attributes,omitempty"`
}

// Describe returns the command that makes the change.
func (c *UserChange) Describe() string {
	words := []string{"user", string(c.Action), c.Name}
	if c.Role != "" {
		words = append(words, "--role", string(c.Role))
	}
	for _, pattern := range c.KeyPatterns {
		words = append(words, "--keys", strconv.Quote(pattern))
	}
	for _, pattern := range c.WriteKeyPatterns {
		words = append(words, "--write-keys", strconv.Quote(pattern))
	}
	for _, attribute := range c.Attributes {
		words = append(words, "--set", string(attribute))
	}
	for _, attribute := range c.ClearedAttributes {
		words = append(words, "--clear", string(attribute))
	}
	return strings.Join(words, " ")
}

// ApplyTo returns the users after the change. It does not modify entries. Nodes of version must accept the result.
func (c *UserChange) ApplyTo(entries []UserEntry, version topology.ClusterVersion) ([]UserEntry, error) {
	next := slices.Clone(entries)
	index := slices.IndexFunc(next, func(entry UserEntry) bool { return entry.Name == c.Name })
	if c.Action == AddUser {
		index, next = len(next), append(next, UserEntry{Name: c.Name})
	} else if index < 0 {
		return nil, fmt.Errorf("user %.80q does not exist", c.Name)
	}
	switch entry := &next[index]; c.Action {
	case AddUser, ChangeUser, RotatePassword:
		if c.Action != AddUser && !entry.Role.HasKeys() && c.Role.HasKeys() && len(c.KeyPatterns) == 0 {
			return nil, fmt.Errorf("user %q has role %s and so no key patterns; pass --keys", c.Name, entry.Role)
		}
		var err error
		if entry.Attributes, err = c.computeAttributes(*entry, version); err != nil {
			return nil, err
		}
		entry.setPermissions(c.Role, c.KeyPatterns, c.WriteKeyPatterns)
		if entry.Role == RoleReadOnly && entry.WriteKeyPatterns != nil && len(c.WriteKeyPatterns) > 0 {
			return nil, fmt.Errorf("--write-keys is %.80q, but role %s cannot write", c.WriteKeyPatterns, entry.Role)
		}
		entry.PasswordHashes = slices.Concat(entry.PasswordHashes, c.PasswordHashes)
	case RetirePasswords:
		entry.PasswordHashes = entry.PasswordHashes[len(entry.PasswordHashes)-1:]
	case RemoveUser:
		next = slices.Delete(next, index, index+1)
	default:
		return nil, fmt.Errorf("unknown action %.80q", c.Action)
	}
	if hasAdministrator(entries) && !hasAdministrator(next) {
		return nil, errors.New("no user with the role admin would remain; add another first")
	}
	for _, entry := range next {
		if err := entry.CheckClusterVersion(version); err != nil {
			return nil, err
		}
	}
	return next, ValidateUsers(next)
}

func hasAdministrator(entries []UserEntry) bool {
	return slices.ContainsFunc(entries, func(entry UserEntry) bool { return entry.Role == RoleAdmin })
}

func (e *UserEntry) setPermissions(role Role, keyPatterns, writeKeyPatterns []string) {
	if role != "" {
		e.Role = role
	}
	if slices.Contains(writeKeyPatterns, allKeysPattern) || len(writeKeyPatterns) == 0 && !e.Role.HasKeys() {
		e.WriteKeyPatterns = nil
	} else if len(writeKeyPatterns) > 0 {
		e.WriteKeyPatterns = writeKeyPatterns
	}
	if len(keyPatterns) > 0 || !e.Role.HasKeys() {
		e.KeyPatterns = keyPatterns
	} else if len(e.KeyPatterns) == 0 {
		e.KeyPatterns = []string{allKeysPattern}
	}
}

// UserSummary is a user without its PasswordHashes.
type UserSummary struct {
	UserEntry
	PasswordCount int `json:"password_count"`
}

// SummarizeUsers returns what a listing may show.
func SummarizeUsers(entries []UserEntry) (summaries []UserSummary) {
	for _, entry := range entries {
		summary := UserSummary{entry, len(entry.PasswordHashes)}
		summary.PasswordHashes = nil
		summaries = append(summaries, summary)
	}
	return summaries
}
