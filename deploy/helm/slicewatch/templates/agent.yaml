{{- if .Values.agent.enabled }}
{{- $labels := include "slicewatch.labels" (list . "agent") }}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-agent
  labels: {{- $labels | nindent 4 }}
spec:
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  # The new agent starts first, and the old one then hands over at once.
  updateStrategy:
    rollingUpdate: {maxSurge: 10%, maxUnavailable: 0}
  minReadySeconds: 10
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      priorityClassName: {{ quote .Values.agent.priorityClassName }}
      tolerations: {{ toJson .Values.agent.tolerations }}
      containers:
        - name: agent
          {{- include "slicewatch.image" . | nindent 10 }}
          args:
            - agent
            - --all-users
            - --spool-dir=/run/slicewatch/spools
            - --cluster={{ include "slicewatch.domain" . }}:{{ .Values.node.port }}
            - --credentials=/etc/slicewatch/emit.credentials
          env:
            - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: SLICEWATCH_PLACE, value: "{{ include "slicewatch.kubernetesName" . }}/$(NODE_NAME)"}
          resources:
            requests: {cpu: 100m, memory: {{ .Values.agent.memory }}}
            limits: {memory: {{ .Values.agent.memory }}}
          # It reads and deletes the spools of pods that run as any user.
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            seccompProfile: {type: RuntimeDefault}
            capabilities: {drop: [ALL], add: [CHOWN, DAC_OVERRIDE, FOWNER]}
          volumeMounts:
            {{- include "slicewatch.mounts" . | nindent 12 }}
            - {name: spools, mountPath: /run/slicewatch}
      volumes:
        {{- include "slicewatch.volumes" (list . "emit.credentials") | nindent 8 }}
        - name: spools
          hostPath: {path: {{ quote .Values.agent.hostPath }}, type: DirectoryOrCreate}
{{- end }}
