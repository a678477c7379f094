{{- if .Values.reaper.enabled }}
{{- $labels := include "slicewatch.labels" (list . "reaper") }}
{{- $name := printf "%s-reaper" .Release.Name }}
{{- $role := printf "%s-%s" .Release.Namespace $name }}
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: {{ $role }}
  labels: {{- $labels | nindent 4 }}
rules:
  - {apiGroups: [""], resources: [nodes, pods], verbs: [list]}
  - {apiGroups: [coordination.k8s.io], resources: [leases], verbs: [list]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: {{ $role }}
  labels: {{- $labels | nindent 4 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $role }}}
subjects: [{kind: ServiceAccount, name: {{ $name }}, namespace: {{ quote .Release.Namespace }}}]
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ .Values.reaper.replicas }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      serviceAccountName: {{ $name }}
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      {{- include "slicewatch.unprivilegedPod" . | nindent 6 }}
      # One should outlive the host whose sources are to be retired.
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - name: reaper
          {{- include "slicewatch.image" . | nindent 10 }}
          args:
            - reaper
            - --kubernetes={{ include "slicewatch.kubernetesName" . }}
            - --cluster={{ include "slicewatch.domain" . }}:{{ .Values.node.port }}
            - --credentials=/etc/slicewatch/admin.credentials
          resources:
            requests: {cpu: 50m, memory: {{ .Values.reaper.memory }}}
            limits: {memory: {{ .Values.reaper.memory }}}
          {{- include "slicewatch.unprivilegedContainer" . | nindent 10 }}
          volumeMounts: {{- include "slicewatch.mounts" . | nindent 12 }}
      volumes: {{- include "slicewatch.volumes" (list . "admin.credentials") | nindent 8 }}
{{- end }}
