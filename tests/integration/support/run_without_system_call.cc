// Usage: run_without_system_call fsopen|close_range|io_uring_setup|memfd_create PROGRAM ARGUMENT...
// Runs a program for which that system call fails, as it may under a container's seccomp profile.

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstddef>
#include <cstdio>
#include <map>
#include <string_view>

int main(int /*argument_count*/, char** arguments) {
  const std::map<std::string_view, uint32_t> numbers = {{"fsopen", SYS_fsopen},
                                                        {"close_range", SYS_close_range},
                                                        {"io_uring_setup", SYS_io_uring_setup},
                                                        {"memfd_create", SYS_memfd_create}};
  const uint32_t number = numbers.at(arguments[1]);
  auto instructions = std::to_array<sock_filter>({
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, number, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  });
  const sock_fprog filter{instructions.size(), instructions.data()};
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 &&
      prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0) {
    execv(arguments[2], arguments + 2);
  }
  perror("run_without_system_call");
  return 127;
}
