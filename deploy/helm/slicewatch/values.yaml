# Required: the image that deploy/image builds, in your registry.
image: ""
imagePullSecrets: []

# Required: a name for this Kubernetes cluster, which starts every SLICEWATCH_PLACE in it. No other
# Kubernetes cluster that sends to the same Slicewatch may have it.
kubernetesName: ""

# The Secret with the files of `slicewatch credentials create`. Each pod sees only its own.
secret: slicewatch

node:
  # How many in all, or in each zone if there are zones.
  replicas: 3
  # Values of the label topology.kubernetes.io/zone. Give three or more, or none. "" keeps the
  # nodes that were installed with none.
  zones: []
  cores: 2
  memory: 4Gi
  storage: 50Gi
  storageClass: ""
  port: 7400
  # True only if no application ran before this cluster, as in a trial. Its first rules are then
  # exact at once, and otherwise their past is a gap. It counts only when the cluster is founded.
  noPast: false
  # More options, such as --source-wait=60s.
  args: []
  nodeSelector: {}
  tolerations: []

agent:
  enabled: true
  # On each host, in memory. Applications mount its folder `spools`.
  hostPath: /run/slicewatch
  memory: 512Mi
  # So that it is stopped after the applications when a host shuts down. Some clusters admit this
  # class only in a namespace that has a ResourceQuota for it.
  priorityClassName: system-node-critical
  tolerations: [{operator: Exists}]

reaper:
  enabled: true
  replicas: 2
  memory: 512Mi
