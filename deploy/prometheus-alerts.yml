# Prometheus alerting rules about Slicewatch itself. Scrape /metrics on every node.
# Several clusters are told apart by their targets' labels: cluster, namespace or job.
groups:
  - name: slicewatch
    rules:
      - alert: SlicewatchNodeDown
        expr: max by (cluster, namespace, job) (slicewatch_members{state="down"}) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes are down."
      - alert: SlicewatchUnreachable
        expr: >-
          group by (cluster, namespace, job) (last_over_time(slicewatch_ready[1d]))
          unless group by (cluster, namespace, job) (slicewatch_ready == 1)
          or absent_over_time(slicewatch_ready[1d])
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No node is ready, so no rule is being checked."
      - alert: SlicewatchNoLeader
        expr: max by (cluster, namespace, job) (slicewatch_controller_has_leader) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The controller has no leader, so the cluster cannot fail over."
      - alert: SlicewatchNeedsOperator
        expr: max by (cluster, namespace, job) (slicewatch_waits{needs="operator"}) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The cluster waits for a decision. 'slicewatch status' names the command."
      - alert: SlicewatchCopyMissing
        expr: max by (cluster, namespace, job) (slicewatch_waits{needs="time"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Some data has had fewer than two copies for 10 minutes."
      - alert: SlicewatchRuleStalled
        expr: >-
          max by (cluster, namespace, job, rule) (slicewatch_rule_lag_seconds)
          - max by (cluster, namespace, job, rule) (slicewatch_rule_stated_delay_seconds) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Rule {{ $labels.rule }} is {{ $value | humanizeDuration }} behind."
      - alert: SlicewatchRuleSuspended
        expr: max by (cluster, namespace, job, rule) (slicewatch_rule_suspended) > 0
        labels: {severity: page}
        annotations:
          summary: "Rule {{ $labels.rule }} is suspended, and checks nothing."
      - alert: SlicewatchSourceSilent
        expr: sum by (cluster, namespace, job) (slicewatch_sources_behind{state="silent"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} sources are silent, and their gaps are open. See 'slicewatch sources'."
      - alert: SlicewatchBackpressure
        expr: max by (cluster, namespace, job, cause) (slicewatch_backpressure) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Lanes are refusing events because of {{ $labels.cause }}."
      - alert: SlicewatchDiskFilling
        expr: predict_linear(slicewatch_disk_free_bytes[30m], 3600) < 0 or slicewatch_disk_free_bytes < 2^30
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full."
      - alert: SlicewatchDiskDamaged
        expr: increase(slicewatch_log_repaired_entries_total[1h]) > 0
        for: 0m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has repaired log entries from another copy."
      - alert: SlicewatchTwinsDiffer
        expr: slicewatch_digest_mismatches > 0
        for: 0m
        labels: {severity: page}
        annotations:
          summary: "A shard on {{ $labels.instance }} differs from its twin, which is a bug in Slicewatch."
  # A destination pages for each violation, with its key. These only notice that there are some.
  - name: slicewatch-verdicts
    rules:
      - alert: SlicewatchRuleViolated
        expr: max by (cluster, namespace, job, rule) (increase(slicewatch_verdicts_total{kind="violation"}[10m])) > 0
        for: 0m
        labels: {severity: ticket}
        annotations:
          summary: "Rule {{ $labels.rule }} was violated in the last 10 minutes. See 'slicewatch alerts'."
      - alert: SlicewatchRuleSuspected
        expr: max by (cluster, namespace, job, rule) (increase(slicewatch_verdicts_total{kind="suspect"}[10m])) > 0
        for: 0m
        labels: {severity: ticket}
        annotations:
          summary: "Rule {{ $labels.rule }} has failures that a gap or a race keeps from being proved."
      - alert: SlicewatchRuleInDoubt
        expr: max by (cluster, namespace, job, rule) (increase(slicewatch_verdicts_total{kind=~"doubt|mass_loss"}[10m])) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Gaps have kept touching rule {{ $labels.rule }} for 30 minutes. See 'slicewatch gaps list'."
      - alert: SlicewatchRulesBlind
        expr: max by (cluster, namespace, job) (slicewatch_blind_rules) > 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "A silent source has been hiding violations for 15 minutes. 'slicewatch status' names it and the rules."
