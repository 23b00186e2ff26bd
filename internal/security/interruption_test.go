package security

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRotationWithUnknownOutcomeKeepsPasswordAndBlocksRetirement(t *testing.T) {
	directory := createTestDirectory(t)
	var sentHash PasswordHash
	failRotation := func(cause error) {
		require.ErrorIs(t, EditUsers(directory, func(file *UsersFile) error {
			return file.ApplyChange(UserChange{RotatePassword, UserEntry{Name: ApplicationUserName}}, func(change *UserChange) ([]UserEntry, error) {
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
