/* Loaded with LD_PRELOAD, this gives one process the clocks, syncs and boot ID that Shim.java sets. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000LL
#define HALF_A_DRIFT (12 * SECOND)

/* In the order of Shim.Setting. */
static volatile struct { int64_t stopped, wall_ahead, drift_ppm, drift_peak, sync_ms; } *set;
static int (*real_time)(clockid_t, struct timespec *);
static int (*real_wait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);

static void load(void) {
  if (set) return;
  real_time = dlsym(RTLD_NEXT, "clock_gettime");
  real_wait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  int file = syscall(SYS_openat, AT_FDCWD, getenv("SHIM_SETTINGS"), O_RDONLY | O_CLOEXEC);
  set = mmap(NULL, sizeof *set, PROT_READ, MAP_SHARED, file, 0);
}

static int64_t nanos(const struct timespec *time) { return time->tv_sec * SECOND + time->tv_nsec; }

/* A drift grows until its peak and then goes back, so that it leaves nothing behind. */
static int64_t wrong_by(clockid_t id, int64_t now) {
  if (id == CLOCK_REALTIME) return set->wall_ahead;
  if (id != CLOCK_MONOTONIC) return 0;
  int64_t drifted = HALF_A_DRIFT - llabs(now - set->drift_peak);
  return (drifted > 0 ? drifted * set->drift_ppm / 1000000 : 0) - set->stopped;
}

int clock_gettime(clockid_t id, struct timespec *time) {
  load();
  int64_t now, stopped;
  do { /* A suspension may come between the two readings. */
    stopped = set->stopped;
    if (real_time(id, time)) return -1;
    now = nanos(time) + wrong_by(id, nanos(time));
  } while (stopped != set->stopped);
  *time = (struct timespec){now / SECOND, now % SECOND};
  return 0;
}

/* Only a wall clock reads over a billion seconds. */
int pthread_cond_timedwait(pthread_cond_t *on, pthread_mutex_t *lock, const struct timespec *until) {
  load();
  clockid_t id = until->tv_sec < SECOND ? CLOCK_MONOTONIC : CLOCK_REALTIME;
  int64_t real = nanos(until) - wrong_by(id, nanos(until));
  return real_wait(on, lock, &(struct timespec){real / SECOND, real % SECOND});
}

static int sync_slowly(long call, int file) {
  load();
  for (int64_t waited = 0; waited < set->sync_ms; waited += 10) usleep(10000);
  return set->sync_ms < 0 ? (errno = EIO, -1) : syscall(call, file);
}

int fsync(int file) { return sync_slowly(SYS_fsync, file); }

int fdatasync(int file) { return sync_slowly(SYS_fdatasync, file); }

int open64(const char *path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  int mode = va_arg(rest, int);
  va_end(rest);
  if (!strcmp(path, "/proc/sys/kernel/random/boot_id")) path = getenv("SHIM_BOOT_ID");
  return syscall(SYS_openat, AT_FDCWD, path, flags | O_LARGEFILE, mode);
}

int open(const char *path, int flags, ...) __attribute__((alias("open64")));
