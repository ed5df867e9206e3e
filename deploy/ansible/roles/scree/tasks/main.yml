- name: Install the program
  ansible.builtin.import_tasks: install.yml

- name: Look for the node's config
  ansible.builtin.stat: {path: "{{ scree_config }}"}
  register: scree_installed

- name: Look for its key
  ansible.builtin.stat: {path: "{{ scree_folder }}/node.key"}
  register: scree_key
  when: not scree_installed.stat.exists

- name: Make the node's key
  ansible.builtin.include_tasks: key.yml
  when: not scree_installed.stat.exists

- name: Bring what the offline CA has signed
  ansible.builtin.include_tasks: enrol.yml
  when: not scree_installed.stat.exists and scree_is_signed

- name: Look whether it has ever been started
  ansible.builtin.stat: {path: "{{ scree_unstarted }}"}
  register: scree_is_new

# Only once. Whoever has stopped it since may count on that, as in an evacuation or after an excuse.
- name: Start the node
  when: scree_is_new.stat.exists
  block:
    - name: Start its unit
      ansible.builtin.systemd: {name: "{{ scree_unit }}", enabled: true, state: started}
    - name: Note that
      ansible.builtin.file: {path: "{{ scree_unstarted }}", state: absent}

- name: See that it stays up
  ansible.builtin.import_tasks: running.yml
  when: scree_installed.stat.exists or scree_is_signed
