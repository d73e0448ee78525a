// Security hooks that refuse, on Cleat's mounts, the calls that Linux answers from its own copy of
// an inode without a FUSE request. journal/filesystem-guard.md has the kernel's code for each.
// They also tell a mount which requests are parts of a split call, and which threads use io_uring.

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

#include "query.h"

// libbpf takes the offsets of these fields from the running kernel.
#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
struct super_block {
  __u32 s_dev;
  unsigned long s_magic;
  const char* s_subtype;
};
struct inode {
  unsigned short i_mode;
  struct super_block* i_sb;
  unsigned long i_ino;
  long long i_size;
};
struct file {
  struct inode* f_inode;
  unsigned f_flags;
  void* private_data;
};
struct fuse_conn {
  unsigned max_pages;
};
struct fuse_mount {
  struct fuse_conn* fc;
};
struct fuse_file {
  struct fuse_mount* fm;
  __u32 open_flags;
};
struct kiocb {
  struct file* ki_filp;
  long long ki_pos;
  int ki_flags;
};
struct iovec {
  void* iov_base;
  unsigned long iov_len;
};
struct bio_vec {
  unsigned bv_len;
  unsigned bv_offset;
};
struct iov_iter {
  __u8 iter_type;
  unsigned long iov_offset;
  unsigned long count;
  const struct bio_vec* bvec;  // In a union with the iovec pointer, whose name varies.
  unsigned long nr_segs;
};
struct sigpending {
  struct {
    unsigned long sig[1];
  } signal;
};
struct pt_regs {
  unsigned long cx;
  unsigned long si;
  unsigned long orig_ax;
};
struct thread_info {
  __u32 status;
};
struct hlist_node {
  struct hlist_node* next;
};
struct hlist_head {
  struct hlist_node* first;
};
struct pid {
  struct hlist_head tasks[1];  // The first is for PIDTYPE_PID, as in `pid_links`.
};
struct proc_inode {
  struct pid* pid;
  struct inode vfs_inode;
};
struct task_struct {
  struct thread_info thread_info;
  void* stack;
  unsigned flags;
  struct io_uring_task* io_uring;
  struct sigpending pending;
  struct hlist_node pid_links[1];
};
#pragma clang attribute pop

enum iter_type { ITER_IOVEC, ITER_BVEC };

enum {
  kCompatStatusFlag = 0x2,        // TS_COMPAT
  kIoWorkerTaskFlag = 0x10,       // PF_IO_WORKER
  kKernelThreadFlag = 0x200000,   // PF_KTHREAD
  kX32CallFlag = 0x40000000,      // __X32_SYSCALL_BIT
  kAppendRequestFlag = 0x10,      // IOCB_APPEND
  kPassthroughOpenFlag = 1 << 7,  // FOPEN_PASSTHROUGH
  kKillSignalMask = 1 << 8,       // SIGKILL
  kMinorNumberBits = 20,          // MINORBITS
  kSetDelegationCommand = 1040,   // F_SETDELEG
  kI386Fcntl = 55,
  kI386Sendfile = 187,
  kI386Fcntl64 = 221,
  kI386Sendfile64 = 239,
  kI386IoSubmit = 248,
  kI386Splice = 313,
  kI386CopyFileRange = 377,
  kX32IoSubmit = 544,
};

// The kernel loads a security hook only under a GPL-compatible license.
const char kLicense[] SEC("license") = "GPL";

struct ReadRecord {
  __u64 file_address;
  __s64 asynchronous_offset;  // Negative for a synchronous read.
};

// Passes each read from RecordReadOffset to CheckRead, by thread.
struct {
  __uint(type, BPF_MAP_TYPE_LRU_HASH);
  __uint(max_entries, 65536);
  __type(key, __u64);
  __type(value, struct ReadRecord);
} read_records SEC(".maps");

// `file_type` is S_IFREG, S_IFDIR or S_IFIFO.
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

enum ReadMethod { kPlainRead, kSplice, kCopyRange, kAioRead };

// Classifies the calling thread's read, unless io_uring has started that.
static __always_inline enum ReadMethod GetReadMethod(void) {
  struct task_struct* task = bpf_get_current_task_btf();
  if (task->flags & kIoWorkerTaskFlag) return kSplice;  // io_uring's other reads are asynchronous.
  const __u32 number = ((struct pt_regs*)bpf_task_pt_regs(task))->orig_ax & ~kX32CallFlag;
  if (task->thread_info.status & kCompatStatusFlag) {
    if (number == kI386Sendfile || number == kI386Sendfile64 || number == kI386Splice) {
      return kSplice;
    }
    if (number == kI386IoSubmit) return kAioRead;
    return number == kI386CopyFileRange ? kCopyRange : kPlainRead;
  }
  if (number == __NR_sendfile || number == __NR_splice) return kSplice;
  if (number == __NR_io_submit || number == kX32IoSubmit) return kAioRead;
  return number == __NR_copy_file_range ? kCopyRange : kPlainRead;
}

