package security

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/pelletier/go-toml/v2"

	"leasekv/internal/storage/disk"
	"leasekv/internal/textfile"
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
	WriteKeyPatterns []string `toml:"write_keys,omitempty" json:"write_keys,omitempty"`
	// PasswordHashes has more than one element during a rotation. The newest is last.
	PasswordHashes []PasswordHash `toml:"password_sha256" json:"-"`
}

// UsersFile is users.toml. Each method that changes it also writes it.
type UsersFile struct {
	FormatVersion int         `toml:"format_version"`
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

// EditUsers calls edit with the users file. It locks directory, so that a concurrent edit cannot undo a removal.
func EditUsers(directory string, edit func(*UsersFile) error) error {
	lock, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", directory, err)
	}
	file, err := ReadUsersFile(directory)
	if err != nil {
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
		err = validateEntries(file.Entries)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", GetUsersPath(directory), err)
	}
	return file, nil
}

func validateEntries(entries []UserEntry) error {
	if len(entries) == 0 {
		return errors.New("there are no users, expected at least 1")
	}
	roles := []Role{RoleReadOnly, RoleReadWrite, RoleMonitor, RoleAdmin}
	isNameUsed := make(map[string]bool, len(entries))
	for _, entry := range entries {
		switch {
		case !userNamePattern.MatchString(entry.Name):
			return fmt.Errorf("user name is %.80q, expected a match of %s", entry.Name, userNamePattern)
		case isNameUsed[entry.Name]:
			return fmt.Errorf("user %q already exists", entry.Name)
		case !slices.Contains(roles, entry.Role):
			return fmt.Errorf("role of user %q is %.80q, expected one of %q", entry.Name, entry.Role, roles)
		case entry.Role.HasKeys() && (len(entry.KeyPatterns) == 0 || slices.Contains(entry.KeyPatterns, "")):
			return fmt.Errorf("keys of user %q is %.80q, expected non-empty patterns, or %q for all keys", entry.Name, entry.KeyPatterns, allKeysPattern)
		case !entry.Role.HasKeys() && len(entry.KeyPatterns) > 0:
			return fmt.Errorf("keys of user %q is %.80q, but role %s has no access to keys", entry.Name, entry.KeyPatterns, entry.Role)
		case entry.WriteKeyPatterns != nil && entry.Role != RoleReadWrite:
			return fmt.Errorf("write_keys of user %q is %.80q, but role %s cannot write", entry.Name, entry.WriteKeyPatterns, entry.Role)
		case entry.WriteKeyPatterns != nil && (len(entry.WriteKeyPatterns) == 0 || slices.Contains(entry.WriteKeyPatterns, "")):
			return fmt.Errorf("write_keys of user %q is %.80q, expected non-empty patterns", entry.Name, entry.WriteKeyPatterns)
		case len(entry.PasswordHashes) == 0 || slices.Contains(entry.PasswordHashes, HashPassword("")):
			return fmt.Errorf("password_sha256 of user %q is empty or has the hash of an empty password", entry.Name)
		}
		isNameUsed[entry.Name] = true
	}
	return nil
}

// AddUser adds a user with a random password, which it stores at GetPasswordPath. No keyPatterns means all keys.
func (f *UsersFile) AddUser(name string, role Role, keyPatterns, writeKeyPatterns []string) error {
	f.Entries = append(f.Entries, UserEntry{Name: name})
	entry := &f.Entries[len(f.Entries)-1]
	entry.setPermissions(role, keyPatterns, writeKeyPatterns)
	return f.addPassword(entry)
}

// ChangeUser sets the role unless it is empty, and each list of patterns unless it is empty.
func (f *UsersFile) ChangeUser(name string, role Role, keyPatterns, writeKeyPatterns []string) error {
	return f.updateEntry(name, func(entry *UserEntry) error {
		entry.setPermissions(role, keyPatterns, writeKeyPatterns)
		return f.writeFile()
	})
}

// RotatePassword adds a random password. The earlier ones stay valid until RetirePasswords.
func (f *UsersFile) RotatePassword(name string) error { return f.updateEntry(name, f.addPassword) }

// RetirePasswords removes all passwords of a user but the newest.
func (f *UsersFile) RetirePasswords(name string) error {
	return f.updateEntry(name, func(entry *UserEntry) error {
		entry.PasswordHashes = entry.PasswordHashes[len(entry.PasswordHashes)-1:]
		return f.writeFile()
	})
}

// RemoveUser removes a user and its password file.
func (f *UsersFile) RemoveUser(name string) error {
	return f.updateEntry(name, func(*UserEntry) error {
		f.Entries = slices.DeleteFunc(f.Entries, func(entry UserEntry) bool { return entry.Name == name })
		if err := f.writeFile(); err != nil {
			return err
		}
		return disk.RemoveFile(fileSystem, GetPasswordPath(f.directory, name))
	})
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

func (f *UsersFile) updateEntry(name string, update func(*UserEntry) error) error {
	index := slices.IndexFunc(f.Entries, func(entry UserEntry) bool { return entry.Name == name })
	if index < 0 {
		return fmt.Errorf("user %q is not in %s", name, GetUsersPath(f.directory))
	}
	return update(&f.Entries[index])
}

func (f *UsersFile) addPassword(entry *UserEntry) error {
	password := rand.Text()
	entry.PasswordHashes = append(entry.PasswordHashes, HashPassword(password))
	// The users file is first, so that a refused change does not overwrite a valid password.
	if err := f.writeFile(); err != nil {
		return err
	}
	path := GetPasswordPath(f.directory, entry.Name)
	if err := disk.CreateDirectory(fileSystem, filepath.Dir(path), privateDirectoryMode); err != nil {
		return err
	}
	return disk.ReplaceFile(fileSystem, path, []byte(password+"\n"), privateFileMode)
}

func (f *UsersFile) writeFile() error {
	if err := validateEntries(f.Entries); err != nil {
		return err
	}
	f.FormatVersion = usersFormatVersion
	content, err := toml.Marshal(f)
	if err != nil {
		return fmt.Errorf("encode the users: %w", err)
	}
	return disk.ReplaceFile(fileSystem, GetUsersPath(f.directory), content, privateFileMode)
}
