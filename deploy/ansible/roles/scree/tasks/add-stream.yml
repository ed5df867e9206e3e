- name: See that the offline CA has signed it
  ansible.builtin.assert:
    that: stream | default('') in scree_streams
    fail_msg: "Name one of the streams in {{ scree_declared }}/config.toml with -e stream=NAME: {{ scree_streams | join(', ') or 'it has none' }}"
    quiet: true

# The new one cannot be well before both sites have it.
- name: Wait until the other streams are well
  ansible.builtin.import_tasks: wait.yml
  vars: {scree_unfinished: "{{ stream }}"}

- name: Read the config
  ansible.builtin.slurp: {src: "{{ scree_config }}"}
  register: scree_own

- name: Put it in the config
  when: stream not in scree_own.content | b64decode | regex_findall(scree_stream_pattern)
  block:
    - name: Bring its files
      ansible.builtin.include_tasks: stream.yml
      vars:
        scree_stream: "{{ stream }}"
        scree_main_data: "{{ scree_own.content | b64decode | regex_findall(scree_data_pattern) | first }}"
    - name: Add its section
      vars:
        scree_stream: "{{ stream }}"
        scree_api_host: "{{ (scree_own.content | b64decode | regex_findall(scree_address_pattern % 'api'))[0][0] }}"
      ansible.builtin.copy:
        content: "{{ scree_own.content | b64decode }}\n{{ scree_stream_section | replace('\"127.0.0.1:', '\"' ~ scree_api_host ~ ':') }}"
        dest: "{{ scree_folder }}/config.new"
        owner: scree
        mode: "644"
    - name: Put the config in place
      ansible.builtin.include_tasks: config.yml
      vars: {scree_begun: "{{ scree_source }}/data/stream-{{ stream }}"}

# Not by whether the config has just changed, so that a run that failed can be repeated.
- name: Restart the endpoint unless it has the stream
  ansible.builtin.systemd: {name: "{{ scree_unit }}", state: restarted}
  when: stream not in scree_status.json.streams | default({})

- name: Wait until the other streams are well again
  ansible.builtin.import_tasks: wait.yml
  vars: {scree_unfinished: "{{ stream }}"}
