# /etc/prometheus/prometheus.yml. Each target is a daemon's `metrics.listen`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - /usr/share/cleat/monitoring/alerts.yml

scrape_configs:
  - job_name: cleat  # CleatProcessUnreachable uses this name.
    static_configs:
      - targets: [10.0.0.1:7100, 10.0.0.2:7100, 10.0.0.3:7100]
      - targets: [10.0.1.1:7101, 10.0.1.2:7101, 10.0.1.3:7101]
