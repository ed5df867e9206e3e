- name: Make a secret that waits beside the one in use
  ansible.builtin.command: scree rekey --config {{ scree_config }}
  register: scree_next_key
  changed_when: true

- name: Keep the public half
  delegate_to: localhost
  become: false
  block:
    - name: Make the folder
      ansible.builtin.file: {path: "{{ scree_next_keys }}", state: directory, mode: "755"}
    - name: Write the file
      ansible.builtin.copy:
        content: "{{ scree_next_key.stdout }}\n"
        dest: "{{ scree_next_keys }}/{{ scree_node }}.pub"
        mode: "644"
