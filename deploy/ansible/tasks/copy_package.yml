- name: Copy the package
  ansible.builtin.copy:
    src: "{{ leasekv_release_directory }}/leasekv.deb"
    dest: "{{ leasekv_staged_package }}"
    mode: "0644"
