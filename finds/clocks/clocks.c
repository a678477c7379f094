/* Loaded with LD_PRELOAD, this gives one process the clocks, and the syncs, that the file $CLOCKS describes.
   It holds the five numbers of `clocks` below. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000LL

static volatile struct { int64_t stopped, wall_ahead, drift_ppm, drift_since, sync_ms; } *clocks;
static int (*real_time)(clockid_t, struct timespec *);
static int (*real_wait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);

static void load(void) {
  if (clocks) return;
  real_time = dlsym(RTLD_NEXT, "clock_gettime");
  real_wait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  clocks = mmap(NULL, sizeof *clocks, PROT_READ, MAP_SHARED, open(getenv("CLOCKS"), O_RDONLY | O_CLOEXEC), 0);
}

static int64_t nanos(const struct timespec *time) { return time->tv_sec * SECOND + time->tv_nsec; }

static int64_t wrong_by(clockid_t id, int64_t now) {
  if (id == CLOCK_REALTIME) return clocks->wall_ahead;
  return id == CLOCK_MONOTONIC ? (now - clocks->drift_since) / 1000 * clocks->drift_ppm / 1000 - clocks->stopped : 0;
}

int clock_gettime(clockid_t id, struct timespec *time) {
  load();
  int64_t now, stopped;
  do { /* A suspension may come between the two readings. */
    stopped = clocks->stopped;
    if (real_time(id, time)) return -1;
    now = nanos(time) + wrong_by(id, nanos(time));
  } while (stopped != clocks->stopped);
  *time = (struct timespec){now / SECOND, now % SECOND};
  return 0;
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *until) {
  load();
  int64_t real = nanos(until) - wrong_by(until->tv_sec < SECOND ? CLOCK_MONOTONIC : CLOCK_REALTIME, nanos(until));
  return real_wait(condition, mutex, &(struct timespec){real / SECOND, real % SECOND});
}

static int sync_slowly(long call, int file) {
  load();
  for (int64_t waited = 0; waited < clocks->sync_ms; waited += 10) usleep(10000);
  return clocks->sync_ms < 0 ? (errno = EIO, -1) : syscall(call, file);
}

int fsync(int file) { return sync_slowly(SYS_fsync, file); }

int fdatasync(int file) { return sync_slowly(SYS_fdatasync, file); }
