scree_is_relay: "{{ scree_node is match('r[0-9]') }}"
scree_instance: "{{ scree_node.split('.')[0] }}"
scree_unit: "scree-{{ 'relay' if scree_is_relay else 'endpoint' }}@{{ scree_instance }}"
scree_folder: /etc/scree/{{ scree_instance }}
scree_config: "{{ scree_folder }}/config.toml"
scree_data: /var/lib/scree/{{ scree_instance }}
scree_source: "{{ scree_mesh }}/{{ scree_node }}"
scree_has_tls: "{{ (scree_pki ~ '/' ~ scree_instance ~ '.crt') is file }}"
# Finds the host and the port of one setting.
scree_address_pattern: '(?m)^ *%s *= *.(\S+):(\d+)'
