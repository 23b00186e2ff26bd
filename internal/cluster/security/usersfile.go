package security

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/leasekv/leasekv/internal/base/disk"
	"github.com/leasekv/leasekv/internal/base/textfile"
	"github.com/leasekv/leasekv/internal/cluster/topology"
)

const usersFormatVersion = 1

var userNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// PasswordHash is the SHA-256 of a password.
type PasswordHash [sha256.Size]byte

// MarshalText implements encoding.TextMarshaler.
func (h PasswordHash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler. Its error omits text, which may be a plaintext password.
func (h *PasswordHash) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(h) {
		return errors.New("an element of password_sha256 is not 64 hexadecimal digits")
	}
	*h = PasswordHash(decoded)
	return nil
}

// UserEntry is one [[users]] table.
type UserEntry struct {
	Name string `toml:"name" json:"name"`
	Role Role   `toml:"role" json:"role"`
	// KeyPatterns are glob patterns. The roles read-only and read-write need at least one; the others have none.
	KeyPatterns []string `toml:"keys,omitempty" json:"keys,omitempty"`
	// WriteKeyPatterns, unless it is empty, limits the writes of a read-write user to those of its keys that match one.
	// A read-only user keeps it for its return to that role.
	WriteKeyPatterns []string `toml:"write_keys,omitempty" json:"write_keys,omitempty"`
	// Attributes apply to writes. A read-only user keeps them, as it does WriteKeyPatterns.
	Attributes []Attribute `toml:"attributes,omitempty" json:"attributes,omitempty"`
	// PasswordHashes has more than one element during a rotation. The newest is last.
	PasswordHashes []PasswordHash `toml:"password_sha256" json:"password_sha256,omitempty"`
}

// UsersFile is users.toml. Each method that changes it also writes it.
type UsersFile struct {
	FormatVersion int         `toml:"format_version"`
	IsReplicated  bool        `toml:"replicated,omitempty" comment:"The cluster stores the users, and this file is a copy. Change them with leasekv user."`
	Entries       []UserEntry `toml:"users"`

	directory string
}

// ReadUsersFile reads and validates the users file in directory.
func ReadUsersFile(directory string) (*UsersFile, error) {
	content, err := textfile.Read(GetUsersPath(directory))
	if err != nil {
		return nil, err
	}
	return parseUsersFile(directory, content)
}

