# Puts etcd, Kubernetes' API server, Helm and Go on the PATH, from conda-forge. Debian lacks two of
# them, and its Go is too old.

tools=${XDG_CACHE_HOME:-$HOME/.cache}/slicewatch-ci-tools
if command -v micromamba >/dev/null && [ ! -x "$tools/bin/kube-apiserver" ]; then
  micromamba create -q -y -p "$tools" -c conda-forge etcd kubernetes-server kubernetes-helm go-nocgo
fi
export PATH=$PATH:$tools/bin
for program in etcd kube-apiserver helm go; do
  command -v "$program" >/dev/null || { echo "Install $program, or micromamba." >&2; exit 1; }
done
