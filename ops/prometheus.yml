# Put this beside alerts.yml and the cluster's install/prometheus-targets.json.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: stagecast
    file_sd_configs:
      - files: [prometheus-targets.json]
