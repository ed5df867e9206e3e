- name: Read the node's config
  ansible.builtin.slurp: {src: "{{ scree_config }}"}
  register: scree_slurped

- name: Wait until the relay listens
  vars:
    address: "{{ scree_slurped.content | b64decode | regex_findall(scree_address_pattern % 'listen') | first | list }}"
  ansible.builtin.wait_for: {host: "{{ address[0].strip('[]') }}", port: "{{ address[1] }}", timeout: 60}
  when: scree_is_relay

- name: Wait until the endpoint's status is good
  vars:
    address: "{{ scree_slurped.content | b64decode | regex_findall(scree_address_pattern % 'admin') | first | join(':') }}"
    has_tls: "{{ scree_slurped.content | b64decode is search('(?m)^ *.endpoint.tls') }}"
  # The operator's certificate stays where Ansible runs.
  delegate_to: "{{ 'localhost' if has_tls else inventory_hostname }}"
  become: false
  ansible.builtin.uri:
    url: "{{ 'https' if has_tls else 'http' }}://{{ address }}/status"
    ca_path: "{{ scree_pki ~ '/ca.crt' if has_tls else omit }}"
    client_cert: "{{ scree_operator ~ '.crt' if has_tls else omit }}"
    client_key: "{{ scree_operator ~ '.key' if has_tls else omit }}"
    use_proxy: false
  register: scree_status
  until: scree_status.json.health | default('') == 'ok'
  retries: 60
  delay: 2
  when: not scree_is_relay
