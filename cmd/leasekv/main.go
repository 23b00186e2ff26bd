// Command leasekv is the server and the tools of leasekv.
package main

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/alecthomas/kong"
)

// commandLine lists the commands. Each has a Run method that may take a context.Context, which SIGINT and
// SIGTERM cancel, and an io.Writer for its output.
type commandLine struct {
	Version kong.VersionFlag `help:"Print the version and exit."`

	Demo        demoCommand        `cmd:"" help:"Show the purchase workload, a card freeze and a partition on a temporary 8-site cluster."`
	Dev         devCommand         `cmd:"" help:"Run a cluster on this machine, with emulated delay between its sites."`
	Fault       faultCommand       `cmd:"" help:"Inject a fault into a dev cluster."`
	Init        initCommand        `cmd:"" help:"Write the configuration, certificates and users of a new cluster."`
	Bootstrap   bootstrapCommand   `cmd:"" help:"Create the cluster, once, after its nodes have been started."`
	Serve       serveCommand       `cmd:"" help:"Run one node."`
	Proxy       proxyCommand       `cmd:"" help:"Give an application one standalone Redis address for a site."`
	Certificate certificateCommand `cmd:"" name:"cert" help:"List, issue and renew certificates."`
	User        userCommand        `cmd:"" help:"List, add, change and remove users."`
	Config      configCommand      `cmd:"" help:"Show and change the cluster-wide settings."`
	Upgrade     upgradeCommand     `cmd:"" help:"Finish a rolling upgrade."`
	Bench       benchCommand       `cmd:"" help:"Run the purchase workload, check every reply and report latencies."`
	Status      statusCommand      `cmd:"" help:"Show the state of every site."`
	Wait        waitCommand        `cmd:"" help:"Wait until every node is healthy, or until one can be stopped safely."`
	Advise      adviseCommand      `cmd:"" help:"Predict the latency of writes, and propose leader and voter sites."`
	Node        nodeCommand        `cmd:"" help:"List, add, drain, remove and replace nodes."`
	Keyspace    keyspaceCommand    `cmd:"" help:"List and create regional keyspaces, and change their sites and voters."`
	Site        siteCommand        `cmd:"" help:"Add and remove sites, and move the voter role."`
	Export      exportCommand      `cmd:"" help:"Print the keys as of one time, as JSON Lines."`
	Changes     changesCommand     `cmd:"" help:"Print each visible write as a line of JSON, until stopped."`
	Backup      backupCommand      `cmd:"" help:"Create, verify and prune backups."`
	Restore     restoreCommand     `cmd:"" help:"Make keys what they were at a time that a backup covers."`
	Import      importCommand      `cmd:"" help:"Load keys from CSV or JSON Lines files, or from Redis or Valkey."`
	Recover     recoverCommand     `cmd:"" help:"Report the ranges that cannot recover by themselves, and resume them from their best copies."`
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	arguments := os.Args[1:]
	if len(arguments) == 0 {
		arguments = []string{"--help"}
	}
	parser := newParser(ctx, os.Stdout)
	err := runCommand(parser, arguments)
	if errors.Is(err, errLogged) {
		parser.Exit(1)
	}
	parser.FatalIfErrorf(err)
}

func newParser(ctx context.Context, output io.Writer) *kong.Kong {
	return kong.Must(new(commandLine),
		kong.Name("leasekv"),
		kong.Description("A key-value store with linearizable local reads at every site."),
		kong.ConfigureHelp(kong.HelpOptions{Compact: true, NoExpandSubcommands: true}),
		kong.Vars{"version": describeBuild()},
		kong.BindTo(ctx, (*context.Context)(nil)),
		kong.BindTo(output, (*io.Writer)(nil)))
}

func runCommand(parser *kong.Kong, arguments []string) error {
	command, err := parseArguments(parser, escapeNegativeNumber(arguments))
	if err != nil {
		return err
	}
	return redactCommandError(arguments, command.Run())
}
