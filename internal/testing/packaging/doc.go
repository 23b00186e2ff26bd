// Package packaging tests the output of scripts/package.sh and the playbooks in deploy/ansible, on hosts that boot systemd in
// containers. The tests have the tag long, and need root on Debian with ansible-core, systemd-container, umoci and iproute2.
package packaging
