# Brings the files of `scree_stream`. Its folder lies in `scree_main_data`, unless its section names another.
- name: Copy the stream's declaration
  ansible.builtin.copy: {src: "{{ scree_declared }}/{{ scree_stream }}.stream", dest: "{{ scree_folder }}/", owner: scree, mode: "600"}
  diff: false

- name: Make the folders that its section names
  ansible.builtin.command:
    argv: [install, -d, -o, scree, -g, scree, -m, "700", "{{ [scree_folder, item] | path_join }}"]
  loop: "{{ scree_stream_section | regex_findall(scree_data_pattern | replace('data', '(?:data|anchor)')) }}"
  changed_when: true

- name: Copy the stream's beginning
  vars:
    beginning: "{{ scree_source }}/data/stream-{{ scree_stream }}"
    folder: "{{ scree_stream_section | regex_findall(scree_data_pattern) | first | default(scree_main_data ~ '/stream-' ~ scree_stream) }}"
  ansible.builtin.copy: {src: "{{ beginning }}/", dest: "{{ [scree_folder, folder] | path_join }}/", owner: scree, mode: "600", directory_mode: "700", force: false}
  when: beginning is directory
