/* Loaded with LD_PRELOAD, this gives one process the clocks that the file $CLOCKS describes.
   It holds the four numbers of `clocks` below. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000LL

static volatile struct { int64_t stopped, wall_ahead, drift_ppm, drift_since; } *clocks;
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
  if (id == CLOCK_MONOTONIC_RAW || id == CLOCK_MONOTONIC_COARSE) id = CLOCK_MONOTONIC;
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

static struct timespec truly(clockid_t id, const struct timespec *until) {
  load();
  int64_t real = nanos(until) - wrong_by(id, nanos(until));
  return (struct timespec){real / SECOND, real % SECOND};
}

int sem_clockwait(sem_t *semaphore, clockid_t id, const struct timespec *until) {
  struct timespec real = truly(id, until);
  int (*wait)(sem_t *, clockid_t, const struct timespec *) = dlsym(RTLD_NEXT, "sem_clockwait");
  return wait(semaphore, id, &real);
}

int clock_nanosleep(clockid_t id, int flags, const struct timespec *until, struct timespec *left) {
  struct timespec real = flags ? truly(id, until) : *until;
  return syscall(SYS_clock_nanosleep, id, flags, &real, left) ? errno : 0;
}
