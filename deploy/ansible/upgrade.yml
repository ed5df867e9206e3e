# Restarts the nodes on a new package while the stream goes on. It stops unless the status is good before and after each step.
- name: Upgrade the relays
  hosts: scree_relays
  become: true
  gather_facts: false
  # Neighbours in the inventory are often all the relays of one region.
  order: shuffle
  serial: 10%
  max_fail_percentage: 0
  tasks: &upgrade
    - name: Upgrade the node
      ansible.builtin.import_role: {name: scree, tasks_from: upgrade}

- name: Upgrade the receiver
  hosts: scree_receivers
  become: true
  gather_facts: false
  serial: 1
  tasks: *upgrade

- name: Upgrade the sender
  hosts: scree_senders
  become: true
  gather_facts: false
  serial: 1
  tasks: *upgrade
