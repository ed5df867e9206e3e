- name: Install the program
  ansible.builtin.import_tasks: install.yml

# Not by whether the package has just changed, so that a run that failed can be repeated.
- name: Find out whether the node runs an older program
  ansible.builtin.shell: pid=$(systemctl show --value -p MainPID {{ scree_unit }}); [ $pid = 0 ] || [ /proc/$pid/exe -ef /usr/bin/scree ] || echo old
  register: scree_program
  changed_when: false

- name: Wait until all is well
  ansible.builtin.import_tasks: wait.yml

- name: Restart it
  when: scree_program.stdout == 'old'
  block:
    - name: Check that the new program can start
      ansible.builtin.command: runuser -u scree -- scree check --config {{ scree_config }}
      changed_when: false
    - name: Restart the node
      ansible.builtin.systemd: {name: "{{ scree_unit }}", state: restarted}

- name: See that it stays up
  ansible.builtin.import_tasks: running.yml

- name: Wait until all is well again
  ansible.builtin.import_tasks: wait.yml