// rw_verify_area calls the file_permission hook, but without the offset. Only an asynchronous read
// keeps that in a kiocb outside the stack. io_uring can start one at the end of any system call.
SEC("fentry/rw_verify_area")
int BPF_PROG(RecordReadOffset, int is_write, struct file* file) {
  if (is_write || !IsCleatFile(file, S_IFREG)) return 0;
  __u64 offset_address = 0;
  __u64 length = 0;
  __u64 offset = 0;
  bpf_get_func_arg(ctx, 2, &offset_address);
  bpf_get_func_arg(ctx, 3, &length);
  bpf_probe_read_kernel(&offset, sizeof(offset), (void*)offset_address);
  // Such a read fails before CheckRead, which would leave its record to a later one.
  if ((__s64)(offset | length | (offset + length)) < 0) return 0;
  struct task_struct* task = bpf_get_current_task_btf();
  const bool is_on_stack =
      offset_address >= (__u64)task->stack && offset_address < (__u64)bpf_task_pt_regs(task);
  const struct kiocb* request =
      (void*)(offset_address - bpf_core_field_offset(struct kiocb, ki_pos));
  const bool is_asynchronous = !is_on_stack && BPF_CORE_READ(request, ki_filp) == file;
  const struct ReadRecord record = {(__u64)file, is_asynchronous ? (__s64)offset : -1};
  const __u64 thread_id = bpf_get_current_pid_tgid();
  bpf_map_update_elem(&read_records, &thread_id, &record, BPF_ANY);
  return 0;
}

// Programs fall back to read(2) after EXDEV and EINVAL, but only if their first call fails.
SEC("lsm/file_permission")
int BPF_PROG(CheckRead, struct file* file, int access_mask) {
  enum { kReadAccess = 0x4 };  // MAY_READ
  if (!(access_mask & kReadAccess) || !IsCleatFile(file, S_IFREG)) return 0;
  const __u64 thread_id = bpf_get_current_pid_tgid();
  const struct ReadRecord* record = bpf_map_lookup_elem(&read_records, &thread_id);
  const bool has_record = record && record->file_address == (__u64)file;
  const __s64 asynchronous_offset = has_record ? record->asynchronous_offset : -1;
  bpf_map_delete_elem(&read_records, &thread_id);
  const struct fuse_file* fuse_file = file->private_data;
  const __u32 open_flags = BPF_CORE_READ(fuse_file, open_flags);
  const bool uses_direct_io = open_flags & FOPEN_DIRECT_IO;
  // The page cache has the bytes of a write in progress, which the mount may refuse (K855).
  const bool uses_page_cache =
      !uses_direct_io && !(open_flags & kPassthroughOpenFlag) && !(file->f_flags & O_DIRECT);
  if (asynchronous_offset >= 0) {
    const bool is_at_end = uses_direct_io && asynchronous_offset >= file->f_inode->i_size;
    return is_at_end || uses_page_cache ? -EINVAL : 0;
  }
  const enum ReadMethod method = GetReadMethod();
  if (method == kCopyRange) return -EXDEV;
  if (uses_page_cache) return -EINVAL;
  if (method == kSplice && !(file->f_flags & O_DIRECT)) return -EINVAL;
  if (has_record || !uses_direct_io) return 0;
  // The kernel skips RecordReadOffset while another thread is preempted in it on the same CPU
  // (K337). A read that may be asynchronous then gets an error on which its caller repeats it.
  if (method == kAioRead) return -EAGAIN;
  struct task_struct* task = bpf_get_current_task_btf();
  return task->io_uring || (task->flags & kIoWorkerTaskFlag) ? -EINTR : 0;
}

// A call in progress that must be atomic, and that the kernel may split into several requests.
struct AtomicCall {
  struct task_struct* task;
  __u64 inode_number;
  __u64 offset;
  __u64 length;
  __u64 first_request_length;  // Less than `length` if the buffers do not fit in one request.
  __u32 device;
  bool is_write;
  bool appends;
};

// By thread.
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(max_entries, 4096);
  __type(key, __u64);
  __type(value, struct AtomicCall);
} atomic_calls SEC(".maps");

struct BufferScan {
  const void* buffers;
  __u64 first_buffer_offset;
  __u64 free_page_count;
  __u64 length;
  bool is_bio_vector;
};

