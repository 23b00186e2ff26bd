package main

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/alecthomas/kong"

	"leasekv/internal/security"
)

type userArgument struct {
	Name string `arg:"" help:"User name."`
}

type keyPatternsFlag struct {
	KeyPatterns      []string `name:"keys" sep:"none" placeholder:"PATTERN" help:"Limit the user to the keys that match a glob pattern, such as 'card:*'. Repeatable."`
	WriteKeyPatterns []string `name:"write-keys" sep:"none" placeholder:"PATTERN" help:"Let a read-write user write only those of its keys that match a pattern. Repeatable."`
}

type userCommand struct {
	secureConfigFlag

	List struct {
		IsJSON bool `name:"json" help:"Print JSON."`
	} `cmd:"" help:"Show the users."`
	Add struct {
		userArgument
		keyPatternsFlag
		Role security.Role `default:"read-only" help:"read-only, read-write, monitor or admin."`
	} `cmd:"" help:"Add a user with a random password."`
	Change struct {
		userArgument
		keyPatternsFlag
		Role security.Role `help:"read-only, read-write, monitor or admin."`
	} `cmd:"" help:"Change the role or the key patterns of a user."`
	RotatePassword  userArgument `cmd:"" help:"Give a user a new password. The earlier ones stay valid."`
	RetirePasswords userArgument `cmd:"" help:"Remove all passwords of a user but the newest."`
	Remove          userArgument `cmd:"" help:"Remove a user."`
}

func (c *userCommand) Run(command *kong.Context, output io.Writer) error {
	configuration, err := c.loadConfig()
	if err != nil {
		return err
	}
	directory, action := configuration.CredentialsDirectory, command.Selected().Name
	if action == "list" {
		return c.printUsers(directory, output)
	}
	var passwordOwner string
	if err := security.EditUsers(directory, func(file *security.UsersFile) error {
		switch action {
		case "add":
			passwordOwner = c.Add.Name
			return file.AddUser(c.Add.Name, c.Add.Role, c.Add.KeyPatterns, c.Add.WriteKeyPatterns)
		case "change":
			if c.Change.Role == "" && len(c.Change.KeyPatterns)+len(c.Change.WriteKeyPatterns) == 0 {
				return errors.New("expected --role, --keys or --write-keys")
			}
			return file.ChangeUser(c.Change.Name, c.Change.Role, c.Change.KeyPatterns, c.Change.WriteKeyPatterns)
		case "rotate-password":
			passwordOwner = c.RotatePassword.Name
			return file.RotatePassword(c.RotatePassword.Name)
		case "retire-passwords":
			return file.RetirePasswords(c.RetirePasswords.Name)
		case "remove":
			return file.RemoveUser(c.Remove.Name)
		default:
			return fmt.Errorf("unknown action %q", action)
		}
	}); err != nil {
		return err
	}
	message := fmt.Sprintf("wrote %s\nCopy it to every node, which loads it without a restart.\n", security.GetUsersPath(directory))
	if passwordOwner != "" {
		message += fmt.Sprintf("The password is in %s\n", security.GetPasswordPath(directory, passwordOwner))
	}
	_, err = io.WriteString(output, message)
	return err
}

func (c *userCommand) printUsers(directory string, output io.Writer) error {
	file, err := security.ReadUsersFile(directory)
	if err != nil {
		return err
	}
	rows := [][]any{{"USER", "ROLE", "PASSWORDS", "KEYS", "WRITE KEYS"}}
	for _, entry := range file.Entries {
		rows = append(rows, []any{entry.Name, entry.Role, len(entry.PasswordHashes), strings.Join(entry.KeyPatterns, " "), strings.Join(entry.WriteKeyPatterns, " ")})
	}
	return printListing(output, c.List.IsJSON, file.Entries, rows)
}
