// Exports a replica that `cleat inspect --export` refuses because its block copy is unfinished. Its
// image is no consistent state of the chunk, but it and the log hold acknowledged writes.
//
// Usage: cleat_export_incomplete DATA_DIRECTORY VOLUME_ID CHUNK_INDEX OUTPUT_FILE

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include "base/product_limits.h"
#include "cli/inspect/overlay_disk.h"
#include "io/run_task.h"
#include "io/unique_fd.h"
#include "store/block_transfer.h"
#include "store/log_file.h"
#include "store/store.h"

namespace cleat {
namespace {

// Empty `data` stands for zeros.
Status WriteRange(int descriptor, ByteRange range, const Buffer& data) {
  if (range.empty()) return {};
  const auto offset = static_cast<off_t>(range.offset);
  const auto length = static_cast<off_t>(range.length);
  const bool is_written =
      data.empty()
          ? fallocate(descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length) == 0
          : pwrite(descriptor, data.view().data(), data.size(), offset) == length;
  return is_written ? Status() : Status::FromErrno(errno, "cannot write OUTPUT_FILE");
}

Task<Status> ExportImageBlocks(Runtime& runtime, StoredReplica& replica, int descriptor) {
  DiskScheduler scheduler(runtime);
  for (uint64_t offset = 0; offset < kChunkBytes;) {
    CLEAT_CO_ASSIGN_OR_RETURN(
        const ImageBlocks blocks,
        co_await replica.ReadImage({offset, kChunkBytes - offset}, std::nullopt, 8 * kMiB));
    CLEAT_CO_ASSIGN_OR_RETURN(const auto runs, co_await DecodeBlocks(scheduler, blocks));
    for (const ImportedRun& run : runs) {
      CLEAT_CO_RETURN_IF_ERROR(WriteRange(descriptor, run.range, run.data));
    }
    offset = blocks.range.end();
  }
  co_return Status();
}

Task<Status> ApplyLoggedRecords(StoredReplica& replica, int descriptor) {
  for (const LogRun& run : replica.ListRecords()) {
    for (Seq seq = run.first_seq; seq <= run.last_seq; ++seq) {
      CLEAT_CO_ASSIGN_OR_RETURN(const Record record, co_await replica.ReadRecord(run.epoch, seq));
      CLEAT_CO_RETURN_IF_ERROR(WriteRange(descriptor, record.header.range, record.payload));
    }
  }
  co_return Status();
}

Task<Status> ExportReplica(Runtime& runtime, std::string directory, ChunkId chunk,
                           std::string output_path) {
  const UniqueFd output(open(output_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (output.get() < 0 || ftruncate(output.get(), kChunkBytes) != 0) {
    co_return Status::FromErrno(errno, fmt::format("cannot create {}", output_path));
  }
  CLEAT_CO_ASSIGN_OR_RETURN(const auto disk, OpenOverlayDisk(runtime.clock, directory));
  CLEAT_CO_ASSIGN_OR_RETURN(const LogFile log, co_await LogFile::Open(*disk, 0));
  const StoreOptions options{.log_bytes = log.GetSuperblock().log_bytes};
  CLEAT_CO_ASSIGN_OR_RETURN(const auto store, co_await Store::Open(runtime, *disk, options));
  const std::shared_ptr<StoredReplica> replica = store->FindReplica(chunk);
  if (!replica) co_return Status(StatusCode::kNotFound, "{} lacks chunk {}", directory, chunk);
  CLEAT_CO_RETURN_IF_ERROR(co_await ExportImageBlocks(runtime, *replica, output.get()));
  co_return co_await ApplyLoggedRecords(*replica, output.get());
}

Status RunExport(const std::vector<std::string>& arguments) {
  const ChunkId chunk{{std::stoull(arguments.at(1))}, std::stoull(arguments.at(2))};
  CLEAT_ASSIGN_OR_RETURN(const auto thread, IoThread::Start("export", {.polling = false}));
  return RunTaskAndWait(*thread, [&] {
    return ExportReplica(thread->GetRuntime(), arguments.at(0), chunk, arguments.at(3));
  });
}

}  // namespace
}  // namespace cleat

int main(int argument_count, char** argument_values) try {
  const cleat::Status status =
      cleat::RunExport({argument_values + 1, argument_values + argument_count});
  if (!status.ok()) throw std::runtime_error(std::string(status.message()));
  return 0;
} catch (const std::exception& error) {
  std::fprintf(stderr, "cleat_export_incomplete: %s\n", error.what());
  return 1;
}
