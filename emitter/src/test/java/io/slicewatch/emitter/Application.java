package io.slicewatch.emitter;

import static io.slicewatch.emitter.Holds.HOLD;
import static io.slicewatch.emitter.Holds.hold;

import io.slicewatch.emitter.host.ClusterEndpoint;
import io.slicewatch.emitter.host.HostSenders;
import io.slicewatch.emitter.sender.Sender;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** A process for {@link ProcessTest} to run. It takes its cluster from the environment. */
final class Application {
  static final int THREADS = 4;
  static final int HOOKS = 12;

  private static final Object[] NOTHING = {};
  private static Object[] cache = NOTHING;

  private Application() {}

  public static void main(String[] args) throws Exception {
    EmitterBuilder builder =
        Emitter.builder("app").declare(HOLD).connectWait(Duration.ofMinutes(1));
    if (args[0].endsWith("bridge")) {
      builder.ownTimes();
    }
    Emitter emitter = args[0].equals("die") ? builder.start() : builder.connect();
    switch (args[0]) {
      case "die" -> {
        hold(emitter, "last").emit();
        Runtime.getRuntime().halt(1);
      }
      case "exit" -> hold(emitter, "last").emit();
      case "bridge" -> emitter.promise(1);
      case "closed bridge" -> emitter.close();
      case "hook" -> Runtime.getRuntime().addShutdownHook(new Thread(() -> emitLate(emitter)));
      case "many hooks" -> addManyHooks(emitter);
      case "virtual hooks" -> addVirtualHooks(emitter);
      case "no turn" -> watchForATurn(emitter);
      case "end in a turn" -> endInATurn(emitter);
      case "virtual adder" ->
          Runtime.getRuntime()
              .addShutdownHook(
                  virtualThreads()
                      .newThread(() -> {
                        awaitTheLastHook();
                        new File("no such file").deleteOnExit();
                        hold(emitter, "from-hook").emit();
                        emitter.close();
                      }));
      case "copies" -> {
        hold(emitter, "last").emit();
        runInAnotherLoader("exit");
      }
      case "halt" ->
          Runtime.getRuntime()
              .addShutdownHook(
                  new Thread(() -> {
                    Emitter.await(emitter.session().ended(), Duration.ofSeconds(2));
                    Runtime.getRuntime().halt(0);
                  }));
      case "busy" -> exitWhileBusy(emitter);
      case "overflow" -> {
        for (int i = 0; i < 10_000; i++) {
          hold(emitter, "before").emit();
        }
        survive(emitter, () -> overflowTheStack(emitter));
      }
      case "memory" -> survive(emitter, Application::fillTheHeap);
      case "interrupted" -> {
        emitter.close();
        Thread.currentThread().interrupt();
        hold(emitter, "stray").emit();
        System.exit(Thread.interrupted() ? 0 : 1);
      }
      case "threads" -> emitFromThreads(emitter);
      default -> {
        loseTheLock();
        System.out.println("ready");
        System.in.read();
        hold(emitter, "alive").emit();
      }
    }
  }

  /**
   * The JVM picks their order, so some start before the emitter's hook and some after it. Each
   * holds its own monitor, and starts a thread that never ends.
   */
  private static void addManyHooks(Emitter emitter) {
    for (int i = 0; i < HOOKS; i++) {
      Duration delay = Duration.ofMillis(100L * i);
      Runnable hook =
          () -> {
            synchronized (Thread.currentThread()) {
              new Thread(() -> new CompletableFuture<>().join()).start();
              Emitter.await(emitter.session().ended(), delay);
              hold(emitter, "from-hook").emit();
            }
          };
      Runtime.getRuntime().addShutdownHook(new Thread(hook));
    }
  }

