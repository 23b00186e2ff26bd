# Restarts each node that runs another version than the release, one at a time, and stops at the first failure.
- ansible.builtin.import_playbook: check_inventory.yml

- name: Check the cluster
  hosts: leasekv
  gather_facts: false
  any_errors_fatal: true
  run_once: true
  vars:
    min_cluster_version: 8
  tasks:
    - name: Read the versions of the release, the cluster and the nodes
      ansible.builtin.command:
        argv: "{{ [leasekv_command] + item }}"
      loop:
        - [--version]
        - [config, get, cluster_version, --config, "{{ leasekv_config }}"]
        - [status, --json, --timeout, 15s, --config, "{{ leasekv_config }}"]
      delegate_to: localhost
      register: outputs
      changed_when: false
      check_mode: false

    - name: Find the nodes that run the release
      ansible.builtin.set_fact:
        release_version: "{{ version }}"
        cluster_version: "{{ outputs.results[1].stdout }}"
        member_names: "{{ nodes | map(attribute='name') | list }}"
        upgraded_names: "{{ nodes | selectattr('is_reachable') | selectattr('status.version', 'eq', version) | map(attribute='name') | list }}"
      vars:
        version: "{{ outputs.results[0].stdout.split()[1] }}"
        nodes: "{{ (outputs.results[2].stdout | from_json).nodes }}"

    - name: Require a cluster version that permits a rolling upgrade
      ansible.builtin.assert:
        that: cluster_version | int >= min_cluster_version
        fail_msg: cluster_version is {{ cluster_version }}, expected at least {{ min_cluster_version }}. See docs/upgrades.md.
        quiet: true

    - name: Require the current membership
      ansible.builtin.assert:
        that: member_names | symmetric_difference(groups.leasekv) == []
        fail_msg: >-
          {{ leasekv_config }} and the cluster differ in the nodes {{ member_names | symmetric_difference(groups.leasekv) | join(', ') }}.
          Run leasekv node resume, which updates the file.
        quiet: true

- name: Prepare the hosts
  hosts: leasekv
  gather_facts: false
  become: true
  any_errors_fatal: true
  vars:
    # SHA-256 of deploy/leasekv.service in the releases that had no package: 35cd99b, 5fa2a26, and 15a9483 with b1d367f.
    released_unit_checksums:
      - b2625c764ec28bf9c5558949962b7fdab25f93f9c6220ea38ca9d83f2ffa3e29
      - 01a48f83c8ba49d52be935a47f8940624c11d148ffc02ea201c20e97a058cda0
      - ce49127775eaa60f5cd501b7395892d36346c51bb1e5076751e157f751269b4b
  tasks:
    - name: End if the node runs the release
      ansible.builtin.meta: end_host
      when: inventory_hostname in upgraded_names and not leasekv_restart | bool

    - name: Find a unit that was installed without the package
      ansible.builtin.stat:
        path: /etc/systemd/system/leasekv.service
        checksum_algorithm: sha256
      register: manual_unit

    # An edited unit may name another data directory, and the package's unit would then start an empty node.
    - name: Refuse to replace an edited unit
      ansible.builtin.assert:
        that: not manual_unit.stat.exists or manual_unit.stat.checksum | default('') in released_unit_checksums
        fail_msg: /etc/systemd/system/leasekv.service differs from every released unit. Restore it, and put the edits in a drop-in with systemctl edit leasekv.
        quiet: true

    - name: Refuse a drop-in that names the binary that is to be renamed
      ansible.builtin.shell: |
        if grep -s '^[^#;]*/usr/local/bin/leasekv\b' /etc/systemd/system/leasekv.service.d/*.conf; then
          echo 'A drop-in names /usr/local/bin/leasekv. Write leasekv without a directory, which finds either binary.' >&2
          exit 1
        fi
      when: manual_unit.stat.exists
      changed_when: false
      check_mode: false

    - ansible.builtin.import_tasks: tasks/copy_package.yml

# The package is installed only here, so that a node that crashes meanwhile restarts with its previous release.
- name: Upgrade one node
  hosts: leasekv
  serial: 1
  gather_facts: false
  become: true
  any_errors_fatal: true
  tasks:
    - name: End if the node runs the release
      ansible.builtin.meta: end_host
      when: manual_unit is not defined

    - name: Wait until the node can be stopped
      ansible.builtin.command:
        argv: ["{{ leasekv_command }}", wait, --to-stop, "{{ inventory_hostname }}", --config, "{{ leasekv_config }}", --timeout, "{{ leasekv_timeout_seconds }}s"]
      delegate_to: localhost
      become: false
      changed_when: false

    - ansible.builtin.import_tasks: tasks/install_package.yml

    - name: Rename the binary and the unit that hide those of the package
      ansible.builtin.shell: |
        set -e
        if [ -e /usr/local/bin/leasekv ]; then mv /usr/local/bin/leasekv /usr/local/bin/leasekv.old; fi
        mv /etc/systemd/system/leasekv.service /etc/systemd/system/leasekv.service.old
        systemctl reenable leasekv
      when: manual_unit.stat.exists
      changed_when: true

    - name: Restart the node
      ansible.builtin.systemd:
        name: leasekv
        daemon_reload: true
        enabled: true
        state: restarted

    - name: Wait until every node is healthy, and this one runs the release
      ansible.builtin.command:
        argv: ["{{ leasekv_command }}", wait, --upgraded, "{{ inventory_hostname }}", --config, "{{ leasekv_config }}", --timeout, "{{ leasekv_timeout_seconds }}s"]
      delegate_to: localhost
      become: false
      changed_when: false

- name: Finish the upgrade
  hosts: leasekv
  gather_facts: false
  any_errors_fatal: true
  run_once: true
  tasks:
    # An interrupted run may have left its last node with the release, but not healthy.
    - name: Wait until every node is healthy
      ansible.builtin.command:
        argv: ["{{ leasekv_command }}", wait, --config, "{{ leasekv_config }}", --timeout, "{{ leasekv_timeout_seconds }}s"]
      delegate_to: localhost
      changed_when: false

    - name: Raise the cluster version, which ends the possibility of a downgrade
      ansible.builtin.command:
        argv: "{{ [leasekv_command] + item + ['--config', leasekv_config] }}"
      loop:
        - [upgrade, finish]
        - [config, get, cluster_version]
      delegate_to: localhost
      register: finish_output
      when: leasekv_finish | bool
      changed_when: item[0] == 'config' and finish_output.stdout != cluster_version | string
