package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;

import io.fabric8.kubernetes.client.Config;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.fabric8.kubernetes.client.KubernetesClientBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** Runs etcd and Kubernetes' API server on loopback. There is no kubelet and no controller. */
final class RealKubernetes {
  final KubernetesClient client;
  final int port;
  final Path certificate;
  private final Path folder;
  private final Path kubeconfig;
  private final Children children;
  private Process server;

  static boolean isInstalled() {
    return Stream.of("etcd", "kube-apiserver", "helm").allMatch(Processes::isInstalled);
  }

  RealKubernetes(Path parent, Children children) throws IOException, GeneralSecurityException {
    this.folder = Files.createDirectory(parent.resolve("kubernetes"));
    this.children = children;
    this.port = LocalCluster.freePorts(3);
    this.certificate = folder.resolve("apiserver.crt");
    byte[] key = KeyPairGenerator.getInstance("RSA").generateKeyPair().getPrivate().getEncoded();
    Files.writeString(
        folder.resolve("accounts.key"),
        "-----BEGIN PRIVATE KEY-----\n"
            + Base64.getMimeEncoder().encodeToString(key)
            + "\n-----END PRIVATE KEY-----\n");
    String token = UUID.randomUUID().toString();
    Files.writeString(folder.resolve("tokens"), token + ",admin,admin,system:masters\n");
    this.kubeconfig =
        Files.writeString(
            folder.resolve("kubeconfig"),
            """
            apiVersion: v1
            kind: Config
            current-context: test
            contexts: [{name: test, context: {cluster: test, user: admin, namespace: default}}]
            clusters: [{name: test, cluster: {server: "https://127.0.0.1:%d", certificate-authority: %s}}]
            users: [{name: admin, user: {token: %s}}]
            """
                .formatted(port, certificate, token));
    children.start(
        new ProcessBuilder(
            "etcd",
            "--data-dir=" + folder.resolve("etcd"),
            "--listen-client-urls=http://127.0.0.1:" + (port + 1),
            "--advertise-client-urls=http://127.0.0.1:" + (port + 1),
            "--listen-peer-urls=http://127.0.0.1:" + (port + 2)));
    this.server = launch();
    children.awaitOutput(server, "Serving securely");
    this.client =
        new KubernetesClientBuilder()
            .withConfig(Config.fromKubeconfig(kubeconfig.toFile()))
            .build();
    awaitReady();
  }

  private Process launch() {
    try {
      return children.start(
          new ProcessBuilder(
              "kube-apiserver",
              "--etcd-servers=http://127.0.0.1:" + (port + 1),
              "--bind-address=127.0.0.1",
              "--advertise-address=127.0.0.1",
              "--endpoint-reconciler-type=none",
              "--secure-port=" + port,
              "--cert-dir=" + folder,
              "--authorization-mode=RBAC",
              "--token-auth-file=" + folder.resolve("tokens"),
              "--disable-admission-plugins=ServiceAccount",
              "--service-cluster-ip-range=10.96.0.0/24",
              "--service-account-issuer=test",
              "--service-account-key-file=" + folder.resolve("accounts.key"),
              "--service-account-signing-key-file=" + folder.resolve("accounts.key")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void awaitReady() {
    eventually(
        () -> {
          try {
            return String.valueOf(client.raw("/readyz"));
          } catch (RuntimeException notYet) {
            return notYet.toString();
          }
        },
        "ok"::equals);
  }

  void killServer() {
    Children.kill(server);
  }

  void restartServer() {
    server = launch();
    awaitReady();
  }

  Path kubeconfig() {
    return kubeconfig;
  }

  Processes.Ended helm(String... words) {
    List<String> command = new ArrayList<>(List.of("helm", "--kubeconfig=" + kubeconfig));
    command.addAll(List.of(words));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("HOME", folder.toString());
    return Processes.run(builder, "");
  }
}
