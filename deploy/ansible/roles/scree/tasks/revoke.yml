- name: List it in the config
  ansible.builtin.command:
    argv: [python3, -c, "{{ lookup('file', 'revoke.py') }}", "{{ scree_config }}", "{{ certificate | string }}"]
  changed_when: true

# One that is stopped stays so, and reads the list at its start.
- name: Have the endpoint take it
  ansible.builtin.command: systemctl try-reload-or-restart {{ scree_unit }}
  changed_when: true
