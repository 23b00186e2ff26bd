package security

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/leasekv/leasekv/internal/cluster/topology"
)

func TestChangesOfAttributes(t *testing.T) {
	hashes := []PasswordHash{HashPassword("password")}
	entries := []UserEntry{
		{Name: "earlier", Role: RoleReadOnly, KeyPatterns: []string{"*"}, PasswordHashes: hashes},
		{Name: "strict", Role: RoleReadWrite, KeyPatterns: []string{"*"}, PasswordHashes: hashes, Attributes: []Attribute{AttributeRequireOnce}},
		{Name: "monitor", Role: RoleMonitor, PasswordHashes: hashes},
	}
	for _, test := range []struct {
		action       UserAction
		name         string
		role         Role
		set, cleared []Attribute
		expected     string
	}{
		{AddUser, "new", RoleReadWrite, nil, nil, "[refuse_resends]"},
		{AddUser, "new", RoleReadOnly, []Attribute{"bulk", "bulk"}, nil, "[bulk refuse_resends]"},
		{AddUser, "new", RoleReadWrite, nil, []Attribute{"refuse_resends"}, "[]"},
		{AddUser, "new", RoleAdmin, nil, nil, "[]"},
		{ChangeUser, "earlier", RoleReadWrite, nil, nil, "[]"},
		{ChangeUser, "monitor", RoleReadWrite, nil, nil, "[refuse_resends]"},
		{ChangeUser, "strict", RoleReadOnly, nil, nil, "[require_once]"},
		{ChangeUser, "strict", RoleMonitor, nil, nil, "[]"},
		{ChangeUser, "strict", "", []Attribute{"require_deadline"}, []Attribute{"require_once"}, "[require_deadline]"},
		{RotatePassword, "strict", "", nil, nil, "[require_once]"},
		{ChangeUser, "strict", "", []Attribute{"once"}, nil, `attribute is "once"`},
		{ChangeUser, "strict", "", nil, []Attribute{"once"}, `attribute is "once"`},
		{ChangeUser, "strict", "", []Attribute{"bulk"}, []Attribute{"bulk"}, "both --set and --clear"},
		{ChangeUser, "monitor", "", []Attribute{"bulk"}, nil, "role monitor cannot write"},
	} {
		change := UserChange{Action: test.action, ClearedAttributes: test.cleared,
			UserEntry: UserEntry{Name: test.name, Role: test.role, Attributes: test.set, PasswordHashes: hashes}}
		if test.role.HasKeys() {
			change.KeyPatterns = []string{"*"}
		}
		next, err := change.ApplyTo(entries, topology.ClusterVersion9)
		actual := fmt.Sprint(err)
		for _, entry := range next {
			if err == nil && entry.Name == test.name {
				actual = fmt.Sprint(entry.Attributes)
			}
		}
		require.Contains(t, actual, test.expected, change.Describe())
		require.Equal(t, []Attribute{AttributeRequireOnce}, entries[1].Attributes, "ApplyTo modified its argument")
	}
}

func TestClusterVersion8StoresNoAttribute(t *testing.T) {
	change := UserChange{Action: AddUser, UserEntry: UserEntry{Name: "new", Role: RoleReadWrite, PasswordHashes: []PasswordHash{HashPassword("password")}}}
	next, err := change.ApplyTo(nil, topology.ClusterVersion8)
	require.NoError(t, err)
	require.Empty(t, next[0].Attributes)

	file, err := ReadUsersFile(createTestDirectory(t))
	require.NoError(t, err)
	_, err = change.ApplyTo(file.Entries, topology.ClusterVersion8)
	require.ErrorContains(t, err, "upgrade finish")

	change.Attributes = []Attribute{AttributeRequireOnce}
	_, err = change.ApplyTo(nil, topology.ClusterVersion8)
	require.ErrorContains(t, err, "upgrade finish")
}

func TestAttributesFollowReloads(t *testing.T) {
	directory := createTestDirectory(t)
	credentials := loadTestCredentials(t, directory, "a")
	access, err := LoadClientAccess(directory, LoaderUserName)
	require.NoError(t, err)
	loader := credentials.GetUsers().Authenticate(LoaderUserName, access.Password)
	require.Equal(t, []Attribute{AttributeBulk, AttributeRefuseResends}, loader.GetAttributes())

	require.NoError(t, EditUsers(directory, func(file *UsersFile) error {
		return file.ApplyChange(UserChange{Action: ChangeUser, UserEntry: UserEntry{Name: LoaderUserName}, ClearedAttributes: []Attribute{AttributeBulk}}, file.ApplyLocally)
	}))
	reloadCredentials(t, credentials)
	require.False(t, loader.HasAttribute(AttributeBulk))
	require.False(t, (*User)(nil).HasAttribute(AttributeBulk))
}
