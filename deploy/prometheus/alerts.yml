# Example rules, for a job named "scree" that scrapes every member of both ends. Set the limits to suit your mesh.
# A series with the label `stream` is of one stream beside main. Health and findings without it are the whole site's.
groups:
  - name: scree
    rules:
      - alert: ScreeEndpointDown
        expr: up{job="scree"} == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      # Goes by health and not by finding, so that a stall whose reason changes is still one stall.
      - alert: ScreeStalledOrRefusing
        expr: scree_health{stream=""} == 2
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "A stream is stalled or refusing at {{ $labels.instance }}. `scree status` says why."

      - alert: ScreeWarning
        expr: scree_finding{stream=""} == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.reason }}. `scree status` says more."

      - alert: ScreeGroupWaits
        expr: scree_member_awaited == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "The group of {{ $labels.instance }} elects no leader without {{ $labels.member }}. `scree status` says what ends the wait."

      - alert: ScreeNoMemberMayFail
        expr: scree_group_may_fail == 0 and scree_group_leader == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The next failure stops the group that {{ $labels.instance }} leads. `scree status` says who is absent."

      - alert: ScreeMemberLags
        expr: scree_member_lag_messages > 100000 and on (instance) scree_group_leader == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.member }} is {{ $value }} messages behind its leader."

      - alert: ScreeLeaderKeepsChanging
        expr: changes(scree_group_term[15m]) > 5
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has seen {{ $value }} elections in 15 minutes. Check its site's network and load."

      - alert: ScreeDataLost
        expr: scree_lost_messages > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} saved messages are on neither disk. `scree status` at {{ $labels.instance }} says which."

      # These two hold until the sender restarts. Neither is a finding, since nothing is left to mend in Scree.
      - alert: ScreeRolledBack
        expr: scree_rolled_back_messages > 0
        labels: {severity: page}
        annotations:
          summary: "Neither data folder has {{ $value }} positions that may have been read. They go to other messages."

      - alert: ScreeUnsavedLost
        expr: scree_unsaved_lost_messages > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} unsaved messages went with the sender's data folder. See that producers resent them."

      - alert: ScreeReaderRefused
        expr: scree_refused_readers > 0
        labels: {severity: page}
        annotations:
          summary: "A reader is refused, and gets no messages. The receiver's status says why, and what to do."

      - alert: ScreeReaderLags
        expr: scree_reader_lag_seconds > 30
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "The reader {{ $labels.reader }} has left a message unconfirmed for {{ $value | humanizeDuration }}."

      - alert: ScreeWindowFilling
        expr: scree_window_used_ratio > 0.5
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The window is {{ $value | humanizePercentage }} full. At 100% messages are refused."

      - alert: ScreeSlow
        expr: histogram_quantile(0.99, rate(scree_wait_seconds_bucket[2m])) > 0.25
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "One message in a hundred waits over 250 ms to be saved."

      - alert: ScreeFewPaths
        expr: scree_disjoint_paths and ignoring (reason) scree_finding{reason="few_paths"}
        labels: {severity: page}
        annotations:
          summary: "Disjoint paths are down to {{ $value }}. `scree fleet` shows which relays are silent."

      - alert: ScreeProviderDown
        expr: scree_provider_down == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The relays of {{ $labels.provider }} do not answer."

      - alert: ScreeProviderDegraded
        expr: scree_provider_relays{state="degraded"} > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} relays of {{ $labels.provider }} lose or delay packets."

      - alert: ScreeRelaysExcluded
        expr: increase(scree_exclusions_total[30m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Relays have signed what no honest one would. The sender's page has the evidence."

      - alert: ScreeRelaysSuspected
        expr: scree_suspected_relays > 0 or scree_suspected_sets > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "Relays are suspected of dropping packets. `scree status` names each, or a set that has one."

      - alert: ScreeDiskFilling
        expr: predict_linear(scree_disk_free_bytes[30m], 6 * 3600) < 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within six hours."
