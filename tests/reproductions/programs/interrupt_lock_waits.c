// One process takes and releases a lock of PATH. Another waits for it with a timeout by SIGALRM.
// Prints the number of EINTR results after which the waiter held the lock, and that of all of them.
// Usage: interrupt_lock_waits PATH DURATION_S METHOD, where METHOD is fcntl or flock.
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

enum HolderState { kRunning, kPauseRequested, kPaused };

static int uses_flock;

static int set_lock(int descriptor, int is_locked, int may_wait) {
  const int operation = is_locked ? LOCK_EX | (may_wait ? 0 : LOCK_NB) : LOCK_UN;
  if (uses_flock) return flock(descriptor, operation);
  const struct flock lock = {.l_type = is_locked ? F_WRLCK : F_UNLCK};
  return fcntl(descriptor, may_wait ? F_OFD_SETLKW : F_OFD_SETLK, &lock);
}

static void ignore_signal(int signal_number) { (void)signal_number; }

static void set_timeout(long timeout_us) {
  const struct itimerval timer = {{0, timeout_us}, {0, timeout_us}};
  setitimer(ITIMER_REAL, &timer, NULL);
}

static void repeat_locking(int descriptor, _Atomic int* holder_state) {
  while (1) {
    if (*holder_state == kPauseRequested) *holder_state = kPaused;
    if (*holder_state != kRunning || set_lock(descriptor, 1, 0) != 0) continue;
    usleep(rand() % 200);
    set_lock(descriptor, 0, 0);
  }
}

int main(int argument_count, char** arguments) {
  if (argument_count != 4) return 2;
  uses_flock = strcmp(arguments[3], "flock") == 0;
  _Atomic int* holder_state =
      mmap(NULL, sizeof(int), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const pid_t holder = fork();
  const int descriptor = open(arguments[1], O_RDWR | O_CREAT, 0644);
  if (holder < 0 || descriptor < 0) return 2;
  if (holder == 0) repeat_locking(descriptor, holder_state);
  const int probe_descriptor = open(arguments[1], O_RDWR);
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore_signal}, NULL);
  int interrupt_count = 0, leak_count = 0;
  for (time_t end_time = time(NULL) + atoi(arguments[2]); time(NULL) < end_time;) {
    usleep(50);
    set_timeout(50 + rand() % 200);
    const int error = set_lock(descriptor, 1, 1) == 0 ? 0 : errno;
    set_timeout(0);
    if (error == EINTR) {
      ++interrupt_count;
      *holder_state = kPauseRequested;
      while (*holder_state != kPaused) usleep(10);
      leak_count += set_lock(probe_descriptor, 1, 0) != 0;
      set_lock(probe_descriptor, 0, 0);
      *holder_state = kRunning;
    }
    set_lock(descriptor, 0, 0);
  }
  kill(holder, SIGKILL);
  printf("%d %d\n", leak_count, interrupt_count);
}
