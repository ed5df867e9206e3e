# Gathers new public keys in the folder next-keys, for `scree member rekey --keys`. Choose the relays with --limit.
- name: Make new keys for relays
  hosts: scree_relays
  become: true
  gather_facts: false
  tasks:
    - name: Make the key
      ansible.builtin.import_role: {name: scree, tasks_from: rekey}
