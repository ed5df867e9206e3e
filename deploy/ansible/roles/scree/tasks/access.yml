# Certificates are revoked at the machines, so a new one must learn from the others whom to refuse. Sets `scree_known`
# to what each of its own site has, or if none of them has a config, each of the other site.
- name: Ask the other endpoint machines whom they admit
  ansible.builtin.command:
    argv: [python3, -c, "{{ lookup('file', 'access.py') }}", "{{ scree_folders }}/{{ hostvars[item].scree_node.split('.')[0] }}/config.toml"]
  loop: "{{ (groups.scree_senders + groups.scree_receivers) | difference([inventory_hostname]) }}"
  delegate_to: "{{ item }}"
  ignore_unreachable: true
  register: scree_others
  changed_when: false

- name: Keep their answers
  vars:
    answers: "{{ scree_others.results | selectattr('stdout', 'defined') | rejectattr('stdout', 'search', '^\\s*null') | list }}"
    own: "{{ answers | selectattr('item', 'in', groups['scree_' ~ scree_instance ~ 's']) | list }}"
  ansible.builtin.set_fact:
    scree_known: "{{ (own or answers) | map(attribute='stdout') | map('from_json') | list }}"
    scree_has_peers: "{{ own | length > 0 }}"

- name: See that it is known which certificates are revoked
  vars:
    silent: "{{ scree_others.results | rejectattr('stdout', 'defined') | map(attribute='item') | list }}"
  ansible.builtin.assert:
    that: scree_known | length > 0 or silent | length == 0
    fail_msg: "Only {{ silent | join(', ') }} could say which certificates are revoked. Start one, or take them out of the inventory."
    quiet: true

- name: Take the authorities that the other members have
  when: scree_has_peers
  vars:
    authorities: "{{ scree_known | map(attribute='client_ca') | map('trim') | unique | list }}"
  block:
    - name: See that they agree
      ansible.builtin.assert:
        that: authorities | length == 1
        fail_msg: The other members' `client_ca` files differ. Make them the same first.
        quiet: true
    - name: Write the file
      ansible.builtin.copy: {content: "{{ authorities[0] }}\n", dest: "{{ scree_folder }}/ca.crt", owner: scree, mode: "600"}
