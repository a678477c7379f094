{{- $labels := include "slicewatch.labels" (list . "node") }}
{{- include "slicewatch.keepInstalledSets" . }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  # Nodes must find each other before any can be ready.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports: [{name: https, port: {{ .Values.node.port }}}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- range $set, $zone := include "slicewatch.sets" . | fromYaml }}
{{- with $ }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $set }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}
  {{- /* Beside zones, node.replicas counts each zone's. The nodes that have none stay until drained. */}}
  {{- $installed := and (not $zone) .Values.node.zones (lookup "apps/v1" "StatefulSet" .Release.Namespace $set) }}
  replicas: {{ if $installed }}{{ $installed.spec.replicas }}{{ else }}{{ .Values.node.replicas }}{{ end }}
  # No node is ready until the others run.
  podManagementPolicy: Parallel
  # A rolling update heeds no disruption budget, and would stop a node while another is down.
  updateStrategy: {type: OnDelete, rollingUpdate: null}
  selector:
    matchLabels:
      {{- $labels | nindent 6 }}
      slicewatch.io/set: {{ quote $set }}
  template:
    metadata:
      labels:
        {{- $labels | nindent 8 }}
        slicewatch.io/set: {{ quote $set }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      {{- include "slicewatch.unprivilegedPod" . | nindent 6 }}
      nodeSelector: {{ merge (ternary (dict "topology.kubernetes.io/zone" $zone) dict (ne $zone "")) .Values.node.nodeSelector | toJson }}
      tolerations: {{ toJson .Values.node.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $labels | nindent 18 }}
      containers:
        - name: node
          {{- include "slicewatch.image" . | nindent 10 }}
          args:
            - node
            - --data=/data/node
            - --host=$(POD_NAME).{{ include "slicewatch.domain" . }}
            - --port={{ .Values.node.port }}
            - --bind=0.0.0.0
            - --machine=$(NODE_NAME)
            - --zone=$(ZONE)
            - --cores={{ .Values.node.cores }}
            - --memory={{ .Values.node.memory }}
            - --credentials=/etc/slicewatch/node.credentials
            - --bootstrap={{ include "slicewatch.nodes" . }}
            {{- range .Values.node.args }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: ZONE, value: {{ quote $zone }}}
            - {name: SLICEWATCH_NO_PAST, value: {{ quote (.Values.node.noPast | default false) }}}
          ports: [{name: https, containerPort: {{ .Values.node.port }}}]
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
          # /healthz has no 200 while a node waits to join, or once it is drained. A restart helps neither.
          livenessProbe:
            tcpSocket: {port: https}
            periodSeconds: 10
            failureThreshold: 18
          resources:
            requests: {cpu: {{ quote .Values.node.cores }}, memory: {{ .Values.node.memory }}}
            limits: {memory: {{ .Values.node.memory }}}
          {{- include "slicewatch.unprivilegedContainer" . | nindent 10 }}
          volumeMounts:
            {{- include "slicewatch.mounts" . | nindent 12 }}
            - {name: data, mountPath: /data}
      volumes: {{- include "slicewatch.volumes" (list . "node.credentials") | nindent 8 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.node.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ .Values.node.storage }}}}
{{- end }}
{{- end }}
