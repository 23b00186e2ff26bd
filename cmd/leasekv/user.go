package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/alecthomas/kong"

	"github.com/leasekv/leasekv/internal/admin/status"
	"github.com/leasekv/leasekv/internal/cluster/security"
	"github.com/leasekv/leasekv/internal/cluster/settings"
)

type userArgument struct {
	Name string `arg:"" help:"User name."`
}

type keyPatternsFlag struct {
	KeyPatterns      []string `name:"keys" sep:"none" placeholder:"PATTERN" help:"Limit the user to the keys that match a glob pattern, such as 'card:*'. Repeatable."`
	WriteKeyPatterns []string `name:"write-keys" sep:"none" placeholder:"PATTERN" help:"Let a read-write user write only those of its keys that match a pattern. Repeatable."`
}

type attributeFlags struct {
	Attributes        []security.Attribute `name:"set" placeholder:"ATTRIBUTE" help:"Set bulk, refuse_resends (which new users have), require_once or require_deadline. Repeatable."`
	ClearedAttributes []security.Attribute `name:"clear" placeholder:"ATTRIBUTE" help:"Clear an attribute. Repeatable."`
}

type userCommand struct {
	secureConfigFlag
	settingsChangeFlags
	IsJSON    bool `name:"json" help:"Print JSON."`
	IsOffline bool `name:"offline" help:"Edit users.toml if no node answers. Nodes ignore that file once the cluster stores the users."`

	List struct{} `cmd:"" help:"Show the users."`
	Add  struct {
		userArgument
		keyPatternsFlag
		attributeFlags
		Role security.Role `default:"read-only" help:"read-only, read-write, monitor or admin."`
	} `cmd:"" help:"Add a user with a random password."`
	Change struct {
		userArgument
		keyPatternsFlag
		attributeFlags
		Role security.Role `help:"read-only, read-write, monitor or admin."`
	} `cmd:"" help:"Change the role, the key patterns or the attributes of a user."`
	RotatePassword  userArgument `cmd:"" help:"Give a user a new password. The earlier ones stay valid."`
	RetirePasswords userArgument `cmd:"" help:"Remove all passwords of a user but the newest."`
	Remove          userArgument `cmd:"" help:"Remove a user."`
}

func (c *userCommand) Run(ctx context.Context, command *kong.Context, output io.Writer) error {
	configuration, err := c.loadConfig()
	if err != nil {
		return err
	}
	directory, action := configuration.CredentialsDirectory, security.UserAction(command.Selected().Name)
	change := c.buildChange(action)
	if action == security.ChangeUser && change.Role == "" &&
		len(change.KeyPatterns)+len(change.WriteKeyPatterns)+len(change.Attributes)+len(change.ClearedAttributes) == 0 {
		return errors.New("expected --role, --keys, --write-keys, --set or --clear")
	}
	client := connectToSettings(ctx, configuration)
	if action == "list" {
		return c.printUsers(ctx, client, directory, output)
	}
	result := settings.Result{UnreachedNodes: []string{}}
	var message string
	editErr := security.EditUsers(directory, func(file *security.UsersFile) error {
		if client.usesUsersFiles(file) {
			if !client.isClusterVersionKnown && !c.IsOffline && action != security.AddUser {
				return fmt.Errorf("%w; if the cluster does not store the users yet, add --offline to edit users.toml", client.failure)
			}
			message = fmt.Sprintf("wrote %s, because no member of the cluster answers\n"+
				"Copy it to every node, which loads it without a restart, unless the cluster stores the users.\n", security.GetUsersPath(directory))
			return file.ApplyChange(change, file.ApplyLocally)
		}
		if err := change.CheckClusterVersion(client.getClusterVersion()); err != nil && client.failure == nil {
			return err
		}
		file.IsReplicated = true
		return file.ApplyChange(change, func(change *security.UserChange) (_ []security.UserEntry, err error) {
			if result, err = client.applyChange(ctx, c.settingsChangeFlags, settings.Change{User: change}); err == nil {
				message = client.describeResult(settings.Change{User: change}, result) + client.describeReplacedUsers(file) + client.describeMissingDefault(*change)
			}
			return result.Users, err
		})
	})
	if editErr != nil && !errors.Is(editErr, security.ErrOutdatedFiles) {
		return editErr
	}
	if action.AddsPassword() && editErr == nil {
		message += fmt.Sprintf("The password is in %s\n", security.GetPasswordPath(directory, change.Name))
	}
	if c.IsJSON {
		fmt.Fprint(os.Stderr, message)
		err = json.NewEncoder(output).Encode(settings.Result{UnreachedNodes: result.UnreachedNodes, UnreachedRangeCount: result.UnreachedRangeCount})
	} else {
		_, err = io.WriteString(output, message)
	}
	return errors.Join(editErr, err, checkReached(result))
}

