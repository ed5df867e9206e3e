# Brings the stream that `scree stream add` has signed to the running endpoints, one at a time. Name it with -e stream=NAME.
- name: Add the stream
  hosts: scree_receivers:scree_senders
  become: true
  gather_facts: false
  serial: 1
  tasks:
    - name: Add it to this endpoint
      ansible.builtin.import_role: {name: scree, tasks_from: add-stream}

- name: See that it runs
  hosts: scree_senders[0]
  become: true
  gather_facts: false
  tasks:
    - name: Wait until all streams are well
      ansible.builtin.import_role: {name: scree, tasks_from: wait}
