# Each host needs `scree_node`, such as r17 or sender.1. `scree plan` writes an inventory that has it.

# These are on the machine that runs Ansible.
scree_package: "{{ inventory_dir }}/scree.deb"
scree_keys: "{{ inventory_dir }}/keys"
scree_next_keys: "{{ inventory_dir }}/next-keys"
# With the nodes' folders that the offline CA has written. The root key need not be there.
scree_mesh: "{{ inventory_dir }}/mesh"
# If it has sender.crt or receiver.crt, with the key and ca.crt, that end gets TLS and serves other machines.
scree_pki: "{{ inventory_dir }}/pki"
# With .crt and .key, for asking such an end's status during an upgrade.
scree_operator: "{{ scree_pki }}/operator"
# A playbook stops if a node is not up, or the status not good, after so many tries, two seconds apart.
scree_status_retries: 60
