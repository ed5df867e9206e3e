# A unit counts as started once its program has been found, and is started again for ever if that ends at once.
- name: See that the node runs
  ansible.builtin.command:
    argv: [python3, -c, "{{ lookup('file', 'running.py') }}", "{{ scree_unit }}", "{{ scree_config }}", "{{ scree_status_retries | int * 2 }}"]
  changed_when: false
