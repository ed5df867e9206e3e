- name: Copy the charter and the other files of the node
  ansible.builtin.copy: {src: "{{ item }}", dest: "{{ scree_folder }}/", owner: scree, mode: preserve}
  with_fileglob: "{{ scree_source }}/*"
  when: item | basename not in ['config.toml', 'node.key']

- name: Copy the files for TLS
  ansible.builtin.copy: {src: "{{ scree_pki }}/{{ item }}", dest: "{{ scree_folder }}/", owner: scree, mode: "600"}
  loop: [ca.crt, "{{ scree_instance }}.crt", "{{ scree_instance }}.key"]
  diff: false
  when: scree_has_tls

- name: Learn whom the endpoint is to refuse
  ansible.builtin.include_tasks: access.yml
  when: scree_has_tls

- name: Make the endpoint's folders
  ansible.builtin.command:
    argv: [install, -d, -o, scree, -g, scree, -m, "700", "{{ scree_chosen_data }}", "{{ scree_data }}.anchor"]
  changed_when: true
  when: not scree_is_relay

- name: Copy the beginning of the stream main
  ansible.builtin.copy: {src: "{{ item }}", dest: "{{ scree_chosen_data }}/", owner: scree, mode: "600", force: false}
  with_fileglob: "{{ scree_source }}/data/*"

- name: Bring the further streams
  ansible.builtin.include_tasks: stream.yml
  vars: {scree_main_data: "{{ scree_chosen_data }}"}
  loop: "{{ scree_streams }}"
  loop_control: {loop_var: scree_stream}

- name: Note that the node is yet to be started
  ansible.builtin.copy: {content: "", dest: "{{ scree_unstarted }}", mode: "644"}

# It marks the node as enrolled, and so is not put in place unless all else is right.
- name: Copy the config
  ansible.builtin.template: {src: config.toml.j2, dest: "{{ scree_folder }}/config.new", owner: scree, mode: "644"}

- name: Put the config in place
  ansible.builtin.include_tasks: config.yml
  vars: {scree_begun: "{{ scree_source }}/data"}
