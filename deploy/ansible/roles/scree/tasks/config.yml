# Puts config.new in place, if all else is right. `scree_begun` is the offline CA's copy of what the node has been given.
- name: Check that the node can start
  ansible.builtin.command: runuser -u scree -- scree check --config {{ scree_folder }}/config.new
  changed_when: false

# Two endpoints that were both given it again would start over at position 1.
- name: Delete the other copy of the beginning
  ansible.builtin.file: {path: "{{ scree_begun }}", state: absent}
  delegate_to: localhost
  become: false
  when: scree_begun is directory

- name: Put the config in place
  ansible.builtin.command:
    argv: [mv, "{{ scree_folder }}/config.new", "{{ scree_config }}"]
  changed_when: true
