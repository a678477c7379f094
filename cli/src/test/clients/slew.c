// Preloaded into one process, it makes that one's monotonic clock run a twelfth fast from one moment,
// and from a second as slow until it is right again. The file SLEW_FILE holds the two, or zeros.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
  static int (*real)(clockid_t, struct timespec *);
  static volatile int64_t *moments;
  if (!moments) {
    real = dlsym(RTLD_NEXT, "clock_gettime");
    moments = mmap(0, 16, PROT_READ, MAP_SHARED, open(getenv("SLEW_FILE"), O_RDONLY), 0);
  }
  int result = real(clock, time);
  if (clock == CLOCK_MONOTONIC && moments[0]) {
    int64_t ns = time->tv_sec * 1000000000 + time->tv_nsec;
    int64_t fast_ns = (moments[1] ? 2 * moments[1] - ns : ns) - moments[0];
    ns += fast_ns > 0 ? fast_ns / 12 : 0;
    *time = (struct timespec){ns / 1000000000, ns % 1000000000};
  }
  return result;
}
