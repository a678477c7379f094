package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fabric8.kubernetes.api.model.EnvVar;
import io.fabric8.kubernetes.api.model.Node;
import io.fabric8.kubernetes.api.model.NodeBuilder;
import io.fabric8.kubernetes.api.model.PodBuilder;
import io.fabric8.kubernetes.api.model.PodSpec;
import io.fabric8.kubernetes.api.model.coordination.v1.LeaseBuilder;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.slicewatch.feeds.kubernetes.GoneHosts;
import io.slicewatch.feeds.kubernetes.KubernetesApi;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Installs the chart in a real API server, and runs the command lines that come back from it. */
@Timeout(240)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init")
class KubernetesTest {
  private static final String CHART = "../deploy/helm/slicewatch";
  private static final String RULES =
      """
      event hold(hold: new key) event capture(hold: key) event release(hold: key)
      rule captured per hold { expect hold followed by capture within 1s }
      """;

  @TempDir static Path folder;
  private static Children children;
  private static RealKubernetes kubernetes;
  private static KubernetesClient api;
  private static ChartPods pods;
  private static ClusterClient client;
  private static PodSpec nodeSpec;
  private static int port;
  private static final List<Process> nodes = new ArrayList<>();

  @BeforeAll
  static void install() throws IOException, GeneralSecurityException {
    children = new Children(folder);
    assumeTrue(RealKubernetes.isInstalled(), "etcd, kube-apiserver and helm are not installed");
    kubernetes = new RealKubernetes(folder, children);
    api = kubernetes.client;
    port = LocalCluster.freePorts(1);
    String values =
        "image=slicewatch,kubernetesName=test,node.noPast=true,node.cores=1,node.memory=512Mi,node.port=";
    kubernetes.helm("install", "sw", CHART, "--set", values + port).outIfOk();

    Path secrets = folder.resolve("secrets");
    Processes.slicewatch("credentials", "create", secrets.toString()).outIfOk();
    // Pods of other users must be able to reach the spools.
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx--x--x"));
    // The Service's name has an address where no node runs, as while one is down.
    StringBuilder hosts = new StringBuilder("127.0.1.0 sw.default.svc\n");
    for (int i = 0; i < 3; i++) {
      hosts.append("%s sw-%d.sw.default.svc sw.default.svc\n".formatted(addressOf(i), i));
    }
    pods =
        new ChartPods(folder, secrets, folder, Files.writeString(folder.resolve("hosts"), hosts));
    nodeSpec = api.apps().statefulSets().withName("sw").require().getSpec().getTemplate().getSpec();
    for (int i = 0; i < 3; i++) {
      nodes.add(startNode(i));
    }
    List<String> endpoints =
        IntStream.range(0, 3).mapToObj(i -> addressOf(i) + ":" + port).toList();
    client = new ClusterClient(endpoints, secrets.resolve("admin.credentials"));
    endpoints.forEach(node -> eventually(() -> client.isReady(node), ready -> ready));
    client.applyRules(Map.of("holds", RULES), false, false);
  }

  @AfterAll
  static void stop() {
    children.close();
  }

  @Test
  @Order(1)
  void theChartIsValidWithZonesAndNamesWhatIsMissing() {
    String values = "image=slicewatch,kubernetesName=test,node.replicas=1,node.zones={a,b,c}";
    kubernetes.helm("install", "zoned", CHART, "--set", values).outIfOk();

    PodSpec inB =
        api.apps().statefulSets().withName("zoned-b").require().getSpec().getTemplate().getSpec();
    assertThat(inB.getNodeSelector()).containsEntry("topology.kubernetes.io/zone", "b");
    assertThat(inB.getContainers().getFirst().getEnv()).contains(new EnvVar("ZONE", "b", null));
    assertThat(inB.getContainers().getFirst().getArgs())
        .anyMatch(word -> word.matches("--bootstrap=zoned-a-0.*,zoned-b-0.*,zoned-c-0.*"));
    assertThat(kubernetes.helm("template", CHART, "--set", "image=i").err())
        .contains("set kubernetesName");
  }

