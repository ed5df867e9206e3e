- name: Install the program
  ansible.builtin.import_tasks: install.yml

- name: Look for the node's config
  ansible.builtin.stat: {path: "{{ scree_config }}"}
  register: scree_installed

- name: Make the node's key
  ansible.builtin.include_tasks: key.yml
  when: not scree_installed.stat.exists

- name: Bring what the offline CA has signed
  ansible.builtin.include_tasks: enrol.yml
  when: not scree_installed.stat.exists and scree_source is directory

- name: Start the node
  ansible.builtin.systemd: {name: "{{ scree_unit }}", enabled: true, state: started}
  when: scree_installed.stat.exists or scree_source is directory
