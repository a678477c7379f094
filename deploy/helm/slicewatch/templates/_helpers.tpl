{{/* The StatefulSets' names, each with its zone. */}}
{{- define "slicewatch.sets" -}}
{{- range .Values.node.zones }}
{{ printf "%s-%s" $.Release.Name (. | lower | replace "." "-" | replace "_" "-") | trimSuffix "-" | quote }}: {{ quote . }}
{{- else }}
{{ quote .Release.Name }}: ""
{{- end }}
{{- end }}

{{/* Without its nodes, the new ones would find each other empty, and found a second cluster. */}}
{{- define "slicewatch.keepInstalledSets" -}}
{{- $wanted := include "slicewatch.sets" . | fromYaml }}
{{- range (lookup "apps/v1" "StatefulSet" .Release.Namespace "").items }}
{{- if and (eq .spec.serviceName $.Release.Name) (not (hasKey $wanted .metadata.name)) }}
{{- fail (printf "this node.zones would delete the StatefulSet %s, and its nodes' data would be lost to the cluster. Keep its zone in the list, or \"\" if it has none, until you have drained its nodes and deleted it. See 'Running the nodes' in docs/kubernetes.md" .metadata.name) }}
{{- end }}
{{- /* Helm 4 applies on the server, which cannot remove the defaults of a rolling update. */}}
{{- if and (eq .spec.serviceName $.Release.Name) (ne .spec.updateStrategy.type "OnDelete") (not (hasPrefix "v3" $.Capabilities.HelmVersion.Version)) }}
{{- fail (printf "nodes are no longer updated in a rolling way. First run: kubectl -n %s patch statefulset %s -p '%s'" $.Release.Namespace .metadata.name `{"spec":{"updateStrategy":{"type":"OnDelete","rollingUpdate":null}}}`) }}
{{- end }}
{{- end }}
{{- end }}

{{- define "slicewatch.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc
{{- end }}

{{/* Every node, as HOST:PORT with commas between. */}}
{{- define "slicewatch.nodes" -}}
{{- $all := list }}
{{- range $set, $zone := include "slicewatch.sets" . | fromYaml }}
{{- range until (int $.Values.node.replicas) }}
{{- $all = append $all (printf "%s-%d.%s:%d" $set . (include "slicewatch.domain" $) (int $.Values.node.port)) }}
{{- end }}
{{- end }}
{{- if lt (len $all) 3 }}{{ fail "a cluster needs three nodes to survive the loss of one" }}{{ end }}
{{- join "," $all }}
{{- end }}

{{/* Takes the root and a component. */}}
{{- define "slicewatch.labels" -}}
app.kubernetes.io/name: slicewatch
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "slicewatch.kubernetesName" -}}
{{- $name := required "set kubernetesName, such as prod-eu" .Values.kubernetesName | toString }}
{{- if not (regexMatch "^[\\w.-]{1,63}$" $name) }}{{ fail "kubernetesName takes up to 63 letters, digits and . - _" }}{{ end }}
{{- $name }}
{{- end }}

{{- define "slicewatch.image" -}}
image: {{ required "set image to the one that deploy/image builds" .Values.image | quote }}
{{- end }}

{{/* Takes the root and a file of the Secret. */}}
{{- define "slicewatch.volumes" -}}
- name: tmp
  emptyDir: {}
- name: credentials
  secret:
    secretName: {{ (first .).Values.secret | quote }}
    defaultMode: 0440
    items: [{key: {{ last . }}, path: {{ last . }}}]
{{- end }}

{{- define "slicewatch.mounts" -}}
- {name: tmp, mountPath: /tmp}
- {name: credentials, mountPath: /etc/slicewatch, readOnly: true}
{{- end }}

{{- define "slicewatch.unprivilegedPod" -}}
securityContext:
  runAsNonRoot: true
  runAsUser: 7400
  runAsGroup: 7400
  fsGroup: 7400
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "slicewatch.unprivilegedContainer" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}
