# Override these with --extra-vars. docs/install.md describes them.
leasekv_release: release
leasekv_command: "{{ leasekv_release_directory }}/leasekv"
leasekv_timeout_seconds: 300
leasekv_restart: false
leasekv_finish: false

leasekv_release_directory: "{{ [leasekv_working_directory, leasekv_release | expanduser] | path_join }}"
leasekv_staged_package: /var/cache/leasekv.deb
