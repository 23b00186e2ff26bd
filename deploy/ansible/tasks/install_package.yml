- name: Install the package
  ansible.builtin.command:
    argv: [dpkg, --install, "{{ leasekv_staged_package }}"]
  changed_when: true
