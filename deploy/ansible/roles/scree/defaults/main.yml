# Each host needs `scree_node`, such as r17 or sender.1. `scree plan` writes an inventory that has it.

# These are on the machine that runs Ansible.
scree_package: "{{ inventory_dir }}/scree.deb"
scree_keys: "{{ inventory_dir }}/keys"
scree_next_keys: "{{ inventory_dir }}/next-keys"
# With the nodes' folders that the office has written. The root key need not be there.
scree_mesh: "{{ inventory_dir }}/mesh"

# For `scree status` on an endpoint that has TLS: --ca, --cert and --key, with files on that machine.
scree_status_options: []
