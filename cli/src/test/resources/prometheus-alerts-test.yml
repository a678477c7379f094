# For "promtool test rules". Node a fails after 5 minutes, and node b counts on.
rule_files: [../../../../deploy/prometheus-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'slicewatch_verdicts_total{job="s", instance="a", rule="r", kind="violation"}', values: "0x5"}
      - {series: 'slicewatch_verdicts_total{job="s", instance="b", rule="r", kind="violation"}', values: "0x6 1x60"}
      - {series: 'slicewatch_verdicts_total{job="s", instance="b", rule="r", kind="suspect"}', values: "0x20 1x40"}
      - {series: 'slicewatch_verdicts_total{job="s", instance="b", rule="r", kind="doubt"}', values: "0+1x60"}
      - {series: 'slicewatch_blind_rules{job="s", instance="b"}', values: "0x9 2x50"}
    promql_expr_test:
      - {expr: &firing 'count by (alertname) (ALERTS{alertname=~"SlicewatchRule.*", alertstate="firing"})', eval_time: 5m, exp_samples: []}
      - {expr: *firing, eval_time: 8m, exp_samples: [{labels: '{alertname="SlicewatchRuleViolated"}', value: 1}]}
      - {expr: *firing, eval_time: 22m, exp_samples: [{labels: '{alertname="SlicewatchRuleSuspected"}', value: 1}]}
      - expr: *firing
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="SlicewatchRulesBlind"}', value: 1}
          - {labels: '{alertname="SlicewatchRuleInDoubt"}', value: 1}
  # One cluster of two vanishes after 5 minutes.
  - interval: 1m
    input_series:
      - {series: 'slicewatch_ready{job="s", namespace="lost", instance="a"}', values: "1x5"}
      - {series: 'slicewatch_ready{job="s", namespace="well", instance="b"}', values: "1x60"}
    promql_expr_test:
      - {expr: &lost 'count by (namespace) (ALERTS{alertname="SlicewatchUnreachable", alertstate="firing"})', eval_time: 5m, exp_samples: []}
      - {expr: *lost, eval_time: 20m, exp_samples: [{labels: '{namespace="lost"}', value: 1}]}
  # Two clusters share a job and a rule's name, and one suspends it.
  - interval: 1m
    input_series:
      - {series: 'slicewatch_rule_suspended{job="s", namespace="ill", rule="r"}', values: "1x9"}
      - {series: 'slicewatch_rule_suspended{job="s", namespace="well", rule="r"}', values: "0x9"}
    promql_expr_test:
      - {expr: 'count by (namespace) (ALERTS{alertname="SlicewatchRuleSuspended"})', eval_time: 5m, exp_samples: [{labels: '{namespace="ill"}', value: 1}]}
  # Two rules are 5 minutes behind, and the senders of one have said that they would be.
  - interval: 1m
    input_series:
      - {series: 'slicewatch_rule_lag_seconds{job="s", instance="a", rule="batched"}', values: "301x9"}
      - {series: 'slicewatch_rule_lag_seconds{job="s", instance="a", rule="stalled"}', values: "301x9"}
      - {series: 'slicewatch_rule_stated_delay_seconds{job="s", instance="a", rule="batched"}', values: "0x9"}
      - {series: 'slicewatch_rule_stated_delay_seconds{job="s", instance="b", rule="batched"}', values: "300x9"}
      - {series: 'slicewatch_rule_stated_delay_seconds{job="s", instance="a", rule="stalled"}', values: "0x9"}
    promql_expr_test:
      - {expr: 'count by (rule) (ALERTS{alertname="SlicewatchRuleStalled"})', eval_time: 5m, exp_samples: [{labels: '{rule="stalled"}', value: 1}]}
