package security

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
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
	// UserEntry has the arguments. Its PasswordHashes are added. A new user without KeyPatterns gets all keys.
	UserEntry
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
	return strings.Join(words, " ")
}

// ApplyTo returns the users after the change. It does not modify entries.
func (c *UserChange) ApplyTo(entries []UserEntry) ([]UserEntry, error) {
	next := slices.Clone(entries)
	index := slices.IndexFunc(next, func(entry UserEntry) bool { return entry.Name == c.Name })
	if c.Action == AddUser {
		index, next = len(next), append(next, UserEntry{Name: c.Name})
	} else if index < 0 {
		return nil, fmt.Errorf("user %.80q does not exist", c.Name)
	}
	switch entry := &next[index]; c.Action {
	case AddUser, ChangeUser, RotatePassword:
		entry.setPermissions(c.Role, c.KeyPatterns, c.WriteKeyPatterns)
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
	return next, ValidateUsers(next)
}

func hasAdministrator(entries []UserEntry) bool {
	return slices.ContainsFunc(entries, func(entry UserEntry) bool { return entry.Role == RoleAdmin })
}

func (e *UserEntry) setPermissions(role Role, keyPatterns, writeKeyPatterns []string) {
	if role != "" {
		e.Role = role
	}
	if slices.Contains(writeKeyPatterns, allKeysPattern) || len(writeKeyPatterns) == 0 && e.Role != RoleReadWrite {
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
