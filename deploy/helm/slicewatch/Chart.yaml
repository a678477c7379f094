apiVersion: v2
name: slicewatch
description: Checks live events against written rules. See docs/kubernetes.md.
version: 0.5.0
appVersion: 0.5.0
kubeVersion: ">=1.28.0-0"
