- name: Make the node's folder
  ansible.builtin.file: {path: "{{ item.path }}", state: directory, owner: "{{ item.owner }}", mode: "755"}
  loop: [{path: "{{ scree_folders }}", owner: root}, {path: "{{ scree_folder }}", owner: scree}]

- name: Make the secret, which never leaves this machine
  ansible.builtin.shell:
    cmd: runuser -u scree -- scree keygen node.key > node.pub
    chdir: "{{ scree_folder }}"
    creates: node.key

- name: Fetch the public half
  ansible.builtin.fetch:
    src: "{{ scree_folder }}/node.pub"
    dest: "{{ scree_keys }}/{{ scree_node }}.pub"
    flat: true
