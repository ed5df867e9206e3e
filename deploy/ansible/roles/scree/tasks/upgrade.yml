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
    - name: Read its config
      ansible.builtin.slurp: {src: "{{ scree_config }}"}
      register: scree_own
    - name: Wait until the relay listens
      vars:
        address: "{{ scree_own.content | b64decode | regex_findall(scree_address_pattern % 'listen') | first | list }}"
      ansible.builtin.wait_for: {host: "{{ address[0].strip('[]') }}", port: "{{ address[1] }}", timeout: 60}
      when: scree_is_relay

- name: Wait until all is well again
  ansible.builtin.import_tasks: wait.yml