  @Test
  @Order(1)
  void anUpgradeDropsNoNodesAndRestartsNone() {
    String values = "image=slicewatch,kubernetesName=test";
    kubernetes.helm("install", "moved", CHART, "--set", values).outIfOk();
    setUpdateStrategy("moved", "RollingUpdate");
    assertThat(kubernetes.helm("upgrade", "moved", CHART, "--set", values).err())
        .contains("patch statefulset moved");
    setUpdateStrategy("moved", "OnDelete");
    assertThat(
            kubernetes
                .helm("upgrade", "moved", CHART, "--set", values + ",node.zones={a,b,c}")
                .err())
        .contains("would delete the StatefulSet moved");
    kubernetes
        .helm("upgrade", "moved", CHART, "--set", values + ",node.zones={,a,b,c},node.replicas=1")
        .outIfOk();
    assertThat(api.apps().statefulSets().withName("moved").require().getSpec().getReplicas())
        .isEqualTo(3);
    for (String set : List.of("moved", "moved-a")) {
      var spec = api.apps().statefulSets().withName(set).require().getSpec();
      assertThat(spec.getUpdateStrategy().getType()).isEqualTo("OnDelete");
      assertThat(spec.getTemplate().getSpec().getContainers().getFirst().getArgs())
          .contains("--bind=0.0.0.0");
    }
  }

  @Test
  @Order(1)
  void theAgentCanDoWithoutACriticalPriority() {
    String values = "image=i,kubernetesName=test,agent.priorityClassName=";
    assertThat(kubernetes.helm("template", CHART, "--set", values).outIfOk())
        .doesNotContain("system-node-critical");
  }

  @Test
  @Order(2)
  void onlyProofMakesAHostGone() throws IOException {
    String boot = UUID.randomUUID().toString();
    List.of("well", "cut-off", "tainted").forEach(name -> addNode(name, boot));
    api.nodes()
        .withName("tainted")
        .edit(node ->
            new NodeBuilder(node)
                .editOrNewSpec()
                .addNewTaint()
                .withKey("node.kubernetes.io/out-of-service")
                .withEffect("NoExecute")
                .endTaint()
                .endSpec()
                .build());
    String running = addPod("running", "well");
    String evicted = addPod("evicted", "well");
    String replaced = addPod("replaced", "well");
    String terminating = addPod("terminating", "cut-off");
    String forced = addPod("forced", "cut-off");
    setPhase("evicted", "Failed");
    api.pods().withName("replaced").withGracePeriod(0).delete();
    addPod("replaced", "well");
    api.pods().withName("terminating").delete();
    api.pods().withName("forced").withGracePeriod(0).delete();
    String sameBoot = "test/well/boot/" + boot.replace("-", "");
    String oldBoot = "test/well/boot/" + "0".repeat(32);
    String tainted = "test/tainted/boot/" + boot.replace("-", "");
    String deleted = "test/deleted/boot/" + boot.replace("-", "");
    String elsewhere = "other/deleted/boot/" + boot.replace("-", "");
    Set<String> hosts =
        Set.of(
            hostOf(running),
            hostOf(evicted),
            hostOf(replaced),
            hostOf(terminating),
            hostOf(forced),
            sameBoot,
            oldBoot,
            tainted,
            deleted,
            elsewhere,
            "laptop");
    GoneHosts gone = new GoneHosts(KubernetesApi.of(kubernetes.kubeconfig()), "test");

    for (int heartbeats = 0; heartbeats < 2; heartbeats++) {
      assertThat(gone.among(hosts)).containsOnlyKeys(hostOf(evicted), tainted, deleted);
      heartbeat("well");
    }

    assertThat(gone.among(hosts))
        .containsOnlyKeys(hostOf(evicted), tainted, deleted, hostOf(replaced), oldBoot);
  }

  @Test
  @Order(2)
  void aPodThatOutlivesARebootHasLostItsSpool() throws IOException {
    String boot = UUID.randomUUID().toString();
    String another = "/boot/" + UUID.randomUUID();
    addNode("rebooted", boot);
    String pod = hostOf(addPod("kept", "rebooted"));
    String sandbox = hostOf(addPod("sandbox", "rebooted"));
    api.pods()
        .withName("sandbox")
        .editStatus(old ->
            new PodBuilder(old)
                .editStatus()
                .addNewContainerStatus()
                .withName("app")
                .withNewState()
                .withNewRunning()
                .endRunning()
                .endState()
                .endContainerStatus()
                .endStatus()
                .build());
    Set<String> hosts = Set.of(pod, pod + "/boot/" + boot, pod + another, sandbox + another);
    GoneHosts gone = new GoneHosts(KubernetesApi.of(kubernetes.kubeconfig()), "test");

    for (int heartbeats = 0; heartbeats < 2; heartbeats++) {
      assertThat(gone.among(hosts)).isEmpty();
      heartbeat("rebooted");
    }

    assertThat(gone.among(hosts)).containsOnlyKeys(pod + another);
  }

