- name: Copy the package
  ansible.builtin.copy: {src: "{{ scree_package }}", dest: /var/cache/scree.deb, mode: "644"}

# Nodes that share a machine may find its package database locked.
- name: Install the package
  ansible.builtin.apt: {deb: /var/cache/scree.deb}
  register: scree_apt
  until: scree_apt is succeeded
