# Beside this file: alerts.yml, a node's ca.pem, and a token from
#   fedlap token issue prometheus --role viewer > token
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  # Without the parameter, a node that cannot confirm its revocations answers 503, and counts as down.
  - job_name: fedlap
    scheme: https
    params: { fallback: [health] }
    tls_config:
      ca_file: ca.pem
    authorization:
      credentials_file: token
    static_configs:
      - targets: [127.0.0.1:7400, 127.0.0.1:7403, 127.0.0.1:7406]
        labels: { role: coordinator }
      - targets: [127.0.0.1:7430, 127.0.0.1:7431]
        labels: { role: aggregator }
      # With an issuer:
      # - targets: [127.0.0.1:7429]
      #   labels: { role: issuer }
  # Key holders have their own authority. If another organisation runs them, it scrapes them. Beside this file:
  # a key holder's ca.pem as key-holders-ca.pem, and a token from
  #   fedlap token issue prometheus --role viewer --cluster cluster/key-holders > key-holders-token
  - job_name: fedlap-key-holders
    scheme: https
    params: { fallback: [health] }
    tls_config:
      ca_file: key-holders-ca.pem
    authorization:
      credentials_file: key-holders-token
    static_configs:
      - targets: [127.0.0.1:7420, 127.0.0.1:7421, 127.0.0.1:7422]
        labels: { role: key_holder }
