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
      - { eval_time: 9m, alertname: PastnetPeerMessagesRejected, exp_alerts: [] }
      - eval_time: 15m
        alertname: PastnetPeerMessagesRejected
        exp_alerts:
          - exp_labels: { severity: critical, peer: "6" }
            exp_annotations:
              summary: "Station number 6 sends messages that its peers reject; compare the releases, then inspect it."
  - name: a declaration by the cell alerts once three members report it
    interval: 1m
    input_series:
      - { series: 'pastnet_slot_unreviewed_sensors{cell="0",instance="a"}', values: 1x9 }
      - { series: 'pastnet_slot_unreviewed_sensors{cell="0",instance="b"}', values: 1x9 }
      - { series: 'pastnet_slot_unreviewed_sensors{cell="0",instance="c"}', values: 0x4 1x4 }
    alert_rule_test:
      - { eval_time: 3m, alertname: PastnetSensorCompromised, exp_alerts: [] }
      - eval_time: 6m
        alertname: PastnetSensorCompromised
        exp_alerts:
          - exp_labels: { severity: critical, cell: "0" }
            exp_annotations:
              summary: "Cell 0 has declared a sensor cloned or opened; `pastnet status` names it."
  - name: an outage alerts until it ends, however long it lasts
    interval: 1m
    input_series:
      - { series: 'pastnet_slot_caught_up{cell="0",instance="a"}', values: 5 5 5 stale _x12000 5x10 }
      - { series: 'pastnet_slot_clock_confirmed{cell="0",instance="a"}', values: 1 1 1 stale _x12000 1x10 }
    alert_rule_test:
      - eval_time: 8d
        alertname: PastnetCellWithoutQuorum
        exp_alerts:
          - exp_labels: { severity: critical, cell: "0" }
            exp_annotations:
              summary: "Cell 0 has no quorum: readings are neither acked nor verified."
      - { eval_time: 12010m, alertname: PastnetCellWithoutQuorum, exp_alerts: [] }
  - name: a cell with readings and no seal alerts, unlike an idle cell and one that seals
    interval: 1m
    input_series:
      - { series: 'pastnet_slot_unsealed_readings{cell="0",instance="a"}', values: 1+100x200 }
      - { series: 'pastnet_slot_unsealed_readings{cell="1",instance="b"}', values: 0x200 }
      - { series: 'pastnet_slot_unsealed_readings{cell="2",instance="c"}', values: 100x200 }
      - { series: 'pastnet_slot_last_seal_timestamp_seconds{cell="2",instance="c"}', values: 0+60x200 }
    alert_rule_test:
      - { eval_time: 2h, alertname: PastnetCellNeverSealed, exp_alerts: [] }
      - eval_time: 190m
        alertname: PastnetCellNeverSealed
        exp_alerts:
          - exp_labels: { severity: warning, cell: "0" }
            exp_annotations:
              summary: "Cell 0 has held readings for three hours and has no seal."
  - name: a seal is overdue in a busy cell, unlike in an idle cell and one with a reading after a long pause
    interval: 1m
    input_series:
      - { series: 'pastnet_gateway_last_seal_timestamp_seconds{cell="0"}', values: 0x420 }
      - { series: 'pastnet_gateway_unsealed_readings{cell="0"}', values: 20+100x420 }
      - { series: 'pastnet_gateway_uncertified_readings{cell="0"}', values: 10x420 }
      - { series: 'pastnet_gateway_last_seal_timestamp_seconds{cell="1"}', values: 0x420 }
      - { series: 'pastnet_gateway_unsealed_readings{cell="1"}', values: 0x420 }
      - { series: 'pastnet_gateway_uncertified_readings{cell="1"}', values: 0x420 }
      - { series: 'pastnet_slot_last_seal_timestamp_seconds{cell="2",instance="a"}', values: 0x420 }
      - { series: 'pastnet_slot_unsealed_readings{cell="2",instance="a"}', values: 0x359 1x60 }
      - { series: 'pastnet_slot_uncertified_readings{cell="2",instance="a"}', values: 0x420 }
      - { series: 'pastnet_slot_last_seal_timestamp_seconds{cell="3",instance="b"}', values: 0x420 }
      - { series: 'pastnet_slot_unsealed_readings{cell="3",instance="b"}', values: 1x420 }
      - { series: 'pastnet_slot_uncertified_readings{cell="3",instance="b"}', values: 0x420 }
    alert_rule_test:
      - { eval_time: 175m, alertname: PastnetSealOverdue, exp_alerts: [] }
      - eval_time: 420m
        alertname: PastnetSealOverdue
        exp_alerts:
          - exp_labels: { severity: warning, cell: "0" }
            exp_annotations:
              summary: "Cell 0 has not sealed for three hours."
          - exp_labels: { severity: warning, cell: "3" }
            exp_annotations:
              summary: "Cell 3 has not sealed for three hours."
  - name: a gateway that never archives, and an authority that fails
    interval: 1m
    input_series:
      - { series: 'up{job="pastnet-gateway",instance="a"}', values: 1x70 0x10 }
      - { series: 'pastnet_gateway_last_archive_pass_timestamp_seconds{instance="a"}', values: 0x70 }
      - { series: 'pastnet_gateway_last_archive_pass_timestamp_seconds{instance="b"}', values: 0+60x70 }
      - { series: 'pastnet_gateway_log_up_to_date_timestamp_seconds{instance="a"}', values: 0+60x55 3300x15 }
      - { series: 'pastnet_gateway_log_up_to_date_timestamp_seconds{instance="b"}', values: 0+60x70 }
      - { series: 'pastnet_gateway_last_cosignature_timestamp_seconds{cosigner="failing"}', values: 0x70 }
      - { series: 'pastnet_gateway_last_cosignature_timestamp_seconds{cosigner="working"}', values: 0+60x70 }
      - { series: 'pastnet_gateway_unanchored_seals{authority="failing"}', values: 1+1x70 }
      - { series: 'pastnet_gateway_unanchored_seals{authority="working"}', values: 0x70 }
    alert_rule_test:
      - { eval_time: 70m, alertname: PastnetGatewayDown, exp_alerts: [] }
      - eval_time: 70m
        alertname: PastnetArchiveStalled
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations:
              summary: "Gateway a completes no archive pass; check its log."
      - eval_time: 70m
        alertname: PastnetLogBehind
        exp_alerts:
          - exp_labels: { severity: critical, instance: a }
            exp_annotations:
              summary: "Gateway a has not logged and cosigned its archive; `pastnet status` has the cause."
      - eval_time: 70m
        alertname: PastnetCosignerFailing
        exp_alerts:
          - exp_labels: { severity: warning, cosigner: failing }
            exp_annotations:
              summary: "failing has not cosigned the public log for an hour."
      - eval_time: 70m
        alertname: PastnetAnchoringStalled
        exp_alerts:
          - exp_labels: { severity: warning, authority: failing }
            exp_annotations:
              summary: "Seals have waited an hour for a token of failing."
      - eval_time: 80m
        alertname: PastnetGatewayDown
        exp_alerts:
          - exp_labels: { severity: critical, job: pastnet-gateway, instance: a }
            exp_annotations:
              summary: "A gateway does not answer or is not scraped: it neither serves nor archives."
  - name: the gateway alone reports a clone, silent sensors, a dead station and a cell that does not verify
    interval: 1m
    input_series:
      - { series: 'pastnet_gateway_unreviewed_sensors{cell="0",instance="g"}', values: 0x4 1x40 }
      - { series: 'pastnet_gateway_silent_sensors{cell="0",instance="g"}', values: 3x40 }
      - { series: 'pastnet_gateway_serving_slots{cell="0",instance="g"}', values: 7x20 4x20 }
      - { series: 'pastnet_gateway_problem{cause="station_unknown",subject="weir",instance="g"}', values: 1x40 }
      - { series: 'pastnet_gateway_problem{cause="cell_at_risk",subject="cell-0",instance="g"}', values: 1x40 }
      - { series: 'pastnet_gateway_sample_rate_hertz{cell="0",instance="g"}', values: 90x40 }
      - { series: 'pastnet_gateway_uncertified_readings{cell="0",instance="g"}', values: 2000+600x40 }
      - { series: 'pastnet_gateway_replica_as_of_timestamp_seconds{cell="0",instance="g"}', values: 0+60x20 1200x20 }
    alert_rule_test:
      - { eval_time: 3m, alertname: PastnetSensorCompromised, exp_alerts: [] }
      - { eval_time: 20m, alertname: PastnetCellWithoutQuorum, exp_alerts: [] }
      - { eval_time: 20m, alertname: PastnetReplicaStale, exp_alerts: [] }
      - eval_time: 6m
        alertname: PastnetSensorCompromised
        exp_alerts:
          - exp_labels: { severity: critical, cell: "0" }
            exp_annotations:
              summary: "Cell 0 has declared a sensor cloned or opened; `pastnet status` names it."
      - eval_time: 35m
        alertname: PastnetSensorsSilent
        exp_alerts:
          - exp_labels: { severity: warning, cell: "0" }
            exp_annotations:
              summary: "The readings of 3 sensors of cell 0 are overdue; /api/v1/silent-sensors lists them."
      - eval_time: 35m
        alertname: PastnetProblem
        exp_alerts:
          - exp_labels: { severity: warning, cause: station_unknown, subject: weir }
            exp_annotations:
              summary: "`pastnet status` reports station_unknown for weir."
      - eval_time: 35m
        alertname: PastnetCellWithoutQuorum
        exp_alerts:
          - exp_labels: { severity: critical, cell: "0" }
            exp_annotations:
              summary: "Cell 0 has no quorum: readings are neither acked nor verified."
      - eval_time: 35m
        alertname: PastnetVerificationStalled
        exp_alerts:
          - exp_labels: { severity: critical, cell: "0" }
            exp_annotations:
              summary: "Cell 0 certifies under 90% of what it stores."
      - eval_time: 35m
        alertname: PastnetReplicaStale
        exp_alerts:
          - exp_labels: { severity: critical, cell: "0", instance: g }
            exp_annotations:
              summary: "Gateway g has no quorum proof of cell 0, so it answers `pending`."
  - name: a station that cannot answer on LoRa is named
    interval: 1m
    input_series:
      - { series: 'pastnet_lora_problem{instance="a"}', values: 0 1x10 }
    alert_rule_test:
      - { eval_time: 3m, alertname: PastnetRadioProblem, exp_alerts: [] }
      - eval_time: 8m
        alertname: PastnetRadioProblem
        exp_alerts:
          - exp_labels: { severity: warning, instance: a }
            exp_annotations:
              summary: "Station a cannot send its LoRa replies as configured; check its log."
