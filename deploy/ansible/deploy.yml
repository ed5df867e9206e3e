# The first run installs Scree and gathers the public keys. Once the offline CA has signed them, the second starts the nodes.
# It leaves the files of a running node as they are, and fails at a node that has been stopped, which it does not start.
- name: Deploy Scree
  hosts: scree
  become: true
  gather_facts: false
  roles: [scree]
