rule_files: [alerts.yml]

scrape_configs:
  - job_name: scree
    scrape_interval: 5s
    static_configs:
      - targets: ["127.0.0.1:7402", "127.0.0.1:7403"]
    # For endpoints that have TLS, with a certificate from `scree access issue prometheus --dir pki --watch`.
    # For a group, list every member's admin address above.
    # scheme: https
    # tls_config: {ca_file: ca.crt, cert_file: prometheus.crt, key_file: prometheus.key}

global:
  evaluation_interval: 5s
