- name: Read the node's address
  ansible.builtin.command:
    argv: [grep, -oP, "^\\s*{{ 'listen' if scree_is_relay else 'admin' }}\\s*=\\s*.\\K[][:xdigit:].:[]+", "{{ scree_config }}"]
  register: scree_address
  changed_when: false

- name: Wait until the relay listens
  ansible.builtin.wait_for:
    host: "{{ scree_address.stdout.rpartition(':')[0].strip('[]') }}"
    port: "{{ scree_address.stdout.rpartition(':')[2] }}"
    timeout: 60
  when: scree_is_relay

- name: Wait until the status is good
  ansible.builtin.command:
    argv: "{{ ['scree', 'status', '--at', scree_address.stdout] + scree_status_options }}"
  register: scree_status
  until: scree_status.rc == 0
  retries: 60
  delay: 2
  changed_when: false
  when: not scree_is_relay
