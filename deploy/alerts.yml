# Prometheus alert rules. Scrape each gateway under the job name `pastnet-gateway`, and the metrics
# address of each station that can be reached under `pastnet`. All rules but those for restarts and small spools need only the gateway.
# The thresholds assume the default parameters: a quorum of 5, hourly seals, 2 s of clock tolerance.
groups:
  - name: pastnet
    rules:
      # The rule reads its own result, so a cell without any scraped station stays at 0 indefinitely.
      - record: cell:pastnet_serving_slots:sum
        expr: >-
          max by (cell) (pastnet_gateway_serving_slots)
          or sum by (cell) (pastnet_slot_caught_up * pastnet_slot_clock_confirmed)
          or 0 * last_over_time(cell:pastnet_serving_slots:sum[3d])
      - alert: PastnetCellWithoutQuorum
        expr: cell:pastnet_serving_slots:sum < 5
        for: 3m
        labels: { severity: critical }
        annotations:
          summary: "Cell {{ $labels.cell }} has no quorum: readings are neither acked nor verified."
      - alert: PastnetCellAtRisk
        expr: cell:pastnet_serving_slots:sum == 5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "One more failure would stop cell {{ $labels.cell }}."
      - alert: PastnetStationDown
        expr: up{job="pastnet"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Station {{ $labels.instance }} does not answer."
      - alert: PastnetStationRestarting
        expr: resets(pastnet_uptime_seconds[30m]) > 3
        labels: { severity: warning }
        annotations:
          summary: "Station {{ $labels.instance }} keeps restarting; check its log and its disk."
      - alert: PastnetStationCatchingUp
        expr: pastnet_slot_caught_up == 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Station {{ $labels.instance }} has not caught up with cell {{ $labels.cell }}."
      - alert: PastnetClockOffset
        expr: abs(quantile by (peer) (0.5, pastnet_peer_clock_offset_seconds)) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The clock of station number {{ $labels.peer }} is more than 1 s off."
      - alert: PastnetPeerMessagesRejected
        expr: count by (peer) (increase(pastnet_peer_invalid_messages_total[15m]) > 0) > 2
        labels: { severity: critical }
        annotations:
          summary: "Station number {{ $labels.peer }} sends messages that its peers reject; compare the releases, then inspect it."
      - alert: PastnetPeerMisbehaving
        expr: count by (peer) (pastnet_peer_false_testimony > 0) > 2
        labels: { severity: critical }
        annotations:
          summary: "Station number {{ $labels.peer }} has signed false testimony; `pastnet status` checks the proof."
      - alert: PastnetSensorCompromised
        expr: >-
          max by (cell) (pastnet_gateway_unreviewed_sensors) > 0
          or count by (cell) (pastnet_slot_unreviewed_sensors > 0) > 2
        labels: { severity: critical }
        annotations:
          summary: "Cell {{ $labels.cell }} has declared a sensor cloned or opened; `pastnet status` names it."
      - alert: PastnetVerificationStalled
        expr: >-
          sum by (cell) (rate(pastnet_slot_certified_readings_total[10m]))
          < 0.9 * sum by (cell) (rate(pastnet_slot_stored_blocks_total[10m]))
          or max by (cell) (deriv(pastnet_gateway_uncertified_readings[10m]))
          > 0.1 * max by (cell) (pastnet_gateway_sample_rate_hertz)
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "Cell {{ $labels.cell }} certifies under 90% of what it stores."
      - alert: PastnetSealOverdue
        # An idle cell makes no seal, so the hours count only while it holds certified readings.
        expr: >-
          time() - max by (cell) (pastnet_slot_last_seal_timestamp_seconds or pastnet_gateway_last_seal_timestamp_seconds) > 3600
          and on (cell) (
          max by (cell) (pastnet_gateway_unsealed_readings - pastnet_gateway_uncertified_readings)
          or quantile by (cell) (0.5, pastnet_slot_unsealed_readings - pastnet_slot_uncertified_readings)) > 0
        for: 2h
        labels: { severity: warning }
        annotations:
          summary: "Cell {{ $labels.cell }} has not sealed for three hours."
      - alert: PastnetCellNeverSealed
        expr: >-
          max by (cell) (pastnet_slot_unsealed_readings or pastnet_gateway_unsealed_readings) > 0
          unless on (cell) (pastnet_slot_last_seal_timestamp_seconds or pastnet_gateway_last_seal_timestamp_seconds)
        for: 3h
        labels: { severity: warning }
        annotations:
          summary: "Cell {{ $labels.cell }} has held readings for three hours and has no seal."
      - alert: PastnetSamplesSkipped
        expr: max by (cell) (increase(pastnet_slot_skipped_samples_total[1h]) or delta(pastnet_gateway_skipped_samples[1h])) > 0
        labels: { severity: warning }
        annotations:
          summary: "Sensors of cell {{ $labels.cell }} skipped samples because their buffers were full."
      - alert: PastnetRelaySpooling
        expr: pastnet_relay_spooled_frames > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Relay {{ $labels.instance }} cannot deliver frames."
      - alert: PastnetSpoolSmall
        expr: pastnet_relay_spool_remaining_seconds < 72 * 3600
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "The spool of relay {{ $labels.instance }} would last under 72 hours of an outage."
      - alert: PastnetRadioProblem
        expr: pastnet_lora_problem == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Station {{ $labels.instance }} cannot send its LoRa replies as configured; check its log."
      - alert: PastnetDiskFilling
        expr: predict_linear(pastnet_disk_available_bytes[2d], 30 * 86400) < 0
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: "The disk of station {{ $labels.instance }} will be full within 30 days."
      - alert: PastnetSensorsSilent
        expr: max by (cell) (pastnet_gateway_silent_sensors) > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The readings of {{ $value }} sensors of cell {{ $labels.cell }} are overdue; /api/v1/silent-sensors lists them."
      # Every cause of `pastnet status` that no rule above takes from the gateway.
      - alert: PastnetProblem
        expr: >-
          max by (cause, subject) (pastnet_gateway_problem{
          cause!~"cell_without_quorum|cell_at_risk|sensor_declared_by_cell|seal_overdue"})
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "`pastnet status` reports {{ $labels.cause }} for {{ $labels.subject }}."
      - alert: PastnetReplicaStale
        expr: time() - pastnet_gateway_replica_as_of_timestamp_seconds > 60
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Gateway {{ $labels.instance }} has no quorum proof of cell {{ $labels.cell }}, so it answers `pending`."
      - alert: PastnetGatewayDown
        expr: up{job="pastnet-gateway"} == 0 or absent(up{job="pastnet-gateway"})
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "A gateway does not answer or is not scraped: it neither serves nor archives."
      - alert: PastnetArchiveStalled
        expr: time() - pastnet_gateway_last_archive_pass_timestamp_seconds > 1800
        for: 30m
        labels: { severity: critical }
        annotations:
          summary: "Gateway {{ $labels.instance }} completes no archive pass; check its log."
      - alert: PastnetLogBehind
        expr: time() - pastnet_gateway_log_up_to_date_timestamp_seconds > 300
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Gateway {{ $labels.instance }} has not logged and cosigned its archive; `pastnet status` has the cause."
      - alert: PastnetCosignerFailing
        expr: time() - pastnet_gateway_last_cosignature_timestamp_seconds > 300
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.cosigner }} has not cosigned the public log for an hour."
      - alert: PastnetAnchoringStalled
        expr: pastnet_gateway_unanchored_seals > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Seals have waited an hour for a token of {{ $labels.authority }}."
