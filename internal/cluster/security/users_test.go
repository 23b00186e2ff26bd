package security

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuthenticatedUsersFollowReloads(t *testing.T) {
	directory := createTestDirectory(t)
	credentials := loadTestCredentials(t, directory, "a")
	users := credentials.GetUsers()
	applyEdit := func(edit func(*UsersFile) error) {
		t.Helper()
		require.NoError(t, EditUsers(directory, edit))
		reloadCredentials(t, credentials)
	}
	authenticateUser := func(name string) *User {
		t.Helper()
		access, err := LoadClientAccess(directory, name)
		require.NoError(t, err)
		if users.Authenticate(name, access.Password+"x") != nil || users.Authenticate(name, "") != nil || users.Authenticate("absent", access.Password) != nil {
			t.Fatal("a wrong name or password was accepted")
		}
		return users.Authenticate(name, access.Password)
	}
	// expected lists the read and write permission of card:1, then of limit:1.
	requirePermissions := func(user *User, expected string) {
		t.Helper()
		card, limit := []byte("card:1"), []byte("limit:1")
		actual := fmt.Sprint(user.IsAllowed(card, false), user.IsAllowed(card, true), user.IsAllowed(limit, false), user.IsAllowed(limit, true))
		if actual != expected {
			t.Fatalf("user %s has permissions %s, expected %s", user.GetName(), actual, expected)
		}
		if count := testing.AllocsPerRun(10, func() { user.IsAllowed(limit, false) }); count != 0 {
			t.Errorf("IsAllowed allocates %v times", count)
		}
	}
	requirePermissions(authenticateUser(ApplicationUserName), "true true true true")
	requirePermissions(authenticateUser(ReaderUserName), "true false true false")
	requirePermissions(authenticateUser(MonitorUserName), "false false false false")
	requirePermissions(authenticateUser(AdminUserName), "false false false false")

	applyEdit(func(file *UsersFile) error {
		return file.ApplyChange(UserChange{Action: AddUser, UserEntry: UserEntry{Name: "fraud", Role: RoleReadWrite, KeyPatterns: []string{"x", "card:*"}, WriteKeyPatterns: []string{"card:*"}}}, file.ApplyLocally)
	})
	first := authenticateUser("fraud")
	requirePermissions(first, "true true false false")
	if first.HasAllKeys() || !authenticateUser(ReaderUserName).HasAllKeys() {
		t.Error("HasAllKeys is wrong")
	}
	require.ErrorContains(t, EditUsers(directory, newEdit(AddUser, "fraud", RoleAdmin)), "already exists")
	applyEdit(newEdit(ChangeUser, "fraud", RoleReadOnly))
	require.Equal(t, []string{"card:*"}, users.GetEntries()[5].WriteKeyPatterns)
	applyEdit(func(file *UsersFile) error {
		return file.ApplyChange(UserChange{Action: ChangeUser, UserEntry: UserEntry{Name: "fraud", Role: RoleReadOnly, WriteKeyPatterns: []string{"*"}}}, file.ApplyLocally)
	})
	requirePermissions(first, "true false false false")

	applyEdit(newEdit(RotatePassword, "fraud", ""))
	second := authenticateUser("fraud")
	requirePermissions(first, "true false false false")
	applyEdit(newEdit(RetirePasswords, "fraud", ""))
	requirePermissions(first, "false false false false")
	requirePermissions(second, "true false false false")
	applyEdit(newEdit(RemoveUser, "fraud", ""))
	requirePermissions(second, "false false false false")
}

func TestConcurrentEditsAreAllKept(t *testing.T) {
	directory := createTestDirectory(t)
	var group sync.WaitGroup
	for index := range 8 {
		group.Go(func() {
			if err := EditUsers(directory, newEdit(AddUser, fmt.Sprint("user", index), RoleMonitor)); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
	file, err := ReadUsersFile(directory)
	require.NoError(t, err)
	if len(file.Entries) != 13 {
		t.Errorf("there are %d users, expected 13", len(file.Entries))
	}
}

func TestUsersFileErrorsNameTheCauseButNoPassword(t *testing.T) {
	const header = "format_version = 1\n[[users]]\nname = 'u'\n"
	hash := fmt.Sprintf("password_sha256 = ['%x']\n", HashPassword("p"))
	for content, expected := range map[string]string{
		"format_version = 2":                               "format_version is 2",
		header + "password = 'SECRET'":                     `line 4: unknown key "users.password"`,
		header + "password_sha256 = ['SECRET']":            "64 hexadecimal digits",
		header + "password_sha256 = 'SECRET'":              "line 4",
		header + "password_sha256 = SECRET":                "line 4",
		header + hash + "role = 'root'":                    `role of user "u" is "root"`,
		header + hash + "role = 'read-only'":               `keys of user "u" is []`,
		header + hash + "role = 'monitor'\nkeys = ['*']":   "has no access to keys",
		header + "role = 'admin'":                          `password_sha256 of user "u" is empty`,
		strings.Replace(header, "'u'", "'../u'", 1) + hash: `user name is "../u"`,
	} {
		_, err := parseUsersFile("directory", []byte(content))
		require.ErrorContains(t, err, expected)
		require.ErrorContains(t, err, "users.toml")
		if strings.Contains(err.Error(), "SECRET") {
			t.Errorf("error %q has the password", err)
		}
	}
}

func FuzzUsersFile(f *testing.F) {
	f.Add(readTestFile(f, GetUsersPath(createTestDirectory(f))))
	f.Fuzz(func(t *testing.T, content []byte) {
		file, err := parseUsersFile("", content)
		if err != nil {
			return
		}
		users, err := NewUsers(file.Entries)
		require.NoError(t, err)
		for _, entry := range file.Entries {
			if users.Authenticate(entry.Name, "") != nil {
				t.Fatalf("user %q has an empty password", entry.Name)
			}
		}
	})
}

func newEdit(action UserAction, name string, role Role) func(*UsersFile) error {
	return func(file *UsersFile) error {
		return file.ApplyChange(UserChange{Action: action, UserEntry: UserEntry{Name: name, Role: role}}, file.ApplyLocally)
	}
}
