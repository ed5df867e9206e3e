scree_is_relay: "{{ scree_node is match('r[0-9]') }}"
scree_instance: "{{ scree_node.split('.')[0] }}"
scree_unit: "scree-{{ 'relay' if scree_is_relay else 'endpoint' }}@{{ scree_instance }}"
scree_folders: /etc/scree
scree_folder: "{{ scree_folders }}/{{ scree_instance }}"
scree_config: "{{ scree_folder }}/config.toml"
scree_unstarted: "{{ scree_folder }}/unstarted"
scree_data: /var/lib/scree/{{ scree_instance }}
# That, unless the offline CA's config names another.
scree_chosen_data: "{{ scree_data if scree_named_data == 'data' else [scree_folder, scree_named_data] | path_join }}"
scree_named_data: "{{ lookup('file', scree_source ~ '/config.toml') | regex_findall(scree_data_pattern) | first }}"
scree_data_pattern: '(?m)^ *data *= *["''](.+?)["'']'
# The streams beside main in the offline CA's config, and all sections there of the one called `scree_stream`.
scree_streams: "{{ lookup('file', scree_declared ~ '/config.toml') | regex_findall(scree_stream_pattern) }}"
scree_stream_pattern: '(?m)^ *\[endpoint\.streams\.([\w-]+)\]'
scree_stream_section: "{{ (lookup('file', scree_declared ~ '/config.toml') ~ '\n') | regex_findall(scree_section_pattern % scree_stream) | join }}"
scree_section_pattern: '(?ms)^ *\[endpoint\.streams\.%s[\].].*?(?=^ *\[[a-z]|\Z)'
scree_source: "{{ scree_mesh }}/{{ scree_node }}"
# A key that this run has made cannot be, though the offline CA has a folder for the machine that it is to replace.
scree_is_signed: "{{ scree_key.stat.exists and scree_source is directory }}"
# Where the streams are declared. A member that a group has grown by has only its charter there, and goes by the first.
scree_declared: "{{ scree_source if (scree_source ~ '/config.toml') is file else scree_mesh ~ '/' ~ scree_instance }}"
scree_has_tls: "{{ (scree_pki ~ '/' ~ scree_instance ~ '.crt') is file }}"
# Finds the host and the port of one setting.
scree_address_pattern: '(?m)^ *%s *= *.(\S+):(\d+)'
# Whose status an upgrade goes by.
scree_asked: "{{ groups.scree_senders[0] if scree_is_relay else inventory_hostname }}"
