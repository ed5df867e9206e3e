# Has every endpoint machine refuse a certificate from now on. Name it with its serial number, as -e certificate=NUMBER.
- name: Revoke the certificate
  hosts: scree_senders:scree_receivers
  become: true
  gather_facts: false
  tasks:
    - name: Revoke it at this endpoint
      ansible.builtin.import_role: {name: scree, tasks_from: revoke}