  /**
   * A hook has a thread wait for the monitor as the exiting thread would, and says if it got it.
   */
  private static void watchForATurn(Emitter emitter) throws ClassNotFoundException {
    Object monitor = Class.forName("java.io.DeleteOnExitHook");
    CompletableFuture<Boolean> slipped = new CompletableFuture<>();
    Runnable slip =
        () -> {
          synchronized (monitor) {
            slipped.complete(true);
          }
        };
    Runnable hook =
        () -> {
          awaitTheLastHook();
          new Thread(slip).start();
          Emitter.await(slipped, Duration.ofSeconds(4));
          hold(emitter, slipped.isDone() ? "slipped" : "held").emit();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook));
  }

  /** The last hook ends just as another thread has its turn, which is drawn out until then. */
  private static void endInATurn(Emitter emitter) throws ClassNotFoundException {
    Object monitor = Class.forName("java.io.DeleteOnExitHook");
    Thread exiting = Thread.currentThread();
    CompletableFuture<Boolean> hasTurn = new CompletableFuture<>();
    Runnable drawOut =
        () -> {
          synchronized (monitor) {
            hasTurn.complete(true);
            while (exiting.getState() != Thread.State.BLOCKED) {
              Thread.onSpinWait();
            }
          }
        };
    Runnable hook =
        () -> {
          awaitTheLastHook();
          new Thread(drawOut).start();
          new Thread(
                  () -> {
                    while (!hasTurn.isDone()) {
                      new File("no such file").deleteOnExit();
                    }
                  })
              .start();
          hasTurn.join();
          hold(emitter, "from-hook").emit();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook));
    Runtime.getRuntime().exit(0);
  }

  private static void awaitTheLastHook() {
    while (Thread.getAllStackTraces().values().stream()
        .flatMap(Stream::of)
        .noneMatch(frame -> frame.getMethodName().equals("holdUntilWanted"))) {
      Thread.onSpinWait();
    }
  }

  /** No list of threads shows these. They are made by reflection, since Java 17 lacks them. */
  private static ThreadFactory virtualThreads() throws ReflectiveOperationException {
    Object builder = Thread.class.getMethod("ofVirtual").invoke(null);
    return (ThreadFactory)
        Class.forName("java.lang.Thread$Builder").getMethod("factory").invoke(builder);
  }

  private static void addVirtualHooks(Emitter emitter) throws ReflectiveOperationException {
    ThreadFactory threads = virtualThreads();
    for (int i = 0; i < HOOKS; i++) {
      Duration delay = Duration.ofMillis(100L * i);
      Runnable hook =
          () -> {
            Emitter.await(emitter.session().ended(), delay);
            hold(emitter, "from-hook").emit();
          };
      Runtime.getRuntime().addShutdownHook(threads.newThread(hook));
    }
  }

  /** Takes longer than closing would, and needs the monitor that the last hook holds. */
  private static void emitLate(Emitter emitter) {
    new File("no such file").deleteOnExit();
    Emitter.await(emitter.session().ended(), Duration.ofSeconds(2));
    hold(emitter, "from-hook").emit();
    for (int i = 0; i < 100; i++) {
      new File("nor this one").deleteOnExit();
    }
  }

  /** Each thread prints what it is about to emit. */
  private static void exitWhileBusy(Emitter emitter) throws InterruptedException {
    for (int t = 0; t < THREADS; t++) {
      int thread = t;
      new Thread(
              () -> {
                for (long n = 0; ; n++) {
                  System.out.println(thread + " " + n);
                  emitter.event(HOLD).set("hold", thread).set("amount", n).emit();
                  LockSupport.parkNanos(5_000_000);
                }
              })
          .start();
    }
    // The sending thread is never stopped, and no close ends while it is busy.
    Sender sender = HostSenders.of(ClusterEndpoint.of(null, null, null));
    Runnable throughTheClose =
        () -> {
          for (int n = 0; n < 100; n++) {
            System.out.println("late " + n);
            emitter.event(HOLD).set("hold", "late").set("amount", n).emit();
            LockSupport.parkNanos(20_000_000);
          }
        };
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> sender.platform().execute(throughTheClose)));
    Thread.sleep(200);
    System.exit(0);
  }

  /** As two applications in one server do, each with its own copy of the library. */
  private static void runInAnotherLoader(String behavior) throws Exception {
    List<URL> path = new ArrayList<>();
    for (String entry : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      path.add(Path.of(entry).toUri().toURL());
    }
    ClassLoader loader =
        new URLClassLoader(path.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
    Method main = loader.loadClass(Application.class.getName()).getMethod("main", String[].class);
    main.setAccessible(true);
    main.invoke(null, (Object) new String[] {behavior});
  }

  private static void survive(Emitter emitter, Runnable trouble) {
    hold(emitter, "before").emit();
    trouble.run();
    hold(emitter, "after").emit();
    System.exit(emitter.flush(Duration.ofSeconds(30)) == Delivery.ACCEPTED ? 0 : 1);
  }

  /** Emits at each depth on the way back, so that the error strikes at each call within it. */
  @SuppressWarnings("InfiniteRecursion")
  private static void overflowTheStack(Emitter emitter) {
    try {
      overflowTheStack(emitter);
    } catch (StackOverflowError tooDeep) {
      hold(emitter, "deep").emit();
    }
  }

  private static void fillTheHeap() {
    for (int time = 0; time < 3; time++) {
      LockSupport.parkNanos(300_000_000);
      try {
        while (true) {
          cache = new Object[] {cache};
        }
      } catch (OutOfMemoryError full) {
        LockSupport.parkNanos(1_000_000_000);
      }
      cache = NOTHING;
    }
  }

  /** Keeps printing how many events each thread has finished emitting. */
  private static void emitFromThreads(Emitter emitter) {
    AtomicLongArray emitted = new AtomicLongArray(THREADS);
    for (int t = 0; t < THREADS; t++) {
      int thread = t;
      new Thread(
              () -> {
                for (long n = 0; emitter.awaitRoom(Duration.ofMinutes(1)); n++) {
                  emitter.event(HOLD).set("hold", thread).set("amount", n).emit();
                  emitted.set(thread, n + 1);
                }
              })
          .start();
    }
    while (true) {
      System.out.println(emitted);
      LockSupport.parkNanos(5_000_000);
    }
  }

  private static void loseTheLock() throws IOException {
    try (Stream<Path> files = Files.walk(Path.of(System.getenv("SLICEWATCH_SPOOL_DIR")))) {
      for (Path lock : files.filter(file -> file.endsWith("lock")).toList()) {
        Files.readAllBytes(lock);
      }
    }
  }
}