  @Test
  @Order(3)
  void aLostPodIsRetiredThoughTheReaperTheServerAndANodeRestart() throws IOException {
    addNode("busy", UUID.randomUUID().toString());
    Process lost = startJavaPod("lost", addPod("lost", "busy"), folder.resolve("lost"));
    Process unreachable =
        startJavaPod("unreachable", addPod("unreachable", "busy"), folder.resolve("unreachable"));
    Process reaper = startReaper();
    List.of(lost, unreachable).forEach(pod -> children.awaitOutput(pod, "connected"));
    children.awaitOutput(reaper, "asking");

    kubernetes.killServer();
    List.of(lost, unreachable, nodes.get(2)).forEach(Children::kill);
    children.awaitOutput(reaper, "retiring nothing");
    assertThat(openSources()).contains("lost", "unreachable");
    nodes.set(2, startNode(2));
    kubernetes.restartServer();
    setPhase("lost", "Failed");
    children.awaitOutput(reaper, "Retired lost");
    assertThat(openSources()).containsExactly("unreachable");

    Children.kill(reaper);
    api.nodes().withName("busy").delete();
    children.awaitOutput(startReaper(), "its node was deleted");
    assertThat(openSources()).isEmpty();
  }

  @Test
  @Order(4)
  void theHostsAgentTakesANewTokenAndSendsWhatDeadPodsLeft() throws IOException {
    PodSpec spec =
        api.apps().daemonSets().withName("sw-agent").require().getSpec().getTemplate().getSpec();
    Process agent = children.start(pods.process(spec, "agent", "worker", "127.0.1.9"));
    children.awaitOutput(agent, "serving");
    replaceToken(pods.volume("agent", "credentials").resolve("emit.credentials"));
    Path spools = folder.resolve("spools");
    Process java = startJavaPod("java", "test/worker", spools);
    ProcessBuilder python =
        new ProcessBuilder(
            "python3",
            "-Bc",
            """
            import os, slicewatch
            os.chdir("/")
            if os.getuid() == 0: os.setuid(65534)
            emitter = slicewatch.Emitter("python", ["hold", "capture"])
            assert emitter.wait_until_watched(60)
            emitter.emit("hold", {"hold": "py-kept"})
            emitter.emit("hold", {"hold": "py-captured"})
            emitter.emit("capture", {"hold": "py-captured"})
            os.kill(os.getpid(), 9)
            """);
    python.environment().put("PYTHONPATH", "../clients/python");
    python.environment().put("SLICEWATCH_SPOOL_DIR", spools.toString());
    children.start(python);
    children.awaitOutput(java, "connected");
    Writer input = java.outputWriter(UTF_8);
    input.write("hold java-kept\nhold java-captured\ncapture java-captured\n");
    input.flush();
    eventually(() -> children.outputOf(java).split("BUFFERED", -1).length, parts -> parts == 4);

    Children.kill(java);

    children.awaitOutput(agent, "closed \"java\"");
    children.awaitOutput(agent, "closed \"python\"");
    assertThat(
            eventually(() -> Processes.verdicts(client, "\"hold\":\""), found -> found.size() >= 2))
        .map(Processes::kindAndKey)
        .containsExactlyInAnyOrder("violation java-kept", "violation py-kept");
  }

  @Test
  @Order(5)
  void aFirstNodeThatLostItsDiskFoundsNoSecondCluster() throws IOException {
    String cluster = client.clusterId();
    nodes.forEach(Children::kill);
    Files.move(pods.volume("sw-0", "data"), folder.resolve("lost-disk"));

    Process first = startNode(0);
    children.awaitOutput(first, "waits for sw-1");
    startNode(1);
    startNode(2);

    children.awaitOutput(first, "listens on");
    assertThat(Files.readString(pods.volume("sw-0", "data").resolve("node/membership")))
        .contains(cluster);
  }

  /** Gives a pod a new token, as a changed Secret does, and revokes the one that it had. */
  private static void replaceToken(Path mounted) throws IOException {
    Path emit = pods.secrets().resolve("emit.credentials");
    Path old = Files.move(emit, folder.resolve("old.credentials"));
    String key = pods.secrets().resolve("node.credentials").toString();
    Processes.slicewatch("credentials", "issue", "emit", emit.toString(), "--key", key).outIfOk();
    Files.move(Files.copy(emit, folder.resolve("draft")), mounted, StandardCopyOption.ATOMIC_MOVE);
    String admin = pods.secrets().resolve("admin.credentials").toString();
    Processes.slicewatch(
            "credentials",
            "revoke",
            old.toString(),
            "--cluster",
            addressOf(0) + ":" + port,
            "--credentials",
            admin)
        .outIfOk();
  }