// usesUsersFiles reports whether each node takes the users from its own file, as before bootstrap.
func (c *settingsClient) usesUsersFiles(file *security.UsersFile) bool {
	return file.Entries != nil && !file.IsReplicated && !c.areCredentialsRefused && len(c.members) == 0
}

func (c *userCommand) buildChange(action security.UserAction) security.UserChange {
	change := security.UserChange{Action: action}
	setArguments := func(name string, role security.Role, keys keyPatternsFlag, attributes attributeFlags) {
		change.Name, change.Role, change.KeyPatterns, change.WriteKeyPatterns = name, role, keys.KeyPatterns, keys.WriteKeyPatterns
		change.Attributes, change.ClearedAttributes = attributes.Attributes, attributes.ClearedAttributes
	}
	switch action {
	case security.AddUser:
		setArguments(c.Add.Name, c.Add.Role, c.Add.keyPatternsFlag, c.Add.attributeFlags)
	case security.ChangeUser:
		setArguments(c.Change.Name, c.Change.Role, c.Change.keyPatternsFlag, c.Change.attributeFlags)
	case security.RotatePassword:
		change.Name = c.RotatePassword.Name
	case security.RetirePasswords:
		change.Name = c.RetirePasswords.Name
	case security.RemoveUser:
		change.Name = c.Remove.Name
	}
	return change
}

// describeMissingDefault gives the remaining step for a writer that was added during an upgrade.
func (c *settingsClient) describeMissingDefault(change security.UserChange) string {
	if change.Action != security.AddUser || change.Role != security.RoleReadWrite || security.SupportsAttributes(c.getClusterVersion()) {
		return ""
	}
	return fmt.Sprintf("Cluster version %d has no attributes. After upgrade finish, run: leasekv user change %s --set %s\n",
		c.getClusterVersion(), change.Name, security.AttributeRefuseResends)
}

// describeReplacedUsers names the nodes, and the local file, whose users differed from those that a change was applied to.
func (c *settingsClient) describeReplacedUsers(file *security.UsersFile) string {
	expected := c.members[0].SettingDigests[settings.UsersKey]
	var names []string
	if file.Entries != nil && security.GetUsersDigest(file.Entries) != expected {
		names = append(names, "this machine's users.toml")
	}
	for _, member := range c.members {
		if member.SettingDigests[settings.UsersKey] != expected {
			names = append(names, member.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("The users of %s differed from the cluster's, and are replaced. Check leasekv user list.\n", status.FormatNames(names))
}

func (c *userCommand) printUsers(ctx context.Context, client *settingsClient, directory string, output io.Writer) error {
	var users []security.UserSummary
	if err := security.EditUsers(directory, func(file *security.UsersFile) error {
		if client.usesUsersFiles(file) {
			if users = security.SummarizeUsers(file.Entries); !client.isClusterVersionKnown {
				fmt.Fprintln(os.Stderr, "No member answers. These are the users of users.toml, and the cluster may have others.")
			}
			return nil
		}
		view, err := client.getView(ctx)
		users = view.Users
		return err
	}); err != nil {
		return err
	}
	rows := [][]any{{"USER", "ROLE", "PASSWORDS", "KEYS", "WRITE KEYS", "ATTRIBUTES"}}
	for _, user := range users {
		attributes := strings.Trim(fmt.Sprint(user.Attributes), "[]")
		rows = append(rows, []any{user.Name, user.Role, user.PasswordCount, strings.Join(user.KeyPatterns, " "), strings.Join(user.WriteKeyPatterns, " "), attributes})
	}
	return printListing(output, c.IsJSON, users, rows)
}