// As in fuse_get_user_pages, a buffer takes one of the request's pages for each that it overlaps.
static long AddBufferToRequest(__u32 index, struct BufferScan* scan) {
  enum { kPageBytes = 4096 };
  __u64 address, length;
  if (scan->is_bio_vector) {
    const struct bio_vec* buffer = scan->buffers + index * bpf_core_type_size(struct bio_vec);
    address = BPF_CORE_READ(buffer, bv_offset);
    length = BPF_CORE_READ(buffer, bv_len);
  } else {
    const struct iovec* buffer = scan->buffers + index * bpf_core_type_size(struct iovec);
    address = (__u64)BPF_CORE_READ(buffer, iov_base);
    length = BPF_CORE_READ(buffer, iov_len);
  }
  const __u64 skipped_bytes = index == 0 ? scan->first_buffer_offset : 0;
  if (length <= skipped_bytes) return 0;
  length -= skipped_bytes;
  const __u64 page_offset = (address + skipped_bytes) % kPageBytes;
  const __u64 page_count = (page_offset + length + kPageBytes - 1) / kPageBytes;
  if (page_count > scan->free_page_count) {
    scan->length += scan->free_page_count * kPageBytes - page_offset;
    return 1;
  }
  scan->length += length;
  scan->free_page_count -= page_count;
  return scan->free_page_count == 0;
}

// The bytes of `buffers` that one request to `file` holds, which may exceed the call's length.
static __always_inline __u64 GetFirstRequestLength(const struct file* file,
                                                   const struct iov_iter* buffers) {
  const __u8 type = BPF_CORE_READ(buffers, iter_type);
  const __u64 buffer_count = BPF_CORE_READ(buffers, nr_segs);
  struct BufferScan scan;
  __builtin_memset(&scan, 0, sizeof(scan));
  scan.is_bio_vector = type == bpf_core_enum_value(enum iter_type, ITER_BVEC);
  if ((!scan.is_bio_vector && type != bpf_core_enum_value(enum iter_type, ITER_IOVEC)) ||
      buffer_count <= kMaxUnsplitBufferCount) {
    return BPF_CORE_READ(buffers, count);
  }
  const struct fuse_file* fuse_file = file->private_data;
  scan.buffers = BPF_CORE_READ(buffers, bvec);
  scan.first_buffer_offset = BPF_CORE_READ(buffers, iov_offset);
  scan.free_page_count = BPF_CORE_READ(fuse_file, fm, fc, max_pages);
  bpf_loop(buffer_count, AddBufferToRequest, &scan, 0);
  return scan.length;
}

static __always_inline int RecordCall(struct kiocb* request, struct iov_iter* buffers,
                                      bool is_write) {
  if (!IsCleatFile(request->ki_filp, S_IFREG)) return 0;
  const __u64 length = BPF_CORE_READ(buffers, count);
  if (is_write ? length > kMaxAtomicPageBytes || (length & (length - 1)) != 0
               : length > kMaxAtomicReadBytes) {
    return 0;
  }
  const __u64 first_request_length = GetFirstRequestLength(request->ki_filp, buffers);
  if (!is_write && first_request_length >= length) return 0;
  const struct inode* inode = request->ki_filp->f_inode;
  struct AtomicCall call;
  __builtin_memset(&call, 0, sizeof(call));  // The verifier also checks the padding.
  call.task = (void*)bpf_get_current_task();
  call.inode_number = inode->i_ino;
  call.offset = request->ki_pos;
  call.length = length;
  call.device = inode->i_sb->s_dev;
  call.is_write = is_write;
  call.appends = is_write && (request->ki_flags & kAppendRequestFlag);
  call.first_request_length = first_request_length;
  const __u64 thread_id = bpf_get_current_pid_tgid();
  bpf_map_update_elem(&atomic_calls, &thread_id, &call, BPF_ANY);
  return 0;
}

static __always_inline int DropCall(void) {
  const __u64 thread_id = bpf_get_current_pid_tgid();
  bpf_map_delete_elem(&atomic_calls, &thread_id);
  return 0;
}

// These two are attached first, so that no record outlives its call.
SEC("fexit/fuse_file_read_iter")
int BPF_PROG(DropReadCall) { return DropCall(); }

SEC("fexit/fuse_file_write_iter")
int BPF_PROG(DropWriteCall) { return DropCall(); }

SEC("fentry/fuse_file_read_iter")
int BPF_PROG(RecordCallToRead, struct kiocb* request, struct iov_iter* buffers) {
  return RecordCall(request, buffers, /*is_write=*/false);
}

