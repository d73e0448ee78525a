// Security hooks that refuse, on Cleat's mounts, the calls that Linux answers from its own copy of
// an inode without a FUSE request. journal/filesystem-guard.md has the kernel's code for each.

#include <asm/unistd_64.h>
#include <linux/bpf.h>
#include <linux/errno.h>
#include <linux/fcntl.h>
#include <linux/fuse.h>
#include <linux/magic.h>
#include <linux/stat.h>
#include <stdbool.h>
// These need the types above.
#include <asm/ioctls.h>
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_helpers.h>
#include <bpf/bpf_tracing.h>

// libbpf takes the offsets of these fields from the running kernel.
#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
struct super_block {
  unsigned long s_magic;
  const char* s_subtype;
};
struct inode {
  unsigned short i_mode;
  struct super_block* i_sb;
  long long i_size;
};
struct file {
  struct inode* f_inode;
  unsigned f_flags;
  void* private_data;
};
struct fuse_file {
  __u32 open_flags;
};
struct kiocb {
  struct file* ki_filp;
  long long ki_pos;
};
struct pt_regs {
  unsigned long orig_ax;
};
struct thread_info {
  __u32 status;
};
struct task_struct {
  struct thread_info thread_info;
  void* stack;
  unsigned flags;
};
#pragma clang attribute pop

enum {
  kCompatStatusFlag = 0x2,    // TS_COMPAT
  kIoWorkerTaskFlag = 0x10,   // PF_IO_WORKER
  kX32CallFlag = 0x40000000,  // __X32_SYSCALL_BIT
  kI386Sendfile = 187,
  kI386Sendfile64 = 239,
  kI386Splice = 313,
  kI386CopyFileRange = 377,
};

// The kernel loads a security hook only under a GPL-compatible license.
const char kLicense[] SEC("license") = "GPL";

// Passes the offset of an asynchronous read from RecordReadOffset to CheckRead, by thread.
struct {
  __uint(type, BPF_MAP_TYPE_LRU_HASH);
  __uint(max_entries, 65536);
  __type(key, __u64);
  __type(value, __s64);
} read_offsets SEC(".maps");

// `file_type` is S_IFREG or S_IFDIR.
static __always_inline bool IsCleatFile(const struct file* file, unsigned file_type) {
  const struct inode* inode = file->f_inode;
  if (inode->i_sb->s_magic != FUSE_SUPER_MAGIC || (inode->i_mode & S_IFMT) != file_type) {
    return false;
  }
  union {
    char text[sizeof(__u64)];
    __u64 word;
  } subtype = {}, expected = {"cleat"};
  bpf_probe_read_kernel_str(subtype.text, sizeof(subtype), inode->i_sb->s_subtype);
  return subtype.word == expected.word;
}

enum ReadMethod { kPlainRead, kSplice, kCopyRange };

// Classifies the calling thread's synchronous read.
static __always_inline enum ReadMethod GetReadMethod(void) {
  struct task_struct* task = bpf_get_current_task_btf();
  if (task->flags & kIoWorkerTaskFlag) return kSplice;  // io_uring's other reads are asynchronous.
  const __u32 number = ((struct pt_regs*)bpf_task_pt_regs(task))->orig_ax & ~kX32CallFlag;
  if (task->thread_info.status & kCompatStatusFlag) {
    if (number == kI386Sendfile || number == kI386Sendfile64 || number == kI386Splice) {
      return kSplice;
    }
    return number == kI386CopyFileRange ? kCopyRange : kPlainRead;
  }
  if (number == __NR_sendfile || number == __NR_splice) return kSplice;
  return number == __NR_copy_file_range ? kCopyRange : kPlainRead;
}

// rw_verify_area calls the file_permission hook, but without the offset. Only an asynchronous read
// keeps that in a kiocb outside the stack. io_uring can start one at the end of any system call.
SEC("fentry/rw_verify_area")
int BPF_PROG(RecordReadOffset, int is_write, struct file* file) {
  if (is_write || !IsCleatFile(file, S_IFREG)) return 0;
  struct task_struct* task = bpf_get_current_task_btf();
  __u64 offset_address = 0;
  bpf_get_func_arg(ctx, 2, &offset_address);
  const bool is_on_stack =
      offset_address >= (__u64)task->stack && offset_address < (__u64)bpf_task_pt_regs(task);
  const struct kiocb* request =
      (void*)(offset_address - bpf_core_field_offset(struct kiocb, ki_pos));
  const __u64 thread_id = bpf_get_current_pid_tgid();
  if (is_on_stack || BPF_CORE_READ(request, ki_filp) != file) {
    bpf_map_delete_elem(&read_offsets, &thread_id);  // A read may have failed before CheckRead.
    return 0;
  }
  const __s64 offset = BPF_CORE_READ(request, ki_pos);
  bpf_map_update_elem(&read_offsets, &thread_id, &offset, BPF_ANY);
  return 0;
}

// Programs fall back to read(2) after these errors, but only if their first call fails.
SEC("lsm/file_permission")
int BPF_PROG(CheckRead, struct file* file, int access_mask) {
  enum { kReadAccess = 0x4 };  // MAY_READ
  if (!(access_mask & kReadAccess) || !IsCleatFile(file, S_IFREG)) return 0;
  const __u64 thread_id = bpf_get_current_pid_tgid();
  const __s64* offset = bpf_map_lookup_elem(&read_offsets, &thread_id);
  if (offset) {
    const bool is_at_end = *offset >= file->f_inode->i_size;
    bpf_map_delete_elem(&read_offsets, &thread_id);
    const struct fuse_file* fuse_file = file->private_data;
    if (is_at_end && (BPF_CORE_READ(fuse_file, open_flags) & FOPEN_DIRECT_IO)) return -EINVAL;
    return 0;
  }
  const enum ReadMethod method = GetReadMethod();
  if (method == kCopyRange) return -EXDEV;
  return method == kSplice && !(file->f_flags & O_DIRECT) ? -EINVAL : 0;
}

static __always_inline int CheckIoctlCommand(const struct file* file, unsigned command) {
  return (command == FIONREAD || command == FIOQSIZE) && IsCleatFile(file, S_IFREG) ? -ENOTTY : 0;
}

SEC("lsm/file_ioctl")
int BPF_PROG(CheckIoctl, struct file* file, unsigned command) {
  return CheckIoctlCommand(file, command);
}

SEC("lsm/file_ioctl_compat")
int BPF_PROG(CheckI386Ioctl, struct file* file, unsigned command) {
  return CheckIoctlCommand(file, command);
}

SEC("lsm/file_lock")
int BPF_PROG(CheckLock, struct file* file, unsigned lock_type) {
  return lock_type != F_UNLCK && IsCleatFile(file, S_IFDIR) ? -ENOLCK : 0;
}

SEC("lsm/mmap_file")
int BPF_PROG(CheckMapping, struct file* file) {
  return file && IsCleatFile(file, S_IFREG) ? -ENODEV : 0;
}
