- name: Copy the charter and the other files of the node
  ansible.builtin.copy: {src: "{{ item }}", dest: "{{ scree_folder }}/", owner: scree, mode: preserve}
  with_fileglob: "{{ scree_source }}/*"
  when: item | basename not in ['config.toml', 'node.key']

- name: Copy the files for TLS
  ansible.builtin.copy: {src: "{{ scree_pki }}/{{ item }}", dest: "{{ scree_folder }}/", owner: scree, mode: "600"}
  loop: [ca.crt, "{{ scree_instance }}.crt", "{{ scree_instance }}.key"]
  diff: false
  when: scree_has_tls

- name: Make the endpoint's folders
  ansible.builtin.command:
    argv: [install, -d, -o, scree, -g, scree, -m, "700", "{{ scree_chosen_data }}", "{{ scree_data }}.anchor"]
  changed_when: true
  when: not scree_is_relay

- name: Copy the beginning of each stream
  ansible.builtin.copy: {src: "{{ scree_source }}/data/", dest: "{{ scree_chosen_data }}/", owner: scree, mode: "600", directory_mode: "700", force: false}
  when: (scree_source ~ '/data') is directory

# It marks the node as enrolled, and so is not put in place unless all else is right.
- name: Copy the config
  ansible.builtin.template: {src: config.toml.j2, dest: "{{ scree_folder }}/config.new", owner: scree, mode: "644"}

- name: Check that the node can start
  ansible.builtin.command: runuser -u scree -- scree check --config {{ scree_folder }}/config.new
  changed_when: false

# Two endpoints that were both given it again would start over at position 1.
- name: Delete the other copy of the stream's beginning
  ansible.builtin.file: {path: "{{ scree_source }}/data", state: absent}
  delegate_to: localhost
  become: false
  when: (scree_source ~ '/data') is directory

- name: Put the config in place
  ansible.builtin.command:
    argv: [mv, "{{ scree_folder }}/config.new", "{{ scree_config }}"]
    creates: "{{ scree_config }}"