  private static String addressOf(int node) {
    return "127.0.1." + (node + 1);
  }

  private static Process startNode(int index) throws IOException {
    return children.start(pods.process(nodeSpec, "sw-" + index, "host-" + index, addressOf(index)));
  }

  /** It has only what a pod is given: the server's address, and its service account's token. */
  private static Process startReaper() throws IOException {
    PodSpec spec =
        api.apps().deployments().withName("sw-reaper").require().getSpec().getTemplate().getSpec();
    String token =
        api.serviceAccounts()
            .withName(spec.getServiceAccountName())
            .tokenRequest()
            .getStatus()
            .getToken();
    ProcessBuilder reaper = pods.process(spec, "reaper", "host-0", "127.0.1.8");
    reaper.environment().keySet().removeIf(name -> name.startsWith("KUBE"));
    reaper
        .environment()
        .putAll(
            Map.of(
                "KUBERNETES_SERVICE_HOST", "127.0.0.1",
                "KUBERNETES_SERVICE_PORT", Integer.toString(kubernetes.port),
                "KUBERNETES_CERTS_CA_FILE", kubernetes.certificate.toString(),
                "KUBERNETES_AUTH_SERVICEACCOUNT_TOKEN",
                    Files.writeString(folder.resolve("token"), token).toString()));
    return children.start(reaper);
  }

  private static Process startJavaPod(String source, String place, Path spools) throws IOException {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    ProcessBuilder pod =
        new ProcessBuilder(
            java,
            "-cp",
            System.getProperty("java.class.path"),
            ScriptedApplication.class.getName(),
            source);
    pod.environment()
        .putAll(
            Map.of(
                "SLICEWATCH_PLACE",
                place,
                "SLICEWATCH_SPOOL_DIR",
                spools.toString(),
                "SLICEWATCH_CLUSTER",
                "sw.default.svc:" + port,
                "SLICEWATCH_CREDENTIALS",
                pods.secrets().resolve("emit.credentials").toString()));
    return children.start(pods.resolving(pod));
  }

  private static void addNode(String name, String boot) {
    Node node =
        new NodeBuilder()
            .withNewMetadata()
            .withName(name)
            .endMetadata()
            .withNewStatus()
            .withNewNodeInfo()
            .withBootID(boot)
            .endNodeInfo()
            .endStatus()
            .build();
    api.resource(node).create();
    heartbeat(name);
  }

  private static void heartbeat(String node) {
    api.resource(
            new LeaseBuilder()
                .withNewMetadata()
                .withName(node)
                .withNamespace("kube-node-lease")
                .endMetadata()
                .withNewSpec()
                .withRenewTime(ZonedDateTime.now(ZoneOffset.UTC))
                .endSpec()
                .build())
        .serverSideApply();
  }

  /** Gives its {@code SLICEWATCH_PLACE}. */
  private static String addPod(String name, String node) {
    var pod =
        new PodBuilder()
            .withNewMetadata()
            .withName(name)
            .endMetadata()
            .withNewSpec()
            .withNodeName(node)
            .addNewContainer()
            .withName("app")
            .withImage("app")
            .endContainer()
            .endSpec()
            .build();
    return "test/" + node + "/" + api.resource(pod).create().getMetadata().getUid();
  }

  private static String hostOf(String place) {
    return place.replaceFirst("/([^/]+)$", "/pod/$1");
  }

  private static void setPhase(String pod, String phase) {
    api.pods()
        .withName(pod)
        .editStatus(old -> new PodBuilder(old).editStatus().withPhase(phase).endStatus().build());
  }

  private static List<String> openSources() {
    return client
        .call("GET", "/v1/sources", null)
        .path("sources")
        .valueStream()
        .map(source -> source.path("name").asString())
        .toList();
  }

  private void setUpdateStrategy(String set, String type) {
    api.apps()
        .statefulSets()
        .withName(set)
        .patch(
            "{\"spec\":{\"updateStrategy\":{\"type\":\"%s\",\"rollingUpdate\":null}}}"
                .formatted(type));
  }
}