SEC("fentry/fuse_file_write_iter")
int BPF_PROG(RecordCallToWrite, struct kiocb* request, struct iov_iter* buffers) {
  return RecordCall(request, buffers, /*is_write=*/true);
}

struct CallSearch {
  struct GuardQuery query;
  bool is_split;
};

// A shorter call of another thread can have the same offset, so a split also needs a cause.
static long MatchSplitCall(void* map, __u64* key, struct AtomicCall* call,
                           struct CallSearch* search) {
  const struct GuardQuery* query = &search->query;
  if (call->device != (query->device_major << kMinorNumberBits | query->device_minor) ||
      call->inode_number != query->inode_number || call->is_write != query->is_write ||
      call->length <= query->length || (call->offset != query->offset && !call->appends) ||
      (call->is_write && (query->offset & (call->length - 1)) != 0)) {
    return 0;
  }
  const struct task_struct* task = call->task;
  search->is_split = query->length >= call->first_request_length || query->uses_page_cache ||
                     (BPF_CORE_READ(task, pending.signal.sig[0]) & kKillSignalMask);
  return search->is_split;
}

static __always_inline int AnswerQuery(unsigned long query_address) {
  struct CallSearch search;
  __builtin_memset(&search, 0, sizeof(search));
  bpf_probe_read_user(&search.query, sizeof(search.query), (void*)query_address);
  bpf_for_each_map_elem(&atomic_calls, MatchSplitCall, &search, 0);
  return search.is_split ? -kSplitCallAnswer : -kWholeCallAnswer;
}

// io_uring starts a request in another system call only in the thread that has submitted it. That
// thread keeps its `io_uring` field until its requests have ended, whatever happens to the ring.
static __always_inline int AnswerRingQuery(const struct file* file) {
  if (file->f_inode->i_sb->s_magic != PROC_SUPER_MAGIC) return 0;
  const struct proc_inode* inode =
      (void*)BPF_CORE_READ(file, f_inode) - bpf_core_field_offset(struct proc_inode, vfs_inode);
  const void* link = BPF_CORE_READ(inode, pid, tasks[0].first);
  if (!link) return 0;
  const struct task_struct* task = link - bpf_core_field_offset(struct task_struct, pid_links);
  return BPF_CORE_READ(task, io_uring) ? -kRingAnswer : -kNoRingAnswer;
}

static __always_inline int CheckIoctlCommand(const struct file* file, unsigned command) {
  return (command == FIONREAD || command == FIOQSIZE) && IsCleatFile(file, S_IFREG) ? -ENOTTY : 0;
}

SEC("lsm/file_ioctl")
int BPF_PROG(CheckIoctl, struct file* file, unsigned command, unsigned long argument) {
  if (command == kGuardQueryCommand) return AnswerQuery(argument);
  if (command == kRingQueryCommand) return AnswerRingQuery(file);
  return CheckIoctlCommand(file, command);
}

SEC("lsm/file_ioctl_compat")
int BPF_PROG(CheckI386Ioctl, struct file* file, unsigned command) {
  return CheckIoctlCommand(file, command);
}

// The hook gets the same arguments for a lease as for a lock.
static __always_inline bool IsLeaseRequest(void) {
  struct task_struct* task = bpf_get_current_task_btf();
  // A delegation of the NFS server, whose locks do not pass the hook. On Linux 6.12 neither does,
  // and the mount refuses the export instead.
  if (task->flags & kKernelThreadFlag) return true;
  const struct pt_regs* registers = (struct pt_regs*)bpf_task_pt_regs(task);
  const __u32 number = registers->orig_ax & ~kX32CallFlag;
  const bool is_i386 = task->thread_info.status & kCompatStatusFlag;
  if (is_i386 ? number != kI386Fcntl && number != kI386Fcntl64 : number != __NR_fcntl) return false;
  const __u32 command = is_i386 ? BPF_CORE_READ(registers, cx) : BPF_CORE_READ(registers, si);
  return command == F_SETLEASE || command == kSetDelegationCommand;
}

// No change on another mount would break a lease, nor would a fence.
SEC("lsm/file_lock")
int BPF_PROG(CheckLock, struct file* file, unsigned lock_type) {
  if (lock_type == F_UNLCK) return 0;
  if (IsCleatFile(file, S_IFREG)) return IsLeaseRequest() ? -EINVAL : 0;
  return IsCleatFile(file, S_IFDIR) || IsCleatFile(file, S_IFIFO) ? -ENOLCK : 0;
}

SEC("lsm/mmap_file")
int BPF_PROG(CheckMapping, struct file* file) {
  return file && IsCleatFile(file, S_IFREG) ? -ENODEV : 0;
}
