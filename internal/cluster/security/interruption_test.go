package security

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRotationWithUnknownOutcomeKeepsPasswordAndBlocksRetirement(t *testing.T) {
	directory := createTestDirectory(t)
	var sentHash PasswordHash
	failRotation := func(cause error) {
		require.ErrorIs(t, EditUsers(directory, func(file *UsersFile) error {
			return file.ApplyChange(UserChange{Action: RotatePassword, UserEntry: UserEntry{Name: ApplicationUserName}}, func(change *UserChange) ([]UserEntry, error) {
				sentHash = change.PasswordHashes[0]
				return nil, cause
			})
		}), cause)
	}
	retirement := newEdit(RetirePasswords, ApplicationUserName, "")
	failRotation(errors.New("refused"))
	require.NoError(t, EditUsers(directory, retirement))

	failRotation(ErrUnknownOutcome)
	unknownHash := sentHash
	failRotation(errors.New("refused"))
	pending, err := readPassword(GetPasswordPath(directory, ApplicationUserName) + pendingSuffix)
	require.NoError(t, err)
	require.Equal(t, unknownHash, HashPassword(pending))
	require.ErrorContains(t, EditUsers(directory, retirement), "interrupted command")
	require.NoError(t, EditUsers(directory, newEdit(RotatePassword, ApplicationUserName, "")))
	require.NoError(t, EditUsers(directory, retirement))
}

func TestFailedWriteOfUsersFileReportsWhetherTheChangeHasTakenEffect(t *testing.T) {
	for _, action := range []UserAction{AddUser, ChangeUser, RotatePassword, RetirePasswords, RemoveUser} {
		for _, isReplicated := range []bool{false, true} {
			directory, change := createTestDirectory(t), UserChange{Action: action, UserEntry: UserEntry{Name: ApplicationUserName, Role: RoleReadOnly}}
			if action == AddUser {
				change.Name = "added"
			}
			err := EditUsers(directory, func(file *UsersFile) error {
				// No file can replace a directory, which unlike a permission also fails for root.
				require.NoError(t, errors.Join(os.Remove(GetUsersPath(directory)), os.Mkdir(GetUsersPath(directory), 0o700)))
				file.IsReplicated = isReplicated
				return file.ApplyChange(change, func(sent *UserChange) ([]UserEntry, error) {
					change = *sent
					return file.ApplyLocally(sent)
				})
			})
			require.ErrorContains(t, err, GetUsersPath(directory))
			require.Equal(t, isReplicated, errors.Is(err, ErrOutdatedFiles), "%s: %v", action, err)
			if path := GetPasswordPath(directory, change.Name) + pendingSuffix; isReplicated && action.AddsPassword() {
				require.ErrorContains(t, err, path)
				password, err := readPassword(path)
				require.NoError(t, err)
				require.Equal(t, change.PasswordHashes[0], HashPassword(password))
			}
		}
	}
}
