# Run with: promtool test rules alerts-test.yml
rule_files: [alerts.yml]
tests:
  - name: a cell whose stations all stop being scraped has no quorum
    interval: 1m
    input_series:
      - { series: 'pastnet_slot_caught_up{cell="0",instance="a"}', values: 5 5 5 stale }
      - { series: 'pastnet_slot_clock_confirmed{cell="0",instance="a"}', values: 1 1 1 stale }
    alert_rule_test:
      - { eval_time: 2m, alertname: PastnetCellWithoutQuorum, exp_alerts: [] }
      - eval_time: 10m
        alertname: PastnetCellWithoutQuorum
        exp_alerts:
          - exp_labels: { severity: critical, cell: "0" }
            exp_annotations:
              summary: "Cell 0 has no quorum: readings are neither acked nor verified."
  - name: two accusers do not mark a peer and three do
    interval: 1m
    input_series:
      - { series: 'pastnet_peer_invalid_messages_total{peer="6",instance="a"}', values: 0+1x20 }
      - { series: 'pastnet_peer_invalid_messages_total{peer="6",instance="b"}', values: 0+1x20 }
      - { series: 'pastnet_peer_invalid_messages_total{peer="6",instance="c"}', values: 0x10 1x9 }
    alert_rule_test:
      - { eval_time: 9m, alertname: PastnetPeerMisbehaving, exp_alerts: [] }
      - eval_time: 15m
        alertname: PastnetPeerMisbehaving
        exp_alerts:
          - exp_labels: { severity: critical, peer: "6" }
            exp_annotations:
              summary: "Station number 6 sends invalid messages; it may be captured."