// EditUsers calls edit with the users file, which has no entries if it is missing.
// It locks directory, so that a concurrent edit cannot undo a removal.
func EditUsers(directory string, edit func(*UsersFile) error) error {
	lock, err := lockDirectory(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	file, err := ReadUsersFile(directory)
	if errors.Is(err, fs.ErrNotExist) {
		file = &UsersFile{directory: directory}
	} else if err != nil {
		return err
	}
	return edit(file)
}

func parseUsersFile(directory string, content []byte) (*UsersFile, error) {
	file := &UsersFile{directory: directory}
	// These errors are logged, so they give the line number but do not quote the line.
	err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(file)
	if missing, isMissing := errors.AsType[*toml.StrictMissingError](err); isMissing {
		lineNumber, _ := missing.Errors[0].Position()
		err = fmt.Errorf("line %d: unknown key %q", lineNumber, strings.Join(missing.Errors[0].Key(), "."))
	} else if invalid, isInvalid := errors.AsType[*toml.DecodeError](err); isInvalid {
		lineNumber, _ := invalid.Position()
		err = fmt.Errorf("line %d: %w", lineNumber, err)
	} else if err == nil && file.FormatVersion != usersFormatVersion {
		err = fmt.Errorf("format_version is %d, expected %d", file.FormatVersion, usersFormatVersion)
	} else if err == nil {
		err = ValidateUsers(file.Entries)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", GetUsersPath(directory), err)
	}
	return file, nil
}

// ValidateUsers returns the first error of a complete list of users.
func ValidateUsers(entries []UserEntry) error {
	if len(entries) == 0 {
		return errors.New("there are no users, expected at least 1")
	}
	roles := []Role{RoleReadOnly, RoleReadWrite, RoleMonitor, RoleAdmin}
	isNameUsed := make(map[string]bool, len(entries))
	for _, entry := range entries {
		switch err := checkUserName(entry.Name); {
		case err != nil:
			return err
		case isNameUsed[entry.Name]:
			return fmt.Errorf("user %q already exists", entry.Name)
		case !slices.Contains(roles, entry.Role):
			return fmt.Errorf("role of user %q is %.80q, expected one of %q", entry.Name, entry.Role, roles)
		case entry.Role.HasKeys() && (len(entry.KeyPatterns) == 0 || slices.Contains(entry.KeyPatterns, "")):
			return fmt.Errorf("keys of user %q is %.80q, expected non-empty patterns, or %q for all keys", entry.Name, entry.KeyPatterns, allKeysPattern)
		case !entry.Role.HasKeys() && len(entry.KeyPatterns) > 0:
			return fmt.Errorf("keys of user %q is %.80q, but role %s has no access to keys", entry.Name, entry.KeyPatterns, entry.Role)
		case entry.WriteKeyPatterns != nil && !entry.Role.HasKeys():
			return fmt.Errorf("write_keys of user %q is %.80q, but role %s cannot write", entry.Name, entry.WriteKeyPatterns, entry.Role)
		case entry.WriteKeyPatterns != nil && (len(entry.WriteKeyPatterns) == 0 || slices.Contains(entry.WriteKeyPatterns, "")):
			return fmt.Errorf("write_keys of user %q is %.80q, expected non-empty patterns", entry.Name, entry.WriteKeyPatterns)
		case len(entry.PasswordHashes) == 0 || slices.Contains(entry.PasswordHashes, HashPassword("")):
			return fmt.Errorf("password_sha256 of user %q is empty or has the hash of an empty password", entry.Name)
		}
		if err := entry.validateAttributes(); err != nil {
			return err
		}
		isNameUsed[entry.Name] = true
	}
	return nil
}

// ErrUnknownOutcome marks the error of an ApplyFunc whose change may have been stored.
var ErrUnknownOutcome = errors.New("the change is not confirmed")

// ErrOutdatedFiles marks an error of ApplyChange that follows a change which has taken effect.
var ErrOutdatedFiles = errors.New("the change is not undone, but the update of this machine's files failed")

// pendingSuffix names the file with a line for each password whose change is in progress, or has an unknown outcome.
const pendingSuffix = ".pending"

// ApplyFunc returns the users after a change.
type ApplyFunc func(*UserChange) ([]UserEntry, error)

// ApplyLocally is the ApplyFunc of users that are not replicated.
func (f *UsersFile) ApplyLocally(change *UserChange) ([]UserEntry, error) {
	return change.ApplyTo(f.Entries, topology.LatestClusterVersion)
}

// ApplyChange generates a password if the action needs one, and keeps the file at GetPasswordPath current.
func (f *UsersFile) ApplyChange(change UserChange, apply ApplyFunc) error {
	if err := checkUserName(change.Name); err != nil {
		return err
	}
	path := GetPasswordPath(f.directory, change.Name)
	pendingPasswords, err := os.ReadFile(path + pendingSuffix)
	wasPending := err == nil
	if wasPending && change.Action == RetirePasswords {
		return fmt.Errorf("the newest password may be that of an interrupted command, in %s; run user rotate-password again first", path+pendingSuffix)
	}
	password := rand.Text()
	if change.Action.AddsPassword() {
		change.PasswordHashes = []PasswordHash{HashPassword(password)}
		if err := writePassword(path+pendingSuffix, string(pendingPasswords)+password); err != nil {
			return err
		}
	}
	// The password file is last, so that a refused change does not overwrite a valid password.
	switch f.Entries, err = apply(&change); {
	case errors.Is(err, ErrUnknownOutcome):
		return err
	case err != nil && wasPending:
		return errors.Join(err, disk.ReplaceFile(fileSystem, path+pendingSuffix, pendingPasswords, privateFileMode))
	case err != nil:
		return errors.Join(err, disk.RemoveFile(fileSystem, path+pendingSuffix))
	}
	switch err = f.writeFile(); {
	case err != nil && !f.IsReplicated: // That write is the change.
		return err
	case err != nil:
	case change.Action == RemoveUser:
		err = disk.RemoveFile(fileSystem, path)
	case change.Action.AddsPassword():
		err = writePassword(path, password)
	default:
		return nil
	}
	if err == nil {
		err = disk.RemoveFile(fileSystem, path+pendingSuffix)
	}
	switch {
	case err == nil:
		return nil
	case change.Action.AddsPassword():
		return fmt.Errorf("%w: %w\nthe new password is the last line of %s; make the files in %s writable, and run leasekv user rotate-password %s",
			ErrOutdatedFiles, err, path+pendingSuffix, f.directory, change.Name)
	}
	return fmt.Errorf("%w: %w\nmake the files in %s writable; the next user command that changes a user rewrites users.toml", ErrOutdatedFiles, err, f.directory)
}

func writePassword(path, password string) error {
	if err := disk.CreateDirectory(fileSystem, filepath.Dir(path), privateDirectoryMode); err != nil {
		return err
	}
	return disk.ReplaceFile(fileSystem, path, []byte(password+"\n"), privateFileMode)
}

func checkUserName(name string) error {
	if !userNamePattern.MatchString(name) {
		return fmt.Errorf("user name is %.80q, expected a match of %s", name, userNamePattern)
	}
	return nil
}

func (f *UsersFile) writeFile() error {
	if err := ValidateUsers(f.Entries); err != nil {
		return err
	}
	f.FormatVersion = usersFormatVersion
	content, err := toml.Marshal(f)
	if err != nil {
		return fmt.Errorf("encode the users: %w", err)
	}
	return disk.ReplaceFile(fileSystem, GetUsersPath(f.directory), content, privateFileMode)
}
