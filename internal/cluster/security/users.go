package security

import (
	"crypto/sha256"
	"crypto/subtle"
	"slices"
	"sync/atomic"

	"github.com/leasekv/leasekv/internal/redis/glob"
)

// Role is the set of operations that a user may perform.
type Role string

// The roles.
const (
	RoleReadOnly  Role = "read-only"  // Reads of its keys.
	RoleReadWrite Role = "read-write" // Reads and writes of its keys.
	RoleMonitor   Role = "monitor"    // Status, metrics and the dashboard.
	RoleAdmin     Role = "admin"      // Everything on the admin port. No keys.
)

// allKeysPattern matches every key.
const allKeysPattern = "*"

// HasKeys reports whether a user with the role has key patterns.
func (r Role) HasKeys() bool { return r == RoleReadOnly || r == RoleReadWrite }

// Users authenticates users. It is safe for concurrent use, and follows reloads.
type Users struct {
	usersByName atomic.Pointer[map[string][]*User] // One User per password.
	entries     atomic.Pointer[[]UserEntry]
}

// User is a user that has authenticated with one password. It follows reloads, so an open connection gets the
// user's new permissions, and loses all of them when the user or that password is removed.
type User struct {
	name         string
	passwordHash PasswordHash
	permissions  atomic.Pointer[permissions]
}

// permissions is immutable. The zero value allows nothing.
type permissions struct {
	role        Role
	isWritable  bool
	hasAllKeys  bool
	keyPatterns [][]byte
	// writeKeyPatterns, unless it is empty, further limits writes.
	writeKeyPatterns [][]byte
	attributes       []Attribute
}

// NewUsers returns the users of entries.
func NewUsers(entries []UserEntry) (*Users, error) {
	users := newEmptyUsers()
	return users, users.Replace(entries)
}

func newEmptyUsers() *Users {
	users := new(Users)
	users.usersByName.Store(new(map[string][]*User))
	return users
}

// Replace changes the users, or nothing if an entry is invalid. It must not be called concurrently with itself.
func (u *Users) Replace(entries []UserEntry) error {
	if err := ValidateUsers(entries); err != nil {
		return err
	}
	previous, next := *u.usersByName.Load(), make(map[string][]*User, len(entries))
	for _, entry := range entries {
		granted := &permissions{
			role: entry.Role, isWritable: entry.Role == RoleReadWrite, hasAllKeys: slices.Contains(entry.KeyPatterns, allKeysPattern),
			keyPatterns: convertPatterns(entry.KeyPatterns), writeKeyPatterns: convertPatterns(entry.WriteKeyPatterns),
			attributes: entry.Attributes,
		}
		for _, hash := range entry.PasswordHashes {
			user := findUser(previous[entry.Name], hash)
			if user == nil {
				user = &User{name: entry.Name, passwordHash: hash}
			}
			user.permissions.Store(granted)
			next[entry.Name] = append(next[entry.Name], user)
		}
	}
	u.usersByName.Store(&next)
	u.entries.Store(&entries)
	for name, users := range previous {
		for _, user := range users {
			if !slices.Contains(next[name], user) {
				user.permissions.Store(new(permissions))
			}
		}
	}
	return nil
}

// GetEntries returns the argument of the last successful Replace.
func (u *Users) GetEntries() []UserEntry { return *u.entries.Load() }

// Authenticate returns the user, or nil if the name or the password is wrong.
func (u *Users) Authenticate(name, password string) *User {
	return findUser((*u.usersByName.Load())[name], HashPassword(password))
}

// RedactUnknownName returns name for a log if it is that of a user. Any other name may be a password.
func (u *Users) RedactUnknownName(name string) string {
	if len((*u.usersByName.Load())[name]) == 0 {
		return "(unknown)"
	}
	return name
}

func findUser(candidates []*User, hash PasswordHash) *User {
	for _, user := range candidates {
		if subtle.ConstantTimeCompare(user.passwordHash[:], hash[:]) == 1 {
			return user
		}
	}
	return nil
}

// HashPassword returns the stored form of a password. Passwords are 130 random bits, so a salt or a slow hash
// would add nothing, and the latter would let unauthenticated clients consume CPU time.
func HashPassword(password string) PasswordHash { return sha256.Sum256([]byte(password)) }

// GetName returns the user's name.
func (u *User) GetName() string { return u.name }

// GetRole returns the user's role, which is empty after the user or its password has been removed.
func (u *User) GetRole() Role { return u.permissions.Load().role }

// IsAllowed reports whether the user may read key, or write it if isWrite. It takes no lock and does not allocate.
func (u *User) IsAllowed(key []byte, isWrite bool) bool {
	granted := u.permissions.Load()
	if isWrite && (!granted.isWritable || len(granted.writeKeyPatterns) > 0 && !matchesAny(granted.writeKeyPatterns, key)) {
		return false
	}
	return granted.hasAllKeys || matchesAny(granted.keyPatterns, key)
}

func matchesAny(patterns [][]byte, key []byte) bool {
	return slices.ContainsFunc(patterns, func(pattern []byte) bool { return glob.Match(pattern, key) })
}

func convertPatterns(patterns []string) (converted [][]byte) {
	for _, pattern := range patterns {
		converted = append(converted, []byte(pattern))
	}
	return converted
}

// GetKeyPatterns returns the immutable patterns of the keys that the user may read, or nil if that is every key or none.
func (u *User) GetKeyPatterns() [][]byte {
	if granted := u.permissions.Load(); !granted.hasAllKeys {
		return granted.keyPatterns
	}
	return nil
}

// HasAllKeys reports whether the user may read every key.
func (u *User) HasAllKeys() bool { return u.permissions.Load().hasAllKeys }
