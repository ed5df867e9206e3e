# Waits for the verdict of `scree status`, at the endpoint on the host `scree_asked`. That speaks for both ends, and for
# all streams but `scree_unfinished`, if that is set.
- name: Read that endpoint's config
  ansible.builtin.slurp: {src: "{{ scree_folders }}/{{ hostvars[scree_asked].scree_node.split('.')[0] }}/config.toml"}
  delegate_to: "{{ scree_asked }}"
  register: scree_slurped
  run_once: true

- name: Wait until the status is good
  vars:
    config: "{{ scree_slurped.content | b64decode }}"
    has_tls: "{{ config is search('(?m)^ *.endpoint.tls') }}"
    admin: "{{ config | regex_findall(scree_address_pattern % 'admin') | first | list }}"
    # A wildcard says where the endpoint listens, and not how to reach it.
    host: "{{ hostvars[scree_asked].ansible_host | default(scree_asked) if admin[0] in ['0.0.0.0', '[::]'] else admin[0].strip('[]') }}"
  # The operator's certificate stays where Ansible runs.
  delegate_to: "{{ 'localhost' if has_tls else scree_asked }}"
  become: false
  ansible.builtin.uri:
    url: "{{ 'https' if has_tls else 'http' }}://{{ '[' ~ host ~ ']' if ':' in host else host }}:{{ admin[1] }}/status?fresh"
    ca_path: "{{ scree_pki ~ '/ca.crt' if has_tls else omit }}"
    client_cert: "{{ scree_operator ~ '.crt' if has_tls else omit }}"
    client_key: "{{ scree_operator ~ '.key' if has_tls else omit }}"
    use_proxy: false
  register: scree_status
  until: >-
    scree_status.json.health | default('') == 'ok'
    or scree_unfinished is defined and scree_status.json.findings is defined
    and not scree_status.json.findings | rejectattr('reason', 'eq', 'streams_differ')
    | rejectattr('words', 'match', '.* leaves out streams that this site has had: ' ~ scree_unfinished ~ '[.] ')
    | rejectattr('words', 'match', 'In the stream ' ~ scree_unfinished ~ ':') | list
  retries: "{{ scree_status_retries }}"
  delay: 2
  run_once: true
