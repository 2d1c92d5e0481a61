# Beside this file go alerts.yml, authority.pem, and `token`, made with `shardcount token create prometheus --role read`.
global:
  scrape_interval: 30s
  evaluation_interval: 30s

rule_files: [alerts.yml]

scrape_configs:
  # Every peer's own figures.
  - job_name: shardcount
    scheme: https
    tls_config: {ca_file: authority.pem}
    authorization: {credentials_file: token}
    static_configs:
      - targets: ["192.0.2.1:7400", "192.0.2.2:7400", "192.0.2.3:7400"]

  # The whole cluster's. Each scrape calls every peer, so list only a few, in different failure domains.
  - job_name: shardcount-cluster
    metrics_path: /metrics/cluster
    scrape_timeout: 20s
    scheme: https
    tls_config: {ca_file: authority.pem}
    authorization: {credentials_file: token}
    static_configs:
      - targets: ["192.0.2.1:7400", "192.0.2.2:7400"]
