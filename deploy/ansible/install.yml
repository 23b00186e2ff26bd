# Installs and starts the nodes of cluster.toml, and creates the cluster if it is new.
# On an installed node it only updates the files: it changes no package, and starts or restarts no node that has data.
- ansible.builtin.import_playbook: check_inventory.yml

# A failed host does not stop the others, so that a revocation reaches every host that is up.
- name: Install the nodes
  hosts: leasekv
  gather_facts: false
  become: true
  tasks:
    # The command prints a report unless the file is invalid, even if no node answers.
    - name: Validate cluster.toml
      ansible.builtin.command:
        argv: ["{{ leasekv_command }}", status, --timeout, 1ms, --config, "{{ leasekv_config }}"]
      delegate_to: localhost
      become: false
      run_once: true
      register: validation
      changed_when: false
      failed_when: validation.stdout == ''

    # node.env is written after the package is installed, so a repeated run completes an interrupted dpkg.
    # tr deletes white space, quotes, a byte order mark and the zero bytes of UTF-16.
    - name: Read the existing installation
      ansible.builtin.shell: |
        if [ -x /usr/local/bin/leasekv ] || { [ -x /usr/bin/leasekv ] && [ -e /etc/leasekv/node.env ]; }; then echo installed; fi
        if [ -d /var/lib/leasekv ] && [ -n "$(ls -A --ignore=lost+found /var/lib/leasekv)" ]; then echo has_data; fi
        for file in /etc/leasekv/node.env /etc/leasekv/cluster.toml; do
          if [ -e $file ]; then LC_ALL=C tr -cd '[:graph:]\n' < $file | tr -d '\042\047' | grep -e '^LEASEKV_NODE=' -e '^deployment_id=' || true; fi
        done
      register: installation
      changed_when: false
      check_mode: false

    # A running node reloads its credentials, so those of another node or cluster would disconnect it.
    - name: Refuse a host that belongs to another node or cluster
      ansible.builtin.assert:
        that:
          - installation.stdout_lines | select('match', 'LEASEKV_NODE=') | reject('eq', 'LEASEKV_NODE=' ~ inventory_hostname) | list == []
          - installation.stdout | regex_findall('(?m)^deployment_id=(\w+)') | reject('eq', leasekv_deployment_id) | list == []
        fail_msg: >-
          /etc/leasekv has {{ installation.stdout_lines | select('search', '=') | join(', ') }}, expected node {{ inventory_hostname }}
          of deployment {{ leasekv_deployment_id }}. To reuse the host, stop leasekv and delete /etc/leasekv and /var/lib/leasekv.
        quiet: true

    - name: Install the package on a new host
      when: "'installed' not in installation.stdout_lines"
      block:
        - ansible.builtin.import_tasks: tasks/copy_package.yml
        - ansible.builtin.import_tasks: tasks/install_package.yml

    - name: Create the directories
      ansible.builtin.file:
        path: "{{ item }}"
        state: directory
        mode: "0755"
      loop: "{{ leasekv_files | map(attribute='destination') | map('dirname') | unique | list }}"

    - name: Name the node
      ansible.builtin.copy:
        content: "LEASEKV_NODE={{ inventory_hostname }}\n"
        dest: /etc/leasekv/node.env
        mode: "0644"
        force: false # Keeps the variables that an operator has added.

    - name: Copy the configuration and the node's own credentials
      ansible.builtin.copy:
        src: "{{ item.source }}"
        dest: "{{ item.destination }}"
        owner: leasekv
        group: leasekv
        mode: "{{ item.mode }}"
      loop: "{{ leasekv_files }}"
      loop_control:
        label: "{{ item.destination }}"
      diff: false # --diff would print private keys.

    # A stopped node with data may be in the middle of a restore, or declared absent to leasekv recover.
    - name: Start a node that has no data
      ansible.builtin.systemd:
        name: leasekv
        enabled: true
        state: started
      when: "'has_data' not in installation.stdout_lines"

- name: Create the cluster
  hosts: leasekv
  gather_facts: false
  any_errors_fatal: true
  run_once: true
  tasks:
    - name: Wait until the started nodes answer
      ansible.builtin.command:
        argv: ["{{ leasekv_command }}", status, --json, --timeout, 15s, --config, "{{ leasekv_config }}"]
      delegate_to: localhost
      register: status_output
      changed_when: false
      check_mode: false
      vars:
        started_names: >-
          {{ ansible_play_hosts | map('extract', hostvars) | rejectattr('installation.stdout_lines', 'contains', 'has_data')
             | map(attribute='inventory_hostname') | list }}
        silent_nodes: >-
          {{ (status_output.stdout | default('{"nodes": []}', true) | from_json).nodes
             | selectattr('name', 'in', started_names) | rejectattr('is_reachable') | list }}
      until: status_output.stdout == '' or silent_nodes == []
      retries: "{{ leasekv_timeout_seconds }}"
      delay: 1

    # The command has its own guards against a second cluster on nodes that have lost their disks.
    - name: Bootstrap, if no node has joined a cluster
      vars:
        nodes: "{{ (status_output.stdout | from_json).nodes }}"
      when: nodes | rejectattr('is_reachable') | list == [] and nodes | selectattr('status.cluster_id') | list == []
      block:
        - name: Run leasekv bootstrap
          ansible.builtin.command:
            argv: ["{{ leasekv_command }}", bootstrap, --config, "{{ leasekv_config }}"]
          delegate_to: localhost
          register: bootstrap_output
          changed_when: true

        - name: Show its warnings
          ansible.builtin.debug:
            var: bootstrap_output.stderr_lines
          when: bootstrap_output.stderr | default('') != ''

        - name: Wait until every node is healthy
          ansible.builtin.command:
            argv: ["{{ leasekv_command }}", wait, --config, "{{ leasekv_config }}", --timeout, "{{ leasekv_timeout_seconds }}s"]
          delegate_to: localhost
          changed_when: false
