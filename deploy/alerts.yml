# Prometheus alert rules. They expect every node in the job "weir", and the default lifetimes.
groups:
  - name: weir
    rules:
      - alert: WeirNodeDown
        expr: up{job="weir"} == 0
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} does not answer" }
      - alert: WeirNoController
        expr: absent(weir_controller_ready == 1)
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "Nobody can be enrolled, renewed or revoked" }
      - alert: WeirNodeNotSynchronized
        expr: weir_relay_synchronized == 0 or weir_connector_synchronized == 0
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} is catching up, cut off or revoked" }
      - alert: WeirDirectoryOutdated
        expr: (weir_relay_directory_version or weir_connector_directory_version) < scalar(max(weir_controller_directory_version offset 1m))
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} is missing changes, perhaps a revocation" }
      - alert: WeirDirectoryExpiring
        expr: (weir_relay_directory_expiry_seconds or weir_connector_directory_expiry_seconds) - time() < 5 * 86400
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} refuses clients in {{ $value | humanizeDuration }} unless a directory arrives" }
      - alert: WeirCredentialExpiring
        expr: (weir_relay_credential_expiry_seconds or weir_connector_credential_expiry_seconds) - time() < 10 * 86400
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} cannot renew its credential" }
      - alert: WeirRelayFull
        expr: rate(weir_relay_refused_circuits_total{reason="buffer_limit"}[5m]) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} refuses circuits for lack of memory" }
      - alert: WeirRelayBusy
        expr: weir_relay_worker_busy_percent > 70
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} needs more workers" }
      - alert: WeirConnectorLosingRelays
        expr: weir_connector_attached_relays < 3
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} is attached to {{ $value }} relays" }
      - alert: WeirConnectorRefusingStreams
        expr: weir_connector_accepting_streams == 0
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} cannot write its log, or is still draining" }
      - alert: WeirServiceDown
        expr: weir_connector_service_healthy == 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} cannot connect to {{ $labels.service }}" }
      - alert: WeirServiceNotConfigured
        expr: weir_connector_service_configured == 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has no target for {{ $labels.service }}" }
