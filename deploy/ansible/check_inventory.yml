# Ansible only warns of an inventory that fails, and would then report success for no hosts.
- name: Check the inventory
  hosts: localhost
  gather_facts: false
  tasks:
    - name: Require nodes
      ansible.builtin.assert:
        that: groups.leasekv is defined
        fail_msg: The inventory has no group leasekv. Pass -i inventory.py, and run in the directory of cluster.toml or set LEASEKV_CONFIG.
        quiet: true
