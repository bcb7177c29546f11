# Prometheus alert rules for the corporate side. `promtool test rules alerts_test.yml` tests them.
groups:
  - name: pgdiode
    rules:
      - alert: PgdiodeNotWatched
        expr: absent(up{job="pgdiode"})
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No pgdiode node is being scraped. Check that pgdiode fleet is running."
      - alert: PgdiodeNoLiveMirror
        expr: >
          count by (historian) (up{job="pgdiode", role="mirror"})
          unless on (historian) pgdiode_state{role="mirror", state="live"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No mirror of {{ $labels.historian }} is current. pgdiode status says why."
      - alert: PgdiodeHalted
        expr: pgdiode_state_cause and on (instance) pgdiode_state{state="halted"} == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }}{{ with $labels.historian }} of {{ . }}{{ end }} has halted ({{ $labels.cause }})."
      - alert: PgdiodeTwoPlants
        expr: max by (historian) (pgdiode_two_plants) == 1
        labels: {severity: critical}
        annotations:
          summary: "Two plants are sending as {{ $labels.historian }}. Name the real one, and stop the clone."
      - alert: PgdiodePlantSilent
        expr: min by (historian) (pgdiode_plant_silence_seconds) >= 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Nothing is heard from {{ $labels.historian }}. The fibre is cut, or the sender is down."
      - alert: PgdiodePrimaryDown
        expr: max by (historian) (pgdiode_plant_streaming and pgdiode_plant_silence_seconds < 30) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The sender of {{ $labels.historian }} gets no WAL from its primary."
      - alert: PgdiodeNodeDown
        expr: up{job="pgdiode"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }}{{ with $labels.historian }} of {{ . }}{{ end }} does not answer."
      - alert: PgdiodeMirrorLagging
        expr: >
          pgdiode_lag_seconds > 3 and pgdiode_open == 1
          and on (instance) pgdiode_info{mirror_role="live"}
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} of {{ $labels.historian }} is more than 3 s behind."
      - alert: PgdiodeMirrorClosed
        expr: pgdiode_open == 0 unless delta(pgdiode_build_bytes[10m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} of {{ $labels.historian }} refuses readers, and is building nothing."
      - alert: PgdiodePlantTrouble
        expr: max by (historian) (pgdiode_plant_trouble and pgdiode_plant_silence_seconds < 30) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The plant side of {{ $labels.historian }} reports trouble. pgdiode status has its words."
      - alert: PgdiodeSlotFilling
        expr: max by (historian) (pgdiode_plant_slot_bytes / (pgdiode_plant_slot_limit_bytes > 0)) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The slot of {{ $labels.historian }} holds half its limit. At the limit, mirrors will need a reseed."
      - alert: PgdiodeLossOverBudget
        expr: pgdiode_link_over_budget == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The link of {{ $labels.historian }} to {{ $labels.instance }} loses more than link.loss_percent."
      - alert: PgdiodeFibreDark
        expr: >
          pgdiode_link_has_fibre == 1 and rate(pgdiode_link_bytes_total[2m]) == 0
          and pgdiode_plant_silence_seconds < 30
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} hears {{ $labels.historian }} only through its peers."
      - alert: PgdiodeHoleOpen
        expr: pgdiode_holes > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lacked WAL of {{ $labels.historian }} for 15 minutes. Repair may be too slow."
      - alert: PgdiodeReceiverDropping
        expr: rate(pgdiode_dropped_total{cause=~"socket|queue|disk"}[2m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps dropping packets of {{ $labels.historian }} itself ({{ $labels.cause }})."
      - alert: PgdiodeBadSignatures
        expr: increase(pgdiode_dropped_total{cause="bad_frame"}[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} got data with the link key of {{ $labels.historian }} and a signature that it refuses."
      - alert: PgdiodeCannotSeed
        expr: >
          max by (historian) (pgdiode_can_seed) == 0
          unless on (historian) delta(pgdiode_copy_received_bytes[10m]) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "No receiver could build a new mirror of {{ $labels.historian }}."
      - alert: PgdiodeNodeTrouble
        expr: pgdiode_trouble == 1 or pgdiode_warnings == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }}{{ with $labels.historian }} of {{ . }}{{ end }} reports trouble. pgdiode status has its words."
