# A machine's first run installs Scree and fetches its public key. Once the offline CA has signed that, the second starts it.
# It leaves the files of a running node as they are, and fails at a node that has been stopped, which it does not start.
- name: Deploy Scree
  hosts: scree
  become: true
  gather_facts: false
  roles: [scree]
