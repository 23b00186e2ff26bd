#!/usr/bin/env python3
"""Ansible inventory of the nodes in $LEASEKV_CONFIG, by default ./cluster.toml, in the order of a rolling upgrade."""

import collections
import json
import os
import sys
import tomllib
from pathlib import Path

NODE_CONFIG_DIRECTORY = Path("/etc/leasekv")


def sort_nodes(config):
    """Non-voters come first, so that a bad release fails before it reaches a voter.

    The sites alternate, which leaves clients the most time to reconnect before their site's other copy restarts.
    """
    is_voter = {site["name"]: site.get("voter", False) for site in config["sites"]}
    node_counts = collections.Counter()
    sort_keys = {}
    for node in config["nodes"]:
        sort_keys[node["name"]] = (is_voter[node["site"]], node_counts[node["site"]])
        node_counts[node["site"]] += 1
    return sorted(config["nodes"], key=lambda node: sort_keys[node["name"]])


def list_files(config_path, credentials_directory, node_name):
    """Returns the files of one node, in an order that lets it start after each.

    Its certificates precede the ca.crl that revokes their predecessors, and ca.crl precedes the ca.crt that retires its signer.
    """
    source = config_path.parent / credentials_directory
    destination = NODE_CONFIG_DIRECTORY / credentials_directory
    client_port_certificate = f"client-port/{node_name}.pem"
    modes = {f"nodes/{node_name}.pem": "0600", client_port_certificate: "0600", "ca.crl": "0644", "ca.crt": "0644", "users.toml": "0600"}
    optional_names = {"ca.crl", client_port_certificate}
    return [{"source": str(config_path), "destination": str(NODE_CONFIG_DIRECTORY / "cluster.toml"), "mode": "0644"}] + [
        {"source": str(source / name), "destination": os.path.normpath(destination / name), "mode": mode}
        for name, mode in modes.items()
        if name not in optional_names or (source / name).exists()
    ]


def build_inventory(config_path):
    content = config_path.read_bytes()
    config = tomllib.loads(content.decode(json.detect_encoding(content)))
    credentials_directory = config.get("credentials_dir")
    if not credentials_directory:
        raise ValueError("credentials_dir is empty, expected a cluster with TLS and users")
    host_variables, node_names_by_host = {}, {}
    for node in sort_nodes(config):
        name, host = node["name"], node["admin_addr"].rpartition(":")[0].strip("[]")
        if node_names_by_host.setdefault(host, name) != name:
            raise ValueError(f"nodes {node_names_by_host[host]} and {name} share the host {host}, expected one node for each host")
        host_variables[name] = {"ansible_host": host, "leasekv_files": list_files(config_path, credentials_directory, name)}
    group_variables = {
        "ansible_pipelining": True,
        "ansible_python_interpreter": "/usr/bin/python3",
        "leasekv_config": str(config_path),
        "leasekv_deployment_id": config.get("deployment_id", ""),
        "leasekv_working_directory": os.getcwd(),
    }
    return {"leasekv": {"hosts": list(host_variables), "vars": group_variables}, "_meta": {"hostvars": host_variables}}


def main():
    config_path = Path(os.environ.get("LEASEKV_CONFIG", "cluster.toml")).absolute()
    try:
        json.dump(build_inventory(config_path), sys.stdout, indent=2)
    except KeyError as error:
        sys.exit(f"{config_path}: {error} is not defined")
    except (OSError, ValueError) as error:
        sys.exit(f"{config_path}: {error}")


if __name__ == "__main__":
    main()
