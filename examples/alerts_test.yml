# In each story all is well for an hour, and then it is not.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - name: the last mirror goes down, and so has no metrics
    interval: 1m
    input_series:
      - series: up{historian="h1", role="mirror", job="pgdiode", instance="m1"}
        values: 1x59 0x60
      - series: pgdiode_state{historian="h1", role="mirror", job="pgdiode", instance="m1", state="live"}
        values: 1x59 stale
      - series: up{historian="h1", role="mirror", job="pgdiode", instance="m2"}
        values: 1x120
      - series: pgdiode_state{historian="h1", role="mirror", job="pgdiode", instance="m2", state="live"}
        values: 0x120
    alert_rule_test:
      - {eval_time: 59m, alertname: PgdiodeNoLiveMirror}
      - eval_time: 119m
        alertname: PgdiodeNoLiveMirror
        exp_alerts:
          - exp_labels: {severity: critical, historian: h1}
            exp_annotations:
              summary: No mirror of h1 is current. pgdiode status says why.
      - {eval_time: 59m, alertname: PgdiodeNodeDown}
      - eval_time: 119m
        alertname: PgdiodeNodeDown
        exp_alerts:
          - exp_labels: {severity: warning, historian: h1, role: mirror, job: pgdiode, instance: m1}
            exp_annotations:
              summary: m1 of h1 does not answer.

  - name: all targets vanish
    interval: 1m
    input_series:
      - series: up{historian="h1", role="mirror", job="pgdiode", instance="m1"}
        values: 1x59 stale
    alert_rule_test:
      - {eval_time: 59m, alertname: PgdiodeNotWatched}
      - eval_time: 119m
        alertname: PgdiodeNotWatched
        exp_alerts:
          - exp_labels: {severity: critical, job: pgdiode}
            exp_annotations:
              summary: No pgdiode node is being scraped. Check that pgdiode fleet is running.

  - name: a stale mirror halts
    interval: 1m
    input_series:
      - series: pgdiode_state{historian="h1", role="mirror", job="pgdiode", instance="m1", state="halted"}
        values: 0x59 1x60
      - series: pgdiode_state_cause{historian="h1", role="mirror", job="pgdiode", instance="m1", cause="silence"}
        values: 1x59 stale
      - series: pgdiode_state_cause{historian="h1", role="mirror", job="pgdiode", instance="m1", cause="gap"}
        values: _x60 1x60
    alert_rule_test:
      - {eval_time: 59m, alertname: PgdiodeHalted}
      - eval_time: 119m
        alertname: PgdiodeHalted
        exp_alerts:
          - exp_labels: {severity: critical, historian: h1, role: mirror, job: pgdiode, instance: m1, cause: gap}
            exp_annotations:
              summary: m1 of h1 has halted (gap).

  - name: the plant falls silent, and nothing else is blamed
    interval: 1m
    input_series:
      - series: pgdiode_plant_silence_seconds{historian="h1", role="receiver", job="pgdiode", instance="r1"}
        values: 0x59 60+60x60
      - series: pgdiode_plant_silence_seconds{historian="h1", role="mirror", job="pgdiode", instance="m1"}
        values: _x119 Inf
      - series: pgdiode_plant_streaming{historian="h1", role="receiver", job="pgdiode", instance="r1"}
        values: 1x59 0x60
      - series: pgdiode_plant_trouble{historian="h1", role="receiver", job="pgdiode", instance="r1"}
        values: 0x59 1x60
      - series: pgdiode_link_has_fibre{historian="h1", role="receiver", job="pgdiode", instance="r1"}
        values: 1x120
      - series: pgdiode_link_bytes_total{historian="h1", role="receiver", job="pgdiode", instance="r1"}
        values: 0+9x59 531x60
    alert_rule_test:
      - {eval_time: 59m, alertname: PgdiodePlantSilent}
      - eval_time: 119m
        alertname: PgdiodePlantSilent
        exp_alerts:
          - exp_labels: {severity: critical, historian: h1}
            exp_annotations:
              summary: Nothing is heard from h1. The fibre is cut, or the sender is down.
      - {eval_time: 119m, alertname: PgdiodeFibreDark}
      - {eval_time: 119m, alertname: PgdiodePrimaryDown}
      - {eval_time: 119m, alertname: PgdiodePlantTrouble}

  - name: the plant is cloned
    interval: 1m
    input_series:
      - series: pgdiode_two_plants{historian="h1", role="receiver", job="pgdiode", instance="r1"}
        values: 0x59 1x60
    alert_rule_test:
      - {eval_time: 59m, alertname: PgdiodeTwoPlants}
      - eval_time: 61m
        alertname: PgdiodeTwoPlants
        exp_alerts:
          - exp_labels: {severity: critical, historian: h1}
            exp_annotations:
              summary: Two plants are sending as h1. Name the real one, and stop the clone.

  - name: the primary stops
    interval: 1m
    input_series:
      - series: pgdiode_plant_silence_seconds{historian="h1", role="receiver", job="pgdiode", instance="r1"}
        values: 0x120
      - series: pgdiode_plant_streaming{historian="h1", role="receiver", job="pgdiode", instance="r1"}
        values: 1x59 0x60
      - series: pgdiode_plant_trouble{historian="h1", role="receiver", job="pgdiode", instance="r1"}
        values: 0x59 1x60
    alert_rule_test:
      - {eval_time: 59m, alertname: PgdiodePrimaryDown}
      - eval_time: 119m
        alertname: PgdiodePrimaryDown
        exp_alerts:
          - exp_labels: {severity: critical, historian: h1}
            exp_annotations:
              summary: The sender of h1 gets no WAL from its primary.
      - {eval_time: 59m, alertname: PgdiodePlantTrouble}
      - eval_time: 119m
        alertname: PgdiodePlantTrouble
        exp_alerts:
          - exp_labels: {severity: warning, historian: h1}
            exp_annotations:
              summary: The plant side of h1 reports trouble. pgdiode status has its words.

  - name: a live mirror lags, and an audit mirror may
    interval: 1m
    input_series:
      - series: pgdiode_lag_seconds{historian="h1", role="mirror", job="pgdiode", instance="m1"}
        values: 0x59 9x60
      - series: pgdiode_open{historian="h1", role="mirror", job="pgdiode", instance="m1"}
        values: 1x120
      - series: pgdiode_info{historian="h1", role="mirror", job="pgdiode", instance="m1", mirror_role="live"}
        values: 1x120
      - series: pgdiode_lag_seconds{historian="h1", role="mirror", job="pgdiode", instance="m2"}
        values: 900x120
      - series: pgdiode_open{historian="h1", role="mirror", job="pgdiode", instance="m2"}
        values: 1x120
      - series: pgdiode_info{historian="h1", role="mirror", job="pgdiode", instance="m2", mirror_role="audit"}
        values: 1x120
    alert_rule_test:
      - {eval_time: 59m, alertname: PgdiodeMirrorLagging}
      - eval_time: 119m
        alertname: PgdiodeMirrorLagging
        exp_alerts:
          - exp_labels: {severity: warning, historian: h1, role: mirror, job: pgdiode, instance: m1}
            exp_annotations:
              summary: m1 of h1 is more than 3 s behind.

  - name: a first build stalls
    interval: 1m
    input_series:
      - series: pgdiode_open{historian="h1", role="mirror", job="pgdiode", instance="m1"}
        values: 0x120
      - series: pgdiode_build_bytes{historian="h1", role="mirror", job="pgdiode", instance="m1"}
        values: 0+9x59 531x60
      - series: pgdiode_can_seed{historian="h1", role="receiver", job="pgdiode", instance="r1"}
        values: 0x120
      - series: pgdiode_copy_received_bytes{historian="h1", role="receiver", job="pgdiode", instance="r1"}
        values: 0+9x59 531x60
    alert_rule_test:
      - {eval_time: 59m, alertname: PgdiodeMirrorClosed}
      - eval_time: 119m
        alertname: PgdiodeMirrorClosed
        exp_alerts:
          - exp_labels: {severity: warning, historian: h1, role: mirror, job: pgdiode, instance: m1}
            exp_annotations:
              summary: m1 of h1 refuses readers, and is building nothing.
      - {eval_time: 59m, alertname: PgdiodeCannotSeed}
      - eval_time: 119m
        alertname: PgdiodeCannotSeed
        exp_alerts:
          - exp_labels: {severity: warning, historian: h1}
            exp_annotations:
              summary: No receiver could build a new mirror of h1.

  - name: a slot fills
    interval: 1m
    input_series:
      - series: pgdiode_plant_slot_bytes{historian="h1", role="receiver", job="pgdiode", instance="r1"}
        values: 10x59 60x60
      - series: pgdiode_plant_slot_limit_bytes{historian="h1", role="receiver", job="pgdiode", instance="r1"}
        values: 100x120
    alert_rule_test:
      - {eval_time: 59m, alertname: PgdiodeSlotFilling}
      - eval_time: 119m
        alertname: PgdiodeSlotFilling
        exp_alerts:
          - exp_labels: {severity: warning, historian: h1}
            exp_annotations:
              summary: The slot of h1 holds half its limit. At the limit, mirrors will need a reseed.

  - name: the link worsens
    interval: 1m
    input_series:
      - series: pgdiode_link_over_budget{historian="h1", role="receiver", job="pgdiode", instance="r1"}
        values: 0x59 1x60
      - series: pgdiode_holes{historian="h1", role="receiver", job="pgdiode", instance="r1"}
        values: 0x59 1x60
      - series: pgdiode_dropped_total{historian="h1", role="receiver", job="pgdiode", instance="r1", cause="socket"}
        values: 0x59 0+9x60
      - series: pgdiode_dropped_total{historian="h1", role="receiver", job="pgdiode", instance="r1", cause="other_key"}
        values: 0+9x120
    alert_rule_test:
      - {eval_time: 59m, alertname: PgdiodeLossOverBudget}
      - eval_time: 119m
        alertname: PgdiodeLossOverBudget
        exp_alerts:
          - exp_labels: {severity: warning, historian: h1, role: receiver, job: pgdiode, instance: r1}
            exp_annotations:
              summary: The link of h1 to r1 loses more than link.loss_percent.
      - {eval_time: 59m, alertname: PgdiodeHoleOpen}
      - eval_time: 119m
        alertname: PgdiodeHoleOpen
        exp_alerts:
          - exp_labels: {severity: warning, historian: h1, role: receiver, job: pgdiode, instance: r1}
            exp_annotations:
              summary: r1 has lacked WAL of h1 for 15 minutes. Repair may be too slow.
      - {eval_time: 59m, alertname: PgdiodeReceiverDropping}
      - eval_time: 119m
        alertname: PgdiodeReceiverDropping
        exp_alerts:
          - exp_labels: {severity: warning, historian: h1, role: receiver, job: pgdiode, instance: r1, cause: socket}
            exp_annotations:
              summary: r1 keeps dropping packets of h1 itself (socket).

  - name: one fibre goes dark, and another receiver never had one
    interval: 1m
    input_series:
      - series: pgdiode_link_has_fibre{historian="h1", role="receiver", job="pgdiode", instance="r1"}
        values: 1x120
      - series: pgdiode_link_bytes_total{historian="h1", role="receiver", job="pgdiode", instance="r1"}
        values: 0+9x59 531x60
      - series: pgdiode_plant_silence_seconds{historian="h1", role="receiver", job="pgdiode", instance="r1"}
        values: 0x120
      - series: pgdiode_link_has_fibre{historian="h1", role="receiver", job="pgdiode", instance="r2"}
        values: 0x120
      - series: pgdiode_link_bytes_total{historian="h1", role="receiver", job="pgdiode", instance="r2"}
        values: 0x120
      - series: pgdiode_plant_silence_seconds{historian="h1", role="receiver", job="pgdiode", instance="r2"}
        values: 0x120
    alert_rule_test:
      - {eval_time: 59m, alertname: PgdiodeFibreDark}
      - eval_time: 119m
        alertname: PgdiodeFibreDark
        exp_alerts:
          - exp_labels: {severity: warning, historian: h1, role: receiver, job: pgdiode, instance: r1}
            exp_annotations:
              summary: r1 hears h1 only through its peers.

  - name: a forgery comes, and a mirror has a warning
    interval: 1m
    input_series:
      - series: pgdiode_dropped_total{historian="h1", role="receiver", job="pgdiode", instance="r1", cause="bad_frame"}
        values: 0x115 1x5
      - series: pgdiode_trouble{historian="h1", role="mirror", job="pgdiode", instance="m1"}
        values: 0x120
      - series: pgdiode_warnings{historian="h1", role="mirror", job="pgdiode", instance="m1"}
        values: 0x59 1x60
    alert_rule_test:
      - {eval_time: 59m, alertname: PgdiodeBadSignatures}
      - eval_time: 119m
        alertname: PgdiodeBadSignatures
        exp_alerts:
          - exp_labels: {severity: warning, historian: h1, role: receiver, job: pgdiode, instance: r1, cause: bad_frame}
            exp_annotations:
              summary: r1 got data with the link key of h1 and a signature that it refuses.
      - {eval_time: 59m, alertname: PgdiodeNodeTrouble}
      - eval_time: 119m
        alertname: PgdiodeNodeTrouble
        exp_alerts:
          - exp_labels: {severity: warning, historian: h1, role: mirror, job: pgdiode, instance: m1}
            exp_annotations:
              summary: m1 of h1 reports trouble. pgdiode status has its words.
