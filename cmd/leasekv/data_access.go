package main

import (
	"github.com/leasekv/leasekv/internal/changestream"
	"github.com/leasekv/leasekv/internal/cluster/config"
	"github.com/leasekv/leasekv/internal/cluster/security"
)

// dataAccessFlags are the flags of the commands that read or write keys in bulk.
type dataAccessFlags struct {
	ConfigPath string `name:"config" default:"cluster.toml" help:"Configuration of the cluster."`
	Site       string `placeholder:"SITE" help:"Site to use (default: the one that answers first)."`
	Keyspace   string `placeholder:"NAME" help:"The only keyspace to use (default: global). Run the command at one of its sites."`
	UserName   string `name:"user" env:"LEASEKV_USER" default:"app" help:"User whose key permissions apply. Its password file is in the credentials directory."`
}

func (f *dataAccessFlags) loadOptions() (changestream.Options, error) {
	configuration, err := config.Load(f.ConfigPath)
	if err != nil {
		return changestream.Options{}, err
	}
	access, err := security.LoadClientAccess(configuration.CredentialsDirectory, f.UserName)
	return changestream.Options{Config: configuration, Access: access, Site: f.Site, Keyspace: f.Keyspace}, err
}

// formatOmission takes the argument of changestream.Options.ReportOmission.
func formatOmission(description string) string {
	return "this run " + description + "; each keyspace needs its own run, with --keyspace"
}
